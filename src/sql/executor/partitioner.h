#pragma once

#include "sql/executor/buffers.h"
#include "sql/executor/spill_queue.h"

namespace walshift::sql {

// The rows that did not fit in an operator's hash table, on disk in partitions by the hash of their
// keys. After its input, the operator reads each partition in a pass with a new table, and that
// pass can spill again. Rows with equal keys keep their order. Not thread-safe.
//
// An operator with one input has only left rows. In each pass, the right rows come first.
class Partitioner {
 public:
  explicit Partitioner(Execution& execution) : execution_(execution), memory_(execution) {}

  // True if the current pass has added a row.
  bool has_spilled() const { return !outputs_.empty(); }

  void add_left_row(PackedRow row);
  void add_right_row(PackedRow row);

  // Adds the unread rows of get_right_rows. Must be the first addition of its pass.
  void add_unread_right_rows();

  // False if the current pass is known to have added no right row with `key`.
  bool may_have_right_key(std::string_view key);

  // Makes one partition of the current pass's rows and of all later ones, so that each left row can
  // meet every right row. Requires that the pass has added all its right rows.
  void merge_partitions();

  // Ends the current pass. Returns false if no partition remains.
  bool start_next_pass();

  // The input of the current pass.
  SpillQueue& get_left_rows() { return input_.left_rows; }
  SpillQueue& get_right_rows() { return input_.right_rows; }

 private:
  struct Partition {
    size_t depth = 0;  // Varies the assignment of keys between a partition and its parts.
    SpillQueue left_rows;
    SpillQueue right_rows;
    uint64_t min_right_hash = UINT64_MAX;
    uint64_t max_right_hash = 0;
  };

  Partition& select_output(uint64_t hash);

  Execution& execution_;
  OperatorMemory memory_;  // For the blocks of outputs_.
  bool is_merged_ = false;
  Partition input_;
  std::vector<Partition> outputs_;
  std::vector<Partition> pending_partitions_;
};

}  // namespace walshift::sql
