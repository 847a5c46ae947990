// After the manifest, the source sends the id of its export (8) and whether the recipient may
// discard its row store (1). All connections then carry requests, until an empty frame.
//
// A request is the export's id, a relative path (string), and the fingerprint (8) of the
// recipient's copy if it has one. The reply (1) tells whether that matches. If not, the file
// follows as in reseed.cc. A frame of one byte is a keepalive, and has no reply.

#include "replication/parallel_seed.h"

#include "common/corruption.h"
#include "common/log.h"
#include "common/mutex.h"
#include "replication/file_threads.h"

namespace walshift::replication {
namespace {

namespace fs = std::filesystem;
using FileSizes = std::map<Path, uint64_t>;

constexpr std::string_view kKeepaliveFrame = "k";

uint64_t get_file_size(const Path& path) {
  std::error_code error;
  const uint64_t size = fs::file_size(path, error);
  return error ? 0 : size;
}

class FileDownload {
 public:
  FileDownload(const Path& seed_directory, const FileSizes& file_sizes, uint64_t export_id,
               const SeedRecipient& recipient)
      : seed_directory_(seed_directory),
        file_sizes_(file_sizes),
        export_id_(export_id),
        recipient_(recipient) {}

  uint64_t compute_missing_size() const {
    uint64_t missing_size = 0;
    for (const auto& [path, size] : file_sizes_) {
      missing_size += size - std::min(size, get_file_size(seed_directory_ / path));
    }
    return missing_size;
  }

  // Thread-safe. A connection that cannot be opened leaves its files to the others.
  void run_stream() {
    SeedTransport transport;
    try {
      transport = recipient_.connect(export_id_);
    } catch (const Error& error) {
      runtime::check_interrupts();
      if (!has_failed_connection_.exchange(true)) {
        log_warning("continuing with fewer than {} connections: {}", kFileThreadCount,
                    error.what());
      }
      return;
    }
    fetch_remaining_files(transport);
  }

  // Thread-safe. Ends the requests of `transport`.
  void fetch_remaining_files(const SeedTransport& transport) {
    while (const FileSizes::value_type* file = take_file()) {
      fetch_file(transport, file->first, file->second);
      recipient_.on_file_received(seed_directory_, file->first);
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
    writer.write_fixed(export_id_);
    writer.write_string(relative_path.native());
    run_file_operation([&] {
      if (const auto fingerprint =
              size > 0 && get_file_size(path) == size
                  ? recipient_.compute_fingerprint(seed_directory_, relative_path)
                  : std::nullopt) {
        writer.write_fixed(*fingerprint);
      }
    });
    transport.write_frame(request);
    if (ByteReader(transport.read_frame(), sql_state::kProtocolViolation).read_fixed<bool>()) {
      run_file_operation([&] { File(path, File::Mode::kRead).sync(); });
      reused_size_ += size;
    } else {
      reused_size_ += receive_seed_file(transport, path, size);
    }
  }

  const Path& seed_directory_;
  const FileSizes& file_sizes_;
  const uint64_t export_id_;
  const SeedRecipient& recipient_;
  std::atomic<uint64_t> reused_size_ = 0;
  std::atomic<bool> has_failed_connection_ = false;
  Mutex mutex_;
  FileSizes::const_iterator next_file_ GUARDED_BY(mutex_) = file_sizes_.begin();
};

void serve_request(const SeedTransport& transport, std::string_view frame,
                   const Path& node_directory, uint64_t rate, Listener& listener) {
  ByteReader request(frame, sql_state::kProtocolViolation);
  const auto export_id = request.read_fixed<uint64_t>();
  const Path relative_path = request.read_string();
  check_seed_path(relative_path);
  runtime::pause_at_injection_point("seed_before_file");
  const Path export_directory = find_export(node_directory, export_id);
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

void serve_requests(const SeedTransport& transport, const Path& node_directory, uint64_t rate,
                    Listener& listener, const std::function<void()>& on_frame) {
  for (std::string_view frame; !(frame = transport.read_frame()).empty();) {
    on_frame();
    if (frame != kKeepaliveFrame) {
      serve_request(transport, frame, node_directory, rate, listener);
    }
  }
}

}  // namespace

Path find_export(const Path& node_directory, uint64_t export_id) {
  Path directory = get_export_directory(node_directory) / std::to_string(export_id);
  run_file_operation([&] {
    if (!fs::exists(directory)) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  "export {} belongs to another node, or its seed or backup has failed", export_id);
    }
  });
  return directory;
}

SeedTransport make_source_transport(SeedTransport control, const Options& options,
                                    Listener& listener, bool permits_discard) {
  control.serve_files = [control, &options, &listener, permits_discard](
                            const Path& export_directory,
                            const std::function<void()>& check_retention) {
    std::string frame;
    ByteWriter(frame).write_fixed<uint64_t>(std::stoull(export_directory.filename()));
    ByteWriter(frame).write_fixed(permits_discard && !has_checksum_failure());
    control.write_frame(frame);
    serve_requests(control, options.directory, options.max_seed_rate, listener, check_retention);
  };
  return control;
}

SeedTransport make_recipient_transport(SeedTransport control, const SeedRecipient& recipient) {
  control.fetch_files = [control, &recipient](const Path& seed_directory,
                                              const FileSizes& file_sizes, uint64_t wal_size) {
    ByteReader reply(control.read_frame(), sql_state::kProtocolViolation);
    FileDownload download(seed_directory, file_sizes, reply.read_fixed<uint64_t>(), recipient);
    uint64_t missing_size = 0;
    run_file_operation([&] { missing_size = download.compute_missing_size(); });
    recipient.prepare_space(missing_size + wal_size, reply.read_fixed<bool>());
    if (missing_size >= recipient.min_parallel_size) {
      try_run_on_threads(
          kFileThreadCount, [&] { download.run_stream(); },
          [&] { control.write_frame(kKeepaliveFrame); });
    }
    download.fetch_remaining_files(control);
    return download.get_reused_size();
  };
  return control;
}

void send_export_files(const SeedTransport& transport, const Options& options, Listener& listener) {
  serve_requests(transport, options.directory, options.max_seed_rate / kFileThreadCount, listener,
                 [] {});
}

void send_seed_files(Channel& channel, const Options& options, Listener& listener) {
  const auto serve_channel = [&] {
    send_export_files(make_seed_transport(channel), options, listener);
  };
  if (!try_run_on_threads(1, serve_channel)) {
    serve_channel();
  }
}

}  // namespace walshift::replication
