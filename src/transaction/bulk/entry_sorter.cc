#include "transaction/bulk/entry_sorter.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <deque>

#include "runtime/task.h"
#include "storage/sorted_block.h"
#include "transaction/bulk/worker_group.h"

namespace walshift::transaction {
namespace {

using Run = EntrySorter::Run;

constexpr size_t kBlockSize = size_t{32} << 10;
constexpr size_t kWriteSize = size_t{1} << 20;
constexpr size_t kMinInputMemorySize = size_t{128} << 10;
constexpr size_t kReaderMemorySize = size_t{256} << 10;  // The buffer of a SpillFile::Reader.
constexpr size_t kMinMergedRunCount = 4;

class RunWriter {
 public:
  explicit RunWriter(const std::shared_ptr<SpillFile>& file) : run_{file, file->get_size()} {}

  void add_entry(std::string_view key, std::string_view value) {
    block_.add_entry(key, value);
    if (block_.get_block().size() >= kBlockSize) {
      write_block(kWriteSize);
    }
  }

  Run finish_run() {
    write_block(1);
    run_.end_offset = run_.file->get_size();
    return run_;
  }

 private:
  void write_block(size_t min_write_size) {
    run_.file->append_record(block_.get_block());
    block_.clear_block();
    if (run_.file->get_buffered_size() >= min_write_size) {
      runtime::run_blocking([this] { run_.file->flush(); });
    }
  }

  Run run_;
  storage::SortedBlockWriter block_;
};

struct RunReader {
  explicit RunReader(const Run& run)
      : file(*run.file), offset(run.begin_offset), end_offset(run.end_offset) {}

  bool read_entry() {
    while (!block.read_entry()) {
      if (offset == end_offset) {
        return false;
      }
      block = storage::SortedBlockReader(file.read_record(offset));
    }
    return true;
  }

  SpillFile::Reader file;
  uint64_t offset;
  const uint64_t end_offset;
  storage::SortedBlockReader block;
};

void merge_runs(std::span<const Run> runs, EntrySorter::VisitEntry visit) {
  std::deque<RunReader> readers;
  std::vector<RunReader*> heap;  // The lowest key is first.
  for (const Run& run : runs) {
    if (readers.emplace_back(run).read_entry()) {
      heap.push_back(&readers.back());
    }
  }
  const auto is_greater = [](const RunReader* left, const RunReader* right) {
    return left->block.get_key() > right->block.get_key();
  };
  std::ranges::make_heap(heap, is_greater);
  while (!heap.empty()) {
    runtime::yield_if_due();
    std::ranges::pop_heap(heap, is_greater);
    RunReader& reader = *heap.back();
    visit(reader.block.get_key(), reader.block.get_value());
    if (reader.read_entry()) {
      std::ranges::push_heap(heap, is_greater);
    } else {
      heap.pop_back();
    }
  }
}

}  // namespace

EntrySorter::Input::Input(SpillDirectory& directory, size_t prefix_size, size_t memory_size)
    : prefix_size_(prefix_size),
      memory_size_(memory_size),
      file_(std::make_shared<SpillFile>(directory)) {
  // Untouched pages cost no memory, and growth would need a second copy.
  bytes_.reserve(memory_size);
  items_.reserve(memory_size / sizeof(Item));
}

void EntrySorter::Input::add_entry(std::string_view key, std::string_view value) {
  if (bytes_.size() + key.size() + value.size() + (items_.size() + 1) * sizeof(Item) >
      memory_size_) {
    write_run();
  }
  std::array<char, sizeof(Item::key_words)> head{};
  key.copy(head.data(), head.size(), prefix_size_);
  ByteReader reader({head.data(), head.size()});
  items_.push_back({{reader.read_big_endian<uint64_t>(), reader.read_big_endian<uint64_t>()},
                    static_cast<uint32_t>(bytes_.size()),
                    static_cast<uint32_t>(key.size()),
                    static_cast<uint32_t>(value.size())});
  bytes_.append(key).append(value);
}

void EntrySorter::Input::write_run() {
  if (items_.empty()) {
    return;
  }
  const auto get_key = [this](const Item& item) {
    return std::string_view(bytes_.data() + item.offset, item.key_size);
  };
  const auto is_less = [&](const Item& left, const Item& right) {
    if (left.key_words[0] != right.key_words[0]) {
      return left.key_words[0] < right.key_words[0];
    }
    return left.key_words[1] != right.key_words[1] ? left.key_words[1] < right.key_words[1]
                                                   : get_key(left) < get_key(right);
  };
  runtime::run_blocking([&] {
    std::ranges::sort(items_, is_less);
    RunWriter writer(file_);
    for (size_t index = 0; index < items_.size(); ++index) {
      constexpr size_t kPrefetchDistance = 16;
      __builtin_prefetch(bytes_.data() +
                         items_[std::min(index + kPrefetchDistance, items_.size() - 1)].offset);
      const Item& item = items_[index];
      writer.add_entry(get_key(item),
                       {bytes_.data() + item.offset + item.key_size, item.value_size});
    }
    runs_.push_back(writer.finish_run());
  });
  items_.clear();
  bytes_.clear();
}

EntrySorter::EntrySorter(SpillDirectory& directory, size_t prefix_size, size_t input_count)
    : directory_(directory) {
  constexpr size_t kMaxInputMemorySize = size_t{32} << 20;
  size_t size = std::min({kMaxInputMemorySize, 4 * directory.get_threshold_size(),
                          get_work_memory_limit() / 8 / input_count});
  while (size > kMinInputMemorySize && !memory_.try_add_bytes(size * input_count)) {
    size /= 2;
  }
  if (size <= kMinInputMemorySize) {
    size = kMinInputMemorySize;
    memory_.force_add_bytes(size * input_count);
  }
  inputs_.reserve(input_count);
  while (inputs_.size() < input_count) {
    inputs_.emplace_back(directory, prefix_size, size);
  }
}

void EntrySorter::reduce_runs() {
  for (const Input& input : inputs_) {
    runs_.insert(runs_.end(), input.runs_.begin(), input.runs_.end());
  }
  inputs_.clear();
  const size_t max_run_count = std::max(kMinMergedRunCount, memory_.get_size() / kReaderMemorySize);
  while (runs_.size() > max_run_count) {
    const size_t worker_count = std::min(choose_worker_count(), max_run_count / kMinMergedRunCount);
    const size_t group_size = max_run_count / worker_count;
    std::vector<Run> merged_runs((runs_.size() + group_size - 1) / group_size);
    std::atomic<size_t> next_group = 0;
    run_workers(worker_count, [&](size_t) {
      const auto file = std::make_shared<SpillFile>(directory_);
      for (size_t group = next_group++; group < merged_runs.size(); group = next_group++) {
        const std::span<Run> runs = std::span(runs_).subspan(group * group_size);
        const std::span<Run> group_runs = runs.first(std::min(group_size, runs.size()));
        RunWriter writer(file);
        merge_runs(group_runs, [&](auto key, auto value) { writer.add_entry(key, value); });
        merged_runs[group] = writer.finish_run();
        std::ranges::fill(group_runs, Run());  // A file is removed with its last run.
      }
    });
    runs_ = std::move(merged_runs);
  }
}

uint64_t EntrySorter::get_size() const {
  uint64_t size = 0;
  for (const Run& run : runs_) {
    size += run.end_offset - run.begin_offset;
  }
  return size;
}

void EntrySorter::visit_entries(VisitEntry visit) const { merge_runs(runs_, visit); }

}  // namespace walshift::transaction
