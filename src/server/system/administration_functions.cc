#include <future>

#include "common/injection.h"
#include "common/log.h"
#include "common/mutex.h"
#include "node/node.h"
#include "server/session/channel_listener.h"
#include "server/session/node_settings.h"
#include "server/session/session.h"
#include "server/system/administration.h"
#include "sql/access/privileges.h"
#include "sql/functions/registry.h"
#include "transaction/record/commit_time.h"
#include "transaction/transaction.h"

namespace walshift::server {
namespace {

using sql::FunctionCall;
using types::Value;

constexpr auto kVolatile = sql::Volatility::kVolatile;

node::Node& get_node(const FunctionCall& call) { return get_session(call.session).get_node(); }

// A session that has waited for the lease learns of a demotion before its node does.
bool is_in_recovery(const FunctionCall& call) {
  return get_session(call.session).get_status().primary_term == 0;
}

Lsn get_applied_lsn(node::Node& node) {
  return node.get_database().get_applied_watermark().get_lsn();
}
// A standby can apply a commit before the primary does.
Lsn wait_for_current_lsn(node::Node& node) {
  node.get_slot_service().wait_for_current_state();
  return get_applied_lsn(node);
}
Lsn get_flush_lsn(node::Node& node) { return node.get_wal().get_flush_watermark().get_lsn(); }
Lsn get_insert_lsn(node::Node& node) { return node.get_wal().get_insert_watermark().get_lsn(); }

Value read_replay_time(const FunctionCall& call) {
  node::Node& node = get_node(call);
  const WallTime time = std::max(node.get_replayer().get_last_commit_time(),
                                 transaction::read_sampled_commit_time(node.get_store()));
  return time != 0 && is_in_recovery(call) ? Value::from_integer(time) : Value();
}

void register_wal_functions(sql::FunctionRegistry& functions) {
  const auto add_primary_function = [&functions](const std::string& name,
                                                 Lsn (*get_lsn)(node::Node&)) {
    const auto evaluate = [name, get_lsn](const FunctionCall& call) {
      if (is_in_recovery(call)) {
        throw Error(sql_state::kObjectNotInPrerequisiteState, "recovery is in progress")
            .with_hint(name + "() cannot be executed on a standby.");
      }
      return make_lsn_value(call.session, get_lsn(get_node(call)));
    };
    functions.add_scalar(name, {}, types::kPgLsn, evaluate, kVolatile);
  };
  // Clients wait for consumers to reach this position, so it must survive a failover.
  add_primary_function("pg_current_wal_lsn", wait_for_current_lsn);
  add_primary_function("pg_current_wal_flush_lsn", wait_for_current_lsn);
  add_primary_function("pg_current_wal_insert_lsn", get_insert_lsn);
  // Clients call it to let a slot creation finish, which needs no record here.
  add_primary_function("pg_log_standby_snapshot", get_applied_lsn);

  functions.add_scalar("pg_is_wal_replay_paused", {}, types::kBool,
                       [](const FunctionCall&) { return Value::from_bool(false); });
  functions.add_scalar("pg_last_xact_replay_timestamp", {}, types::kTimestamptz, read_replay_time,
                       kVolatile);
  functions.add_scalar(
      "pg_last_wal_receive_lsn", {}, types::kPgLsn,
      [](const FunctionCall& call) {
        return make_lsn_value(call.session, get_flush_lsn(get_node(call)));
      },
      kVolatile);
  functions.add_scalar(
      "pg_last_wal_replay_lsn", {}, types::kPgLsn,
      [](const FunctionCall& call) {
        return make_lsn_value(call.session, get_applied_lsn(get_node(call)));
      },
      kVolatile);
}

// Retries a promotion that outlasts its session. Thread-safe. Stop the node before destruction.
class BackgroundPromotion {
 public:
  // Starts an attempt, or extends the current one to `deadline`.
  void request_promotion(node::Node& node, TimePoint deadline) {
    const LockGuard lock(mutex_);
    deadline_ = std::max(deadline_, deadline);
    if (!is_running_) {
      try {
        attempt_ = std::async(std::launch::async, [this, &node] { run_attempt(node); });
      } catch (const std::system_error& error) {
        throw Error(sql_state::kInsufficientResources, "cannot start a thread: {}", error.what());
      }
      is_running_ = true;
    }
  }

 private:
  void run_attempt(node::Node& node) {
    UniqueLock lock(mutex_);
    bool is_promoted = false;
    for (TimePoint deadline; !is_promoted && deadline < deadline_;) {
      deadline = deadline_;
      lock.unlock();
      is_promoted = node.promote(deadline);
      lock.lock();
    }
    if (!is_promoted) {
      log_warning("the promotion that pg_promote requested did not complete");
    }
    deadline_ = {};
    is_running_ = false;
  }

  Mutex mutex_;
  TimePoint deadline_ GUARDED_BY(mutex_);
  bool is_running_ GUARDED_BY(mutex_) = false;
  std::future<void> attempt_ GUARDED_BY(mutex_);  // Last, because its destructor joins the thread.
};

Value promote_node(const FunctionCall& call, BackgroundPromotion& background_promotion) {
  node::Node& node = get_node(call);
  const int64_t wait_seconds = call[1].get_integer();
  if (node.get_writable_term() != 0) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "recovery is not in progress")
        .with_hint("This node is already the primary.");
  }
  if (wait_seconds <= 0) {
    throw Error(sql_state::kNumericValueOutOfRange, "\"wait_seconds\" must be positive, not {}",
                wait_seconds);
  }
  node.check_promotion();
  const TimePoint deadline = make_deadline(wait_seconds * 1s);
  if (!call[0].get_bool()) {
    background_promotion.request_promotion(node, deadline);
    return Value::from_bool(true);
  }
  bool is_promoted = node.promote(deadline);
  while (is_promoted && node.get_writable_term() == 0) {
    is_promoted = get_monotonic_time() < deadline;
    runtime::sleep_for(1ms);
  }
  if (!is_promoted) {
    call.session.send_notice(
        sql::NoticeSeverity::kWarning,
        Error(sql_state::kWarning, "server did not promote within {} seconds", wait_seconds));
  }
  return Value::from_bool(is_promoted);
}

void check_signal_privilege(const FunctionCall& call, Oid role_oid, std::string_view target) {
  const sql::Authorizer authorizer(call.session);
  if (role_oid == kInvalidOid || !authorizer.has_privileges_of(role_oid) ||
      sql::Authorizer(call.session, role_oid).is_superuser()) {
    authorizer.check_superuser(fmt::format("signal {}", target));
  }
}

// pg_replication_slots.active_pid can name a session of another node. Returns false if none does.
bool signal_remote_consumer(const FunctionCall& call, int32_t process_id, slot::Operation signal) {
  node::SlotService& service = get_node(call).get_slot_service();
  for (const slot::Slot& slot : service.list_applied_slots()) {
    const slot::SessionId session = slot.get_active_session();
    if (session.is_set() && session.process_id == process_id &&
        session.node_id != get_node(call).get_node_id()) {
      check_signal_privilege(call, slot.role_oid,
                             fmt::format("the consumer of slot \"{}\"", slot.name));
      return service.signal_active_session(call.session.get_process_id(), slot, signal);
    }
  }
  return false;
}

template <void (*kSendSignal)(const SessionStatus&), slot::Operation kRemoteSignal>
Value signal_session(const FunctionCall& call) {
  const auto process_id = static_cast<int32_t>(call[0].get_integer());
  const auto send_signal = [&](const SessionStatus& status) {
    check_signal_privilege(call, status.user_oid,
                           fmt::format("a session of role \"{}\"", status.user_name));
    kSendSignal(status);
  };
  const bool exists =
      get_session(call.session).get_server().sessions.visit_session(process_id, send_signal) ||
      signal_remote_consumer(call, process_id, kRemoteSignal);
  if (!exists) {
    call.session.send_notice(
        sql::NoticeSeverity::kWarning,
        Error(sql_state::kWarning, "PID {} is not a session of this node", process_id));
  }
  runtime::check_interrupts();  // A session can signal itself.
  return Value::from_bool(exists);
}

Value reload_configuration(const FunctionCall& call) {
  runtime::run_blocking([&call] { reload_settings(get_session(call.session).get_server()); });
  return Value::from_bool(true);
}

Value export_snapshot(const FunctionCall& call) {
  if (get_session(call.session).get_transaction_block().has_savepoints()) {
    throw Error(sql_state::kActiveSqlTransaction, "cannot export a snapshot from a subtransaction");
  }
  return Value::from_text(call.session.get_transaction().get_visibility().export_snapshot());
}

sql::RowGenerator list_listening_channels(const sql::FunctionCall& call) {
  std::vector<types::Row> rows;
  if (const ChannelListener* listener = get_session(call.session).find_listener()) {
    for (const std::string& channel : listener->get_channels()) {
      rows.push_back({types::Value::from_text(channel)});
    }
  }
  return sql::make_row_generator(std::move(rows));
}

}  // namespace

WallTime get_server_start_time() {
  static const WallTime start_time = get_wall_time();
  return start_time;
}

void register_administration_functions(sql::FunctionRegistry& functions) {
  register_wal_functions(functions);
  functions.add_scalar(
      "pg_promote",
      {{types::kBool, "wait", Value::from_bool(true)},
       {types::kInt4, "wait_seconds", Value::from_integer(60)}},
      types::kBool,
      [promotion = std::make_shared<BackgroundPromotion>()](const FunctionCall& call) {
        return promote_node(call, *promotion);
      },
      kVolatile);
  functions.add_scalar(
      "pg_is_in_recovery", {}, types::kBool,
      [](const FunctionCall& call) { return Value::from_bool(is_in_recovery(call)); }, kVolatile);
  functions.add_scalar(
      "pg_postmaster_start_time", {}, types::kTimestamptz,
      [start_time = get_server_start_time()](const FunctionCall&) {
        return Value::from_integer(start_time);
      },
      sql::Volatility::kStable);
  functions.add_scalar("pg_cancel_backend", {{types::kInt4, "pid"}}, types::kBool,
                       signal_session<cancel_statement, slot::Operation::kCancel>, kVolatile,
                       sql::Effect::kDestructive);
  functions.add_scalar("pg_terminate_backend", {{types::kInt4, "pid"}}, types::kBool,
                       signal_session<terminate_session, slot::Operation::kTerminate>, kVolatile,
                       sql::Effect::kDestructive);
  functions.add_scalar(
      "session_user", {}, types::kName,
      [](const FunctionCall& call) {
        return Value::from_text(get_session(call.session).get_status().user_name);
      },
      sql::Volatility::kStable);
  functions.add_scalar("pg_reload_conf", {}, types::kBool, reload_configuration, kVolatile);
  functions.add_scalar("pg_export_snapshot", {}, types::kText, export_snapshot, kVolatile);
  register_advisory_lock_functions(functions);
  functions.add_function({.name = "pg_listening_channels",
                          .result_type = types::kText,
                          .volatility = sql::Volatility::kStable,
                          .generate = list_listening_channels});
  register_snapshot_functions(functions);
  if constexpr (injection::kEnabled) {
    register_injection_functions(functions);
  }
}

}  // namespace walshift::server
