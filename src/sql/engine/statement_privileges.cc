#include "sql/engine/statement_privileges.h"

#include <algorithm>
#include <set>

#include "sql/binder/statement_body.h"
#include "sql/planner/usage.h"

namespace walshift::sql {
namespace {

template <typename... Clauses>
bool reads_target(const ModifyTarget& target, const Clauses&... clauses) {
  VariableSet columns = make_variable_set(target.old_row);
  columns.merge(make_variable_set(target.new_row));
  return (Usage(target.returning).reads_any(columns) || ... || Usage(clauses).reads_any(columns));
}

}  // namespace

std::vector<RequiredPrivilege> list_required_privileges(const BoundStatement& statement,
                                                        const Usage& usage) {
  std::vector<RequiredPrivilege> required;
  required.reserve(statement.tables.size());
  for (size_t i = 0; i < statement.tables.size(); ++i) {
    required.push_back(
        {statement.tables[i]->oid, privilege::kSelect, statement.enclosing_view_oids[i]});
  }
  const auto add_target = [&](const ModifyTarget& target, Privileges privilege, bool is_read) {
    // Each reference to a table has its own entry, so any other reference still needs SELECT.
    if (!is_read) {
      required.erase(std::ranges::find_if(required, [&](const RequiredPrivilege& privilege) {
        return privilege.object_oid == target.table->oid && privilege.view_oid == kInvalidOid;
      }));
    }
    required.push_back({target.table->oid, privilege});
  };
  for (const StatementBody* body : list_bodies(statement)) {
    if (const auto* insert = std::get_if<Insert>(body)) {
      const std::optional<OnConflict>& on_conflict = insert->on_conflict;
      add_target(insert->target, privilege::kInsert,
                 reads_target(insert->target) || (on_conflict && on_conflict->has_target));
      if (on_conflict && !on_conflict->assignments.empty()) {
        required.push_back({insert->target.table->oid, privilege::kUpdate});
      }
    } else if (const auto* update = std::get_if<Update>(body)) {
      add_target(update->target, privilege::kUpdate,
                 reads_target(update->target, update->where, update->assignments));
    } else if (const auto* deletion = std::get_if<Delete>(body)) {
      add_target(deletion->target, privilege::kDelete,
                 reads_target(deletion->target, deletion->where));
    }
  }
  for (const Oid oid : statement.named_sequence_oids) {
    required.push_back({oid, privilege::kNone});
  }
  for (const Oid oid :
       std::set(statement.named_schema_oids.begin(), statement.named_schema_oids.end())) {
    required.push_back({.object_oid = oid, .privilege = privilege::kUsage, .is_relation = false});
  }
  for (const catalog::RoutinePtr& routine : statement.routines) {
    required.push_back(
        {.object_oid = routine->oid, .privilege = privilege::kExecute, .is_relation = false});
  }
  for (const Oid oid : usage.row_locked_tables) {
    required.push_back({oid, privilege::kUpdate});
  }
  return required;
}

}  // namespace walshift::sql
