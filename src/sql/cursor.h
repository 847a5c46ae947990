#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "common/identifiers.h"
#include "types/type.h"
#include "types/value.h"

namespace walshift::sql {

struct ResultColumn {
  std::string name;
  types::Type type;
  // The source of a plain column reference; otherwise 0.
  Oid table_oid = kInvalidOid;
  int16_t attribute_number = 0;
};

// One execution of a statement. Not thread-safe. Destroy it before its transaction ends, and use
// it no further once a call has thrown.
class Cursor {
 public:
  virtual ~Cursor() = default;

  // Advances to the next result row. Returns false at the end, and on every later call.
  virtual bool fetch_row() = 0;

  // Returns one value per result column, valid until the next fetch_row.
  virtual std::span<const types::Value> get_row() const = 0;

  // Returns the CommandComplete tag. For a SELECT it counts the rows fetched so far.
  virtual std::string get_command_tag() const = 0;
};

}  // namespace walshift::sql
