#include <absl/strings/ascii.h>

#include <map>
#include <set>

#include "node/node.h"
#include "server/logical/registration.h"
#include "server/logical/slot_creation.h"
#include "server/session/session.h"
#include "server/session/state_store.h"
#include "sql/functions/registry.h"
#include "transaction/subscription_keys.h"
#include "transaction/transaction.h"
#include "transaction/write_state.h"

// Named replication origins, which mark a session's changes so that streams can omit them.
namespace walshift::server {
namespace {

using sql::FunctionCall;
using types::Value;

constexpr uint32_t kMaxOriginId = UINT16_MAX - 1;
constexpr size_t kMaxOriginNameSize = 512;

std::string make_origin_key(std::string_view name) {
  return make_subscription_prefix(transaction::SubscriptionKey::kNamedOrigin).append(name);
}

// Returns the ids by name, of the origins whose name starts with `prefix`.
std::map<std::string, uint32_t, std::less<>> read_origins(StateStore& store,
                                                          std::string_view prefix = "") {
  std::map<std::string, uint32_t, std::less<>> ids;
  for (const auto& [key, value] : store.read_entries(make_origin_key(prefix))) {
    ids.emplace(key.substr(make_origin_key("").size()), ByteReader(value).read_varint());
  }
  return ids;
}

std::optional<uint32_t> find_origin_id(StateStore& store, std::string_view name) {
  const auto ids = read_origins(store, name);
  const auto entry = ids.find(name);
  return entry == ids.end() ? std::nullopt : std::optional(entry->second);
}

uint32_t require_origin_id(StateStore& store, std::string_view name) {
  if (const std::optional<uint32_t> id = find_origin_id(store, name)) {
    return *id;
  }
  throw Error(sql_state::kUndefinedObject, "replication origin \"{}\" does not exist", name);
}

StateStore lock_origins(const FunctionCall& call) {
  transaction::Transaction& transaction = call.session.get_transaction();
  transaction.get_context().check_writable("a change of a replication origin");
  check_cluster_version(get_session(call.session), "a replication origin");
  StateStore store(transaction);
  store.lock_object(kOriginsLockId, StateStore::Access::kExclusive);
  return store;
}

Value create_origin(const FunctionCall& call) {
  const std::string_view name = call[0].get_text();
  if (const std::string lower_name = absl::AsciiStrToLower(std::string(name));
      lower_name == "any" || lower_name == "none" || name.starts_with("pg_")) {
    throw Error(sql_state::kReservedName, "replication origin name \"{}\" is reserved", name);
  }
  if (name.size() > kMaxOriginNameSize) {
    throw Error(sql_state::kProgramLimitExceeded,
                "replication origin name is too long: {} bytes, limit {}", name.size(),
                kMaxOriginNameSize);
  }
  StateStore store = lock_origins(call);
  std::set<uint32_t> used_ids;
  for (const auto& [used_name, id] : read_origins(store)) {
    if (used_name == name) {
      throw Error(sql_state::kUniqueViolation, "replication origin \"{}\" already exists", name);
    }
    used_ids.insert(id);
  }
  uint32_t id = 1;
  while (used_ids.contains(id)) {
    ++id;
  }
  if (id > kMaxOriginId) {
    throw Error(sql_state::kProgramLimitExceeded, "all {} replication origin ids are in use",
                kMaxOriginId);
  }
  std::string value;
  ByteWriter(value).write_varint(id);
  store.write_entry(make_origin_key(name), value);
  return Value::from_integer(id);
}

Value drop_origin(const FunctionCall& call) {
  StateStore store = lock_origins(call);
  require_origin_id(store, call[0].get_text());
  store.write_entry(make_origin_key(call[0].get_text()), std::nullopt);
  return Value::from_text("");
}

Value get_origin_oid(const FunctionCall& call) {
  StateStore store(call.session.get_transaction());
  const std::optional<uint32_t> id = find_origin_id(store, call[0].get_text());
  return id ? Value::from_integer(*id) : Value();
}

TransactionBlock& get_transaction_block(const FunctionCall& call) {
  return get_session(call.session).get_transaction_block();
}

void set_origin(const FunctionCall& call, std::shared_ptr<const transaction::Origin> origin) {
  // A reservation is logged at the commit, and would get the wrong origin.
  if (const auto* write_state = call.session.get_transaction().get_context().find_write_state();
      write_state != nullptr && write_state->find_reservations() != nullptr) {
    throw_unsupported("changing the replication origin after an update of a reservable column");
  }
  get_transaction_block(call).set_origin(std::move(origin));
}

Value set_up_origin(const FunctionCall& call) {
  transaction::Transaction& transaction = call.session.get_transaction();
  if (transaction.get_options().term == 0) {
    throw Error(sql_state::kReadOnlySqlTransaction,
                "cannot manipulate replication origins during recovery");
  }
  StateStore store(transaction);
  transaction::Origin origin{require_origin_id(store, call[0].get_text()),
                             std::string(call[0].get_text())};
  if (get_transaction_block(call).has_origin()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "cannot setup replication origin when one is already setup");
  }
  set_origin(call, std::make_shared<const transaction::Origin>(std::move(origin)));
  return Value::from_text("");
}

Value reset_origin(const FunctionCall& call) {
  if (!get_transaction_block(call).has_origin()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "no replication origin is configured");
  }
  set_origin(call, nullptr);
  return Value::from_text("");
}

Value is_origin_set_up(const FunctionCall& call) {
  return Value::from_bool(get_transaction_block(call).has_origin());
}

sql::VirtualRows read_origin_rows(sql::SessionContext& session) {
  StateStore store(session.get_transaction());
  sql::VirtualRows rows;
  for (const auto& [name, id] : read_origins(store)) {
    rows.push_back({Value::from_integer(id), Value::from_text(name)});
  }
  return rows;
}

}  // namespace

void register_origins(sql::Engine& engine) {
  using types::kText, types::kVoid;
  const auto add_function = [&](std::string_view suffix,
                                std::vector<sql::FunctionParameter> parameters, Oid result_type,
                                Value (*evaluate)(const FunctionCall&)) {
    engine.get_functions().add_scalar(fmt::format("pg_replication_origin_{}", suffix),
                                      std::move(parameters), result_type, evaluate,
                                      sql::Volatility::kVolatile);
  };
  add_function("create", {kText}, types::kOid, create_origin);
  add_function("drop", {kText}, kVoid, drop_origin);
  add_function("oid", {kText}, types::kOid, get_origin_oid);
  add_function("session_setup", {kText}, kVoid, set_up_origin);
  add_function("session_reset", {}, kVoid, reset_origin);
  add_function("session_is_setup", {}, types::kBool, is_origin_set_up);
  engine.get_virtual_tables().add_table({.name = "pg_replication_origin",
                                         .columns = {{"roident", types::kOid}, {"roname", kText}},
                                         .read_rows = read_origin_rows});
}

}  // namespace walshift::server
