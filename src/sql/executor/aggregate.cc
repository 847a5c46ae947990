#include "sql/executor/aggregate.h"

#include <algorithm>

#include "runtime/task.h"
#include "sql/executor/group_table.h"
#include "sql/executor/parallel_scan.h"

namespace walshift::sql {
namespace {

bool can_run_in_parallel(const AggregateCall& aggregate) {
  return aggregate.order_by.empty() && is_parallel_safe(aggregate.call) &&
         (!aggregate.filter || is_parallel_safe(*aggregate.filter)) &&
         dynamic_cast<MergeableAccumulator*>(aggregate.call.function->make_accumulator().get()) !=
             nullptr;
}

// Aggregates a worker's rows from the current one on, as far as its memory allows, and merges the
// results into the leader's `groups`. Returns true if those are full afterward.
bool merge_worker_rows(const Aggregate& aggregate, RowStream& rows, GroupTable& groups,
                       Execution& worker) {
  Partitioner unused_partitioner(worker);  // A full table gets no more rows.
  GroupTable partial_groups(aggregate, unused_partitioner, worker);
  size_t memory_size = 0;
  const auto should_merge = [&] {
    return std::exchange(memory_size, worker.get_memory_size()) < worker.get_memory_size() &&
           (memory_size > ParallelScan::get_worker_memory_limit() ||
            OperatorMemory(worker).is_memory_low());
  };
  do {
    partial_groups.add_row();
  } while (!partial_groups.is_full() && !should_merge() && rows.advance());
  bool is_full = false;
  worker.get_parallel_scan()->update_result([&] {
    groups.merge_groups(partial_groups);
    is_full = groups.is_full();
  });
  return is_full;
}

// Adds a worker's remaining rows to the leader's `packed_rows`, because accumulators cannot spill.
void pack_worker_rows(const Aggregate& aggregate, RowStream& rows, SpillQueue& packed_rows,
                      Execution& leader, Execution& worker) {
  Partitioner unused_partitioner(worker);
  GroupTable packer(aggregate, unused_partitioner, worker);
  for (std::string batch; rows.advance(); batch.clear()) {
    do {
      ByteWriter(batch).write_string(packer.pack_row().get_bytes());
    } while (batch.size() < SpillQueue::kBlockSize && rows.advance());
    worker.get_parallel_scan()->update_result([&] {
      for (ByteReader reader(batch); !reader.is_at_end();) {
        packed_rows.add_row(PackedRow(reader.read_string()), leader);
      }
    });
  }
}

void add_packed_rows(SpillQueue& rows, GroupTable& groups) {
  while (rows.has_rows()) {
    runtime::yield_if_due();
    groups.add_packed_row(rows.read_row());
  }
}

void add_input_rows(const Aggregate& aggregate, GroupTable& groups, Execution& execution) {
  SpillQueue packed_rows;
  const auto consume_input = [&](Execution& worker) {
    for (RowStream rows = aggregate.input.open_stream(worker); rows.advance();) {
      if (merge_worker_rows(aggregate, rows, groups, worker)) {
        pack_worker_rows(aggregate, rows, packed_rows, execution, worker);
      }
    }
  };
  ParallelScan parallel_scan(aggregate.pipeline, execution, consume_input);
  for (RowStream rows = aggregate.input.open_stream(execution); rows.advance();) {
    groups.add_row();
    if (groups.is_full()) {
      parallel_scan.disable_workers();
    }
  }
  add_packed_rows(packed_rows, groups);
}

}  // namespace

std::optional<Pipeline> Aggregate::find_parallel_input() const {
  return std::ranges::all_of(group_keys, is_parallel_safe, &GroupKey::expression) &&
                 std::ranges::all_of(calls, can_run_in_parallel)
             ? find_pipeline(input)
             : std::nullopt;
}

RowStream Aggregate::open_stream(Execution& execution) const {
  Partitioner partitioner(execution);
  bool is_first_pass = true;
  do {
    GroupTable groups(*this, partitioner, execution);
    if (std::exchange(is_first_pass, false)) {
      add_input_rows(*this, groups, execution);
    } else {
      add_packed_rows(partitioner.get_left_rows(), groups);
    }
    for (size_t i = 0; i < groups.get_group_count(); ++i) {
      runtime::yield_if_due();
      groups.store_results(i);
      co_yield RowReady{};
    }
  } while (partitioner.start_next_pass());
}

}  // namespace walshift::sql
