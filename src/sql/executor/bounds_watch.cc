#include "sql/executor/bounds_watch.h"

#include <algorithm>

#include "common/mutex.h"
#include "sql/executor/partition_routing.h"
#include "transaction/transaction.h"

namespace walshift::sql {

// The lock of a table admits one watch of it.
struct BoundsWatch::Registry {
  SharedMutex mutex;
  absl::flat_hash_map<std::pair<const transaction::Database*, Oid>, std::shared_ptr<State>> states
      GUARDED_BY(mutex);
};

BoundsWatch::Registry& BoundsWatch::get_registry() {
  static Registry registry;
  return registry;
}

BoundsWatch::BoundsWatch(const transaction::Database& database, catalog::PartitionTreePtr tree,
                         const catalog::PartitionNode& node, const catalog::PartitionNode& leaf)
    : state_(new State{&database, std::move(tree), node, leaf}) {
  Registry& registry = get_registry();
  const LockGuard lock(registry.mutex);
  registry.states[{&database, leaf.table->oid}] = state_;
  ++active_count_;
}

BoundsWatch::~BoundsWatch() {
  Registry& registry = get_registry();
  const LockGuard lock(registry.mutex);
  // After a change of the primary, a statement of the earlier term can end late.
  absl::erase_if(registry.states, [&](const auto& entry) { return entry.second == state_; });
  --active_count_;
}

void BoundsWatch::report_row(const catalog::Table& table, const types::Row& row,
                             transaction::Transaction& transaction) {
  std::shared_ptr<State> state;
  {
    Registry& registry = get_registry();
    const SharedLock lock(registry.mutex);
    const auto entry = registry.states.find(std::pair(&transaction.get_database(), table.oid));
    if (entry == registry.states.end()) {
      return;
    }
    state = entry->second;
  }
  // An expression could fail, and the writer can be a worker thread.
  if (types::Row buffer;
      row.size() != state->leaf.table->columns.size() ||
      std::ranges::any_of(state->tree->get_keys(), &catalog::Index::has_expressions,
                          &catalog::PartitionKey::definition) ||
      !is_in_partition(state->node, state->leaf.to_root.map_row(row, buffer), transaction)) {
    state->has_seen_violation = true;
  }
}

}  // namespace walshift::sql
