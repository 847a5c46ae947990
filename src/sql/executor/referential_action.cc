#include "sql/executor/referential_action.h"

#include <absl/strings/str_join.h>

#include "sql/parser/parser.h"
#include "types/identifier.h"

namespace walshift::sql {

using catalog::ReferentialAction;

BoundStatement bind_action(const KeyReference& reference, bool is_delete, SessionContext& session) {
  const auto& [child, key, parent] = reference;
  const catalog::Catalog& catalog = *session.get_transaction().get_catalog();
  const ReferentialAction action = is_delete ? key->delete_action : key->update_action;
  const std::string table_name = catalog.format_qualified_name(child->schema_oid, child->name);
  std::string text = "DELETE FROM " + table_name;
  std::vector<Oid> parameter_oids;
  const bool deletes_rows = is_delete && action == ReferentialAction::kCascade;
  catalog::check_replica_identity(
      catalog, *child,
      deletes_rows ? catalog::RowOperation::kDelete : catalog::RowOperation::kUpdate);
  if (!deletes_rows) {
    const KeyColumns& columns =
        is_delete && !key->delete_set_columns.empty() ? key->delete_set_columns : key->columns;
    std::vector<std::string> assignments;
    for (size_t i = 0; i < columns.size(); ++i) {
      const auto column = columns.begin() + static_cast<ptrdiff_t>(i);
      if (action != ReferentialAction::kCascade &&
          std::find(columns.begin(), column, *column) != column) {
        continue;
      }
      std::string value = action == ReferentialAction::kSetNull ? "NULL" : "DEFAULT";
      if (action == ReferentialAction::kCascade) {
        parameter_oids.push_back(parent->get_column(key->parent_columns[i]).type.oid);
        value = fmt::format("${}", i + 1);
      }
      assignments.push_back(fmt::format(
          "{} = {}", types::quote_identifier(child->get_column(columns[i]).name), value));
    }
    text = fmt::format("UPDATE {} SET {}", table_name, absl::StrJoin(assignments, ", "));
  }

  return bind_statement(
      *parse_sql(text).front().root,
      {catalog, session.get_functions(), &session.get_virtual_tables(), session.get_search_path()},
      parameter_oids);
}

}  // namespace walshift::sql
