#include "sql/ddl/routine_dependencies.h"

#include <absl/algorithm/container.h>

#include <set>

#include "runtime/task.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/view.h"
#include "sql/functions/signature.h"
#include "types/identifier.h"

namespace walshift::sql::ddl {
namespace {

using catalog::Routine;
using catalog::Table;

// Returns the OID of the object that defines `type`, or a built-in type itself.
Oid get_type_object(Oid type) {
  type = types::get_scalar_type(type);
  return types::is_row_type(type) ? types::get_defining_oid(type) : type;
}

bool calls_routine(const std::string& text, const Table& table, Oid routine_oid, Context& context) {
  return absl::c_linear_search(list_called_routines(text, table, context.make_bind_environment()),
                               routine_oid);
}

// In the order of the expressions.
std::vector<Oid> list_expression_routines(Table table, Context& context) {
  std::vector<Oid> oids;
  for (const std::string* text : list_stored_expressions(table)) {
    absl::c_copy(list_called_routines(*text, table, context.make_bind_environment()),
                 std::back_inserter(oids));
  }
  return oids;
}

std::vector<Oid> list_used_routines(const Table& table, Context& context) {
  std::vector<Oid> oids = list_expression_routines(table, context);
  for (const catalog::ViewSource& source : table.view_sources) {
    if (source.is_routine) {
      oids.push_back(source.relation_oid);
    }
  }
  for (const catalog::Trigger& trigger : table.triggers) {
    oids.push_back(trigger.routine_oid);
  }
  return oids;
}

// The table is locked.
void drop_dependent_parts(Table table, const Routine& routine, std::string_view object,
                          bool is_cascade, Context& context) {
  const auto drops_part = [&](bool is_dependent, std::string_view kind, std::string_view name) {
    if (is_dependent) {
      context.require_cascade(is_cascade, object,
                              fmt::format("{} {} of table {}", kind, name, table.name));
    }
    return is_dependent;
  };
  const Table old_table = table;
  const auto calls = [&](const std::string& text) {
    return calls_routine(text, old_table, routine.oid, context);
  };
  for (catalog::Column& column : table.columns) {
    if (drops_part(calls(column.default_expression), "default value for column", column.name)) {
      column.default_expression.clear();
    }
  }
  std::erase_if(table.checks, [&](const catalog::CheckConstraint& check) {
    return drops_part(calls(check.expression), "constraint", check.name);
  });
  std::erase_if(table.triggers, [&](const catalog::Trigger& trigger) {
    return drops_part(trigger.routine_oid == routine.oid || calls(trigger.condition), "trigger",
                      trigger.name);
  });
  TableEditor editor(context, table);
  for (const catalog::Column& column : old_table.columns) {
    if (drops_part(calls(column.generation_expression), "column", column.name)) {
      editor.drop_column(column.name, /*is_missing_ok=*/false, is_cascade);
    }
  }
  editor.apply_edits();
}

}  // namespace

void lock_routine_types(const Routine& routine, Context& context) {
  for (const Oid type : routine.list_used_types()) {
    if (types::is_user_type(type)) {
      context.lock_relation(get_type_object(type), LockMode::kAccessShare);
      context.get_catalog().get_type_info(type);
    }
  }
}

void lock_used_routines(const Table& table, Context& context) {
  const auto names_routine = [](const catalog::ViewSource& source) { return source.is_routine; };
  if (!context.get_catalog().has_routines() && table.triggers.empty() &&
      absl::c_none_of(table.view_sources, names_routine)) {
    return;
  }
  const std::vector<Oid> oids = list_used_routines(table, context);
  for (const Oid oid : oids) {
    context.lock_relation(oid, LockMode::kAccessShare);
  }
  const auto exists = [&](Oid oid) { return context.get_catalog().find_routine(oid) != nullptr; };
  if (!oids.empty() &&
      (!absl::c_all_of(oids, exists) || list_used_routines(table, context) != oids)) {
    throw Error(sql_state::kUndefinedObject, "a function of \"{}\" was concurrently changed",
                table.name);
  }
}

void check_routine_schemas(const StandaloneExpression& expression, SessionContext& session) {
  for (const catalog::RoutinePtr& routine : expression.routines) {
    Authorizer(session).check_privilege(routine->schema_oid, privilege::kUsage);
  }
}

void put_routine(Routine routine, Context& context) {
  const Routine* old_routine = context.get_catalog().find_routine(routine.oid);
  std::set<std::string> names{types::quote_identifier(routine.name) + '('};
  if (old_routine != nullptr) {
    names.insert(types::quote_identifier(old_routine->name) + '(');
  }
  const auto has_name = [&](const std::string* text) {
    return absl::c_any_of(names, [&](const auto& name) { return text->find(name) != text->npos; });
  };
  std::vector<std::pair<catalog::TablePtr, std::vector<Oid>>> callers;
  for (const auto& [oid, table] : context.get_catalog().list_tables()) {
    runtime::yield_if_due();
    if (Table copy = *table; absl::c_any_of(list_stored_expressions(copy), has_name)) {
      callers.emplace_back(table, list_expression_routines(*table, context));
    }
  }
  const std::string name = routine.name;
  context.put_object(std::move(routine));
  for (const auto& [table, oids] : callers) {
    try {
      if (list_expression_routines(*table, context) == oids) {
        continue;
      }
    } catch (const Error& error) {
      if (!error.get_state().starts_with("42")) {
        throw;
      }
    }
    throw Error(sql_state::kFeatureNotSupported,
                "function {} would change what a call in the definition of table {} means", name,
                table->name)
        .with_hint("Drop the default, constraint or trigger first, and add it again afterward.");
  }
}

bool is_routine_used(Oid routine_oid, Context& context) {
  return has_dependent_view(routine_oid, 0, context) ||
         absl::c_any_of(context.get_catalog().list_tables(), [&](const auto& entry) {
           return absl::c_linear_search(list_expression_routines(*entry.second, context),
                                        routine_oid);
         });
}

void drop_routine(const Routine& routine, bool is_cascade, Context& context) {
  const std::string object =
      "function " + format_signature(routine, context.get_catalog(), context.get_session());
  drop_dependent_views(routine.oid, 0, object, is_cascade, context);
  const auto is_dependent = [&](Oid table_oid) {
    const Table* table = context.get_catalog().find_table(table_oid);
    return table != nullptr &&
           absl::c_linear_search(list_used_routines(*table, context), routine.oid);
  };
  for (const auto& [oid, table] : context.get_catalog().list_tables()) {
    runtime::yield_if_due();
    if (is_dependent(oid)) {
      context.lock_relation(oid, LockMode::kAccessExclusive);
      if (is_dependent(oid)) {
        drop_dependent_parts(*context.get_catalog().find_table(oid), routine, object, is_cascade,
                             context);
      }
    }
  }
  context.drop_object(routine.oid);
}

void drop_routines_of_type(Oid oid, std::string_view object, bool is_cascade, Context& context) {
  for (const auto& [routine_oid, unlocked_routine] : context.get_catalog().list_routines()) {
    if (absl::c_none_of(unlocked_routine->list_used_types(),
                        [&](Oid type) { return get_type_object(type) == oid; })) {
      continue;
    }
    context.lock_relation(routine_oid, LockMode::kAccessExclusive);
    if (const Routine* routine = context.get_catalog().find_routine(routine_oid)) {
      context.require_cascade(
          is_cascade, object,
          "function " + format_signature(*routine, context.get_catalog(), context.get_session()));
      drop_routine(*routine, is_cascade, context);
    }
  }
}

}  // namespace walshift::sql::ddl
