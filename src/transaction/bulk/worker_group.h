#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "transaction/scan.h"

namespace walshift::transaction {

// Returns how many threads a bulk job may use now, at least 1. Takes 5 ms.
size_t choose_worker_count();
// The same for an idle node.
size_t get_max_worker_count();

// Calls `work` once with each index below `worker_count`, on the I/O pool. The first exception, or
// an interrupt of the caller, interrupts all calls and is rethrown when they have ended. Each call
// counts as a ScanPermit unless `takes_permits` is false.
void run_workers(size_t worker_count, const std::function<void(size_t)>& work,
                 bool takes_permits = true);

// Returns one for each worker, which is null if `index` has no expressions, or nullopt if only the
// session's `evaluator` can evaluate them.
std::optional<std::vector<std::unique_ptr<IndexEvaluator>>> create_worker_evaluators(
    IndexEvaluator* evaluator, const catalog::Table& table, const catalog::Index& index,
    size_t worker_count);

}  // namespace walshift::transaction
