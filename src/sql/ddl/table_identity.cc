#include "sql/ddl/statements.h"
#include "sql/ddl/table_editor.h"
#include "sql/parser/options.h"

namespace walshift::sql::ddl {
namespace {

Error make_column_state_error(const catalog::Table& table, const catalog::Column& column,
                              std::string_view state) {
  return {sql_state::kObjectNotInPrerequisiteState, "column \"{}\" of relation \"{}\" {}",
          column.name, table.name, state};
}

}  // namespace

void TableEditor::add_identity(const std::string& name, const Node& constraint) {
  catalog::Column& column = get_mutable_column(name);
  if (!column.is_not_null) {
    throw make_column_state_error(table_, column,
                                  "must be declared NOT NULL before identity can be added");
  }
  remove_null_default(column);
  if (!column.default_expression.empty() || column.is_generated()) {
    throw make_column_state_error(table_, column, "already has a default value or an identity");
  }
  column.identity = static_cast<catalog::Identity>(constraint["generated_when"].get_string()[0]);
  column.default_expression =
      create_column_sequence(table_, column, constraint["options"], context_);
}

void TableEditor::alter_identity(const std::string& name, const Node& options) {
  catalog::Column& column = get_mutable_column(name);
  if (column.identity == catalog::Identity::kNone) {
    throw make_column_state_error(table_, column, "is not an identity column");
  }
  if (const auto arguments = read_options(options); arguments.contains("generated")) {
    column.identity = static_cast<catalog::Identity>(arguments.at("generated")->get_integer());
  }
  for (const catalog::Sequence& sequence :
       open_owned_sequences(table_.oid, column.number, context_)) {
    if (column.default_expression == format_sequence_reference(sequence, context_.get_catalog())) {
      alter_sequence(sequence, options, context_);
    }
  }
}

void TableEditor::drop_identity(const std::string& name, bool is_missing_ok) {
  catalog::Column& column = get_mutable_column(name);
  if (column.identity == catalog::Identity::kNone) {
    context_.throw_or_send_notice(
        is_missing_ok, make_column_state_error(table_, column, "is not an identity column"));
    return;
  }
  column.identity = catalog::Identity::kNone;
  drop_column_sequences(column.number, /*is_cascade=*/false,
                        std::exchange(column.default_expression, {}));
}

}  // namespace walshift::sql::ddl
