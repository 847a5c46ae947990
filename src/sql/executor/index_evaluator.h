#pragma once

#include <memory>

#include "sql/session_context.h"
#include "transaction/scan.h"

namespace walshift::sql {

// Returns the evaluator for the transactions of `session`, which must outlive it. Not thread-safe.
std::unique_ptr<transaction::IndexEvaluator> make_index_evaluator(SessionContext& session);

}  // namespace walshift::sql
