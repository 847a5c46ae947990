#include "replication/commit_file.h"

#include "common/checksum.h"

namespace walshift::replication {
namespace {

constexpr uint32_t kFormatVersion = 1;

std::string encode_position(wal::LogPosition position) {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_fixed(kFormatVersion);
  writer.write_fixed(position.term);
  writer.write_fixed(position.lsn);
  writer.write_fixed(compute_checksum(bytes));
  return bytes;
}

}  // namespace

CommitFile::CommitFile(const Path& directory, const wal::Wal& wal)
    : path_(directory / "committed"), wal_(wal) {
  const std::string bytes = std::filesystem::exists(path_) ? read_file(path_) : "";
  if (bytes.size() == encode_position({}).size()) {
    ByteReader reader(std::string_view(bytes).substr(sizeof(kFormatVersion)));
    const wal::LogPosition position{reader.read_fixed<Term>(), reader.read_fixed<Lsn>()};
    if (bytes == encode_position(position)) {
      lsn_ = wal.contains(position) ? position.lsn : kInvalidLsn;
      was_wal_older_ = wal.get_flush_position() < position;
    }
  }
}

// A sync would compete with those of the WAL for a disk's IOPS.
void CommitFile::save_lsn(Lsn lsn) {
  try {
    File file(path_, File::Mode::kReadWrite);
    const std::string bytes = encode_position({wal_.get_term_at(lsn), lsn});
    file.write_at(0, bytes);
    file.start_writeback(0, bytes.size());
    lsn_ = lsn;
  } catch (const Error& error) {
    failure_log_.report_failure("saving the commit LSN", error);
  }
}

}  // namespace walshift::replication
