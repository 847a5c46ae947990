#pragma once

#include <optional>
#include <span>
#include <vector>

#include "catalog/catalog.h"
#include "sql/virtual_table.h"

namespace walshift::sql::system {

// The relations of a catalog that the keys of a scan select. Without keys, those are all. Each
// result can have further relations, and is in OID order. The arguments must outlive it.
class RelationSelection {
 public:
  RelationSelection(const catalog::Catalog& catalog, std::span<const VirtualKey> keys);

  // A table is selected if one of its indexes is. The tables lack the copies of indexes and checks
  // that the migration to Unicode rules is building.
  std::vector<std::pair<Oid, catalog::TablePtr>> list_tables() const;
  std::vector<std::pair<Oid, const catalog::Sequence*>> list_sequences() const;
  bool selects_virtual_table(const VirtualTable& table) const;

 private:
  bool selects_schema(Oid schema_oid) const;
  // Requires relation_key_.
  std::vector<catalog::Relation> find_relations() const;

  const catalog::Catalog& catalog_;
  const VirtualKey* relation_key_ = nullptr;
  std::optional<std::vector<Oid>> schema_oids_;  // Sorted.
};

}  // namespace walshift::sql::system
