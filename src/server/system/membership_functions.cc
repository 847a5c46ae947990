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
                             .peer_address = std::string(call[2].get_text())};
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

Value alter_node(const sql::FunctionCall& call) {
  get_replicator(call.session)
      .change_zone(std::string(call[0].get_text()), consensus::parse_zone(call[1].get_text()));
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
                    member.zone.empty() ? Value() : Value::from_text(member.zone)});
  }
  return rows;
}

}  // namespace

void register_membership_functions(sql::Engine& engine) {
  using types::kInt4, types::kText, types::kVoid;
  constexpr auto kVolatile = sql::Volatility::kVolatile;
  sql::FunctionRegistry& functions = engine.get_functions();
  functions.add_scalar("walshift_add_node",
                       {{kInt4, "id"},
                        {kText, "name"},
                        {kText, "peer_address"},
                        {kText, "upstream", Value::from_text("")},
                        {kText, "zone", Value::from_text("")}},
                       kVoid, add_node, kVolatile);
  functions.add_scalar("walshift_alter_node", {{kText, "name"}, {kText, "zone"}}, kVoid, alter_node,
                       kVolatile);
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
                                                     {"zone", kText}},
                                         .read_rows = read_members});
}

}  // namespace walshift::server
