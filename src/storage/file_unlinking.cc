#include "storage/file_unlinking.h"

#include <rocksdb/convenience.h>
#include <rocksdb/db.h>

#include <algorithm>
#include <set>

#include "runtime/task.h"

namespace walshift::storage {
namespace {

constexpr Duration kCompactionPollInterval = 200ms;

using Files = std::vector<rocksdb::LiveFileMetaData>;

// Returns the files that may have a part of the tombstone of `range`.
Files list_newer_files(rocksdb::DB& database, const KeyRange& range, Sequence previous_sequence) {
  Files files;
  database.GetLiveFilesMetaData(&files);
  std::erase_if(files, [&](const rocksdb::LiveFileMetaData& file) {
    return file.largest_seqno <= previous_sequence || file.largestkey < range.begin ||
           file.smallestkey >= range.end;
  });
  return files;
}

// A compaction that began under an older snapshot keeps the rows, and divides the tombstone among
// files that are not known yet. Later compactions drop the rows, and so divide it no further.
void wait_for_running_compactions(rocksdb::DB& database, const KeyRange& range,
                                  Sequence previous_sequence) {
  const auto list_inputs = [&] {
    std::set<uint64_t> file_numbers;
    for (const auto& file : list_newer_files(database, range, previous_sequence)) {
      if (file.being_compacted) {
        file_numbers.insert(file.file_number);
      }
    }
    return file_numbers;
  };
  for (std::set<uint64_t> inputs = list_inputs(); !inputs.empty();) {
    runtime::sleep_for(kCompactionPollInterval);
    std::erase_if(inputs, [remaining = list_inputs()](uint64_t number) {
      return !remaining.contains(number);
    });
  }
}

}  // namespace

rocksdb::Status unlink_erased_files(rocksdb::DB& database, const KeyRange& range,
                                    Sequence previous_sequence) {
  wait_for_running_compactions(database, range, previous_sequence);
  // A crash must not undo the erasure once files are gone. Only a file proves that it is durable,
  // because Flush can return early after a full disk.
  if (rocksdb::Status status = database.Flush({}); !status.ok()) {
    return status;
  }
  const Files files = list_newer_files(database, range, previous_sequence);
  if (files.empty()) {
    return {};
  }
  // RocksDB removes only files that lie within one part. A bound just after the start of each piece
  // of the tombstone protects that piece, also in the output of a concurrent compaction.
  std::set<std::string> bounds{range.begin + '\0', range.end};
  for (const auto& file : files) {
    if (file.level > 0 && file.smallestkey > range.begin) {
      bounds.insert(file.smallestkey + '\0');
    }
  }
  const std::vector<rocksdb::Slice> slices(bounds.begin(), bounds.end());
  std::vector<rocksdb::RangePtr> parts;
  for (size_t index = 1; index < slices.size(); ++index) {
    parts.emplace_back(&slices[index - 1], &slices[index]);
  }
  return rocksdb::DeleteFilesInRanges(&database, database.DefaultColumnFamily(), parts.data(),
                                      parts.size(), /*include_end=*/false);
}

}  // namespace walshift::storage
