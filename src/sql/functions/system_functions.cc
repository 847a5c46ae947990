#include <algorithm>

#include "catalog/catalog.h"
#include "runtime/task.h"
#include "sql/access/privileges.h"
#include "sql/functions/builtins.h"
#include "sql/functions/object_names.h"
#include "sql/session_context.h"
#include "transaction/counters.h"
#include "transaction/transaction.h"

namespace walshift::sql {
namespace {

using namespace types;

constexpr std::string_view kVersion = "PostgreSQL 18.0 (Walshift), 64-bit";

Value read_setting(const FunctionCall& call, bool is_missing_allowed) {
  const auto value = call.session.find_setting(call[0].get_text());
  if (!value && !is_missing_allowed) {
    throw Error(sql_state::kUndefinedObject, "unrecognized configuration parameter \"{}\"",
                call[0].get_text());
  }
  return value ? Value::from_text(*value) : Value();
}

Value change_setting(const FunctionCall& call) {
  if (call[0].is_null()) {
    throw Error(sql_state::kNullValueNotAllowed, "SET requires parameter name");
  }
  if (call[1].is_null()) {
    throw_unsupported("set_config with a null value");
  }
  call.session.set_setting(call[0].get_text(), call[1].get_text(), call[2].is_true());
  return read_setting(call, false);
}

// Returns the schemas of the search path that exist.
std::vector<Value> list_current_schemas(SessionContext& session, bool includes_implicit) {
  std::vector<std::string> path = session.get_search_path();
  if (includes_implicit && std::ranges::count(path, "pg_catalog") == 0) {
    path.insert(path.begin(), "pg_catalog");
  }
  std::vector<Value> schemas;
  for (const std::string& name : path) {
    const Value schema = Value::from_text(name);
    if (session.get_transaction().get_catalog()->find_schema(name) != nullptr &&
        std::ranges::count(schemas, schema) == 0) {
      schemas.push_back(schema);
    }
  }
  return schemas;
}

Value format_type_name(const FunctionCall& call) {
  if (call[0].is_null()) {
    return {};
  }
  const Type type(static_cast<Oid>(call[0].get_integer()),
                  call[1].is_null() ? kNoTypmod : static_cast<int32_t>(call[1].get_integer()));
  // The name "character" would be read back as character(1).
  if (type == kBpchar && !call[1].is_null()) {
    return Value::from_text("bpchar");
  }
  if (is_user_type(type.oid)) {
    return Value::from_text(
        CatalogNameResolver(call.session).find_object_name(kRegtype, type.oid).value_or("???"));
  }
  return Value::from_text(find_type(type.oid) != nullptr ? format_type(type)
                          : type.oid == kInvalidOid      ? "-"
                                                         : "???");
}

Value compute_xid_age(const FunctionCall& call) {
  const auto xid = static_cast<Xid>(call[0].get_integer());
  const Xid reference_xid = call.session.get_transaction().get_context().get_reference_xid();
  return Value::from_integer(
      transaction::is_normal_xid(xid) ? static_cast<int32_t>(reference_xid - xid) : INT32_MAX);
}

Value sleep_for_seconds(const FunctionCall& call) {
  // Keeps the deadline within the range of the monotonic clock.
  constexpr double kMaxSeconds = 1e9;
  if (const double seconds = call[0].get_float(); seconds > 0) {
    runtime::sleep_for(std::chrono::ceil<Duration>(std::min(seconds, kMaxSeconds) * 1s));
  }
  return Value::from_bytes({});
}

}  // namespace

void add_system_functions(FunctionRegistry& registry) {
  const auto add_stable = [&](const char* name, std::vector<FunctionParameter> parameters,
                              Oid result_type, Value (*evaluate)(const FunctionCall&)) {
    registry.add_scalar(name, std::move(parameters), result_type, evaluate, Volatility::kStable);
  };
  add_stable("version", {}, kText, [](const FunctionCall&) { return Value::from_text(kVersion); });
  add_stable("current_user", {}, kName, [](const FunctionCall& call) {
    SessionContext& session = call.session;
    return Value::from_text(
        session.is_acting_as_owner()
            ? get_role_name(*session.get_transaction().get_catalog(), session.get_role_oid())
            : session.get_user_name());
  });
  add_stable("current_database", {}, kName, [](const FunctionCall& call) {
    return Value::from_text(call.session.get_database_name());
  });
  add_stable("current_schema", {}, kName, [](const FunctionCall& call) {
    const auto schemas = list_current_schemas(call.session, false);
    return schemas.empty() ? Value() : schemas.front();
  });
  add_stable("current_schemas", {kBool}, kNameArray, [](const FunctionCall& call) {
    return Value::from_array(list_current_schemas(call.session, call[0].get_bool()));
  });
  add_stable("pg_backend_pid", {}, kInt4, [](const FunctionCall& call) {
    return Value::from_integer(call.session.get_process_id());
  });
  const auto get_xid = [](const FunctionCall& call) {
    return Value::from_integer(
        static_cast<int64_t>(call.session.get_transaction().get_context().get_xid()));
  };
  add_stable("txid_current", {}, kInt8, get_xid);
  add_stable("pg_current_xact_id", {}, kXid8, get_xid);
  add_stable("age", {kXid}, kInt4, compute_xid_age);
  add_stable("current_setting", {kText, {kBool, "", Value::from_bool(false)}}, kText,
             [](const FunctionCall& call) { return read_setting(call, call[1].get_bool()); });
  registry.add_function({.name = "set_config",
                         .parameters = {kText, kText, kBool},
                         .result_type = kText,
                         .volatility = Volatility::kVolatile,
                         .is_strict = false,
                         .evaluate = change_setting});
  registry.add_function({.name = "format_type",
                         .parameters = {kOid, kInt4},
                         .result_type = kText,
                         .volatility = Volatility::kStable,
                         .is_strict = false,
                         .evaluate = format_type_name});
  registry.add_function({.name = "pg_typeof",
                         .parameters = {kAny},
                         .result_type = kRegtype,
                         .is_strict = false,
                         .accepts_unknown = true,
                         .evaluate = [](const FunctionCall& call) {
                           return Value::from_integer(call.argument_types[0].oid);
                         }});
  registry.add_scalar("pg_sleep", {kFloat8}, kVoid, sleep_for_seconds, Volatility::kVolatile);
}

}  // namespace walshift::sql
