#pragma once

#include <atomic>

#include "catalog/partition_tree.h"

namespace walshift::transaction {
class Database;
class Transaction;
}  // namespace walshift::transaction

namespace walshift::sql {

// While it exists, notices each new row of a table that may violate the bounds which the table is
// about to get. A scan for older rows therefore needs no lock against writers. Thread-safe.
class BoundsWatch {
 public:
  // The rows of `leaf` must be within the bounds of `node`. Both belong to `tree`.
  BoundsWatch(const transaction::Database& database, catalog::PartitionTreePtr tree,
              const catalog::PartitionNode& node, const catalog::PartitionNode& leaf);
  BoundsWatch(const BoundsWatch&) = delete;
  ~BoundsWatch();

  bool has_seen_violation() const { return state_->has_seen_violation; }

  // A writer calls report_row for each new row of `table`, unless no watch exists.
  static bool is_any_active() { return active_count_.load(std::memory_order_relaxed) != 0; }
  static void report_row(const catalog::Table& table, const types::Row& row,
                         transaction::Transaction& transaction);

 private:
  struct State {
    const transaction::Database* database;
    catalog::PartitionTreePtr tree;
    const catalog::PartitionNode& node;
    const catalog::PartitionNode& leaf;
    std::atomic<bool> has_seen_violation = false;
  };
  struct Registry;

  static Registry& get_registry();

  static inline std::atomic<size_t> active_count_ = 0;
  const std::shared_ptr<State> state_;
};

}  // namespace walshift::sql
