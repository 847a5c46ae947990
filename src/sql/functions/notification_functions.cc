#include "sql/functions/notification_functions.h"

#include "sql/functions/builtins.h"
#include "sql/session_context.h"
#include "transaction/apply/notification_hub.h"
#include "transaction/database.h"
#include "transaction/transaction.h"
#include "transaction/write_state.h"
#include "types/identifier.h"

namespace walshift::sql {

void send_notification(SessionContext& session, std::string_view channel,
                       std::string_view payload) {
  constexpr size_t kMaxPayloadSize = 7999;
  transaction::TransactionContext& context = session.get_transaction().get_context();
  // As in PostgreSQL, a read-only transaction on the primary may notify.
  if (context.get_options().term == 0) {
    throw Error(sql_state::kReadOnlySqlTransaction, "cannot execute NOTIFY during recovery");
  }
  if (context.get_database().get_cluster_version() < kFormatVersion4) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "NOTIFY needs cluster version 4")
        .with_hint("Upgrade all nodes first.");
  }
  if (channel.empty() || channel.size() > types::kMaxNameSize) {
    throw Error(sql_state::kInvalidParameterValue, "channel name has {} bytes, expected 1 to {}",
                channel.size(), types::kMaxNameSize);
  }
  if (payload.size() > kMaxPayloadSize) {
    throw Error(sql_state::kInvalidParameterValue, "payload string has {} bytes, at most {} fit",
                payload.size(), kMaxPayloadSize);
  }
  context.get_write_state().add_notification({session.get_process_id(), channel, payload});
}

void add_notification_functions(FunctionRegistry& registry) {
  using types::Value;
  registry.add_function({.name = "pg_notify",
                         .parameters = {types::kText, types::kText},
                         .result_type = types::kVoid,
                         .volatility = Volatility::kVolatile,
                         .is_strict = false,
                         .evaluate = [](const FunctionCall& call) {
                           const auto get_text = [&](size_t index) {
                             return call[index].is_null() ? "" : call[index].get_text();
                           };
                           send_notification(call.session, get_text(0), get_text(1));
                           return Value::from_text("");
                         }});
  registry.add_scalar(
      "pg_notification_queue_usage", {}, types::kFloat8,
      [](const FunctionCall& call) {
        return Value::from_float(
            call.session.get_transaction().get_database().get_notification_hub().get_usage());
      },
      Volatility::kVolatile, Effect::kNone);
}

}  // namespace walshift::sql
