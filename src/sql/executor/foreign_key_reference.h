#pragma once

#include <algorithm>

#include "catalog/catalog.h"
#include "sql/session_context.h"

// What the enforcement, the actions and the validation of foreign keys share.
namespace walshift::sql {

using KeyColumns = std::vector<catalog::AttributeNumber>;

// A foreign key with its two locked tables.
struct KeyReference {
  catalog::TablePtr child;
  const catalog::ForeignKey* key;
  catalog::TablePtr parent;

  const catalog::Index& get_parent_index() const {
    return *parent->find_index(key->parent_index_oid);
  }
};

inline size_t count_nulls(const types::Row& row, const KeyColumns& columns) {
  return std::ranges::count_if(columns, [&](auto number) { return row[number - 1].is_null(); });
}

// Returns a row of `target` that has only the key. The two tables' key types share an encoding.
inline types::Row copy_key(const types::Row& source, const KeyColumns& source_columns,
                           const catalog::Table& target, const KeyColumns& target_columns) {
  types::Row row(target.columns.size());
  for (size_t i = 0; i < source_columns.size(); ++i) {
    row[target_columns[i] - 1] = source[source_columns[i] - 1];
  }
  return row;
}

// `has_parent` receives a row of the parent table, unless nulls decide the result.
bool is_valid_child(const KeyReference& reference, const types::Row& row, const auto& has_parent) {
  const catalog::ForeignKey& key = *reference.key;
  if (const size_t null_count = count_nulls(row, key.columns); null_count > 0) {
    return !key.is_match_full || null_count == key.columns.size();
  }
  return has_parent(copy_key(row, key.columns, *reference.parent, key.parent_columns));
}

// The errors for a child `row` without a parent, and for a parent `row` that has a child.
Error make_child_error(const KeyReference& reference, const types::Row& row,
                       SessionContext& session);
Error make_parent_error(const KeyReference& reference, catalog::ReferentialAction action,
                        const types::Row& row, SessionContext& session);

}  // namespace walshift::sql
