#include "decoding/shared_batch.h"

#include <algorithm>

#include "slot/command.h"
#include "transaction/subscription_keys.h"

namespace walshift::decoding {
namespace {

using transaction::EntryType;
using wal::RecordType;

// The search for a message is linear, and a change has one for each column list and format.
constexpr size_t kMaxMessageCount = 8;

// For fewer records, a wait costs more than it saves. A claimant can be blocked by its client.
constexpr size_t kMinAwaitedRecordCount = 32;
constexpr Duration kOutputTimeout = 20ms;

constexpr size_t kTypicalRecordSize = 200;

bool is_ignored(const wal::Record& record) {
  return record.type == RecordType::kSequence || record.type == RecordType::kTime ||
         record.type == RecordType::kStatistics || record.type == RecordType::kChunk ||
         record.type == RecordType::kLoad ||
         (record.type == RecordType::kSlot && !slot::is_backfill_command(record.payload));
}

}  // namespace

SharedBatch::SharedBatch(const wal::Batch& records, const catalog::History& history,
                         std::shared_ptr<SharedBatchMemory> memory)
    : bytes_(records.bytes),
      catalog_(history.get_catalog_at(records.start_lsn)),
      memory_(std::move(memory)),
      totals_(1) {
  const bool has_one_catalog = history.get_catalog_at(records.get_end_lsn()) == catalog_;
  records_.reserve(bytes_.size() / kTypicalRecordSize + 1);
  totals_.reserve(records_.capacity() + 1);
  changes_.reserve(2 * records_.capacity());
  for (wal::RecordIterator iterator(bytes_, records.start_lsn);
       const std::optional<wal::Record> contents = iterator.read_record();) {
    wal::check_record_type(*contents);
    Record& record = records_.emplace_back(Record{*contents});
    const bool is_transaction = contents->type == RecordType::kRichTransaction;
    totals_.push_back(totals_.back());
    totals_.back().count += is_transaction ? 1 : 0;
    totals_.back().payload_size += is_transaction ? contents->payload.size() : 0;
    if (!has_one_catalog && history.get_catalog_at(contents->end_lsn) != catalog_) {
      break;
    }
    if (is_transaction) {
      record.kind = parse_transaction(record);
    } else if (is_ignored(*contents)) {
      record.kind = RecordKind::kIgnored;
    }
  }
  results_ = std::vector<ChangeResults>(changes_.size());
  memory_size_ = sizeof(SharedBatch) + bytes_.size() +
                 records_.capacity() * (sizeof(Record) + sizeof(TransactionTotals)) +
                 changes_.capacity() * (sizeof(Change) + sizeof(ChangeResults));
  memory_->size += memory_size_;
}

SharedBatch::~SharedBatch() {
  for (const ChangeResults& results : results_) {
    delete results.rows;
    for (const Message* message = results.messages; message != nullptr;) {
      delete std::exchange(message, message->next);
    }
  }
  memory_->size -= memory_size_;
}

SharedBatch::RecordKind SharedBatch::parse_transaction(Record& record) {
  transaction::CommitRecordReader reader(record.contents.payload, /*is_rich=*/true);
  record.header = reader.get_header();
  record.first_change_index = static_cast<uint32_t>(changes_.size());
  std::string_view erased_key;
  for (Lsn lsn = record.contents.start_lsn + 1; const auto entry = reader.read_entry(); ++lsn) {
    switch (entry->type) {
      case EntryType::kPut:
        if (transaction::is_origin_key(entry->key)) {
          if (record.change_count != 0) {
            return RecordKind::kOther;
          }
          record.has_origin = true;
        }
        break;
      case EntryType::kErase:
        erased_key = entry->key;
        break;
      case EntryType::kPatch:
        break;
      case EntryType::kInsert:
      case EntryType::kUpdate:
      case EntryType::kKeyUpdate:
      case EntryType::kDelete: {
        const catalog::Table* table = catalog_->find_table(entry->table_oid);
        if (table == nullptr) {
          return RecordKind::kOther;
        }
        changes_.push_back({table, lsn, slot::hash_row_key(entry->key), *entry, erased_key});
        ++record.change_count;
        break;
      }
      default:
        return RecordKind::kOther;
    }
  }
  return record.header.xid == 0 ? RecordKind::kIgnored : RecordKind::kRowChanges;
}

size_t SharedBatch::find_record_index(Lsn start_lsn) const {
  return std::ranges::lower_bound(records_, start_lsn, {},
                                  [](const Record& record) { return record.contents.start_lsn; }) -
         records_.begin();
}

SharedBatch::TransactionTotals SharedBatch::count_transactions(size_t index,
                                                               size_t end_index) const {
  return {totals_[end_index].count - totals_[index].count,
          totals_[end_index].payload_size - totals_[index].payload_size};
}

bool SharedBatch::try_reserve_memory(size_t size) const {
  if (memory_->size + size > memory_->max_size) {
    return false;
  }
  memory_->size += size;
  memory_size_ += size;
  return true;
}

const SharedBatch::Rows* SharedBatch::add_rows(const Change& change, Rows& rows) const {
  if (!try_reserve_memory(sizeof(Rows) + change.entry.value.size() + change.entry.old_row.size() +
                          2 * (change.table->missing_values.size() +
                               change.table->columns.size() * sizeof(types::Value)))) {
    return nullptr;
  }
  auto added = std::make_unique<const Rows>(std::move(rows));
  const Rows* existing = nullptr;
  return get_results(change).rows.compare_exchange_strong(existing, added.get()) ? added.release()
                                                                                 : existing;
}

const std::string* SharedBatch::find_message(const Change& change, uint64_t format_id,
                                             std::string_view variant) const {
  for (const Message* message = get_results(change).messages; message != nullptr;
       message = message->next) {
    if (message->format_id == format_id && message->variant == variant) {
      return &message->bytes;
    }
  }
  return nullptr;
}

void SharedBatch::add_message(const Change& change, uint64_t format_id, std::string_view variant,
                              std::string_view bytes) const {
  std::atomic<const Message*>& messages = get_results(change).messages;
  const Message* first = messages;
  size_t count = 0;
  for (const Message* message = first; message != nullptr; message = message->next) {
    ++count;
  }
  if (count < kMaxMessageCount &&
      try_reserve_memory(sizeof(Message) + variant.size() + bytes.size())) {
    auto added = std::make_unique<const Message>(
        Message{format_id, std::string(variant), std::string(bytes), first});
    if (messages.compare_exchange_strong(first, added.get())) {
      std::ignore = added.release();
    }
  }
}

std::shared_ptr<const SharedBatch::Output> SharedBatch::claim_output(uint64_t format_id,
                                                                     size_t index) const {
  const std::pair key(format_id, index);
  UniqueLock lock(mutex_);
  if (!outputs_.try_emplace(key).second && outputs_[key].is_claimed &&
      records_.size() - index >= kMinAwaitedRecordCount) {
    output_added_.wait_until(
        lock, [&]() REQUIRES(mutex_) { return !outputs_[key].is_claimed; },
        make_deadline(kOutputTimeout));
  }
  return outputs_[key].output;
}

void SharedBatch::add_output(uint64_t format_id, size_t index, Output output) const {
  const auto measure_output = [](const Output& measured) {
    return sizeof(Output) + measured.bytes.capacity();
  };
  std::shared_ptr<const Output> exchanged;
  if (output.end_index != index && try_reserve_memory(measure_output(output))) {
    exchanged = std::make_shared<const Output>(std::move(output));
  }
  {
    const LockGuard lock(mutex_);
    OutputEntry& entry = outputs_[std::pair(format_id, index)];
    entry.is_claimed = false;
    if (exchanged) {
      entry.output.swap(exchanged);
    }
    output_added_.notify_all();
  }
  if (exchanged) {
    memory_->size -= measure_output(*exchanged);
    memory_size_ -= measure_output(*exchanged);
  }
}

}  // namespace walshift::decoding
