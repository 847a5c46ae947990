// WAL records, their payloads, and the messages of authenticated peers.

#include "catalog/statistics.h"
#include "consensus/messages.h"
#include "replication/reseed.h"
#include "slot/command.h"
#include "storage/parity_code.h"
#include "storage/range_repair.h"
#include "tests/fuzz/target.h"
#include "tests/unit/catalog/sample_objects.h"
#include "tests/unit/wal/record_support.h"
#include "transaction/apply/block_inserter.h"
#include "transaction/record/commit_record.h"
#include "transaction/record/load_record.h"
#include "types/external_value.h"
#include "types/row_codec.h"
#include "wal/record.h"

namespace walshift::fuzz {
namespace {

using transaction::EntryType;
using wal::RecordType;

void parse_entry(const transaction::Entry& entry) {
  if (entry.type == EntryType::kCatalogChange) {
    ByteReader reader(entry.value);
    catalog::decode_changes(reader);
  } else if (entry.type == EntryType::kTruncate) {
    transaction::decode_truncation(entry.value);
  } else if (entry.type == EntryType::kMessage) {
    transaction::decode_message(entry.value);
  } else if (entry.type == EntryType::kOrigin) {
    transaction::decode_origin(entry.value);
  } else if (entry.type == EntryType::kWritePublications) {
    ByteReader reader(transaction::decode_write_publications(entry.value).encoded_changes);
    catalog::decode_changes(reader);
  } else {
    types::list_fields(entry.value);
    std::string row;
    types::append_patched_row(row, entry.old_row, entry.value);
    types::Row values(4);
    types::decode_row(row, values, /*skipped_columns=*/2);
    types::decode_field(row, 2);
  }
}

void parse_entries(std::string_view payload, bool is_rich) {
  for (transaction::CommitRecordReader reader(payload, is_rich);
       const auto entry = reader.read_entry();) {
    parse_entry(*entry);
    if (entry->type == transaction::EntryType::kInsertBlock) {
      transaction::summarize_block(entry->value);
    }
  }
}

void parse_payload(const wal::Record& record) {
  wal::get_record_type_name(record.type);
  switch (record.type) {
    case RecordType::kTermStart:
      wal::decode_term_start(record.payload);
      break;
    case RecordType::kStatus:
      wal::decode_status(record.payload);
      break;
    case RecordType::kClusterVersion:
      wal::decode_cluster_version(record.payload);
      break;
    case RecordType::kTime:
      wal::decode_time(record.payload);
      break;
    case RecordType::kStatistics:
      catalog::decode_statistics(record.payload);
      break;
    case RecordType::kLoad: {
      const transaction::LoadRecord load = transaction::decode_load_record(record.payload);
      transaction::LoadState().add_block(load.storage_id, load.block);
      transaction::decode_load_state(load.block);
      break;
    }
    case RecordType::kSlot:
      slot::is_backfill_command(record.payload);
      slot::describe_command(slot::decode_command(record.payload));
      break;
    case RecordType::kMembership:
      consensus::format_membership(consensus::decode_membership(record.payload));
      break;
    case RecordType::kChunk:
    case RecordType::kCommit:
      parse_entries(wal::split_chunked_payload(record.payload).body,
                    record.type == RecordType::kCommit);
      break;
    default:
      parse_entries(record.payload, record.type == RecordType::kRichTransaction);
  }
}

// The log has one valid record, of the input's type byte and payload, and then the raw input.
void parse_wal(std::string_view input) {
  const auto type = ByteReader(input).read_fixed<RecordType>();
  std::string log = wal::encode_record(type, input.substr(1), wal::kFirstLsn).append(input);
  log.resize(wal::measure_valid_records(log, wal::kFirstLsn));
  for (wal::RecordIterator records(log, wal::kFirstLsn);
       const auto record = records.read_record();) {
    parse_payload(*record);
  }
}

// The first byte selects a seed manifest or a consensus message.
void parse_peer_message(std::string_view input) {
  if (ByteReader(input).read_fixed<char>() == 'm') {
    replication::estimate_seed_size(input.substr(1));
  } else {
    consensus::decode_message(input.substr(1));
  }
}

std::string make_rich_record(EntryType type, std::string_view value) {
  std::string record(1, static_cast<char>(RecordType::kRichTransaction));
  transaction::encode_header({}, record);
  transaction::encode_entry({type, catalog::kTableOid, "key", value, value}, record);
  return record;
}

std::string make_catalog_record(auto object) {
  std::string changes;
  ByteWriter writer(changes);
  catalog::encode_changes(std::array{catalog::make_put_change(std::move(object))},
                          kNewestFormatVersion, writer);
  return make_rich_record(EntryType::kCatalogChange, changes);
}

void parse_key_range(std::string_view frame) { storage::exclude_rows({"a", "z"}, frame); }

void restore_stripe(std::string_view record) {
  if (const auto decoder = storage::StripeDecoder::decode_record(record)) {
    std::string stripe(decoder->get_stripe_size(), '?');
    decoder->restore_sectors(stripe);
  }
}

}  // namespace

void add_record_targets(Targets& targets) {
  storage::append_row("b", {1, "row"},
                      (targets["key_range"] = {parse_key_range}).seeds.emplace_back());
  storage::StripeEncoder encoder;
  encoder.add_bytes("stripe");
  targets["parity_record"] = {restore_stripe, {encoder.encode_record()}};
  using types::Value;
  const std::string row = types::encode_row(
      std::array{Value::from_integer(-1), Value::from_array({Value::from_text("a"), Value()}),
                 Value::from_float(0.5)});
  std::string wide_row;
  types::append_reference_field(wide_row, 2, {.term = 1, .number = 2, .size = 3000});
  const catalog::TableStatistics statistics{
      .row_count = 9,
      .columns = {{.number = 1,
                   .type = types::kInt4,
                   .common_values = {Value::from_integer(1)},
                   .common_counts = {5},
                   .histogram_bounds = {Value::from_integer(2), Value::from_integer(7)}}}};
  const consensus::Membership membership = consensus::make_initial_membership(
      {{1, "node1", "127.0.0.1:1"}, {2, "node2", "127.0.0.1:2", 1}});
  targets["wal_record"] = {
      parse_wal,
      {make_rich_record(EntryType::kUpdate, row), make_rich_record(EntryType::kUpdate, wide_row),
       static_cast<char>(RecordType::kStatistics) + catalog::encode_statistics(statistics),
       static_cast<char>(RecordType::kLoad) +
           transaction::encode_load_record(
               {transaction::LoadStep::kEntries, 1, std::string_view("\0\2\1a\1v\1\1b\0", 10)}),
       make_rich_record(EntryType::kTruncate, transaction::encode_truncation({{1, 2}})),
       make_rich_record(EntryType::kMessage, transaction::encode_message({true, "a", "b"})),
       make_catalog_record(catalog::make_orders_table()),
       make_catalog_record(catalog::make_all_tables_publication()),
       static_cast<char>(RecordType::kSlot) +
           slot::encode_command({.name = "orders"}, kFormatVersion1),
       static_cast<char>(RecordType::kSlot) +
           slot::encode_command({.name = "orders"}, kNewestFormatVersion),
       static_cast<char>(RecordType::kMembership) +
           consensus::encode_membership(membership, kNewestFormatVersion)}};
  Target& target = targets["peer_message"] = {parse_peer_message, {"m" + std::string(40, '\0')}};
  for (const consensus::Message& message : std::initializer_list<consensus::Message>{
           consensus::ProbeReply{}, consensus::VoteRequest{}, consensus::Heartbeat{}}) {
    for (const FormatVersion version : {kOldestPeerVersion, kNewestFormatVersion}) {
      consensus::encode_message(message, version, target.seeds.emplace_back("c"));
    }
  }
}

}  // namespace walshift::fuzz
