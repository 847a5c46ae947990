#include "transaction/record/commit_record.h"

namespace walshift::transaction {
namespace {

enum Field : unsigned { kTableOid = 1, kKey = 2, kValue = 4, kOldRow = 8 };

constexpr std::pair<Field, std::string_view Entry::*> kStringFields[] = {
    {kKey, &Entry::key},
    {kValue, &Entry::value},

    {kOldRow, &Entry::old_row}};

unsigned get_field_mask(EntryType type) {
  switch (type) {
    case EntryType::kPut:
    case EntryType::kPatch:
    case EntryType::kPutValue:
    case EntryType::kRetireValue:
      return kKey | kValue;
    case EntryType::kErase:
      return kKey;
    case EntryType::kCatalogChange:
    case EntryType::kTruncate:
    case EntryType::kMessage:
    case EntryType::kFirstPublications:
    case EntryType::kLaterPublications:
    case EntryType::kSessionTag:
    case EntryType::kWritePublications:
    case EntryType::kOrigin:
    case EntryType::kNotification:
      return kValue;
    case EntryType::kInsert:
      return kTableOid | kKey | kValue;
    case EntryType::kInsertBlock:
      return kTableOid | kValue;
    case EntryType::kUpdate:
    case EntryType::kKeyUpdate:
      return kTableOid | kKey | kValue | kOldRow;
    case EntryType::kDelete:
      return kTableOid | kKey | kOldRow;
  }
  throw Error(sql_state::kDataCorrupted, "commit record has unknown entry type {}",
              static_cast<int>(type));
}

}  // namespace

std::optional<storage::MutationType> get_mutation_type(EntryType type) {
  using storage::MutationType;
  switch (type) {
    case EntryType::kPut:
    case EntryType::kInsert:
    case EntryType::kKeyUpdate:
      return MutationType::kPut;
    case EntryType::kPatch:
    case EntryType::kUpdate:
      return MutationType::kPatch;
    case EntryType::kErase:
    case EntryType::kDelete:
      return MutationType::kErase;
    case EntryType::kCatalogChange:
    case EntryType::kTruncate:
    case EntryType::kMessage:
    case EntryType::kFirstPublications:
    case EntryType::kLaterPublications:
    case EntryType::kSessionTag:
    case EntryType::kWritePublications:
    case EntryType::kPutValue:
    case EntryType::kRetireValue:
    case EntryType::kOrigin:
    case EntryType::kNotification:
    case EntryType::kInsertBlock:
      break;
  }
  return std::nullopt;
}

CommitHeader read_commit_header(const wal::Record& record) {
  using enum wal::RecordType;
  const std::string_view bytes = record.type == kRichTransaction ? record.payload
                                 : record.type == kCommit
                                     ? wal::split_chunked_payload(record.payload).body
                                     : "";
  return CommitRecordReader(bytes, /*is_rich=*/!bytes.empty()).get_header();
}

void encode_header(const CommitHeader& header, std::string& output) {
  ByteWriter writer(output);
  writer.write_varint(header.xid);
  writer.write_fixed(header.commit_time);
}

void encode_entry(const Entry& entry, std::string& output) {
  const unsigned field_mask = get_field_mask(entry.type);
  size_t max_size = sizeof(entry.type) + kMaxVarintSize;
  for (const auto& [field, member] : kStringFields) {
    max_size += field_mask & field ? kMaxVarintSize + (entry.*member).size() : 0;
  }
  append_bounded(output, max_size, [&](BufferWriter& writer) {
    writer.write_fixed(entry.type);
    if (field_mask & kTableOid) {
      writer.write_varint(entry.table_oid);
    }
    for (const auto& [field, member] : kStringFields) {
      if (field_mask & field) {
        writer.write_string(entry.*member);
      }
    }
  });
}

std::string encode_truncation(const Truncation& truncation) {
  std::string value;
  ByteWriter writer(value);
  writer.write_fixed(truncation.is_cascade);
  writer.write_fixed(truncation.restarts_identity);
  for (const Oid oid : truncation.table_oids) {
    writer.write_fixed(oid);
  }
  return value;
}

Truncation decode_truncation(std::string_view value) {
  ByteReader reader(value);
  Truncation truncation{{}, reader.read_fixed<bool>(), reader.read_fixed<bool>()};
  while (!reader.is_at_end()) {
    truncation.table_oids.push_back(reader.read_fixed<Oid>());
  }
  return truncation;
}

std::string encode_message(const LogicalMessage& message) {
  std::string value;
  ByteWriter writer(value);
  writer.write_fixed(message.is_transactional);
  writer.write_string(message.prefix);
  writer.write_bytes(message.content);
  return value;
}

LogicalMessage decode_message(std::string_view value) {
  ByteReader reader(value);
  return {reader.read_fixed<bool>(), reader.read_string(), reader.get_remaining()};
}

std::string encode_origin(const Origin& origin) {
  std::string value;
  ByteWriter(value).write_varint(origin.id);
  return value + origin.name;
}

Origin decode_origin(std::string_view value) {
  ByteReader reader(value);
  return {static_cast<uint32_t>(reader.read_varint()), std::string(reader.get_remaining())};
}

std::string encode_write_publications(const WritePublications& publications) {
  std::string value;
  ByteWriter writer(value);
  writer.write_varint(publications.write_lsn);
  writer.write_fixed(publications.has_later_slot);
  writer.write_bytes(publications.encoded_changes);
  return value;
}

WritePublications decode_write_publications(std::string_view value) {
  ByteReader reader(value);
  return {reader.read_varint(), reader.read_fixed<uint8_t>() != 0, reader.get_remaining()};
}

CommitRecordReader::CommitRecordReader(std::string_view payload, bool is_rich) : reader_(payload) {
  if (is_rich) {
    header_ = {reader_.read_varint(), reader_.read_fixed<WallTime>()};
  } else if (has_time_offset(payload)) {
    reader_.read_bytes(kTimeOffsetSize);
  }
  if (reader_.get_remaining().starts_with(static_cast<char>(EntryType::kSessionTag))) {
    session_tag_ = read_entry()->value;
  }
}

std::optional<Entry> CommitRecordReader::read_entry() {
  if (reader_.is_at_end()) {
    return std::nullopt;
  }
  Entry entry{reader_.read_fixed<EntryType>()};
  const unsigned field_mask = get_field_mask(entry.type);
  if (field_mask & kTableOid) {
    entry.table_oid = static_cast<Oid>(reader_.read_varint());
  }
  for (const auto& [field, member] : kStringFields) {
    if (field_mask & field) {
      entry.*member = reader_.read_string();
    }
  }
  return entry;
}

}  // namespace walshift::transaction
