#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string>
#include <vector>

#include "common/memory_budget.h"
#include "transaction/spill_file.h"

namespace walshift::transaction {

// Sorts any number of entries, from several threads, through temporary files. Throws 53100 if those
// do not fit.
class EntrySorter {
 public:
  using VisitEntry = absl::FunctionRef<void(std::string_view key, std::string_view value)>;

  // Consecutive sorted blocks of a file.
  struct Run {
    std::shared_ptr<SpillFile> file;
    uint64_t begin_offset = 0;
    uint64_t end_offset = 0;
  };

  // The entries of one thread.
  class alignas(kCacheLineSize) Input {
   public:
    Input(SpillDirectory& directory, size_t prefix_size, size_t memory_size);

    void add_entry(std::string_view key, std::string_view value);
    // Must follow the last entry.
    void write_run();

   private:
    friend class EntrySorter;

    struct Item {
      uint64_t key_words[2];  // The first bytes after the common prefix, padded with zeros.
      uint32_t offset;        // In bytes_, of the key and then the value.
      uint32_t key_size;
      uint32_t value_size;
    };

    const size_t prefix_size_;
    const size_t memory_size_;
    const std::shared_ptr<SpillFile> file_;
    std::string bytes_;
    std::vector<Item> items_;
    std::vector<Run> runs_;
  };

  // All keys have the same first `prefix_size` bytes. `directory` must outlive the sorter.
  EntrySorter(SpillDirectory& directory, size_t prefix_size, size_t input_count);

  Input& get_input(size_t index) { return inputs_[index]; }

  // Ends the inputs, and merges runs until visit_entries can read all of them at once.
  void reduce_runs();

  // Returns the bytes of the sorted blocks. Follows reduce_runs.
  uint64_t get_size() const;

  // Visits the entries in key order, including those with equal keys. Follows reduce_runs.
  void visit_entries(VisitEntry visit) const;

 private:
  SpillDirectory& directory_;
  MemoryReservation memory_;
  std::vector<Input> inputs_;
  std::vector<Run> runs_;
};

}  // namespace walshift::transaction
