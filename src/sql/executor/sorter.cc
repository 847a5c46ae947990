#include "sql/executor/sorter.h"

#include <algorithm>
#include <tuple>

#include "runtime/task.h"
#include "sql/executor/computed_key.h"
#include "sql/executor/evaluator.h"

namespace walshift::sql {

void append_sort_key(std::string& key, const std::vector<SortKey>& sort_keys,
                     Execution& execution) {
  for (const SortKey& sort_key : sort_keys) {
    append_computed_key(key, evaluate_expression(sort_key.expression, execution),
                        sort_key.expression.type.oid,
                        {sort_key.is_descending, sort_key.nulls_first});
  }
}

class Sorter::Merger {
 public:
  Merger(std::span<SpillQueue> runs, Execution& execution)
      : memory_(execution),
        runs_(std::move_iterator(runs.begin()), std::move_iterator(runs.end())) {
    for (size_t run_index = 0; run_index < runs_.size(); ++run_index) {
      memory_.force_add_bytes(runs_[run_index].get_max_block_size());
      push_next_row(run_index);
    }
  }

  std::optional<PackedRow> read_row() {
    if (last_run_index_) {
      push_next_row(*std::exchange(last_run_index_, std::nullopt));
    }
    if (heads_.empty()) {
      return std::nullopt;
    }
    std::ranges::pop_heap(heads_, IsLater());
    const Head head = heads_.back();
    heads_.pop_back();
    last_run_index_ = head.run_index;
    return head.row;
  }

 private:
  struct Head {
    std::string_view key;
    size_t run_index;
    PackedRow row;
  };
  struct IsLater {
    bool operator()(const Head& left, const Head& right) const {
      return std::tie(left.key, left.run_index) > std::tie(right.key, right.run_index);
    }
  };

  void push_next_row(size_t run_index) {
    if (runs_[run_index].has_rows()) {
      const PackedRow row = runs_[run_index].read_row();
      heads_.push_back({row.get_key(), run_index, row});
      std::ranges::push_heap(heads_, IsLater());
    }
  }

  OperatorMemory memory_;
  std::vector<SpillQueue> runs_;
  std::vector<Head> heads_;
  std::optional<size_t> last_run_index_;
};

Sorter::Sorter(Execution& execution, size_t max_row_count)
    : execution_(execution), memory_(execution), max_row_count_(max_row_count) {}

Sorter::~Sorter() = default;

void Sorter::add_row(PackedRow row) {
  constexpr size_t kMinBatchSize = 128;
  // Shorter runs would need too many merge passes.
  constexpr size_t kMinRunSize = size_t{512} << 10;
  const std::string_view bytes = row.get_bytes();
  const size_t size = 2 * sizeof(Entry) + bytes.size();
  if (memory_.get_size() < kMinRunSize) {
    memory_.force_add_bytes(size);
  } else if (memory_.get_size() > get_statement_memory_limit() / 3 ||
             !memory_.try_add_bytes(size)) {
    write_run();
    memory_.force_add_bytes(size);
  }
  uint64_t key_prefix = 0;
  row.get_key().copy(reinterpret_cast<char*>(&key_prefix), sizeof(key_prefix));
  entries_.push_back({swap_bytes(key_prefix), input_count_++, PackedRow(rows_.copy_bytes(bytes))});
  if (entries_.size() / 2 >= std::max(max_row_count_, kMinBatchSize)) {
    sort_entries();
    compact_entries();
  }
}

void Sorter::sort_entries() {
  uint8_t comparison_count = 0;
  std::ranges::sort(entries_, [&](const Entry& left, const Entry& right) {
    if (++comparison_count == 0) [[unlikely]] {
      runtime::yield_if_due();
    }
    if (left.key_prefix != right.key_prefix) {
      return left.key_prefix < right.key_prefix;
    }
    return std::pair(left.row.get_key(), left.input_index) <
           std::pair(right.row.get_key(), right.input_index);
  });
  if (entries_.size() > max_row_count_) {
    cutoff_key_ = entries_[max_row_count_].row.get_key();
    entries_.resize(max_row_count_);
  }
}

// Frees the rows that sort_entries has omitted.
void Sorter::compact_entries() {
  const ByteArena old_rows = std::exchange(rows_, {});
  memory_.release_all();
  for (Entry& entry : entries_) {
    runtime::yield_if_due();
    entry.row = PackedRow(rows_.copy_bytes(entry.row.get_bytes()));
    memory_.force_add_bytes(2 * sizeof(Entry) + entry.row.get_bytes().size());
  }
}

void Sorter::write_run() {
  sort_entries();
  SpillQueue& run = runs_.emplace_back();
  for (const Entry& entry : entries_) {
    runtime::yield_if_due();
    run.add_row(entry.row, execution_);
  }
  run.release_memory(execution_);
  entries_ = std::vector<Entry>();
  rows_ = {};
  memory_.release_all();
}

// Takes as many runs as one merge has memory for, from `run_index` on, and advances that.
std::unique_ptr<Sorter::Merger> Sorter::merge_runs(size_t& run_index) {
  const size_t max_size = std::min(get_statement_memory_limit() / 8, size_t{4} << 20);
  const size_t first_index = run_index;
  for (size_t size = 0;
       run_index < runs_.size() && (run_index < first_index + 2 || size < max_size); ++run_index) {
    size += runs_[run_index].get_max_block_size();
  }
  return std::make_unique<Merger>(std::span(runs_).subspan(first_index, run_index - first_index),
                                  execution_);
}

void Sorter::finish_input() {
  if (runs_.empty()) {
    return sort_entries();
  }
  write_run();
  while (true) {
    std::vector<SpillQueue> merged_runs;
    for (size_t run_index = 0; run_index < runs_.size();) {
      std::unique_ptr<Merger> merger = merge_runs(run_index);
      if (merged_runs.empty() && run_index == runs_.size()) {
        merger_ = std::move(merger);
        return;
      }
      SpillQueue& run = merged_runs.emplace_back();
      while (const std::optional<PackedRow> row = merger->read_row()) {
        runtime::yield_if_due();
        run.add_row(*row, execution_);
      }
      run.release_memory(execution_);
    }
    runs_ = std::move(merged_runs);
  }
}

std::optional<PackedRow> Sorter::read_row() {
  runtime::yield_if_due();
  if (!std::exchange(is_reading_, true)) {
    finish_input();
  }
  if (merger_) {
    return merger_->read_row();
  }
  if (constexpr size_t kPrefetchDistance = 8; read_count_ + kPrefetchDistance < entries_.size()) {
    const std::string_view bytes = entries_[read_count_ + kPrefetchDistance].row.get_bytes();
    __builtin_prefetch(bytes.data());
    __builtin_prefetch(&bytes.back());
  }
  return read_count_ < entries_.size() ? std::optional(entries_[read_count_++].row) : std::nullopt;
}

}  // namespace walshift::sql
