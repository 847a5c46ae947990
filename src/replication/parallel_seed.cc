// After the manifest, the source sends the name of its export (string) and whether the recipient
// may discard its row store (1). The recipient sends an empty frame each second, and another frame
// when it has all files.
//
// On a kSeedFiles channel, a request is the export's name and a relative path (strings), and the
// fingerprint (8) of the recipient's copy if it has one. The reply (1) tells whether that matches.
// If not, the file follows as on a kSeed channel. An empty request ends the channel.

#include "replication/parallel_seed.h"

#include <absl/cleanup/cleanup.h>

#include <list>

#include "common/corruption.h"
#include "common/mutex.h"
#include "runtime/wait.h"
#include "runtime/worker.h"

namespace walshift::replication {
namespace {

namespace fs = std::filesystem;
using FileSizes = std::map<Path, uint64_t>;

constexpr size_t kStreamCount = 8;
constexpr Duration kKeepaliveInterval = 1s;

// Runs `function` on `count` threads, and calls `on_wait` each second until they have ended. The
// first failure interrupts the others, and is rethrown. At the limit on threads, fewer run, or only
// the caller.
void run_on_threads(size_t count, const std::function<void()>& function,
                    const std::function<void()>& on_wait) {
  Mutex mutex;
  runtime::WaitQueue worker_ended;
  size_t ended_count = 0;
  std::exception_ptr failure;
  std::list<runtime::Worker> workers;
  const absl::Cleanup joiner = [&] { runtime::run_blocking([&] { workers.clear(); }); };
  const auto run_worker = [&] {
    std::exception_ptr exception;
    try {
      run_file_operation(function);
    } catch (const Error&) {
      exception = std::current_exception();
    }
    const LockGuard guard(mutex);
    failure = failure ? failure : exception;
    ++ended_count;
    worker_ended.notify_all();
  };
  try {
    while (workers.size() < count) {
      workers.emplace_back("seed", run_worker);
    }
  } catch (const Error&) {
    if (workers.empty()) {
      return function();
    }
  }
  for (;; on_wait()) {
    UniqueLock lock(mutex);
    const auto has_ended = [&] { return failure || ended_count == workers.size(); };
    worker_ended.wait_until(lock, has_ended, make_deadline(kKeepaliveInterval));
    if (failure) {
      std::rethrow_exception(failure);
    }
    if (has_ended()) {
      return;
    }
  }
}

uint64_t get_file_size(const Path& path) {
  std::error_code error;
  const uint64_t size = fs::file_size(path, error);
  return error ? 0 : size;
}

class FileDownload {
 public:
  FileDownload(const Path& seed_directory, const FileSizes& file_sizes, std::string export_name,
               const SeedRecipient& recipient, const Listener& listener)
      : seed_directory_(seed_directory),
        file_sizes_(file_sizes),
        export_name_(std::move(export_name)),
        recipient_(recipient),
        listener_(listener) {}

  uint64_t compute_missing_size() const {
    uint64_t missing_size = 0;
    for (const auto& [path, size] : file_sizes_) {
      missing_size += size - std::min(size, get_file_size(seed_directory_ / path));
    }
    return missing_size;
  }

  // Thread-safe. Calls `on_progress` after each file.
  void run_stream(const std::function<void()>& on_progress) {
    Channel channel = recipient_.connect();
    const SeedTransport transport = make_seed_transport(channel);
    while (const FileSizes::value_type* file = take_file()) {
      fetch_file(transport, file->first, file->second);
      on_progress();
    }
    transport.write_frame({});
  }

  uint64_t get_reused_size() const { return reused_size_; }

 private:
  const FileSizes::value_type* take_file() {
    const LockGuard guard(mutex_);
    return next_file_ == file_sizes_.end() ? nullptr : &*next_file_++;
  }

  void fetch_file(const SeedTransport& transport, const Path& relative_path, uint64_t size) {
    const Path path = seed_directory_ / relative_path;
    std::string request;
    ByteWriter writer(request);
    writer.write_string(export_name_);
    writer.write_string(relative_path.native());
    if (const auto fingerprint = size > 0 && get_file_size(path) == size
                                     ? listener_.compute_fingerprint(seed_directory_, relative_path)
                                     : std::nullopt) {
      writer.write_fixed(*fingerprint);
    }
    transport.write_frame(request);
    if (ByteReader(transport.read_frame(), sql_state::kProtocolViolation).read_fixed<bool>()) {
      File(path, File::Mode::kRead).sync();
      reused_size_ += size;
    } else {
      reused_size_ += receive_seed_file(transport, path, size);
    }
  }

  const Path& seed_directory_;
  const FileSizes& file_sizes_;
  const std::string export_name_;
  const SeedRecipient& recipient_;
  const Listener& listener_;
  std::atomic<uint64_t> reused_size_ = 0;
  Mutex mutex_;
  FileSizes::const_iterator next_file_ GUARDED_BY(mutex_) = file_sizes_.begin();
};

void serve_requests(const SeedTransport& transport, const Path& node_directory, uint64_t rate,
                    Listener& listener) {
  for (std::string_view frame; !(frame = transport.read_frame()).empty();) {
    ByteReader request(frame, sql_state::kProtocolViolation);
    const Path export_name = request.read_string();
    const Path relative_path = request.read_string();
    check_seed_path(export_name);
    check_seed_path(relative_path);
    const Path export_directory = get_export_directory(node_directory) / export_name;
    const Path path = export_directory / relative_path;
    bool is_present = false;
    uint64_t size = 0;
    run_file_operation([&] {
      is_present =
          !request.is_at_end() && request.read_fixed<uint64_t>() ==
                                      listener.compute_fingerprint(export_directory, relative_path);
      if (!is_present) {
        listener.verify_seed_file(path);
      }
      size = fs::file_size(path);
    });
    transport.write_frame(std::string(1, static_cast<char>(is_present)));
    if (!is_present) {
      send_seed_file(transport, path, size, rate);
    }
    // The links keep what compactions delete. A verification may still need the other files.
    if (path.extension() == ".sst") {
      run_file_operation([&] { fs::remove(path); });
    }
  }
}

}  // namespace

SeedTransport make_source_transport(Channel& channel, bool permits_discard) {
  SeedTransport transport = make_seed_transport(channel);
  if (channel.get_version() >= kFormatVersion4) {
    transport.serve_files = [control = transport, permits_discard](
                                const Path& export_directory,
                                const std::function<void()>& check_disk_space) {
      std::string frame;
      ByteWriter(frame).write_string(export_directory.filename().native());
      ByteWriter(frame).write_fixed(permits_discard && !has_checksum_failure());
      control.write_frame(frame);
      while (control.read_frame().empty()) {
        check_disk_space();
      }
    };
  }
  return transport;
}

SeedTransport make_recipient_transport(Channel& channel, const SeedRecipient& recipient,
                                       const Listener& listener) {
  SeedTransport transport = make_seed_transport(channel);
  if (channel.get_version() >= kFormatVersion4) {
    transport.fetch_files = [&, control = transport](const Path& seed_directory,
                                                     const FileSizes& file_sizes,
                                                     uint64_t wal_size) {
      ByteReader reply(control.read_frame(), sql_state::kProtocolViolation);
      FileDownload download(seed_directory, file_sizes, std::string(reply.read_string()), recipient,
                            listener);
      uint64_t missing_size = 0;
      run_file_operation([&] { missing_size = download.compute_missing_size(); });
      recipient.prepare_space(missing_size + wal_size, reply.read_fixed<bool>());
      const auto send_keepalive = [&, &task = runtime::Task::get_current()] {
        if (&runtime::Task::get_current() == &task) {
          control.write_frame({});
        }
      };
      run_on_threads(kStreamCount, [&] { download.run_stream(send_keepalive); }, send_keepalive);
      control.write_frame("done");
      return download.get_reused_size();
    };
  }
  return transport;
}

void send_seed_files(Channel& channel, const Options& options, Listener& listener) {
  const auto serve_channel = [&, directory = options.directory, rate = options.max_seed_rate] {
    serve_requests(make_seed_transport(channel), directory, rate / kStreamCount, listener);
  };
  run_on_threads(1, serve_channel, [] {});
}

}  // namespace walshift::replication
