#include "server/relay/commit_tag.h"

#include "transaction/record/commit_record.h"
#include "wal/reader.h"

namespace walshift::server {
namespace {

std::string_view find_commit_tag(const wal::Record& record) {
  const bool is_rich = record.type == wal::RecordType::kRichTransaction;
  return is_rich || record.type == wal::RecordType::kLeanTransaction
             ? transaction::CommitRecordReader(record.payload, is_rich).get_session_tag()
             : std::string_view();
}

}  // namespace

CommitTag decode_commit_tag(std::string_view bytes) {
  ByteReader reader(bytes);
  CommitTag tag{reader.read_fixed<uint64_t>(), reader.read_varint()};
  if (!reader.is_at_end()) {
    tag.response = {tag.input_offset - reader.read_varint(), std::string(reader.read_string()),
                    reader.read_fixed<bool>()};
  }
  while (!reader.is_at_end()) {
    const std::string key(reader.read_string());
    tag.response->state[key] = reader.read_string();
  }
  return tag;
}

// Positional, like the other entries, because each relayed commit has one.
std::string encode_commit_tag(const CommitTag& tag) {
  constexpr size_t kTypicalSize = 192;
  std::string bytes;
  bytes.reserve(kTypicalSize);
  ByteWriter writer(bytes);
  writer.write_fixed(tag.session_id);
  writer.write_varint(tag.input_offset);
  if (tag.response) {
    writer.write_varint(tag.input_offset - tag.response->start_offset);
    writer.write_string(tag.response->output);
    writer.write_fixed(tag.response->ends_request);
    for (const auto& [key, value] : tag.response->state) {
      writer.write_string(key);
      writer.write_string(value);
    }
  }
  return bytes;
}

void visit_commit_tags(
    const wal::Wal& wal, Lsn start_lsn, Lsn end_lsn,
    absl::FunctionRef<void(const wal::Record&, const CommitTagHeader&, std::string_view tag)>
        visit) {
  try {
    bool is_boundary = false;
    runtime::run_blocking(
        [&] { is_boundary = start_lsn <= end_lsn && !wal.is_inside_record(start_lsn); });
    if (!is_boundary) {
      throw Error(sql_state::kProtocolViolation, "no record starts at LSN {}",
                  format_lsn(start_lsn));
    }
    for (wal::Reader reader(wal, start_lsn); const auto record = reader.read_record(end_lsn);) {
      if (const std::string_view tag = find_commit_tag(*record); !tag.empty()) {
        ByteReader header(tag);
        visit(*record, {header.read_fixed<uint64_t>(), header.read_varint()}, tag);
      }
      runtime::yield_if_due(runtime::Interrupts::kFatalOnly);
    }
  } catch (const Error& error) {
    throw make_unknown_outcome_error(error.get_message());
  }
}

Error make_unknown_outcome_error(std::string cause) {
  return Error(sql_state::kTransactionResolutionUnknown,
               "the primary changed, and the outcome of the last request is unknown")
      .with_detail(std::move(cause))
      .mark_fatal();
}

}  // namespace walshift::server
