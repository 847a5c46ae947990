#pragma once

#include "catalog/catalog.h"

namespace walshift::catalog {

inline constexpr Oid kTableOid = 20000;
inline constexpr Oid kPublicationOid = 21000;

// orders (id integer PRIMARY KEY, status text), with an index on status.
inline Table make_orders_table() {
  return {.oid = kTableOid,
          .schema_oid = kPublicSchemaOid,
          .name = "orders",
          .storage_id = 20001,
          .columns = {{"id", 1, types::kInt4, true}, {"status", 2, types::kText}},
          .primary_key = Index{20002, "orders_pkey", 0, {1}, true, 20003},
          .indexes = {{20004, "orders_status_idx", 20005, {2}}}};
}

inline Publication make_all_tables_publication() { return {kPublicationOid, "all_tables", true}; }

template <typename... Objects>
CatalogPtr put_objects(const CatalogPtr& base, Objects... objects) {
  return base->apply_changes(std::vector{make_put_change(std::move(objects))...});
}

}  // namespace walshift::catalog
