#pragma once

#include <optional>

#include "transaction/snapshot.h"

namespace walshift::transaction {

// Reads the rows that an index scan refers to with one iterator, while they are neighbors in their
// table, as for an index on the time of insertion. That costs a fraction of a lookup for each.
class NeighborReader {
 public:
  // The references must outlive the reader.
  NeighborReader(const storage::Store& store, const Snapshot& snapshot,
                 storage::Direction direction)
      : store_(store), snapshot_(snapshot), direction_(direction) {}

  // Returns the stored row, valid until the next call, or nullopt if the caller must look it up.
  std::optional<std::string_view> find_row(std::string_view key);

 private:
  // An iterator must return this many rows to pay for its seek.
  static constexpr size_t kMinRunLength = 32;

  void open_iterator(std::string_view key);

  const storage::Store& store_;
  const Snapshot& snapshot_;
  const storage::Direction direction_;
  std::unique_ptr<storage::Iterator> iterator_;
  size_t run_length_ = 0;  // The calls since `iterator_` was opened or closed.
  size_t retry_interval_ = kMinRunLength;
};

}  // namespace walshift::transaction
