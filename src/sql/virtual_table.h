#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/identifiers.h"
#include "types/type.h"
#include "types/value.h"

namespace walshift::catalog {
class Catalog;
}

namespace walshift::sql {

class SessionContext;

// What the name or the OID in a column identifies, if a condition on it narrows a scan.
enum class KeyRole : uint8_t { kNone, kRelation, kSchema };

struct VirtualColumn {
  std::string name;
  types::Type type;
  KeyRole key_role = KeyRole::kNone;
};

// A scan needs only the rows that have one of `values` in a column of this role.
struct VirtualKey {
  KeyRole role;
  bool has_names;                    // Otherwise the values are OIDs.
  std::vector<types::Value> values;  // None is NULL.
};

// Each row has one value per column.
using VirtualRows = std::vector<std::vector<types::Value>>;

// A read-only system relation whose rows are computed on request.
struct VirtualTable {
  std::string schema_name = "pg_catalog";
  std::string name;
  Oid oid = kInvalidOid;  // The registry assigns one if this is left unset.
  std::vector<VirtualColumn> columns;
  // Called at most once per execution of a statement, possibly by several sessions at once.
  std::function<VirtualRows(SessionContext&)> read_rows;
  // Required if a column has a key role. Returns at least the rows that match all keys, of which
  // each role has at most one. An execution can call it for many keys, always with one catalog.
  std::function<VirtualRows(SessionContext&, const catalog::Catalog&, std::span<const VirtualKey>)>
      read_rows_by_keys{};
};

// Add all tables before the first session starts; the const methods are then thread-safe. Pointers
// to tables live as long as the registry.
class VirtualTableRegistry {
 public:
  // Keyed by schema name and table name.
  using Tables = std::map<std::pair<std::string, std::string>, VirtualTable>;

  void add_table(VirtualTable table);

  // Both return nullptr if there is no match.
  const VirtualTable* find_table(std::string_view schema_name, std::string_view name) const;
  const VirtualTable* find_table(Oid oid) const;

  const Tables& get_tables() const { return tables_; }

 private:
  Tables tables_;
  Oid next_oid_ = 12000;  // Where PostgreSQL's system views start.
};

}  // namespace walshift::sql
