#include "wal/sync_marker.h"

#include "common/checksum.h"

namespace walshift::wal {
namespace {

constexpr std::string_view kFileName = "synced";
constexpr uint64_t kFormatVersion = 1;

// Fits in one sector, so overwriting it is atomic.
struct Image {
  uint64_t format_version = kFormatVersion;
  SyncMarker::Contents contents;
  Term term = 0;  // At contents.synced_lsn.
  uint64_t checksum = 0;

  std::string_view get_bytes() const {
    return {reinterpret_cast<const char*>(this), sizeof(*this)};
  }
  uint64_t compute_expected_checksum() const {
    return compute_checksum(get_bytes().substr(0, offsetof(Image, checksum)));
  }
};

// Release 0.1.0 replaces an uncommitted tail without updating the marker.
bool has_replaced_tail(const Path& directory, const Image& image) {
  try {
    const TermHistory history = TermHistory::load(directory);
    return history.get_term_at(kMaxLsn) > image.term &&
           history.get_term_at(image.contents.synced_lsn) != image.term;
  } catch (const Error&) {
    return false;  // load_term_history reports it.
  }
}

}  // namespace

SyncMarker::Contents SyncMarker::read_contents(const Path& directory) {
  const Path path = directory / kFileName;
  Image image;
  if (std::filesystem::exists(path)) {
    File(path, File::Mode::kRead).read_at(0, reinterpret_cast<char*>(&image), sizeof(image));
  }
  if (image.checksum != image.compute_expected_checksum()) {
    return {};
  }
  check_format_version(path, static_cast<uint32_t>(image.format_version), kFormatVersion);
  return has_replaced_tail(directory, image) ? Contents{} : image.contents;
}

SyncMarker::SyncMarker(const Path& directory)
    : file_(directory / kFileName, File::Mode::kReadWrite) {}

void SyncMarker::write_contents(Lsn synced_lsn, const TermHistory& history) {
  Image image{.contents = {synced_lsn, history.count_entries_before(synced_lsn)},
              .term = history.get_term_at(synced_lsn)};
  image.checksum = image.compute_expected_checksum();
  file_.write_at(0, image.get_bytes());
}

}  // namespace walshift::wal
