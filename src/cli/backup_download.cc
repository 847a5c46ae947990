#include "cli/backup_download.h"

#include <fmt/ranges.h>

#include "cli/progress_bar.h"
#include "common/checksum.h"
#include "common/mutex.h"
#include "replication/checked_frame.h"
#include "replication/parallel_seed.h"

namespace walshift::cli {
namespace {

using replication::SeedTransport;

// One connection transfers this much in the time that further logins would take.
constexpr uint64_t kMinParallelSize = uint64_t{16} << 20;

// Returns false if the node runs a release that lacks one of the `options`.
bool try_start_backup(SqlConnection& connection, const std::vector<std::string>& options) {
  const std::string command = options.empty()
                                  ? "WALSHIFT_BACKUP"
                                  : fmt::format("WALSHIFT_BACKUP ({})", fmt::join(options, ", "));
  try {
    connection.execute_query(command.c_str());
    return true;
  } catch (const Error& error) {
    if (options.empty() || !error.get_message().ends_with("(SQLSTATE 42601)")) {
      throw;
    }
    return false;
  }
}

class Downloader {
 public:
  Downloader(SqlConnection& connection, const Path& directory)
      : connection_(connection), directory_(directory) {}

  BackupContents download_in_parallel(const std::string& dsn) {
    BackupContents download;
    Mutex mutex;
    const replication::SeedRecipient recipient{
        .connect =
            [&](uint64_t export_id) {
              const auto owner = std::make_shared<SqlConnection>(connect_for_backup(dsn));
              owner->execute_query(fmt::format("WALSHIFT_BACKUP (export '{}')", export_id).c_str());
              return make_transport(owner);
            },
        .on_file_received =
            [&](const Path& directory, const Path& relative_path) {
              const ManifestEntry entry = compute_manifest_entry(directory / relative_path);
              const LockGuard guard(mutex);
              download.known_entries[relative_path] = entry;
            },
        .min_parallel_size = kMinParallelSize};
    download.end_lsn =
        receive_files(make_recipient_transport(make_transport(&connection_), recipient));
    finish_download();
    return download;
  }

  BackupContents download_from_older_release() {
    uint64_t checksum = 0;
    const auto read_frame = [&] {
      const std::string_view frame = read_message(connection_).substr(1);
      checksum = compute_checksum(frame, checksum);
      return record_progress(frame);
    };
    const Lsn end_lsn = receive_files({.read_frame = read_frame});
    const std::string expected_checksum = std::to_string(checksum);
    if (read_frame() != expected_checksum) {
      throw Error(sql_state::kDataCorrupted, "the backup was corrupted in transit");
    }
    finish_download();
    return {end_lsn};
  }

 private:
  static std::string_view read_message(SqlConnection& connection) {
    const std::optional<std::string_view> message = connection.read_copy_data();
    if (!message) {
      throw Error(sql_state::kProtocolViolation, "the server ended the backup early");
    }
    return *message;
  }

  // The first frame is the seed's manifest, and precedes the other threads.
  std::string_view record_progress(std::string_view frame) {
    if (progress_bar_) {
      progress_bar_->add_bytes(frame.size());
    } else {
      progress_bar_.emplace(replication::estimate_seed_size(frame));
    }
    return frame;
  }

  template <typename ConnectionPointer>
  SeedTransport make_transport(const ConnectionPointer& connection) {
    return {[this, connection] {
              return record_progress(replication::decode_checked_frame(read_message(*connection)));
            },
            [connection](std::string_view frame) {
              std::string message;
              replication::append_checked_frame(frame, message);
              connection->write_copy_data(message);
            }};
  }

  Lsn receive_files(const SeedTransport& transport) const {
    return replication::receive_seed(transport, directory_, [](const wal::Wal&) {}).end_lsn;
  }

  void finish_download() {
    if (connection_.read_copy_data()) {
      throw Error(sql_state::kProtocolViolation, "the server sent data after the backup's end");
    }
    replication::install_seed(directory_);
  }

  SqlConnection& connection_;
  const Path& directory_;
  std::optional<ProgressBar> progress_bar_;
};

}  // namespace

SqlConnection connect_for_backup(const std::string& dsn) {
  SqlConnection connection(dsn, /*is_replication=*/true);
  connection.execute_query("SET statement_timeout = 0");
  return connection;
}

BackupContents download_backup(SqlConnection& connection, const std::string& dsn,
                               const std::vector<uint64_t>& known_fingerprints,
                               const Path& directory) {
  std::vector<std::string> options;
  if (!known_fingerprints.empty()) {
    options.push_back(fmt::format("known_files '{}'", fmt::join(known_fingerprints, ",")));
  }
  Downloader downloader(connection, directory);
  options.emplace_back("parallel");
  if (try_start_backup(connection, options)) {
    return downloader.download_in_parallel(dsn);
  }
  options.pop_back();
  if (!try_start_backup(connection, options)) {
    throw Error(sql_state::kFeatureNotSupported,
                "the node runs a release without incremental backups")
        .with_hint("Upgrade it, or omit --previous-backup.");
  }
  return downloader.download_from_older_release();
}

}  // namespace walshift::cli
