#include "server/subscription/publisher_history.h"

#include <algorithm>

namespace walshift::server {
namespace {

constexpr char kRecreationHint[] = "Empty the tables and create the subscription again.";

// Returns kInvalidLsn if the slot does not exist.
Lsn read_confirmed_lsn(Publisher& publisher, std::string_view slot_name) {
  const Publisher::Rows rows = publisher.execute_query(
      fmt::format("SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = '{}'",
                  slot_name),
      1);
  return rows.empty() ? kInvalidLsn : parse_lsn(rows[0][0]).value_or(kInvalidLsn);
}

// `last_lsn` is the highest LSN that the subscription has streamed or copied.
void check_timeline(std::span<const Publisher::Timeline> timelines,
                    const SubscriptionProgress& progress, Lsn last_lsn, Lsn confirmed_lsn) {
  // Two promotions of different standbys can choose the same id.
  const auto timeline = std::ranges::find(
      timelines, Publisher::Timeline{progress.timeline_id, progress.timeline_start_lsn});
  if (timeline == timelines.end()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "the publisher's timeline {} does not descend from the applied timeline {}, which "
                "starts at {}",
                timelines.back().id, progress.timeline_id, format_lsn(progress.timeline_start_lsn))
        .with_hint(kRecreationHint);
  }
  const Lsn fork_lsn = timeline + 1 == timelines.end() ? kMaxLsn : timeline[1].start_lsn;
  // A standby's stream silently continues on the next timeline. No other server has its slot.
  const bool has_followed_fork = progress.is_publisher_standby && confirmed_lsn > fork_lsn;
  if (last_lsn > fork_lsn && !has_followed_fork) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "the publisher left timeline {} at {}, but the subscription has changes up to {}",
                timeline->id, format_lsn(fork_lsn), format_lsn(last_lsn))
        .with_detail("A failover or restore of the publisher has lost those changes.")
        .with_hint(kRecreationHint);
  }
}

}  // namespace

void check_publisher_history(Publisher& publisher, const Publisher::Identity& identity,
                             std::string_view slot_name,
                             const std::map<Oid, SubscribedTable>& tables,
                             SubscriptionProgress& progress) {
  const bool is_first_connection = progress.publisher_identifier.empty();
  if (!is_first_connection && progress.publisher_identifier != identity.system_identifier) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "the publisher has system identifier {}, expected {}", identity.system_identifier,
                progress.publisher_identifier)
        .with_hint("Another cluster needs a new subscription.");
  }
  // Walshift invalidates its slots when it loses history, and they advance by themselves over WAL
  // without changes.
  if (!is_first_connection && !publisher.is_walshift()) {
    Lsn last_lsn = progress.lsn;
    for (const auto& [oid, table] : tables) {
      last_lsn = std::max(last_lsn, table.copy_lsn);
    }
    const Lsn confirmed_lsn = read_confirmed_lsn(publisher, slot_name);
    check_timeline(identity.timelines, progress, last_lsn, confirmed_lsn);
    if (!publisher.is_standby() && identity.end_lsn < last_lsn) {
      throw RewoundPublisherError(sql_state::kObjectNotInPrerequisiteState,
                                  "the publisher's WAL ends at {}, but the subscription has "
                                  "changes up to {}; empty the tables and create it again",
                                  format_lsn(identity.end_lsn), format_lsn(last_lsn));
    }
    // PostgreSQL silently starts at the slot's position if that is after the requested one.
    if (progress.lsn != kInvalidLsn && confirmed_lsn > progress.lsn) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  "slot \"{}\" has advanced to {}, but the changes are applied only up to {}",
                  slot_name, format_lsn(confirmed_lsn), format_lsn(progress.lsn))
          .with_hint(kRecreationHint);
    }
  }
  progress.publisher_identifier = identity.system_identifier;
  progress.timeline_id = identity.timelines.back().id;
  progress.timeline_start_lsn = identity.timelines.back().start_lsn;
  progress.is_publisher_standby = publisher.is_standby();
}

}  // namespace walshift::server
