#include "transaction/bulk/row_loader.h"

#include "common/check.h"
#include "transaction/bulk/worker_group.h"
#include "transaction/conflict_errors.h"
#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/overlay.h"
#include "transaction/primary_state.h"
#include "types/row_codec.h"

namespace walshift::transaction {
namespace {

// Of the merged entries that are checked and spilled together.
constexpr size_t kMaxRunSize = size_t{1} << 20;

}  // namespace

bool RowLoader::can_load_table(Transaction& transaction, const catalog::Table& table) {
  IndexEvaluator* evaluator = transaction.get_options().index_evaluator;
  const auto can_load_index = [&](const catalog::Index& index) {
    return index.is_valid && index.build_state == catalog::BuildState::kNone &&
           index.replaced_oid == kInvalidOid && !index.is_inverted() &&
           (!index.has_expressions() || (!evaluator->may_have_outdated_keys(table, index) &&
                                         evaluator->create_worker_evaluator(table, index)));
  };
  return transaction.get_database().get_cluster_version() >= kFormatVersion4 &&
         !table.is_temporary() && std::ranges::all_of(table.indexes, can_load_index);
}

RowLoader::RowLoader(Transaction& transaction, const catalog::Table& table, size_t batch_count,
                     uint64_t& position)
    : transaction_(transaction),
      table_(table),
      directory_(context_.get_primary_state().get_spill_directory()),
      position_(position),
      batches_(batch_count) {
  // A row id needs a lock for the same reason as in RowWriter::allocate_row_id_key.
  targets_.emplace_back(
      nullptr, table.storage_id,
      table.primary_key || std::ranges::any_of(table.indexes, &catalog::Index::is_unique));
  for (const catalog::Index& index : table.indexes) {
    targets_.emplace_back(&index, index.storage_id, index.is_unique);
  }
}

RowLoader::~RowLoader() = default;

size_t RowLoader::choose_block_size() {
  return std::min(context_.get_write_state().get_spill()->get_blocks().choose_block_size(),
                  directory_.get_threshold_size());
}

RowLoader::Batch& RowLoader::start_batch(size_t batch_index, size_t row_count) {
  if (batches_[batch_index] == nullptr) {
    batches_[batch_index] = std::make_unique<Batch>(*this, batch_index);
  }
  Batch& batch = *batches_[batch_index];
  batch.bytes_.clear();
  batch.positions_.clear();
  batch.row_count_ = 0;
  batch.block_size_ = choose_block_size();
  // Consumers get the rows of a statement in the order of their insertion.
  batch.keeps_row_order_ = context_.get_database().get_wal().get_log_logical_info();
  for (Batch::Part& part : batch.parts_) {
    part.entries.clear();
    part.is_ascending = true;
  }
  batch.row_ids_.resize(table_.primary_key ? 0 : row_count);
  for (int64_t& row_id : batch.row_ids_) {
    runtime::yield_if_due();
    row_id = context_.get_primary_state().get_counters().allocate_value(get_row_id_sequence());
  }
  return batch;
}

void RowLoader::prepare_rejected_row(const Batch& batch, size_t row_index) {
  if (!table_.primary_key) {
    transaction_.get_writer().set_next_row_id(batch.row_ids_[row_index]);
  }
}

RowLoader::Batch::Batch(RowLoader& loader, size_t index) : loader_(loader), index_(index) {
  for (const Target& target : loader.targets_) {
    parts_.emplace_back().evaluator =
        target.index != nullptr && target.index->has_expressions()
            ? loader.context_.get_options().index_evaluator->create_worker_evaluator(loader.table_,
                                                                                     *target.index)
            : nullptr;
  }
}

// The entry is the end of bytes_, from `offset` on.
bool RowLoader::Batch::try_add_entry(Part& part, size_t offset, size_t key_size, bool must_ascend) {
  const Entry entry{static_cast<uint32_t>(row_count_), static_cast<uint32_t>(offset),
                    static_cast<uint32_t>(key_size),
                    static_cast<uint32_t>(bytes_.size() - offset - key_size)};
  const int order = part.entries.empty() ? 1 : get_key(entry).compare(get_key(part.entries.back()));
  if (key_size > kMaxKeySize || order == 0 || (order < 0 && must_ascend)) {
    return false;
  }
  part.is_ascending &= order > 0;
  part.entries.push_back(entry);
  return true;
}

bool RowLoader::Batch::try_add_row(const RowValues& values, uint64_t position) {
  const catalog::Table& table = loader_.table_;
  const std::string key = table.primary_key ? make_index_key(table, *table.primary_key, values)
                                            : make_row_id_key(table, row_ids_[row_count_]);
  const size_t row_offset = bytes_.size();
  bytes_ += key;
  types::append_row(bytes_, values);
  if (bytes_.size() - row_offset - key.size() > types::kMaxInlineRowSize ||
      !try_add_entry(parts_[0], row_offset, key.size(), keeps_row_order_)) {
    return false;
  }
  for (size_t index = 1; index < parts_.size(); ++index) {
    const IndexEntry entry = make_index_entry(table, *loader_.targets_[index].index, values, key,
                                              parts_[index].evaluator.get());
    const size_t offset = bytes_.size();
    bytes_.append(entry.key).append(entry.value);
    if (!entry.key.empty() &&
        !try_add_entry(parts_[index], offset, entry.key.size(), /*must_ascend=*/false)) {
      return false;
    }
  }
  positions_.push_back(position);
  ++row_count_;
  return true;
}

void RowLoader::Batch::finish_batch() {
  for (size_t index = 0; index < parts_.size(); ++index) {
    Part& part = parts_[index];
    part.entries.erase(std::ranges::lower_bound(part.entries, row_count_, {}, &Entry::row_index),
                       part.entries.end());
    part.run = BlockRun(block_size_);
    if (!part.is_ascending) {
      add_to_sorter(index);
      continue;
    }
    for (const Entry& entry : part.entries) {
      part.run.add_entry(get_key(entry), get_value(entry));
    }
    part.run.finish_block();
  }
}

// A unique key's value is followed by its position.
void RowLoader::Batch::add_to_sorter(size_t target_index) const {
  Target& target = loader_.targets_[target_index];
  const std::vector<Entry>& entries = parts_[target_index].entries;
  if (entries.empty()) {
    return;
  }
  if (const LockGuard guard(loader_.sorter_mutex_); !target.sorter) {
    target.sorter.emplace(loader_.directory_, make_storage_prefix(target.storage_id).size(),
                          loader_.batches_.size());
  }
  EntrySorter::Input& input = target.sorter->get_input(index_);
  std::string value;
  for (const Entry& entry : entries) {
    runtime::yield_if_due();
    value = get_value(entry);
    if (target.is_unique) {
      ByteWriter(value).write_fixed(positions_[entry.row_index]);
    }
    input.add_entry(get_key(entry), value);
  }
}

void RowLoader::add_batch(const Batch& batch) {
  transaction_.get_writer().prepare_insert();
  std::vector<uint64_t> positions;
  for (size_t index = 0; index < targets_.size(); ++index) {
    Target& target = targets_[index];
    const Batch::Part& part = batch.parts_[index];
    if (part.entries.empty()) {
      continue;
    }
    target.has_deferred_entries |= !part.is_ascending;
    if (!part.is_ascending) {
      continue;
    }
    // Of two equal keys, the later one must fail.
    if (target.has_deferred_entries && target.is_unique) {
      batch.add_to_sorter(index);
      continue;
    }
    positions.clear();
    for (const Batch::Entry& entry : part.entries) {
      positions.push_back(batch.positions_[entry.row_index]);
    }
    add_run(target, part.run, positions, /*is_sparse=*/false, [&](size_t entry_index, auto) {
      return batch.get_value(batch.parts_[0].entries[part.entries[entry_index].row_index]);
    });
  }
}

// The table comes first, so that an error for an index can read its row.
void RowLoader::finish_load() {
  for (Target& target : targets_) {
    if (target.sorter) {
      merge_entries(target);
      target.sorter.reset();
    }
  }
}

void RowLoader::merge_entries(Target& target) {
  EntrySorter& sorter = *target.sorter;
  run_workers(batches_.size(), [&](size_t index) { sorter.get_input(index).write_run(); });
  sorter.reduce_runs();
  const auto find_row = [this](size_t, std::string_view row_key) {
    const Write* write = context_.get_write_state().get_write_set().find_write(row_key);
    WALSHIFT_CHECK(write != nullptr && write->value);
    return *write->value;
  };
  const size_t max_run_size = std::min(kMaxRunSize, directory_.get_threshold_size());
  BlockRun run(choose_block_size());
  std::vector<uint64_t> positions;  // Of the run's entries.
  size_t run_size = 0;
  const auto finish_run = [&] {
    run.finish_block();
    transaction_.get_writer().prepare_insert();
    add_run(target, run, positions, /*is_sparse=*/target.is_unique, find_row);
    run = BlockRun(choose_block_size());
    positions.clear();
    run_size = 0;
  };
  sorter.visit_entries([&](std::string_view key, std::string_view value) {
    uint64_t position = position_;
    if (target.is_unique) {
      position = ByteReader(value.substr(value.size() - sizeof(position))).read_fixed<uint64_t>();
      value.remove_suffix(sizeof(position));
      if (key == run.get_last_key()) {
        position_ = std::max(position, positions.back());
        throw_duplicate(target, key, value, 0, find_row);
      }
    }
    if (run_size >= max_run_size) {
      finish_run();
    }
    run.add_entry(key, value);
    positions.push_back(position);
    run_size += key.size() + value.size();
  });
  finish_run();
}

// After a conflict, ordinary writes wait for the lock or find the duplicate.
void RowLoader::add_run(const Target& target, const BlockRun& run,
                        std::span<const uint64_t> positions, bool is_sparse, RowFinder find_row) {
  if (try_add_blocks(target, run, is_sparse)) {
    return;
  }
  RowWriter& writer = transaction_.get_writer();
  size_t entry_index = 0;
  run.visit_entries([&](std::string_view key, std::string_view value) {
    position_ = positions[entry_index];
    context_.get_write_state().spill_if_due();
    if (target.index == nullptr ? !writer.add_encoded_row(table_, key, value)
                                : !writer.add_index_entry({std::string(key), std::string(value)})) {
      throw_duplicate(target, key, value, entry_index, find_row);
    }
    ++entry_index;
  });
}

bool RowLoader::try_add_blocks(const Target& target, const BlockRun& run, bool is_sparse) {
  Visibility& visibility = transaction_.get_visibility();
  WriteState& write_state = context_.get_write_state();
  const bool is_shared =
      static_cast<bool>(visibility.get_committed_catalog()->find_storage_owner(target.storage_id));
  const Savepoint savepoint = write_state.create_savepoint();
  bool is_added =
      write_state.try_spill_run(run, target.index == nullptr ? table_.oid : kInvalidOid,
                                /*needs_locks=*/target.is_unique && is_shared, is_sparse);
  if (is_added && target.is_unique &&
      (is_shared || context_.is_storage_loaded(target.storage_id))) {
    // A key that was deleted after the snapshot of REPEATABLE READ is a conflict too.
    is_added = !has_stored_key(*context_.get_database().get_snapshot(), run) &&
               !(context_.is_repeatable_read() && has_stored_key(visibility.use_snapshot(), run));
    context_.get_primary_state().check_not_superseded();
  }
  if (!is_added) {
    write_state.rollback_to_savepoint(savepoint);
  }
  return is_added;
}

bool RowLoader::has_stored_key(const Snapshot& snapshot, const BlockRun& run) const {
  const storage::Store& store = context_.get_database().get_store();
  std::string value;
  return run.has_any_key(*create_iterator(store, snapshot, run.get_range()), [&](auto key) {
    return read_value(store, snapshot, key, value).has_value();
  });
}

void RowLoader::throw_duplicate(const Target& target, std::string_view key, std::string_view value,
                                size_t entry_index, RowFinder find_row) {
  const std::string_view row =
      target.index == nullptr
          ? value
          : find_row(entry_index, get_indexed_row_key(table_, *target.index, key, value));
  RowValues values;
  std::ignore = table_.decode_row(row, values);  // A loaded row has no external value.
  throw_unique_violation(
      *transaction_.get_catalog(), context_.get_options().index_evaluator, table_,
      target.index != nullptr ? *target.index : table_.primary_key.value(), values);
}

}  // namespace walshift::transaction
