#pragma once

#include <cstddef>
#include <functional>

namespace walshift::transaction {

// Returns how many threads a bulk job may use now. 1 stands for the calling task. Takes 5 ms.
size_t choose_worker_count();

// Calls `work` once with each index below `worker_count`, on the I/O pool, or directly if that
// count is 1. The first exception, or an interrupt of the caller, interrupts all calls and is
// rethrown when they have ended.
void run_workers(size_t worker_count, const std::function<void(size_t)>& work);

}  // namespace walshift::transaction
