#include <absl/cleanup/cleanup.h>

#include "node/node.h"
#include "server/session/session.h"
#include "server/system/administration.h"
#include "sql/functions/registry.h"

namespace walshift::server {
namespace {

using sql::FunctionCall;
using transaction::AdvisoryKey;
using transaction::AdvisoryLocks;
using types::Value;

AdvisoryLocks& get_locks(const FunctionCall& call) {
  return get_session(call.session).get_transaction_block().get_advisory_locks();
}

AdvisoryKey read_key(const FunctionCall& call, bool is_shared) {
  const auto number = static_cast<uint64_t>(call[0].get_integer());
  if (call.arguments.size() == 1) {
    return {number, false, is_shared};
  }
  return {number << 32 | static_cast<uint32_t>(call[1].get_integer()), true, is_shared};
}

bool acquire_lock(const FunctionCall& call, const AdvisoryKey& key, bool should_wait,
                  bool is_session_lock) {
  Session& session = get_session(call.session);
  transaction::Transaction& transaction = session.get_transaction();
  const bool was_pinned = get_locks(call).has_session_locks();
  // A connector's lock only queues it for a slot, which by itself excludes those of other nodes.
  transaction::LockTable* standby_table =
      session.get_status().is_replication ? &session.get_server().standby_locks : nullptr;
  if (!(is_session_lock
            ? get_locks(call).acquire_session_lock(transaction, key, should_wait, standby_table)
            : AdvisoryLocks::acquire_transaction_lock(transaction, key, should_wait))) {
    return false;
  }
  session.get_status().may_hold_advisory_locks = true;
  // A former primary still grants locks as their holders end, and so does its successor.
  absl::Cleanup release_new_lock = [&] {
    if (is_session_lock) {
      get_locks(call).release_session_lock(key);
    }
  };
  const Term term = transaction.get_options().term;
  if (node::Node& node = session.get_node();
      (term != 0 && !node.get_replicator().wait_for_lease()) || node.get_writable_term() != term) {
    throw make_lost_transaction_error();
  }
  std::move(release_new_lock).Cancel();
  if (SessionRelay* relay = session.get_relay();
      relay != nullptr && is_session_lock && !was_pinned) {
    relay->mark_irrevocable();
  }
  return true;
}

Value release_lock(const FunctionCall& call, const AdvisoryKey& key) {
  const bool is_released = get_locks(call).release_session_lock(key);
  if (!is_released) {
    call.session.send_notice(sql::NoticeSeverity::kWarning,
                             Error(sql_state::kWarning, "you don't own a lock of type {}",
                                   key.is_shared ? "ShareLock" : "ExclusiveLock"));
  }
  return Value::from_bool(is_released);
}

// Adds `name` and its variant for shared locks, each for both forms of the key.
void add_lock_function(
    sql::FunctionRegistry& functions, const std::string& name, Oid result_type,
    const std::function<Value(const FunctionCall&, const AdvisoryKey&)>& evaluate) {
  using Parameters = std::vector<sql::FunctionParameter>;
  for (const bool is_shared : {false, true}) {
    for (const Parameters& parameters :
         {Parameters{types::kInt8}, Parameters{types::kInt4, types::kInt4}}) {
      functions.add_scalar(
          name + (is_shared ? "_shared" : ""), parameters, result_type,
          [=](const FunctionCall& call) { return evaluate(call, read_key(call, is_shared)); },
          sql::Volatility::kVolatile);
    }
  }
}

}  // namespace

void register_advisory_lock_functions(sql::FunctionRegistry& functions) {
  for (const bool should_wait : {false, true}) {
    for (const bool is_session_lock : {false, true}) {
      const auto evaluate = [=](const FunctionCall& call, const AdvisoryKey& key) {
        const bool is_acquired = acquire_lock(call, key, should_wait, is_session_lock);
        return should_wait ? Value::from_text("") : Value::from_bool(is_acquired);
      };
      add_lock_function(functions,
                        fmt::format("pg_{}advisory_{}lock", should_wait ? "" : "try_",
                                    is_session_lock ? "" : "xact_"),
                        should_wait ? types::kVoid : types::kBool, evaluate);
    }
  }
  add_lock_function(functions, "pg_advisory_unlock", types::kBool, release_lock);
  functions.add_scalar(
      "pg_advisory_unlock_all", {}, types::kVoid,
      [](const FunctionCall& call) {
        get_locks(call).release_session_locks();
        return Value::from_text("");
      },
      sql::Volatility::kVolatile);
}

}  // namespace walshift::server
