// The commands of ALTER TABLE that set a flag of the whole table.
#include "sql/ddl/table_editor.h"

namespace walshift::sql::ddl {

void TableEditor::set_unlogged(bool is_unlogged) {
  if (std::exchange(table_.is_unlogged, is_unlogged) == is_unlogged) {
    return;
  }
  context_.require_cluster_version_4("UNLOGGED");
  for (const auto& [oid, publication] : context_.get_catalog().get_publications()) {
    if (publication->find_table(table_.oid) != nullptr) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  R"(cannot change table "{}" to unlogged because it is part of publication "{}")",
                  table_.name, publication->name);
    }
  }
  for (const auto& [oid, other] : context_.get_catalog().list_tables()) {
    if (oid != table_.oid && table_.has_foreign_key_to(oid)) {
      check_key_persistence(table_, *other);
    }
    if (oid != table_.oid && other->has_foreign_key_to(table_.oid)) {
      check_key_persistence(*other, table_);
    }
  }
}

void TableEditor::set_row_security(bool is_enabled) {
  if (is_enabled) {
    context_.require_cluster_version_4("ROW LEVEL SECURITY");
  }
  table_.has_row_security = is_enabled;
}

}  // namespace walshift::sql::ddl
