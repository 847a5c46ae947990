#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "common/check.h"
#include "common/error.h"
#include "common/file.h"

namespace walshift {

// A new empty directory that is removed with its contents on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string pattern = std::filesystem::temp_directory_path() / "walshift-test-XXXXXX";
    WALSHIFT_CHECK(::mkdtemp(pattern.data()) != nullptr);
    path_ = pattern;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const Path& get_path() const { return path_; }

 private:
  Path path_;
};

// Returns the SQLSTATE that `function` throws, or 00000 if it returns.
template <typename Function>
SqlState capture_sql_state(Function&& function) {
  try {
    function();
  } catch (const Error& error) {
    return error.get_state();
  }
  return sql_state::kSuccessfulCompletion;
}

}  // namespace walshift
