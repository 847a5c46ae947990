#include "node/local_slot_file.h"

#include "common/codec.h"
#include "common/log.h"

namespace walshift::node {

std::optional<std::string> LocalSlotFile::load_slots() {
  std::vector<std::string> intact_files;
  std::string cause;
  for (const Path& path : {path_, fallback_path_}) {
    try {
      if (auto bytes = read_state_file(path, kNewestFormatVersion)) {
        intact_files.push_back(std::move(*bytes));
      }
    } catch (const Error& error) {
      if (error.get_state() != sql_state::kDataCorrupted) {
        throw;
      }
      cause = error.get_message();
      log_warning("{}", cause);
    }
  }
  has_lost_file_ = intact_files.size() == 1;
  if (!intact_files.empty()) {
    allocate_spare_file(intact_files.front().size());
    return std::move(intact_files.front());
  }
  // Without the slots, a consumer could create its slot again and miss the changes in between.
  if (!cause.empty()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "cannot restore the local replication slots: {}", cause)
        .with_hint(fmt::format(R"(Delete "{}" and "{}" to start without them, and reload their )"
                               "consumers from new snapshots.",
                               path_.native(), fallback_path_.native()));
  }
  return std::nullopt;
}

void LocalSlotFile::save_slots(std::string_view bytes, std::string_view fallback_bytes) {
  try {
    write_files(bytes, fallback_bytes);
  } catch (const Error& error) {
    if (error.get_state() != sql_state::kDiskFull || !spare_file_) {
      throw;
    }
    spare_file_.reset();
    write_files(bytes, fallback_bytes);
  }
  allocate_spare_file(bytes.size());
}

// The files are replaced one after the other, so a save needs the space of one.
void LocalSlotFile::allocate_spare_file(uint64_t file_size) {
  constexpr uint64_t kSlackSize = uint64_t{64} << 10;
  if (spare_file_ && file_size <= spare_size_) {
    return;
  }
  try {
    const Path path = Path(path_).replace_extension(".spare");
    File file(path, File::Mode::kOverwrite);
    std::error_code ignored_error;  // The next attempt reuses the name.
    std::filesystem::remove(path, ignored_error);
    if (file.try_allocate(0, (2 * file_size) + kSlackSize)) {
      spare_file_ = std::move(file);
      spare_size_ = 2 * file_size;
    }
  } catch (const Error& error) {
    log_warning("{}", error.what());  // The slots are saved, and the next save tries again.
  }
}

void LocalSlotFile::write_files(std::string_view bytes, std::string_view fallback_bytes) {
  const FormatVersion version = codec::get_version(bytes);
  // First, so that "local_slots" never exists without it.
  if (saved_fallback_bytes_ != fallback_bytes) {
    saved_fallback_bytes_.reset();
    write_state_file(fallback_path_, version, fallback_bytes);
    saved_fallback_bytes_ = fallback_bytes;
  }
  write_state_file(path_, version, bytes);
}

}  // namespace walshift::node
