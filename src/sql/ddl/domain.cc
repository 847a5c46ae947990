#include "sql/ddl/domain.h"

#include "sql/binder/deparse.h"
#include "sql/binder/domain_binder.h"
#include "sql/ddl/enum.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/temporary_table.h"
#include "sql/ddl/time_literals.h"
#include "sql/ddl/vector_types.h"
#include "sql/functions/extensions.h"
#include "sql/functions/function.h"
#include "sql/parser/parser.h"

namespace walshift::sql::ddl {
namespace {

// No object records that a domain depends on it.
void reject_user_objects(const Expression& expression) {
  if (contains_node(expression, [](const Expression& node) {
        return types::is_user_type(node.type.oid) || node.type.oid == types::kRegclass ||
               (node.function != nullptr &&
                (node.function->routine != nullptr ||
                 find_extension_of_function(node.function->name) != nullptr));
      })) {
    throw_unsupported("a user-defined type or function, an extension or a sequence in a domain");
  }
}

std::string make_stored_text(const Node& expression, const Expression& bound,
                             const catalog::Domain& domain, Context& context) {
  reject_user_objects(bound);
  return resolve_time_literals(
      deparse_definition(expression, domain.make_value_table(), context.make_bind_environment()),
      bound, context.get_session());
}

void add_check(const Node& constraint, catalog::Domain& domain, Context& context) {
  const Node& expression = constraint["raw_expr"];
  const StandaloneExpression bound =
      bind_table_expression(expression, domain.make_value_table(), types::kBool,
                            "check constraints", context.make_bind_environment());
  reject_oidvector(bound.expression, "a check constraint");
  reject_variable_abbreviations(bound.expression, "a check constraint");
  const auto is_available = [&](const std::string& name) {
    return std::ranges::count(domain.checks, name, &catalog::CheckConstraint::name) == 0;
  };
  const std::string name = constraint["conname"]
                               ? constraint["conname"].get_string()
                               : generate_name(domain.name, "", "check", is_available);
  if (!is_available(name)) {
    throw Error(sql_state::kDuplicateObject, R"(constraint "{}" for domain "{}" already exists)",
                name, domain.name);
  }
  domain.checks.push_back({context.allocate_oid(), name,
                           make_stored_text(expression, bound.expression, domain, context)});
  std::ranges::sort(domain.checks, {}, &catalog::CheckConstraint::name);
}

void add_constraints(const Node& constraints, catalog::Domain& domain, Context& context) {
  catalog::Column& value = domain.value;
  bool is_declared_nullable = false;
  for (const Node& constraint : constraints) {
    const std::string& type = constraint["contype"].get_string();
    if (type == "CONSTR_CHECK") {
      add_check(constraint, domain, context);
    } else if (type == "CONSTR_DEFAULT" && value.default_expression.empty()) {
      const Node& expression = constraint["raw_expr"];
      value.default_expression = make_stored_text(
          expression,
          bind_default_expression(expression, value, context.make_bind_environment()).expression,
          domain, context);
    } else if (type == "CONSTR_NOTNULL" && !is_declared_nullable) {
      value.is_not_null = true;
    } else if (type == "CONSTR_NULL" && !value.is_not_null) {
      is_declared_nullable = true;
    } else {
      throw Error(sql_state::kSyntaxError,
                  "domain \"{}\" has a conflicting constraint, or one that only a table can have",
                  domain.name);
    }
  }
}

Oid resolve_type(const Node& names, Context& context) {
  const QualifiedName name = make_qualified_name(names.get_strings());
  context.check_database_name(name);
  return context.get_catalog().resolve_user_type(name.schema_name, name.name,
                                                 context.get_session().get_search_path());
}

}  // namespace

std::string execute_create_domain(const Node& statement, Context& context) {
  context.require_cluster_version_4("a domain");
  reject_fields(statement, {{"collClause", "COLLATE in a domain"}});
  const QualifiedName name = make_qualified_name(statement["domainname"].get_strings());
  const Oid schema_oid = context.open_creation_schema(name);
  reserve_type_name(schema_oid, name.name, context);
  const BindEnvironment environment = context.make_bind_environment();
  if (find_named_domain(statement["typeName"], environment) != nullptr) {
    throw_unsupported("a domain over a domain");
  }
  catalog::Domain domain{allocate_enum_oid(context),
                         schema_oid,
                         name.name,
                         {"value", 1, resolve_type_name(statement["typeName"], environment)}};
  check_column_type(domain.value.name, domain.value.type);
  reject_user_objects({.type = domain.value.type});
  add_constraints(statement["constraints"], domain, context);
  context.put_object(std::move(domain));
  return "CREATE DOMAIN";
}

const catalog::Domain* open_domain(const Node& names, LockMode mode, Context& context) {
  // The name can refer to another type after the wait for the lock.
  for (Oid locked_oid = kInvalidOid;;) {
    const catalog::Domain* domain = context.get_catalog().find_domain(resolve_type(names, context));
    if (domain == nullptr || std::exchange(locked_oid, domain->oid) == domain->oid) {
      return domain;
    }
    context.get_authorizer().check_privilege(locked_oid, privilege::kOwnership);
    context.lock_relation(locked_oid, mode);
  }
}

Error make_missing_domain_error(const Node& names, Context& context) {
  const std::string name = names.get_strings().back();
  return resolve_type(names, context) != kInvalidOid || types::find_type_by_name(name) != nullptr
             ? Error(sql_state::kWrongObjectType, "\"{}\" is not a domain", name)
             : Error(sql_state::kUndefinedObject, "type \"{}\" does not exist", name);
}

void drop_domain(const catalog::Domain& domain, bool is_cascade, Context& context) {
  for (const auto& [oid, unlocked_table] : context.get_catalog().list_tables()) {
    if (std::ranges::count(unlocked_table->columns, domain.oid, &catalog::Column::domain_oid) ==
        0) {
      continue;
    }
    context.lock_relation(oid, LockMode::kAccessExclusive);
    const catalog::Table* table = context.get_catalog().find_table(oid);
    // A partition loses the column with its parent.
    if (table == nullptr || table->partition_bound) {
      continue;
    }
    TableEditor editor(context, *table);
    for (const catalog::Column& column : table->columns) {
      if (column.domain_oid == domain.oid) {
        context.require_cascade(is_cascade, "type " + domain.name,
                                fmt::format("column {} of table {}", column.name, table->name));
        editor.drop_column(column.name, /*is_missing_ok=*/true, is_cascade);
      }
    }
    editor.apply_edits({.lock_mode = LockMode::kAccessExclusive, .is_cascade = is_cascade});
  }
  check_temporary_dependents(domain.oid, domain.name, is_cascade, context);
  context.drop_object(domain.oid);
}

const catalog::Domain* TableEditor::find_column_domain(const catalog::Column& column) {
  return context_.get_catalog().find_domain(column.domain_oid);
}

void TableEditor::add_domain_constraints(catalog::Column& column) {
  if (column.domain_oid == kInvalidOid) {
    return;
  }
  context_.lock_relation(column.domain_oid, LockMode::kAccessShare);
  const catalog::Domain* domain = find_column_domain(column);
  if (domain == nullptr) {
    throw Error(sql_state::kUndefinedObject, "the type of column \"{}\" was concurrently dropped",
                column.name);
  }
  if (column.default_expression.empty() && !column.is_generated()) {
    column.default_expression = domain->value.default_expression;
  }
  column.is_not_null |= domain->value.is_not_null;
  needs_validation_ |= domain->has_constraints();
  for (const catalog::CheckConstraint& check : domain->checks) {
    table_.checks.push_back(
        {.oid = context_.allocate_oid(),
         .name = check.name,
         .expression = deparse_expression(
             *parse_expression(check.expression), context_.make_bind_environment(),
             {.old_column_name = domain->value.name, .new_column_name = column.name}),
         .columns = {column.number},
         .is_of_domain = true});
  }
}

void TableEditor::remove_domain_constraints(catalog::Column& column) {
  const catalog::Domain* domain = find_column_domain(column);
  if (domain == nullptr) {
    return;
  }
  // The column does not record whether it has that constraint by itself too.
  if (domain->value.is_not_null) {
    throw_unsupported("changing the type of a column whose domain is NOT NULL");
  }
  if (column.default_expression == domain->value.default_expression) {
    column.default_expression.clear();
  }
  std::erase_if(table_.checks, [&](const catalog::CheckConstraint& check) {
    return check.is_of_domain && check.columns.front() == column.number;
  });
  column.domain_oid = kInvalidOid;
}

}  // namespace walshift::sql::ddl
