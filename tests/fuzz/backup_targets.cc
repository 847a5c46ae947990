// Both ends of the transfer of a backup or seed. An input is a sequence of frames, each a string.

#include "replication/checked_frame.h"
#include "replication/parallel_seed.h"
#include "tests/fuzz/target.h"
#include "tests/unit/common/test_support.h"
#include "tests/unit/wal/record_support.h"

namespace walshift::fuzz {
namespace {

using replication::SeedTransport;

constexpr uint64_t kExportId = 1;

class ExportListener final : public replication::Listener {
 public:
  void on_leadership_changed(const replication::Leadership&) override {}
  void on_message_received(NodeId, std::string_view) override {}
  consensus::ReplayProgress get_replay_progress() const override { return {}; }
  void on_reopen_required() override {}
  void export_seed(const Path&, NodeId) override {}
  void verify_seed_file(const Path&) override {}
  std::optional<uint64_t> compute_fingerprint(const Path&, const Path&) const override { return 0; }
};

SeedTransport make_transport(ByteReader& frames) {
  return {.read_frame = [&frames] { return frames.read_string(); }};
}

// The first byte selects a checked frame, or the frames of a parallel or an older download.
void receive_backup(std::string_view input) {
  ByteReader frames(input);
  const auto kind = frames.read_fixed<char>();
  if (kind == 'c') {
    replication::decode_checked_frame(frames.get_remaining());
    return;
  }
  const replication::SeedRecipient recipient{
      .connect = [](uint64_t) -> SeedTransport {
        throw Error(sql_state::kConnectionFailure, "the input has only the control connection");
      },
      .compute_fingerprint = [](const Path&, const Path&) { return std::optional<uint64_t>(0); },
      .min_parallel_size = UINT64_MAX};
  const TemporaryDirectory directory;
  replication::receive_seed(kind == 'p'
                                ? make_recipient_transport(make_transport(frames), recipient)
                                : make_transport(frames),
                            directory.get_path(), [](const wal::Wal&) {});
}

void serve_requests(std::string_view input) {
  const TemporaryDirectory directory;
  const Path export_directory =
      replication::get_export_directory(directory.get_path()) / std::to_string(kExportId);
  std::filesystem::create_directories(export_directory / "store");
  File(export_directory / "store/1.sst", File::Mode::kReadWrite).write_at(0, "rows");
  ByteReader frames(input);
  ExportListener listener;
  replication::send_export_files(make_transport(frames), {.directory = directory.get_path()},
                                 listener);
}

std::string encode_frames(std::initializer_list<std::string_view> frames) {
  std::string bytes;
  for (const std::string_view frame : frames) {
    ByteWriter(bytes).write_string(frame);
  }
  return bytes;
}

std::string encode_manifest() {
  std::string manifest;
  ByteWriter writer(manifest);
  writer.write_fixed(wal::kFirstLsn);
  wal::TermHistory().encode(writer);
  writer.write_varint(0);
  writer.write_string("store/1.sst");
  writer.write_varint(4);
  return manifest;
}

}  // namespace

void add_backup_targets(Targets& targets) {
  std::string export_id;
  ByteWriter(export_id).write_fixed(kExportId);
  const std::string record =
      encode_record(wal::RecordType::kTermStart, wal::encode_term_start(1), wal::kFirstLsn);
  const std::string false_byte(1, '\0');
  std::string checked_frame = "c";
  replication::append_checked_frame("frame", checked_frame);
  targets["backup_download"] = {
      receive_backup,
      {checked_frame, "o" + encode_frames({encode_manifest(), "rows", record, ""}),
       "p" + encode_frames(
                 {encode_manifest(), export_id + false_byte, false_byte, "rows", record, ""})}};
  const std::string request = export_id + encode_frames({"store/1.sst"});
  const std::string checksum(sizeof(uint64_t), '\0');
  targets["backup_request"] = {
      serve_requests,
      {encode_frames({"k", request, checksum, ""}), encode_frames({request + checksum, ""})}};
}

}  // namespace walshift::fuzz
