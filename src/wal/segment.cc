#include "wal/segment.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "common/bytes.h"
#include "common/checksum.h"
#include "common/crypto.h"

namespace walshift::wal {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr std::string_view kTrailerKeyFileName = "trailer_key";
constexpr size_t kHeaderSize = 20;
constexpr size_t kTrailerSize = 20;
constexpr size_t kSectorSize = 512;
constexpr size_t kScanSize = size_t{1} << 20;

// A sync that extends the file must also commit the file system's journal. Writing zeros ahead
// leaves that cost to one sync in many, and keeps an idle node's files small.
constexpr size_t kPreallocationSize = size_t{256} << 10;

// Lets the commits in flight, and slot records, finish after the disk has filled.
constexpr size_t kReservedSize = size_t{1} << 20;

std::string encode_header(uint32_t format_version, Lsn start_lsn) {
  std::string header;
  ByteWriter writer(header);
  writer.write_fixed(format_version);
  writer.write_fixed(start_lsn);
  writer.write_fixed(compute_checksum(header));
  return header;
}

// Starts with a record size of 0, and ends with a nonzero byte, by which it is found.
std::string encode_trailer(Segment::Trailer contents, uint64_t key) {
  std::string trailer = encode_header(0, contents.synced_lsn);
  if (key != 0) {
    const std::array<uint64_t, 3> input = {key, contents.end_lsn, contents.synced_lsn};
    trailer.resize(kTrailerSize - sizeof(uint64_t));
    ByteWriter(trailer).write_fixed(
        compute_checksum({reinterpret_cast<const char*>(input.data()), sizeof(input)}, key));
  }
  trailer.back() |= 1;
  return trailer;
}

// Returns 0 if the file is missing or corrupt. The SyncMarker then stands in for the trailer.
uint64_t read_trailer_key(const Path& directory) {
  try {
    const auto payload = read_state_file(directory / kTrailerKeyFileName, kFormatVersion);
    return payload ? ByteReader(*payload).read_fixed<uint64_t>() : 0;
  } catch (const Error& error) {
    if (error.get_state() != sql_state::kDataCorrupted) {
      throw;
    }
    return 0;
  }
}

}  // namespace

Path Segment::get_path(const Path& directory, Lsn start_lsn) {
  return directory / fmt::format("{:016X}.wal", start_lsn);
}

bool Segment::can_reach(const Path& directory, Lsn start_lsn, Lsn end_lsn) {
  return File(get_path(directory, start_lsn), File::Mode::kRead).get_size() >=
         kHeaderSize + (end_lsn - start_lsn);
}

std::vector<Lsn> Segment::list_segments(const Path& directory) {
  std::vector<Lsn> start_lsns;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    Lsn start_lsn = kInvalidLsn;
    std::from_chars(name.data(), name.data() + name.size(), start_lsn, 16);
    if (entry.path() == get_path(directory, start_lsn)) {
      start_lsns.push_back(start_lsn);
    }
  }
  std::ranges::sort(start_lsns);
  return start_lsns;
}

void Segment::create(const Path& directory, Lsn start_lsn) {
  write_file_atomically(get_path(directory, start_lsn), encode_header(kFormatVersion, start_lsn));
}

void Segment::remove(const Path& directory, Lsn start_lsn) {
  // Syncing each removal keeps their order, so that a crash cannot leave a gap in the log.
  std::filesystem::remove(get_path(directory, start_lsn));
  sync_directory(directory);
}

Segment::Segment(const Path& directory, Lsn start_lsn, File::Mode mode)
    : directory_(directory),
      file_(get_path(directory, start_lsn), mode),
      start_lsn_(start_lsn),
      file_size_(file_.get_size()),
      trailer_key_(mode == File::Mode::kRead ? 0 : read_trailer_key(directory)) {
  const Path path = get_path(directory, start_lsn);
  const std::string header = read_bytes(0, kHeaderSize);
  const auto format_version = ByteReader(header).read_fixed<uint32_t>();
  if (header != encode_header(format_version, start_lsn)) {
    throw Error(sql_state::kDataCorrupted, "WAL segment \"{}\" has an invalid header",
                path.native());
  }
  check_format_version(path, format_version, kFormatVersion);
}

Batch Segment::read_records(Lsn start_lsn, size_t max_size, size_t max_record_size) const {
  const uint64_t offset = get_offset(start_lsn);
  auto bytes =
      std::make_shared<std::string>(read_bytes(offset, std::max(max_size, kRecordHeaderSize)));
  const size_t first_size = peek_record_size(*bytes);
  if (first_size > bytes->size() && offset + first_size <= file_.get_size()) {
    if (first_size > max_record_size) {
      return {.start_lsn = start_lsn, .unread_record_size = first_size};
    }
    *bytes = read_bytes(offset, first_size);
  }
  bytes->resize(measure_valid_records(*bytes, start_lsn));
  return {start_lsn, *bytes, bytes};
}

Lsn Segment::scan_records(const std::function<void(const Record&)>& visit, Lsn start_lsn) const {
  Batch batch = read_records(std::max(start_lsn, start_lsn_), kScanSize);
  for (; !batch.bytes.empty(); batch = read_records(batch.get_end_lsn(), kScanSize)) {
    RecordIterator records = batch.iterate_records();
    while (const auto record = records.read_record()) {
      visit(*record);
    }
  }
  return batch.start_lsn;
}

Segment::Trailer Segment::find_trailer() const {
  const size_t window_size = std::min<uint64_t>(file_size_, kPreallocationSize + kTrailerSize);
  const std::string window = read_bytes(file_size_ - window_size, window_size);
  const size_t trailer_end = window.find_last_not_of('\0') + 1;
  if (trailer_end < kTrailerSize) {
    return {};
  }
  const auto trailer = std::string_view(window).substr(trailer_end - kTrailerSize, kTrailerSize);
  const auto synced_lsn = ByteReader(trailer.substr(sizeof(uint32_t))).read_fixed<Lsn>();
  const uint64_t offset = file_size_ - window_size + trailer_end - kTrailerSize;
  const Trailer contents{start_lsn_ + offset - kHeaderSize, synced_lsn};
  const bool is_valid = synced_lsn >= start_lsn_ && synced_lsn <= contents.end_lsn &&
                        trailer == encode_trailer(contents, read_trailer_key(directory_));
  return is_valid ? contents : Trailer{};
}

void Segment::enable_trailer_key() {
  if (trailer_key_ == 0) {
    const uint64_t key = generate_random_number() | 1;
    std::string payload;
    ByteWriter(payload).write_fixed(key);
    write_state_file(directory_ / kTrailerKeyFileName, kFormatVersion, payload);
    trailer_key_ = key;
  }
}

// A sector is written atomically. Before the write, the file had the previous trailer at `lsn`, and
// zeros after it.
bool Segment::is_torn_at(Lsn lsn) const {
  const uint64_t offset = get_offset(lsn);
  const uint64_t size = std::min(
      find_trailer().end_lsn - lsn,
      std::max(peek_record_size(read_bytes(offset, kRecordHeaderSize)), kRecordHeaderSize));
  std::string bytes = read_bytes(offset, size + kSectorSize);
  std::fill(bytes.begin() + sizeof(uint32_t), bytes.begin() + kTrailerSize, '\0');
  for (size_t index = 0; index < size;) {
    const size_t sector_end = index + kSectorSize - (offset + index) % kSectorSize;
    if (bytes.find_first_not_of('\0', index) >= sector_end) {
      return true;
    }
    index = sector_end;
  }
  return false;
}

void Segment::write_records(Lsn start_lsn, std::string_view records, Lsn synced_lsn,
                            const std::function<void()>& on_progress) {
  const Trailer trailer{start_lsn + records.size(), synced_lsn};
  uint64_t offset = get_offset(start_lsn);
  for (; records.size() > kMaxUnsyncedSize; records.remove_prefix(kMaxUnsyncedSize)) {
    file_.write_at(offset, records.substr(0, kMaxUnsyncedSize));
    file_.sync();
    on_progress();
    offset += kMaxUnsyncedSize;
  }
  if (records.size() > kPreallocationSize) {
    // Too large to be worth copying for the sake of one system call.
    file_.write_at(offset, records);
    offset += std::exchange(records, {}).size();
  }
  write_buffer_.assign(records).append(encode_trailer(trailer, trailer_key_));
  if (offset + write_buffer_.size() > file_size_) {
    write_buffer_.append(kPreallocationSize, '\0');
  }
  file_.write_at(offset, write_buffer_);
  file_size_ = std::max(file_size_, offset + write_buffer_.size());
}

bool Segment::try_reserve_space(Lsn end_lsn) {
  const uint64_t offset = get_offset(end_lsn);
  if (offset + kReservedSize <= allocated_size_) {
    return true;
  }
  if (!file_.try_allocate(offset, kReservedSize + kPreallocationSize)) {
    return false;
  }
  allocated_size_ = offset + kReservedSize + kPreallocationSize;
  return true;
}

void Segment::truncate(Lsn end_lsn) {
  // The zeroed end of the last block can reach the disk before the new size does. The trailer would
  // then make that block look corrupt.
  if (const Lsn trailer_lsn = find_trailer().end_lsn; trailer_lsn > end_lsn) {
    try {
      file_.write_at(get_offset(trailer_lsn), std::string(kTrailerSize, '\0'));
      file_.sync();
    } catch (const Error& error) {
      if (error.get_state() != sql_state::kDiskFull) {  // A truncation must need no space.
        throw;
      }
    }
  }
  allocated_size_ = file_size_ = get_offset(end_lsn);
  file_.truncate(file_size_);
  file_.sync();
}

uint64_t Segment::get_offset(Lsn lsn) const { return kHeaderSize + (lsn - start_lsn_); }

std::string Segment::read_bytes(uint64_t offset, size_t max_size) const {
  std::string bytes(max_size, '\0');
  bytes.resize(file_.read_at(offset, bytes.data(), bytes.size()));
  return bytes;
}

}  // namespace walshift::wal
