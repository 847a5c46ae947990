#include <absl/strings/ascii.h>

#include "node/node.h"
#include "server/session/session.h"
#include "server/utility/utility.h"
#include "sql/parser/options.h"
#include "sql/parser/unread_fields.h"

namespace walshift::server {
namespace {

// How soon a wait notices a promotion or demotion.
constexpr Duration kRoleCheckInterval = 50ms;

enum class WaitMode { kStandbyReplay, kStandbyFlush, kPrimaryFlush };

struct WaitRequest {
  Lsn target_lsn = kInvalidLsn;
  WaitMode mode = WaitMode::kStandbyReplay;
  TimePoint deadline = kNoDeadline;
  bool should_throw = true;
};

WaitMode parse_mode(const std::string& text) {
  const std::string name = absl::AsciiStrToLower(text);
  if (name == "standby_replay") {
    return WaitMode::kStandbyReplay;
  }
  // A standby syncs whatever it writes, and pg_last_wal_receive_lsn reports only that position.
  if (name == "standby_write" || name == "standby_flush") {
    return WaitMode::kStandbyFlush;
  }
  if (name == "primary_flush") {
    return WaitMode::kPrimaryFlush;
  }
  throw Error(sql_state::kInvalidParameterValue,
              R"(invalid MODE "{}"; expected standby_replay, standby_write, standby_flush or )"
              "primary_flush",
              text);
}

TimePoint parse_deadline(const std::string& text) {
  try {
    const int64_t milliseconds = parse_setting_value(Setting::kStatementTimeout, text).number;
    return milliseconds == 0 ? kNoDeadline : make_deadline(milliseconds * 1ms);
  } catch (const Error&) {
    throw Error(sql_state::kInvalidParameterValue,
                R"(invalid TIMEOUT "{}"; expected a duration such as 500ms, or 0 for none)", text);
  }
}

WaitRequest read_request(const sql::Node& statement) {
  sql::mark_fields_read(statement["relation"]);  // The placeholder of wait_statement.h.
  const std::string& lsn_text = statement["filename"].get_string();
  const std::optional<Lsn> target_lsn = parse_lsn(lsn_text);
  if (!target_lsn) {
    throw Error(sql_state::kInvalidTextRepresentation,
                R"(invalid input syntax for type pg_lsn: "{}")", lsn_text);
  }
  WaitRequest request{*target_lsn};
  for (const auto& [name, argument] : sql::read_options(statement["options"])) {
    if (name == "no_throw") {
      request.should_throw = !sql::read_boolean_option(name, *argument);
    } else if (name != "mode" && name != "timeout") {
      throw Error(sql_state::kSyntaxError, R"(option "{}" not recognized)", name);
    } else if (!*argument) {
      throw Error(sql_state::kSyntaxError, "{} requires a parameter", name);
    } else if (name == "mode") {
      request.mode = parse_mode(sql::read_string_option(*argument));
    } else {
      request.deadline = parse_deadline(sql::read_string_option(*argument));
    }
  }
  return request;
}

// Returns the status, or throws.
std::string_view wait_for_lsn(node::Node& node, const WaitRequest& request) {
  // The primary's mode waits for the commit, like pg_current_wal_flush_lsn.
  const runtime::Watermark& watermark = request.mode == WaitMode::kStandbyFlush
                                            ? node.get_wal().get_flush_watermark()
                                            : node.get_database().get_applied_watermark();
  const auto fail = [&](std::string_view status, auto state, std::string_view reason) {
    if (request.should_throw) {
      throw Error(state, "{}: target LSN {} is after the current LSN {}", reason,
                  format_lsn(request.target_lsn),
                  format_lsn(node.get_wal().get_client_lsn(watermark.get_lsn())));
    }
    return status;
  };
  while (true) {
    // Read first: a promoted node has applied all WAL of the former primaries.
    const bool is_primary = node.get_writable_term() != 0;
    if (request.mode == WaitMode::kPrimaryFlush && !is_primary) {
      throw Error(sql_state::kObjectNotInPrerequisiteState, "recovery is in progress")
          .with_hint("Use MODE 'standby_flush' on a standby.");
    }
    // Read first: the WAL up to there has the jumps that precede it.
    const Lsn current_lsn = watermark.get_lsn();
    const Lsn target_lsn = node.get_wal().get_wal_position(request.target_lsn);
    if (current_lsn >= target_lsn) {
      return "success";
    }
    if (request.mode != WaitMode::kPrimaryFlush && is_primary) {
      return fail("not in recovery", sql_state::kObjectNotInPrerequisiteState,
                  "recovery is not in progress");
    }
    if (get_monotonic_time() >= request.deadline) {
      return fail("timeout", sql_state::kQueryCanceled, "timed out while waiting");
    }
    watermark.wait_for(target_lsn, std::min(request.deadline, make_deadline(kRoleCheckInterval)));
  }
}

}  // namespace

std::optional<ResultColumns> describe_wait(Session& /*session*/, const sql::Node& /*statement*/) {
  return ResultColumns{{"status", types::kText}};
}

CursorPtr execute_wait(Session& session, const NodePtr& statement) {
  const WaitRequest request = read_request(*statement);
  if (transaction::Transaction& transaction = session.get_transaction();
      transaction.get_context().is_repeatable_read() &&
      transaction.get_visibility().has_run_query()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "WAIT FOR LSN cannot run in a transaction whose snapshot is already fixed")
        .with_hint("Run it before the first query, or use READ COMMITTED.");
  }
  return make_result("WAIT",
                     {{types::Value::from_text(wait_for_lsn(session.get_node(), request))}});
}

}  // namespace walshift::server
