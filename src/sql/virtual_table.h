#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/identifiers.h"
#include "types/type.h"
#include "types/value.h"

namespace walshift::sql {

class SessionContext;

struct VirtualColumn {
  std::string name;
  types::Type type;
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
