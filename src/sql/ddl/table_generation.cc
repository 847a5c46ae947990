// The methods of TableEditor for stored generated columns.
#include <absl/algorithm/container.h>

#include "sql/binder/deparse.h"
#include "sql/ddl/routine_dependencies.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/time_literals.h"
#include "sql/ddl/unicode_conflicts.h"
#include "sql/ddl/vector_types.h"

namespace walshift::sql::ddl {

void TableEditor::bind_generated_columns() {
  for (const auto& [column_number, expression] : new_generation_expressions_) {
    catalog::Column& column = table_.columns[column_number - 1];
    context_.require_cluster_version_4("a generated column");
    std::string& text = column.generation_expression;
    StandaloneExpression bound =
        bind_table_expression(*expression, table_, column.type, "column generation expressions",
                              context_.make_bind_environment());
    text = deparse_definition(*expression, table_, context_.make_bind_environment());
    check_routine_schemas(bound, context_.get_session());
    for (const catalog::AttributeNumber number : bound.columns) {
      if (const catalog::Column& source = table_.get_column(number); source.is_generated()) {
        throw Error(sql_state::kInvalidObjectDefinition,
                    "cannot use generated column \"{}\" in column generation expression",
                    source.name);
      }
    }
    if (!is_immutable(bound.expression)) {
      throw Error(sql_state::kInvalidObjectDefinition, "generation expression is not immutable");
    }
    reject_oidvector(bound.expression, "a generation expression");
    reject_variable_abbreviations(bound.expression, "a generation expression");
    // The migration to Unicode rules does not compute stored values again.
    if (!context_.get_catalog().has_unicode_rules() &&
        depends_on_rules(table_, catalog::CheckConstraint{.expression = text},
                         context_.get_session())) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  "generated column \"{}\" needs the default collation's Unicode rules, to which "
                  "the cluster has not switched yet",
                  column.name);
    }
    text = resolve_time_literals(text, bound.expression, context_.get_session());
    column.generation_columns = bound.columns;
    generations_.push_back({column.number, std::move(bound)});
    needs_rewrite_ = true;
  }
}

std::vector<std::string> TableEditor::list_generated_dependents(
    catalog::AttributeNumber number) const {
  std::vector<std::string> names;
  for (const catalog::Column& column : table_.columns) {
    if (absl::c_linear_search(column.generation_columns, number)) {
      names.push_back(column.name);
    }
  }
  return names;
}

void TableEditor::drop_generation_expression(const std::string& name, bool is_missing_ok) {
  catalog::Column& column = get_mutable_column(name);
  if (!column.is_generated()) {
    context_.throw_or_send_notice(
        is_missing_ok,
        Error(sql_state::kObjectNotInPrerequisiteState,
              R"(column "{}" of relation "{}" is not a generated column)", name, table_.name));
  }
  column.generation_expression.clear();
  column.generation_columns.clear();
}

}  // namespace walshift::sql::ddl
