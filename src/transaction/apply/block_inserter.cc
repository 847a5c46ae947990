#include "transaction/apply/block_inserter.h"

#include <algorithm>

#include "storage/file_ingester.h"
#include "storage/sorted_block.h"
#include "transaction/apply/statistics_registry.h"
#include "transaction/keys.h"
#include "transaction/record/commit_record.h"

namespace walshift::transaction {

using catalog::StorageId;
using storage::MutationType;

BlockSummary summarize_block(std::string_view block) {
  BlockSummary summary;
  storage::SortedBlockReader reader(block);
  bool is_ascending = true;
  for (; reader.read_entry(); ++summary.entry_count) {
    is_ascending &= reader.has_ascended();
    if (summary.entry_count == 0) {
      summary.range.begin = reader.get_key();
    }
  }
  summary.range.end.assign(reader.get_key()).push_back('\0');
  summary.storage_id = get_storage_id(summary.range.begin);
  if (!is_ascending || summary.storage_id == 0 ||
      summary.storage_id != get_storage_id(reader.get_key())) {
    throw Error(sql_state::kDataCorrupted,
                "the keys of an inserted block do not ascend within storage {}",
                summary.storage_id);
  }
  return summary;
}

std::string make_block_prefix(Lsn begin_lsn, StorageId storage_id) {
  std::string prefix = make_storage_prefix(storage_id);
  ByteWriter(prefix).write_fixed(begin_lsn);
  return prefix;
}

BlockInserter::BlockInserter(const storage::Store& store, storage::Batch& batch,
                             StatisticsRegistry& statistics)
    : store_(store), batch_(batch), statistics_(statistics) {
  for (const auto entry =
           store.create_iterator(nullptr, {make_system_key(SystemKey::kInsertedBlocks),
                                           make_system_key(SystemKey::kInsertedBlocks, kMaxLsn)});
       entry->is_valid(); entry->advance()) {
    ByteReader reader(entry->get_value().bytes);
    Transaction& transaction = transactions_[reader.read_fixed<Lsn>()];
    transaction.version = {entry->get_value().lsn, reader.read_fixed<uint8_t>() != 0};
    while (!reader.is_at_end()) {
      const Target target{{std::string(reader.read_string()), std::string(reader.read_string())},
                          reader.read_varint()};
      transaction.targets[get_storage_id(target.range.begin)] = target;
    }
  }
}

void BlockInserter::save_transaction(Lsn begin_lsn) {
  const Transaction& transaction = transactions_.at(begin_lsn);
  std::string value;
  ByteWriter writer(value);
  writer.write_fixed(begin_lsn);
  writer.write_fixed(transaction.version.is_aborted);
  for (const auto& [storage_id, target] : transaction.targets) {
    writer.write_string(target.range.begin);
    writer.write_string(target.range.end);
    writer.write_varint(target.entry_count);
  }
  batch_.add_mutation({MutationType::kPut, transaction.version.lsn,
                       make_system_key(SystemKey::kInsertedBlocks, begin_lsn), value});
}

void BlockInserter::remove_transaction(Lsn begin_lsn) {
  batch_.add_mutation({MutationType::kErase, transactions_.at(begin_lsn).version.lsn,
                       make_system_key(SystemKey::kInsertedBlocks, begin_lsn)});
  transactions_.erase(begin_lsn);
}

void BlockInserter::mark_boundary(Lsn begin_lsn, Lsn lsn) {
  const Transaction& transaction =
      transactions_.try_emplace(begin_lsn, Transaction{{lsn}}).first->second;
  for (const auto& [storage_id, target] : transaction.targets) {
    store_.get_ingester().submit_load(make_block_prefix(begin_lsn, storage_id));
  }
}

void BlockInserter::add_block(Lsn begin_lsn, std::string_view block, const BlockSummary& summary,
                              bool must_follow_batch) {
  const auto transaction = transactions_.find(begin_lsn);
  if (transaction == transactions_.end()) {
    throw Error(sql_state::kDataCorrupted,
                "the transaction that begins at LSN {} has no empty block before its first one",
                format_lsn(begin_lsn));
  }
  Target& target =
      transaction->second.targets.try_emplace(summary.storage_id, Target{summary.range})
          .first->second;
  target.range = {std::min(target.range.begin, summary.range.begin),
                  std::max(target.range.end, summary.range.end)};
  target.entry_count += summary.entry_count;
  // A file could arrive between the read and the erasure of an aborted version of its key.
  if (!must_follow_batch && !overlaps_aborted_keys(summary)) {
    return ingest_block(begin_lsn, block, summary);
  }
  for (storage::SortedBlockReader reader(block); reader.read_entry();) {
    batch_.add_mutation({MutationType::kPut, transaction->second.version.lsn, reader.get_key(),
                         reader.get_value()});
  }
}

void BlockInserter::ingest_block(Lsn begin_lsn, std::string_view block,
                                 const BlockSummary& summary) {
  Transaction& transaction = transactions_.at(begin_lsn);
  const std::string prefix = make_block_prefix(begin_lsn, summary.storage_id);
  if (summary.range.begin <
      std::exchange(transaction.targets.at(summary.storage_id).file_end_key, summary.range.end)) {
    store_.get_ingester().submit_load(prefix);
  }
  store_.get_ingester().add_block(prefix, transaction.version.lsn, block,
                                  storage::FileIngester::Target::kSharedKeys);
}

bool BlockInserter::overlaps_aborted_keys(const BlockSummary& summary) const {
  return std::ranges::any_of(transactions_, [&](const auto& entry) {
    const auto& [version, targets] = entry.second;
    const auto target = version.is_aborted ? targets.find(summary.storage_id) : targets.end();
    return target != targets.end() && target->second.range.begin < summary.range.end &&
           summary.range.begin < target->second.range.end;
  });
}

void BlockInserter::finish_chunk(Lsn begin_lsn) {
  if (transactions_.contains(begin_lsn)) {
    save_transaction(begin_lsn);
  }
}

void BlockInserter::redo_chunk(Lsn begin_lsn, std::string_view entries) {
  if (const auto found = transactions_.find(begin_lsn);
      found == transactions_.end() || found->second.version.is_aborted) {
    return;
  }
  CommitRecordReader reader(entries, /*is_rich=*/false);
  while (const std::optional<Entry> entry = reader.read_entry()) {
    if (entry->type == EntryType::kInsertBlock && !entry->value.empty()) {
      ingest_block(begin_lsn, entry->value, summarize_block(entry->value));
    }
  }
}

void BlockInserter::commit_transaction(Lsn begin_lsn) {
  const auto transaction = transactions_.find(begin_lsn);
  if (transaction == transactions_.end()) {
    return;
  }
  for (const auto& [storage_id, target] : transaction->second.targets) {
    store_.get_ingester().flush_files(make_block_prefix(begin_lsn, storage_id));
    batch_.report_loaded_range(target.range);
    statistics_.add_changes(storage_id, target.entry_count);
  }
  remove_transaction(begin_lsn);
}

void BlockInserter::abort_transaction(Lsn begin_lsn) {
  const auto transaction = transactions_.find(begin_lsn);
  if (transaction == transactions_.end() ||
      std::exchange(transaction->second.version.is_aborted, true)) {
    return;
  }
  for (const auto& [storage_id, target] : transaction->second.targets) {
    const std::string prefix = make_block_prefix(begin_lsn, storage_id);
    store_.get_ingester().cancel_loads({prefix, prefix + '\0'});
    batch_.report_loaded_range(target.range);  // The erasure must find all keys.
  }
  save_transaction(begin_lsn);
}

void BlockInserter::abort_open_transactions() {
  for (const auto& [begin_lsn, transaction] : transactions_) {
    abort_transaction(begin_lsn);
  }
}

void BlockInserter::extend_open_transactions(const catalog::Catalog& catalog) {
  for (auto& [begin_lsn, transaction] : transactions_) {
    if (transaction.version.is_aborted) {
      continue;
    }
    const auto add_storage = [&targets = transaction.targets](StorageId storage_id) {
      if (storage_id != 0) {
        targets[storage_id].range = storage::make_prefix_range(make_storage_prefix(storage_id));
      }
    };
    for (const auto& [oid, table] : catalog.list_tables()) {
      add_storage(table->storage_id);
      std::ranges::for_each(table->indexes, add_storage, &catalog::Index::storage_id);
    }
  }
}

bool BlockInserter::has_blocks(Lsn begin_lsn, StorageId storage_id) const {
  const auto transaction = transactions_.find(begin_lsn);
  return transaction != transactions_.end() && transaction->second.targets.contains(storage_id);
}

std::vector<HiddenVersion> BlockInserter::list_hidden_versions() const {
  std::vector<HiddenVersion> versions;
  for (const auto& [begin_lsn, transaction] : transactions_) {
    versions.push_back(transaction.version);
  }
  return versions;
}

bool BlockInserter::has_aborted_keys() const {
  return std::ranges::any_of(transactions_,
                             [](const auto& entry) { return entry.second.version.is_aborted; });
}

void BlockInserter::erase_aborted_slice(absl::FunctionRef<bool(StorageId)> is_storage_readable) {
  constexpr size_t kMaxSliceKeyCount = 1024;
  constexpr size_t kMaxSliceSize = size_t{256} << 10;
  auto& [begin_lsn, transaction] = *std::ranges::find_if(
      transactions_, [](const auto& entry) { return entry.second.version.is_aborted; });
  auto& targets = transaction.targets;
  for (size_t count = 0, size = 0; !targets.empty(); targets.erase(targets.begin())) {
    auto& [storage_id, target] = *targets.begin();
    if (!is_storage_readable(storage_id)) {
      continue;
    }
    for (const auto entry = store_.create_iterator(nullptr, target.range); entry->is_valid();
         entry->advance(), ++count) {
      if (count == kMaxSliceKeyCount || size >= kMaxSliceSize) {
        target.range.begin = entry->get_key();
        return save_transaction(begin_lsn);
      }
      if (entry->get_value().lsn == transaction.version.lsn) {
        batch_.add_mutation({MutationType::kErase, transaction.version.lsn, entry->get_key()});
      }
      size += entry->get_key().size() + entry->get_value().bytes.size();
    }
  }
  remove_transaction(begin_lsn);
}

}  // namespace walshift::transaction
