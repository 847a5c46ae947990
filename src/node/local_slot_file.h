#pragma once

#include <optional>
#include <string>

#include "common/file.h"

namespace walshift::node {

// Stores the local slots in the file "local_slots", and in "local_slot_names" the fallback that
// replaces them if that file is corrupt or missing. Not thread-safe.
class LocalSlotFile {
 public:
  explicit LocalSlotFile(const Path& directory)
      : path_(directory / "local_slots"), fallback_path_(directory / "local_slot_names") {}

  // Returns nullopt if nothing was ever saved. Throws 55000 if the fallback is needed and lost too.
  std::optional<std::string> load_slots();

  // Returns whether load_slots has found only one of the two files intact.
  bool has_lost_file() const { return has_lost_file_; }

  // Returns once both files are durable.
  void save_slots(std::string_view bytes, std::string_view fallback_bytes);

 private:
  void write_files(std::string_view bytes, std::string_view fallback_bytes);
  void allocate_spare_file(uint64_t file_size);

  const Path path_;
  const Path fallback_path_;
  std::optional<std::string> saved_fallback_bytes_;
  bool has_lost_file_ = false;
  // Has no name. Its space lets a slot be dropped on a full disk.
  std::optional<File> spare_file_;
  uint64_t spare_size_ = 0;  // The largest file that it suffices for.
};

}  // namespace walshift::node
