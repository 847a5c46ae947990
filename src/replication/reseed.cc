// The source sends a manifest. For each file, the recipient sends the checksums of the chunks that
// it has, and the source sends a frame per chunk, empty where the checksum matches. WAL batches
// follow, and an empty frame ends the seed.

#include "replication/reseed.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <fstream>

#include "common/check.h"
#include "common/checksum.h"
#include "common/crypto.h"
#include "consensus/validation.h"
#include "replication/wal_stream.h"
#include "runtime/background_job.h"

namespace walshift::replication {
namespace {

namespace fs = std::filesystem;
using runtime::run_blocking;

constexpr std::string_view kExportDirectory = "seed.export";
constexpr std::string_view kPartialSeedDirectory = "seed.partial";
constexpr std::string_view kCompleteSeedDirectory = "seed";
constexpr std::string_view kRepairMarkerName = "seed.repair";
constexpr std::string_view kSourceFileName = "seed.source";
constexpr size_t kChunkSize = size_t{1} << 20;
// Covers a flush of the source's row store and a sync of the recipient's largest file.
constexpr Duration kIdleTimeout = 60s;

struct Manifest {
  Lsn start_lsn = kInvalidLsn;
  wal::TermHistory history;
  uint64_t wal_size = 0;                // At the time of the export.
  std::map<Path, uint64_t> file_sizes;  // By relative path.
};

std::string encode_manifest(const Manifest& manifest) {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_fixed(manifest.start_lsn);
  manifest.history.encode(writer);
  writer.write_varint(manifest.wal_size);
  for (const auto& [path, size] : manifest.file_sizes) {
    writer.write_string(path.native());
    writer.write_varint(size);
  }
  return bytes;
}

Manifest decode_manifest(std::string_view bytes) {
  ByteReader reader(bytes, sql_state::kProtocolViolation);
  Manifest manifest{reader.read_fixed<Lsn>(), wal::TermHistory::decode(reader),
                    reader.read_varint()};
  consensus::validate_term_history(manifest.history);
  while (!reader.is_at_end()) {
    const Path path = reader.read_string();
    check_seed_path(path);
    manifest.file_sizes[path] = reader.read_varint();
  }
  return manifest;
}

// Returns the checksum of the chunk.
uint64_t read_chunk(const File& file, uint64_t offset, std::string& chunk) {
  runtime::check_interrupts();
  uint64_t checksum = 0;
  run_blocking([&] {
    chunk.resize(kChunkSize);
    chunk.resize(file.read_at(offset, chunk.data(), chunk.size()));
    checksum = compute_checksum(chunk);
  });
  return checksum;
}

void write_throttled(const std::function<void(std::string_view)>& write_frame,
                     std::string_view bytes, uint64_t rate) {
  const TimePoint next_send_time =
      make_deadline(std::chrono::microseconds(bytes.size() * 1'000'000 / rate));
  write_frame(bytes);
  runtime::Task::get_current().yield();
  runtime::sleep_for(next_send_time - get_monotonic_time());
}

// Ends a transfer whose WAL the disk ledger has revoked, without sending the remaining files.
void check_retention(wal::Wal& wal, const wal::RetentionHold& hold) {
  if (wal.get_retention().get_oldest_lsn() > hold.get_lsn()) {
    throw Error(sql_state::kDiskFull,
                "the seed or backup needs the WAL from {}, which was removed to free disk space",
                format_lsn(hold.get_lsn()));
  }
}

void send_wal(const SeedTransport& transport, wal::Wal& wal, wal::RetentionHold& hold,
              const runtime::Watermark& end_watermark, uint64_t rate) {
  Term term = wal.get_term_at(hold.get_lsn());
  // The second pass sends what was written during the first, which peers might not retain.
  for (int pass = 0; pass < 2; ++pass) {
    const Lsn end_lsn = end_watermark.get_lsn();
    while (hold.get_lsn() < end_lsn) {
      check_retention(wal, hold);
      const wal::LogPosition previous{term, hold.get_lsn()};
      const auto batch = wal.read_batch_after(previous, end_lsn, kChunkSize);
      if (!batch || batch->bytes.empty()) {
        throw Error(sql_state::kObjectNotInPrerequisiteState, "the WAL was truncated at {}",
                    format_lsn(previous.lsn));
      }
      term = validate_records(previous, batch->bytes).term;
      write_throttled(transport.write_frame, batch->bytes, rate);
      hold.advance_to(batch->get_end_lsn());
    }
  }
  transport.write_frame({});
}

void send_files(const SeedTransport& transport, const Path& output_directory,
                const Manifest& manifest, Listener& listener, uint64_t rate,
                const std::function<void()>& before_file) {
  // The next file is verified, and so read into the page cache, while the current one is sent.
  std::optional<runtime::BackgroundJob> verification;
  const auto start_verification = [&](auto file) {
    if (file != manifest.file_sizes.end()) {
      verification.emplace(
          [&, file] { listener.verify_seed_file(output_directory / file->first); });
    }
  };
  start_verification(manifest.file_sizes.begin());
  for (auto file = manifest.file_sizes.begin(); file != manifest.file_sizes.end(); ++file) {
    const Path path = output_directory / file->first;
    verification->finish();
    start_verification(std::next(file));
    before_file();
    send_seed_file(transport, path, file->second, rate);
    run_file_operation([&] { fs::remove(path); });
  }
}

// Returns the end of the received WAL.
Lsn receive_wal(const SeedTransport& transport, const Path& wal_directory, const Manifest& manifest,
                const std::function<void(const wal::Wal&)>& accept_seed) {
  std::optional<wal::Wal> wal;
  const absl::Cleanup wal_closer = [&] { run_blocking([&] { wal.reset(); }); };
  run_file_operation([&] {
    fs::remove_all(wal_directory);
    wal::Wal::initialize(wal_directory, manifest.start_lsn, manifest.history);
    wal.emplace(wal::WalOptions{.directory = wal_directory, .tail_cache_size = 0});
  });
  while (true) {
    runtime::check_interrupts();
    const wal::LogPosition end = wal->get_insert_position();
    const std::string_view records = transport.read_frame();
    wal->wait_for_flush(end.lsn);
    if (records.empty()) {
      accept_seed(*wal);
      return end.lsn;
    }
    const bool is_appended = wal->append_replicated(end, records, [&] {
      validate_records(end, records);
      return true;
    });
    WALSHIFT_CHECK(is_appended);
  }
}

}  // namespace

void run_file_operation(const std::function<void()>& function) {
  try {
    run_blocking(function);
  } catch (const fs::filesystem_error& error) {
    throw Error(sql_state::kIoError, "{}", error.what());
  }
}

void send_seed_file(const SeedTransport& transport, const Path& path, uint64_t size,
                    uint64_t rate) {
  const File file(path, File::Mode::kRead);
  ByteReader checksums(transport.read_frame(), sql_state::kProtocolViolation);
  std::string chunk;
  for (uint64_t offset = 0; offset < size; offset += kChunkSize) {
    const uint64_t checksum = read_chunk(file, offset, chunk);
    const bool is_present = !checksums.is_at_end() && checksums.read_fixed<uint64_t>() == checksum;
    write_throttled(transport.write_frame, is_present ? std::string_view() : chunk, rate);
  }
}

uint64_t receive_seed_file(const SeedTransport& transport, const Path& path, uint64_t size) {
  std::optional<File> file;
  run_file_operation([&] {
    fs::create_directories(path.parent_path());
    file.emplace(path, File::Mode::kReadWrite);
    if (const uint64_t existing_size = file->get_size(); existing_size > 0) {
      // The file must not keep another's end while its other chunks are replaced.
      file->truncate(std::min(size, existing_size - 1) / kChunkSize * kChunkSize);
      file->sync_and_evict();
    }
  });
  std::string checksums;
  std::string existing_chunk;
  for (uint64_t offset = 0; offset < file->get_size(); offset += kChunkSize) {
    ByteWriter(checksums).write_fixed(read_chunk(*file, offset, existing_chunk));
  }
  transport.write_frame(checksums);
  uint64_t received_size = 0;
  for (uint64_t offset = 0; offset < size; offset += kChunkSize) {
    runtime::check_interrupts();
    const std::string_view chunk = transport.read_frame();
    if (!chunk.empty() && chunk.size() != std::min<uint64_t>(kChunkSize, size - offset)) {
      throw Error(sql_state::kProtocolViolation,
                  "seed file \"{}\" of {} bytes has a chunk of {} bytes at offset {}",
                  path.native(), size, chunk.size(), offset);
    }
    run_blocking([&] {
      // A file whose end has arrived counts as complete (Listener::compute_fingerprint).
      if (offset > 0 && size - offset <= kChunkSize) {
        file->sync();
      }
      file->write_at(offset, chunk);
      file->start_writeback(offset, kChunkSize);
    });
    received_size += chunk.size();
  }
  run_blocking([&] {
    file->sync();
    sync_directory(path.parent_path());
  });
  return size - received_size;
}

std::map<Path, uint64_t> list_file_sizes(const Path& directory) {
  std::map<Path, uint64_t> file_sizes;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    if (entry.is_regular_file()) {
      file_sizes[entry.path().lexically_relative(directory)] = entry.file_size();
    }
  }
  return file_sizes;
}

void check_seed_path(const Path& relative_path) {
  if (relative_path.is_absolute() || std::ranges::count(relative_path, Path("..")) > 0) {
    throw Error(sql_state::kProtocolViolation, "seed file \"{}\" is outside the seed directory",
                relative_path.native());
  }
}

uint64_t estimate_seed_size(std::string_view first_frame) {
  const Manifest manifest = decode_manifest(first_frame);
  uint64_t total_size = manifest.wal_size;
  for (const auto& [path, size] : manifest.file_sizes) {
    total_size += size;
  }
  return total_size;
}

SeedTransport make_seed_transport(Channel& channel) {
  return {[&channel] { return channel.read_frame(kIdleTimeout); },
          [&channel](std::string_view frame) { channel.write_frame({}, frame, kIdleTimeout); }};
}

void send_seed(const SeedTransport& transport, NodeId recipient_id, const Options& options,
               wal::Wal& wal, const runtime::Watermark& commit_watermark, Listener& listener,
               PrimarySeedState* primary_state) {
  // The seed must contain the recipient's log, whose end may commit only with its help.
  const runtime::Watermark& end_watermark =
      primary_state != nullptr ? wal.get_insert_watermark() : commit_watermark;
  const auto hold = wal.get_retention().acquire_oldest_hold("a seed or backup");
  hold->allow_revocation();
  // A primary omits corrupt WAL, since it is the last source and may need the recipient for its
  // quorum.
  if (primary_state != nullptr && primary_state->corrupt_lsn >= hold->get_lsn()) {
    const Lsn corrupt_lsn = primary_state->corrupt_lsn;
    run_blocking([&] { hold->advance_to(listener.find_seed_start(corrupt_lsn)); });
  }
  const Path output_directory =
      get_export_directory(options.directory) / std::to_string(generate_random_number());
  const absl::Cleanup export_remover = [&] {
    std::error_code error;  // install_seed removes what remains.
    run_blocking([&] { fs::remove_all(output_directory, error); });
  };
  run_file_operation([&] {
    if (const Lsn lsn = listener.find_seed_start_lsn(recipient_id); lsn > hold->get_lsn()) {
      wal.visit_record_before(
          lsn, [&](const wal::Record& record) { hold->advance_to(record.start_lsn); });
    }
  });
  runtime::pause_at_injection_point("seed_before_export");
  Manifest manifest{hold->get_lsn(), wal.get_term_history()};
  run_file_operation([&] {
    fs::create_directories(output_directory);
    listener.export_seed(output_directory, recipient_id);
    transport.edit_export(output_directory);
    manifest.file_sizes = list_file_sizes(output_directory);
  });
  manifest.wal_size = end_watermark.get_lsn() - manifest.start_lsn;
  transport.write_frame(encode_manifest(manifest));
  const auto check_hold = [&] { check_retention(wal, *hold); };
  if (transport.serve_files) {
    transport.serve_files(output_directory, check_hold);
  } else {
    send_files(transport, output_directory, manifest, listener, options.max_seed_rate, check_hold);
  }
  runtime::pause_at_injection_point("seed_before_wal");
  try {
    send_wal(transport, wal, *hold, end_watermark, options.max_seed_rate);
  } catch (const Error& error) {
    if (primary_state != nullptr && error.get_state() == sql_state::kDataCorrupted) {
      primary_state->corrupt_lsn = std::max(primary_state->corrupt_lsn, hold->get_lsn());
    }
    throw;
  }
}

ReceivedSeed receive_seed(const SeedTransport& transport, const Path& directory,
                          const std::function<void(const wal::Wal& seed_wal)>& accept_seed) {
  const Manifest manifest = decode_manifest(transport.read_frame());
  const Path seed_directory = get_partial_seed_directory(directory);
  run_file_operation([&] {
    fs::create_directories(seed_directory);
    for (const auto& [path, size] : list_file_sizes(seed_directory)) {
      if (!manifest.file_sizes.contains(path)) {
        fs::remove(seed_directory / path);
      }
    }
  });
  uint64_t reused_size = 0;
  if (transport.fetch_files) {
    reused_size = transport.fetch_files(seed_directory, manifest.file_sizes, manifest.wal_size);
  } else {
    for (const auto& [path, size] : manifest.file_sizes) {
      reused_size += receive_seed_file(transport, seed_directory / path, size);
    }
  }
  const Lsn end_lsn = receive_wal(transport, seed_directory / "wal", manifest, accept_seed);
  run_file_operation([&] { complete_seed(directory); });
  return {end_lsn, reused_size};
}

Path get_partial_seed_directory(const Path& directory) { return directory / kPartialSeedDirectory; }

void complete_seed(const Path& directory) {
  fs::rename(get_partial_seed_directory(directory), directory / kCompleteSeedDirectory);
  sync_directory(directory);
}

Path get_export_directory(const Path& directory) { return directory / kExportDirectory; }

// The file is only a hint, so it may be lost or fail to be written.
void save_seed_source(const Path& directory, NodeId source_id) {
  run_blocking([&] { std::ofstream(directory / kSourceFileName) << source_id; });
}

NodeId load_seed_source(const Path& directory) {
  NodeId source_id = kNoNode;
  run_blocking([&] { std::ifstream(directory / kSourceFileName) >> source_id; });
  return source_id;
}

void mark_seed_as_repair(const Path& directory) {
  run_file_operation([&] { write_file_atomically(directory / kRepairMarkerName, ""); });
}

bool has_unfinished_repair(const Path& directory) {
  return fs::exists(directory / kRepairMarkerName) && fs::exists(directory / kPartialSeedDirectory);
}

void discard_partial_seed(const Path& directory) {
  const Path discarded_directory = directory / kExportDirectory / kPartialSeedDirectory;
  std::error_code error;  // The next start removes what remains.
  fs::remove(directory / kRepairMarkerName, error);
  fs::remove(directory / kSourceFileName, error);
  if (fs::exists(directory / kPartialSeedDirectory, error)) {
    fs::create_directory(directory / kExportDirectory, error);
    fs::rename(directory / kPartialSeedDirectory, discarded_directory, error);
    run_blocking([&] { fs::remove_all(discarded_directory, error); });
  }
}

bool install_seed(const Path& directory) {
  fs::remove_all(directory / kExportDirectory);
  const Path seed_directory = directory / kCompleteSeedDirectory;
  if (!fs::exists(seed_directory)) {
    return false;
  }
  const std::vector<Path> sources(fs::directory_iterator(seed_directory), {});
  for (const Path& source : sources) {
    fs::remove_all(directory / source.filename());
    fs::rename(source, directory / source.filename());
    sync_directory(directory);
    runtime::pause_at_injection_point("seed_during_install");
  }
  fs::remove(seed_directory);
  sync_directory(directory);
  return true;
}

}  // namespace walshift::replication
