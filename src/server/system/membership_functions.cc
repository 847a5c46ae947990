// The SQL interface to the cluster's membership.

#include "node/node.h"
#include "server/session/session.h"
#include "server/system/administration.h"
#include "sql/engine/engine.h"
#include "sql/functions/registry.h"
#include "sql/virtual_table.h"

namespace walshift::server {
namespace {

using types::Value;

replication::Replicator& get_replicator(sql::SessionContext& context) {
  return get_session(context).get_node().get_replicator();
}

Value add_node(const sql::FunctionCall& call) {
  replication::Replicator& replicator = get_replicator(call.session);
  replication::Member member{.id = static_cast<NodeId>(call[0].get_integer()),
                             .name = std::string(call[1].get_text()),
                             .peer_address = std::string(call[2].get_text()),
                             .state = call[5].get_bool() ? consensus::VotingState::kLearner
                                                         : consensus::VotingState::kNonVoter,
                             .priority = static_cast<int32_t>(call[6].get_integer())};
  if (const std::string_view upstream = call[3].get_text(); !upstream.empty()) {
    member.upstream = replicator.get_status().membership.get_member(upstream).id;
  }
  if (const std::string_view zone = call[4].get_text(); !zone.empty()) {
    member.zone = consensus::parse_zone(zone);
  }
  replicator.add_member(std::move(member));
  return Value::from_text("");
}

Value remove_node(const sql::FunctionCall& call) {
  get_replicator(call.session).remove_member(std::string(call[0].get_text()));
  return Value::from_text("");
}

// As a voter, a node that lacks WAL of a slot would invalidate it.
void check_slot_wal(node::Node& node, const std::string& name) {
  const replication::Status status = node.get_replicator().get_status();
  const consensus::Member& member = status.membership.get_member(name);
  const auto peer = std::ranges::find(status.peers, member.id, &replication::PeerStatus::id);
  if (!member.is_non_voter() || !status.leadership.is_primary || peer == status.peers.end()) {
    return;
  }
  for (const slot::Slot& slot : node.get_slot_service().list_applied_slots()) {
    if (slot.scope == slot::Scope::kCluster && slot.needs_wal() &&
        (!peer->is_reachable || slot.restart_lsn < peer->disk.oldest_lsn)) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  R"(cannot make member "{}" a voter: it is down, or lacks WAL of slot "{}")", name,
                  slot.name)
          .with_hint(
              "Let the slot's consumer catch up, or start the node with an empty directory.");
    }
  }
}

Value alter_node(const sql::FunctionCall& call) {
  if (call[0].is_null()) {
    throw Error(sql_state::kNullValueNotAllowed, "name must not be null");
  }
  const std::string name(call[0].get_text());
  consensus::MemberChange change;
  if (!call[1].is_null()) {
    change.zone = consensus::parse_zone(call[1].get_text());
  }
  if (!call[2].is_null()) {
    change.is_voting = call[2].get_bool();
  }
  if (!call[3].is_null()) {
    change.priority = static_cast<int32_t>(call[3].get_integer());
  }
  if (change.is_voting == true) {
    check_slot_wal(get_session(call.session).get_node(), name);
  }
  get_replicator(call.session).alter_member(name, std::move(change));
  return Value::from_text("");
}

sql::VirtualRows read_members(sql::SessionContext& context) {
  const bool is_superuser = get_session(context).is_superuser();
  const consensus::Membership membership = get_replicator(context).get_status().membership;
  sql::VirtualRows rows;
  for (const consensus::Member& member : membership.members) {
    const consensus::Member* upstream = membership.find_member(member.upstream);
    rows.push_back({Value::from_integer(member.id), Value::from_text(member.name),
                    is_superuser ? Value::from_text(member.peer_address) : Value(),
                    upstream == nullptr ? Value() : Value::from_text(upstream->name),
                    Value::from_text(consensus::get_voting_state_name(member.state)),
                    member.zone.empty() ? Value() : Value::from_text(member.zone),
                    Value::from_integer(member.priority)});
  }
  return rows;
}

}  // namespace

void register_membership_functions(sql::Engine& engine) {
  using types::kBool, types::kInt4, types::kText, types::kVoid;
  constexpr auto kVolatile = sql::Volatility::kVolatile;
  sql::FunctionRegistry& functions = engine.get_functions();
  functions.add_scalar("walshift_add_node",
                       {{kInt4, "id"},
                        {kText, "name"},
                        {kText, "peer_address"},
                        {kText, "upstream", Value::from_text("")},
                        {kText, "zone", Value::from_text("")},
                        {kBool, "is_voting", Value::from_bool(true)},
                        {kInt4, "priority", Value::from_integer(consensus::kDefaultPriority)}},
                       kVoid, add_node, kVolatile);
  functions.add_function({.name = "walshift_alter_node",
                          .parameters = {{kText, "name"},
                                         {kText, "zone", Value()},
                                         {kBool, "is_voting", Value()},
                                         {kInt4, "priority", Value()}},
                          .result_type = kVoid,
                          .volatility = kVolatile,
                          .is_strict = false,
                          .evaluate = alter_node});
  functions.add_scalar("walshift_remove_node", {{kText, "name"}}, kVoid, remove_node, kVolatile);
  functions.add_scalar(
      "walshift_next_node_id", {}, kInt4,
      [](const sql::FunctionCall& call) {
        return Value::from_integer(get_replicator(call.session).get_status().membership.highest_id +
                                   1);
      },
      kVolatile);
  functions.add_scalar(
      "walshift_cluster_version", {}, kInt4,
      [](const sql::FunctionCall& call) {
        return Value::from_integer(get_session(call.session).get_node().get_cluster_version());
      },
      kVolatile);
  engine.get_virtual_tables().add_table({.name = "walshift_members",
                                         .columns = {{"id", kInt4},
                                                     {"name", kText},
                                                     {"peer_address", kText},
                                                     {"upstream", kText},
                                                     {"state", kText},
                                                     {"zone", kText},
                                                     {"priority", kInt4}},
                                         .read_rows = read_members});
}

}  // namespace walshift::server
