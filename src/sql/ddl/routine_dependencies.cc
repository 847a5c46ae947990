#include "sql/ddl/routine_dependencies.h"

#include <absl/algorithm/container.h>

#include <set>

#include "runtime/task.h"
#include "sql/binder/deparse.h"
#include "sql/ddl/enum.h"
#include "sql/ddl/extension.h"
#include "sql/ddl/parameter_defaults.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/view.h"
#include "sql/functions/signature.h"
#include "sql/parser/parser.h"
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

// The start of each call of `routine` in stored text.
std::string format_call_prefix(const Routine& routine) {
  return types::quote_identifier(routine.name) + '(';
}

std::string describe_routine(const Routine& routine, Context& context) {
  return "function " + format_signature(routine, context.get_catalog(), context.get_session());
}

bool has_call_prefix(Table table, const std::set<std::string>& prefixes) {
  return absl::c_any_of(list_stored_expressions(table), [&](const std::string* text) {
    return absl::c_any_of(prefixes,
                          [&](const auto& each) { return text->find(each) != text->npos; });
  });
}

bool calls_in_default(const Routine& caller, const Routine& routine, Context& context) {
  const Table defaults = make_defaults_table(caller);
  return has_call_prefix(defaults, {format_call_prefix(routine)}) &&
         absl::c_linear_search(list_expression_routines(defaults, context), routine.oid);
}

// Returns the table `oid`, or the defaults of the function `oid`.
std::optional<Table> find_expression_owner(Oid oid, Context& context) {
  if (const Routine* routine = context.get_catalog().find_routine(oid)) {
    return make_defaults_table(*routine);
  }
  const Table* table = context.get_catalog().find_table(oid);
  return table != nullptr ? std::optional(*table) : std::nullopt;
}

// Stores `routine`, and gives its new name to the parameters' defaults that call it.
void put_renamed_routine(Routine routine, const Routine& old_routine, Context& context) {
  const BindEnvironment environment = context.make_bind_environment();
  const std::string old_name =
      environment.catalog.format_qualified_name(routine.schema_oid, old_routine.name);
  const std::string new_name =
      environment.catalog.format_qualified_name(routine.schema_oid, routine.name);
  context.put_object(std::move(routine));
  edit_parameter_defaults(
      context,
      [&](const std::string& text) {
        return text.find(old_name + '(') != text.npos &&
               absl::c_linear_search(list_called_routines(text, {}, environment), old_routine.oid);
      },
      [&](std::string& text) {
        text = deparse_expression(*parse_expression(text), environment,
                                  {.old_function_name = old_name, .new_function_name = new_name});
      });
}

// Leaves the function itself, and those whose defaults call it.
void drop_dependent_relations(const Routine& routine, bool is_cascade, Context& context) {
  const std::string object = describe_routine(routine, context);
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
}

}  // namespace

void lock_used_objects(const Routine& routine, Context& context) {
  for (const Oid type : routine.list_used_types()) {
    if (types::is_user_type(type)) {
      context.lock_relation(get_type_object(type), LockMode::kAccessShare);
      context.get_catalog().get_type_info(type);
    }
  }
  const Table defaults = make_defaults_table(routine);
  lock_used_types(defaults, context);
  lock_used_extensions(defaults, context);
  lock_used_routines(defaults, context);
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
  std::set<std::string> prefixes{format_call_prefix(routine)};
  if (old_routine != nullptr) {
    prefixes.insert(format_call_prefix(*old_routine));
  }
  std::map<Oid, std::vector<Oid>> callees;  // By the table or function that has the calls.
  const auto add_caller = [&](Oid oid, const Table& table) {
    runtime::yield_if_due();
    if (has_call_prefix(table, prefixes)) {
      callees[oid] = list_expression_routines(table, context);
    }
  };
  for (const auto& [oid, table] : context.get_catalog().list_tables()) {
    add_caller(oid, *table);
  }
  for (const auto& [oid, caller] : context.get_catalog().list_routines()) {
    if (oid != routine.oid) {
      add_caller(oid, make_defaults_table(*caller));
    }
  }
  add_caller(routine.oid, make_defaults_table(routine));
  const std::string name = routine.name;
  if (old_routine != nullptr && old_routine->name != name) {
    put_renamed_routine(std::move(routine), *old_routine, context);
  } else {
    context.put_object(std::move(routine));
  }
  for (const auto& [caller_oid, oids] : callees) {
    const std::optional<Table> table = find_expression_owner(caller_oid, context);
    try {
      if (!table || list_expression_routines(*table, context) == oids) {
        continue;
      }
    } catch (const Error& error) {
      if (!error.get_state().starts_with("42")) {
        throw;
      }
    }
    throw Error(sql_state::kFeatureNotSupported,
                "function {} would change what a call in the definition of {} {} means", name,
                table->oid != kInvalidOid ? "table" : "function", table->name)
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

std::vector<Oid> lock_dependent_routines(absl::FunctionRef<bool(const Routine&)> is_dependent,
                                         std::string_view object, bool is_cascade,
                                         Context& context) {
  std::vector<Oid> oids;
  for (const auto& [oid, unlocked_routine] : context.get_catalog().list_routines()) {
    runtime::yield_if_due();
    if (!is_dependent(*unlocked_routine)) {
      continue;
    }
    context.lock_relation(oid, LockMode::kAccessExclusive);
    if (const Routine* routine = context.get_catalog().find_routine(oid);
        routine != nullptr && is_dependent(*routine)) {
      context.require_cascade(is_cascade, object, describe_routine(*routine, context));
      oids.push_back(oid);
    }
  }
  return oids;
}

// The functions go last, because the search for dependents binds the defaults that call them.
void drop_routines(std::vector<Oid> oids, bool is_cascade, Context& context) {
  for (size_t index = 0; index < oids.size(); ++index) {
    const Routine* routine = context.get_catalog().find_routine(oids[index]);
    if (routine == nullptr) {
      continue;
    }
    const auto is_dependent = [&](const Routine& caller) {
      return calls_in_default(caller, *routine, context) &&
             !absl::c_linear_search(oids, caller.oid);
    };
    absl::c_copy(lock_dependent_routines(is_dependent, describe_routine(*routine, context),
                                         is_cascade, context),
                 std::back_inserter(oids));
    drop_dependent_relations(*routine, is_cascade, context);
  }
  for (const Oid oid : oids) {
    if (context.get_catalog().find_routine(oid) != nullptr) {
      context.drop_object(oid);
    }
  }
}

void drop_routines_of_type(Oid oid, std::string_view object, bool is_cascade, Context& context) {
  const auto has_type = [&](const Routine& routine) {
    return absl::c_any_of(routine.list_used_types(),
                          [&](Oid type) { return get_type_object(type) == oid; });
  };
  drop_routines(lock_dependent_routines(has_type, object, is_cascade, context), is_cascade,
                context);
}

}  // namespace walshift::sql::ddl
