#include "node/quarantine.h"

#include <algorithm>

#include "common/log.h"
#include "node/directory.h"
#include "replication/vote_file.h"
#include "storage/store.h"
#include "wal/inspection.h"
#include "wal/segment.h"

namespace walshift::node {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kQuarantineName = "corrupt";
constexpr std::string_view kUnrecoveredName = "unrecovered";

// Returns `path`, or the first numbered variant of it, that has no entry `entry_name`.
Path find_unused_path(Path path, const Path& entry_name) {
  for (int number = 2; fs::exists(path / entry_name); ++number) {
    path.replace_extension(std::to_string(number));
  }
  return path;
}

// The WAL enters a quarantine last, so the next attempt completes one that a crash has interrupted.
Path find_next_quarantine(const Path& directory) {
  return find_unused_path(directory / kQuarantineName, get_wal_directory({}));
}

std::vector<Path> list_quarantines(const Path& directory) {
  std::vector<Path> paths(fs::directory_iterator(directory), {});
  std::erase_if(paths, [](const Path& path) {
    return path.stem() != kQuarantineName ||
           path.extension().native().find_first_not_of(".0123456789") != std::string::npos;
  });
  return paths;
}

// Returns nullopt if the files that `read_lsn` reads are corrupt.
std::optional<Lsn> try_read_lsn(const std::function<Lsn()>& read_lsn) {
  try {
    return read_lsn();
  } catch (const Error&) {
    return std::nullopt;
  }
}

// Returns whether the recovered log has replaced everything in `quarantine`.
bool remove_replaced_files(const Path& quarantine, const wal::TermHistory& history, Lsn end_lsn) {
  const Path wal_directory = get_wal_directory(quarantine);
  const Path store_directory = get_store_directory(quarantine);
  fs::create_directory(wal_directory);
  const std::vector<Lsn> start_lsns = wal::Segment::list_segments(wal_directory);
  const std::optional<Lsn> common_end_lsn = try_read_lsn([&] {
    return history.find_common_end(end_lsn, wal::load_term_history(wal_directory), kMaxLsn);
  });
  const std::optional<Lsn> committed_lsn =
      std::max({try_read_lsn([&] {
                  return read_control(quarantine).value_or(Control{}).checkpoint.redo_lsn;
                }),
                try_read_lsn([&] { return storage::read_applied_lsn(store_directory); }),
                start_lsns.empty() ? std::nullopt : std::optional(start_lsns.front())});
  if (common_end_lsn.value_or(end_lsn) < committed_lsn) {
    return false;
  }
  fs::remove_all(store_directory);
  for (size_t index = 1; index < start_lsns.size() && start_lsns[index] <= common_end_lsn;
       ++index) {
    wal::Segment::remove(wal_directory, start_lsns[index - 1]);
  }
  const std::optional<Lsn> old_end_lsn = try_read_lsn([&] {
    const wal::LogExtent extent = wal::inspect_log(wal_directory);
    return std::max(extent.end_lsn, extent.synced_lsn);
  });
  return start_lsns.empty() || old_end_lsn.value_or(kMaxLsn) <= common_end_lsn;
}

}  // namespace

void quarantine_data(const Path& directory) {
  const File lock_file = lock_directory(directory);
  // This comes first, so that the node distrusts its disk wherever a crash occurs. A nonzero term
  // keeps members that have all lost their data from starting a new, empty cluster.
  replication::save_vote_file(directory, {.term = 1, .is_recovering = true});
  // An unfinished recovery has built this store from a peer's. Keeping each would fill the disk.
  if (std::ranges::any_of(list_quarantines(directory),
                          [](const Path& path) { return fs::exists(get_store_directory(path)); })) {
    fs::remove_all(get_store_directory(directory));
  }
  const Path quarantine = find_next_quarantine(directory);
  create_directories_durably(quarantine);
  fs::create_directory(get_wal_directory(directory));
  for (const Path& path : {get_control_path(directory), get_store_directory(directory),
                           get_wal_directory(directory)}) {
    if (fs::exists(path)) {
      fs::rename(path, quarantine / path.filename());
      sync_directory(quarantine);
      sync_directory(directory);
    }
  }
  log_warning("moved the node's files to \"{}\"; recovering from the other members",
              quarantine.native());
}

bool has_quarantine(const Path& directory) { return !list_quarantines(directory).empty(); }

void remove_quarantined_stores(const Path& directory) {
  for (const Path& quarantine : list_quarantines(directory)) {
    if (fs::remove_all(get_store_directory(quarantine)) > 0) {
      log_warning("removed the row store in \"{}\" to free space for a seed", quarantine.native());
    }
  }
}

void quarantine_wal(const Path& directory, Lsn start_lsn) {
  const Path source = get_wal_directory(directory);
  const Path target = get_wal_directory(find_next_quarantine(directory));
  create_directories_durably(target);
  const std::vector<Lsn> start_lsns = wal::Segment::list_segments(source);
  std::vector<Path> paths(fs::directory_iterator(source), {});
  for (size_t index = 1; index < start_lsns.size() && start_lsns[index] <= start_lsn; ++index) {
    std::erase(paths, wal::Segment::get_path(source, start_lsns[index - 1]));
  }
  for (const Path& path : paths) {
    fs::copy(path, target / path.filename());
    File(target / path.filename(), File::Mode::kRead).sync();
  }
  sync_directory(target);
  write_control(target.parent_path(), read_control(directory).value());  // For `wal dump`.
  log_warning("copied the corrupt WAL to \"{}\"", target.native());
}

void release_quarantines(const Path& directory, const wal::TermHistory& history, Lsn end_lsn) {
  for (const Path& quarantine : list_quarantines(directory)) {
    if (remove_replaced_files(quarantine, history, end_lsn)) {
      fs::remove_all(quarantine);
      log_info("recovered from the other members; removed the corrupt files");
    } else {
      const Path path = find_unused_path(directory / kUnrecoveredName, ".");
      fs::rename(quarantine, path);
      log_warning("the corrupt files may have WAL that the cluster lacks; keeping them in \"{}\"",
                  path.native());
    }
  }
}

}  // namespace walshift::node
