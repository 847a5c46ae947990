#include "sql/virtual_table.h"

#include "common/check.h"

namespace walshift::sql {

void VirtualTableRegistry::add_table(VirtualTable table) {
  if (table.oid == kInvalidOid) {
    table.oid = next_oid_++;
  }
  Tables::key_type key(table.schema_name, table.name);
  const bool is_new = tables_.emplace(std::move(key), std::move(table)).second;
  WALSHIFT_CHECK(is_new);
}

const VirtualTable* VirtualTableRegistry::find_table(std::string_view schema_name,
                                                     std::string_view name) const {
  const auto entry = tables_.find(Tables::key_type(schema_name, name));
  return entry == tables_.end() ? nullptr : &entry->second;
}

const VirtualTable* VirtualTableRegistry::find_table(Oid oid) const {
  for (const auto& [key, table] : tables_) {
    if (table.oid == oid) {
      return &table;
    }
  }
  return nullptr;
}

}  // namespace walshift::sql
