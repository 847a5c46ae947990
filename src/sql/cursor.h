#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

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

// Throws 0A000 unless a prepared statement still has the column names and types that its client
// knows. A null pointer stands for a statement that returns no rows.
void check_same_columns(const std::vector<ResultColumn>* current_columns,
                        const std::vector<ResultColumn>* described_columns);
[[noreturn]] void throw_changed_columns();

// One execution of a statement. Not thread-safe. Destroy it before its transaction ends, and use
// it no further once a call has thrown.
class Cursor {
 public:
  virtual ~Cursor() = default;

  // Advances to the next result row. Returns false at the end, and on every later call.
  virtual bool fetch_row() = 0;

  // Returns one value per result column, valid until the next fetch_row.
  virtual std::span<const types::Value> get_row() const = 0;

  // Invalidates the result of get_row, and frees its values unless later rows may need them.
  virtual void discard_row() {}

  // Returns the CommandComplete tag. For a SELECT it counts the rows fetched so far.
  virtual std::string get_command_tag() const = 0;
};

// The result of a statement that has already run.
class MaterializedCursor final : public Cursor {
 public:
  explicit MaterializedCursor(std::string command_tag, std::vector<types::Row> rows = {})
      : command_tag_(std::move(command_tag)), rows_(std::move(rows)) {}

  bool fetch_row() override { return fetch_count_++ < rows_.size(); }
  std::span<const types::Value> get_row() const override { return rows_[fetch_count_ - 1]; }
  std::string get_command_tag() const override { return command_tag_; }

 private:
  std::string command_tag_;
  std::vector<types::Row> rows_;
  size_t fetch_count_ = 0;
};

}  // namespace walshift::sql
