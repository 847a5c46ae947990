#include "server/http/http_server.h"

#include <unistd.h>

#include <nlohmann/json.hpp>

#include "common/crypto.h"
#include "common/log.h"
#include "node/cache_warmer.h"
#include "node/node.h"
#include "node/slot_lag.h"
#include "replication/problems.h"
#include "server/http/credentials.h"
#include "server/http/metrics.h"
#include "server/session/node_settings.h"
#include "server/session/session.h"

namespace walshift::server {

namespace {

constexpr size_t kMaxReportedSlotCount = 100;

// Returns the slots that keep rich mode on. Only those of the primary do.
std::vector<std::string> list_rich_mode_slots(node::Node& node) {
  std::vector<std::string> names;
  for (const slot::Slot& slot : node.get_slot_service().list_applied_slots()) {
    if (slot.is_valid() && node.get_role() == node::Role::kPrimary) {
      names.push_back(slot.name);
    }
  }
  return names;
}

nlohmann::json describe_slots(const ServerContext& server) {
  node::SlotService& service = server.node.get_slot_service();
  const Lsn lag_end_lsn = service.get_lag_end_lsn();
  const std::vector<slot::Slot> slots = service.list_applied_slots();
  const auto lags = server.slot_lag_meter.measure_lag_seconds(
      slots, server.node.get_database().get_applied_watermark().get_lsn());
  auto entries = nlohmann::json::array();
  for (const slot::Slot& slot : slots) {
    using Json = nlohmann::json;
    const std::optional<double>& lag = lags[entries.size()];
    const Lsn lag_size = lag_end_lsn - std::min(lag_end_lsn, slot.confirmed_lsn);
    entries.push_back(
        {{"name", slot.name},
         {"scope", slot.scope == slot::Scope::kLocal ? "local" : "cluster"},
         {"is_active", slot.is_active()},
         {"lag_seconds", lag ? Json(*lag) : Json()},
         {"lag_bytes", slot.needs_wal() ? Json(lag_size) : Json()},
         {"invalidation_reason",
          slot.is_valid() ? Json() : Json(get_invalidation_name(slot.invalidation))}});
  }
  return entries;
}

nlohmann::json describe_disk(const disk::Decision& decision) {
  nlohmann::json reserved_sizes;
  for (const disk::Account& account : disk::list_accounts(decision)) {
    reserved_sizes[std::string(account.name)] = account.reserved_size;
  }
  return {{"capacity_bytes", decision.space.capacity},
          {"available_bytes", decision.space.available_size},
          {"reserve_bytes", decision.space.get_reserve_size()},
          {"usable_bytes", decision.usable_size},
          {"table_bytes", decision.usage.table_size},
          {"wal_bytes", decision.usage.flush_lsn - decision.usage.oldest_lsn},
          {"reserved_bytes", reserved_sizes}};
}

nlohmann::json describe_problems(const node::Node& node) {
  auto entries = nlohmann::json::array();
  for (const Problem& problem : node.list_problems()) {
    entries.push_back({{"code", problem.code}, {"message", problem.message}});
  }
  return entries;
}

nlohmann::json describe_members(const replication::Status& status) {
  auto entries = nlohmann::json::array();
  for (const replication::Member& member : status.membership.members) {
    const auto peer = std::ranges::find(status.peers, member.id, &replication::PeerStatus::id);
    entries.push_back(
        {{"name", member.name},
         {"state", get_voting_state_name(member.state)},
         {"zone", member.zone.empty() ? nlohmann::json() : nlohmann::json(member.zone)},
         {"priority", member.priority},
         {"is_reachable", peer == status.peers.end() || peer->is_reachable}});
  }
  return entries;
}

nlohmann::json find_member_name(const replication::Status& status, NodeId id) {
  const replication::Member* member = status.membership.find_member(id);
  return member == nullptr ? nlohmann::json() : nlohmann::json(member->name);
}

}  // namespace

HttpServer::HttpServer(const ServerContext& server)
    : server_(server),
      configuration_(server.configuration),
      node_(server.node),
      tls_(server.settings.get_member_tls()),
      listener_(loop_, runtime::parse_address(configuration_.http_address)) {}

void HttpServer::start() {
  try {
    create_monitoring_token_file(configuration_);
  } catch (const Error& error) {
    log_warning("Prometheus needs the file {} beside peer_secret_file: {}",
                kMonitoringTokenFileName, error.what());
  }
  loop_.spawn([this] {
    serve_http_requests(listener_, loop_, tls_.get(),
                        std::bind_front(&HttpServer::handle_request, this));
  });
}

HttpResponse HttpServer::handle_request(const HttpRequest& request) {
  try {
    if (request.method == "GET" || request.method == "HEAD" || request.method == "OPTIONS") {
      return read_resource(request);
    }
    if (request.method == "POST") {
      return run_command(request);
    }
    return {404, "no such endpoint"};
  } catch (const Error& error) {
    return {500, error.get_message()};
  } catch (const std::filesystem::filesystem_error& error) {
    return {500, error.what()};
  }
}

HttpResponse HttpServer::read_resource(const HttpRequest& request) const {
  const std::string_view target = request.target;
  // Ignoring a condition, such as Patroni's /replica?lag=1MB, would send clients to the wrong node.
  if (target.find('?') != std::string_view::npos) {
    return {400, "query parameters are not supported"};
  }
  if (const std::optional<bool> is_passing = evaluate_health_check(target)) {
    const nlohmann::json body = {{"role", node::get_role_name(node_.get_role())}};
    return {*is_passing ? 200U : 503U, body.dump(), "application/json"};
  }
  if (target != "/status" && target != "/slots" && target != "/metrics") {
    return {404, "no such endpoint"};
  }
  if (!are_secrets_equal(request.authorization, make_monitoring_authorization(configuration_))) {
    return {401, "send the contents of the cluster's file monitoring_token as a bearer token\n"};
  }
  if (target != "/metrics") {
    return report_status(/*includes_slot_details=*/target == "/slots");
  }
  HttpResponse response{.content_type = "text/plain; version=0.0.4; charset=utf-8"};
  runtime::run_blocking([&] { response.body = format_metrics(server_, tls_.get()); });
  return response;
}

// Returns nullopt if `path` is not one of these endpoints of Patroni.
std::optional<bool> HttpServer::evaluate_health_check(std::string_view path) const {
  const node::Role role = node_.get_role();
  const auto is_confirmed_primary = [&] {
    try {
      return role == node::Role::kPrimary && node_.get_replicator().wait_for_lease();
    } catch (const Error&) {
      return false;  // The quorum is missing, or the node is stopping.
    }
  };
  if (path == "/primary" || path == "/read-write" || path == "/leader" || path == "/") {
    return !node_.get_wal().is_out_of_space() && is_confirmed_primary();
  }
  // Without a primary or its WAL, a standby's data can be arbitrarily old.
  const bool is_replica = role == node::Role::kStandby && node_.has_recent_primary() &&
                          !node_.get_replicator().get_status().is_stream_stalled;
  if (path == "/replica") {
    return is_replica;
  }
  if (path == "/read-only") {
    return is_replica || is_confirmed_primary();
  }
  if (path == "/health") {
    return role != node::Role::kRecovering &&
           std::ranges::count(node_.get_replicator().get_status().problems,
                              replication::describe_missing_quorum()) == 0;
  }
  return path == "/liveness" ? std::optional(true) : std::nullopt;
}

HttpResponse HttpServer::report_status(bool includes_slot_details) const {
  const replication::Status replication = node_.get_replicator().get_status();
  std::vector<std::string> slot_names = list_rich_mode_slots(node_);
  const size_t slot_count = slot_names.size();
  slot_names.resize(std::min(slot_count, kMaxReportedSlotCount));
  const CredentialDigests digests = server_.settings.get_snapshot()->credential_digests;
  nlohmann::json status = {
      {"name", configuration_.node_name},
      {"system_identifier", std::to_string(configuration_.system_identifier)},
      {"pid", ::getpid()},
      {"role", node::get_role_name(node_.get_role())},
      {"upstream", find_member_name(replication, replication.upstream_id)},
      {"primary", find_member_name(replication, replication.leadership.primary_id)},
      {"has_lease", node_.get_replicator().has_lease()},
      {"members", describe_members(replication)},
      {"membership_version", replication.membership.version},
      {"problems", describe_problems(node_)},
      {"effective_wal_level", node_.get_effective_wal_level()},
      {"term", replication.leadership.term},
      {"cluster_version", node_.get_cluster_version()},
      {"supported_version", kNewestFormatVersion},
      {"oldest_lsn", format_lsn(node_.get_wal().get_retention().get_oldest_lsn())},
      {"flush_lsn", format_lsn(node_.get_wal().get_flush_watermark().get_lsn())},
      {"flush_term", node_.get_wal().get_flush_position().term},
      {"applied_lsn", format_lsn(node_.get_database().get_applied_watermark().get_lsn())},
      {"disk", describe_disk(node_.get_disk_ledger().get_decision())},
      {"slot_count", slot_count},
      {"slots", slot_names},
      {"is_warming", node_.get_cache_warmer().is_warming()},
      {"accepted_credentials", digests.accepted},
      {"active_credentials", digests.active},
      {"barrier_rejection_count", node_.get_wal().get_barrier_rejection_count()},
  };
  if (includes_slot_details) {
    status.emplace("slot_details", describe_slots(server_));
  }
  return {200,
          status.dump(-1, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace),
          "application/json"};
}

HttpResponse HttpServer::run_command(const HttpRequest& request) {
  const Term term = node_.get_replicator().get_status().leadership.term;
  if (!is_request_signed(configuration_, request.target, term, request.authorization)) {
    return {403, fmt::format("the request is not signed with the peer secret for term {}", term)};
  }
  if (request.target == "/promote") {
    return promote_node();
  }
  if (request.target == "/reload") {
    runtime::run_blocking([this] { reload_settings(server_); });
    return {200, "reloaded"};
  }
  if (request.target == "/force-election") {
    node_.get_replicator().force_election();
    return {200, "forced"};
  }
  if (request.target == "/survivor-election") {
    node_.get_replicator().start_survivor_election();
    return {200, "started"};
  }
  return {404, "no such endpoint"};
}

HttpResponse HttpServer::promote_node() {
  node_.check_promotion();
  if (!node_.promote(make_deadline(kHttpPromotionTimeout))) {
    return {503, fmt::format("not elected within {} s: an election needs a majority of the nodes, "
                             "and this node must have caught up",
                             kHttpPromotionTimeout / 1s)};
  }
  return {200, "promoted"};
}

}  // namespace walshift::server
