#include "sql/ddl/parameter_defaults.h"

#include "runtime/task.h"
#include "sql/ddl/routine_dependencies.h"

namespace walshift::sql::ddl {
namespace {

using catalog::Routine;
using catalog::RoutineParameter;
using TextPredicate = absl::FunctionRef<bool(const std::string&)>;

bool has_default(const RoutineParameter& parameter, TextPredicate is_dependent) {
  return !parameter.default_expression.empty() && is_dependent(parameter.default_expression);
}

bool has_default(const Routine& routine, TextPredicate is_dependent) {
  return std::ranges::any_of(routine.parameters, [&](const RoutineParameter& parameter) {
    return has_default(parameter, is_dependent);
  });
}

}  // namespace

catalog::Table make_defaults_table(const Routine& routine) {
  catalog::Table table{.name = routine.name};
  for (const RoutineParameter& parameter : routine.parameters) {
    if (!parameter.default_expression.empty()) {
      table.columns.push_back(
          {.number = static_cast<catalog::AttributeNumber>(table.columns.size() + 1),
           .type = types::kText,
           .default_expression = parameter.default_expression});
    }
  }
  return table;
}

void edit_parameter_defaults(Context& context, TextPredicate is_dependent,
                             absl::FunctionRef<void(std::string&)> edit) {
  for (const auto& [oid, unlocked_routine] : context.get_catalog().list_routines()) {
    runtime::yield_if_due();
    if (!has_default(*unlocked_routine, is_dependent)) {
      continue;
    }
    context.lock_relation(oid, LockMode::kShareUpdateExclusive);
    if (const Routine* locked_routine = context.get_catalog().find_routine(oid)) {
      Routine routine = *locked_routine;
      for (RoutineParameter& parameter : routine.parameters) {
        if (has_default(parameter, is_dependent)) {
          edit(parameter.default_expression);
        }
      }
      context.put_object(std::move(routine));
    }
  }
}

void drop_routines_of_defaults(TextPredicate is_dependent, std::string_view object, bool is_cascade,
                               Context& context) {
  drop_routines(lock_dependent_routines(
                    [&](const Routine& routine) { return has_default(routine, is_dependent); },
                    object, is_cascade, context),
                is_cascade, context);
}

}  // namespace walshift::sql::ddl
