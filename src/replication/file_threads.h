#pragma once

#include <functional>
#include <vector>

// Threads for seeds, backups and restores, which process several files at once.
namespace walshift::replication {

inline constexpr size_t kFileThreadCount = 8;

// Runs `function` on `count` threads, and calls `on_wait` each second until they have ended. The
// first failure interrupts the others, and is rethrown. At the limit on threads fewer run, and the
// result is false if none has.
bool try_run_on_threads(
    size_t count, const std::function<void()>& function,
    const std::function<void()>& on_wait = [] {});

// Calls `visit` with each index below `count`, on kFileThreadCount threads.
void visit_indexes_in_parallel(size_t count, const std::function<void(size_t index)>& visit);

// Calls `visit` with the key and the value of each entry of the map `files`, likewise.
template <typename Files, typename Visit>
void visit_files_in_parallel(const Files& files, const Visit& visit) {
  const std::vector<typename Files::value_type> entries(files.begin(), files.end());
  visit_indexes_in_parallel(
      entries.size(), [&](size_t index) { visit(entries[index].first, entries[index].second); });
}

}  // namespace walshift::replication
