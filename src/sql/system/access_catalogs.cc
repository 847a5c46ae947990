// The relations and functions that describe roles and privileges.
#include <absl/strings/str_split.h>

#include "sql/access/privileges.h"
#include "sql/functions/registry.h"
#include "sql/system/relation_builder.h"
#include "sql/virtual_table.h"
#include "types/format.h"
#include "types/text.h"

namespace walshift::sql::system {
namespace {

using catalog::Catalog;
using types::Value;

Oid get_oid(const Value& value) { return static_cast<Oid>(value.get_integer()); }

void add_role_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const catalog::Role* role : list_roles(catalog)) {
    const bool is_initial = role->oid == kInitialRoleOid;
    rows.add_row({{"oid", role->oid},
                  {"rolname", role->name},
                  {"rolsuper", role->is_superuser},
                  {"rolinherit", role->inherits},
                  {"rolcreaterole", is_initial},
                  {"rolcreatedb", is_initial},
                  {"rolcanlogin", role->can_login},
                  {"rolreplication", role->can_replicate},
                  {"rolbypassrls", is_initial}});
  }
}

void add_membership_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const catalog::Role* role : list_roles(catalog)) {
    for (const Oid parent_oid : role->parent_oids) {
      rows.add_row({{"roleid", parent_oid}, {"member", role->oid}});
    }
  }
}

// Returns the lower-case elements of the last argument, a list with commas.
std::vector<std::string> read_privilege_names(const FunctionCall& call) {
  std::vector<std::string> names =
      absl::StrSplit(std::string(call.arguments.back().get_text()), ',');
  for (std::string& name : names) {
    name = types::convert_to_lower(types::trim_spaces(name));
    if (name.ends_with(" option")) {
      throw_unsupported(fmt::format("privilege type \"{}\"", name));
    }
  }
  return names;
}

[[noreturn]] void throw_unknown_privilege(std::string_view name) {
  throw Error(sql_state::kInvalidParameterValue, "unrecognized privilege type: \"{}\"", name);
}

Oid resolve_role_argument(const FunctionCall& call, size_t index) {
  return call.argument_types[index].oid == types::kOid
             ? get_oid(call[index])
             : require_role(get_session_catalog(call.session), call[index].get_text()).oid;
}

// The first of three arguments is the role to ask about.
Authorizer make_authorizer(const FunctionCall& call) {
  if (call.arguments.size() == 2) {
    return Authorizer(call.session);
  }
  const bool is_public =
      call.argument_types[0].oid == types::kName && call[0].get_text() == "public";
  return {get_session_catalog(call.session),
          is_public ? kPublicRoleOid : resolve_role_argument(call, 0)};
}

Value has_role(const FunctionCall& call) {
  const Authorizer authorizer = make_authorizer(call);
  const Oid oid = resolve_role_argument(call, call.arguments.size() - 2);
  bool has_any = false;
  for (const std::string& name : read_privilege_names(call)) {
    if (name != "member" && name != "set" && name != "usage") {
      throw_unknown_privilege(name);
    }
    has_any |= name == "usage" ? authorizer.has_privileges_of(oid) : authorizer.can_set_role(oid);
  }
  return Value::from_bool(has_any);
}

Oid resolve_object_argument(const FunctionCall& call, std::string_view kind) {
  const size_t index = call.arguments.size() - 2;
  if (call.argument_types[index].oid == types::kOid) {
    return get_oid(call[index]);
  }
  const std::string_view name = call[index].get_text();
  if (kind == "database") {
    if (name != call.session.get_database_name()) {
      throw Error(sql_state::kInvalidCatalogName, "database \"{}\" does not exist", name);
    }
    return kDatabaseOid;
  }
  if (kind == "schema") {
    if (const catalog::Schema* schema = get_session_catalog(call.session).find_schema(name)) {
      return schema->oid;
    }
    throw Error(sql_state::kInvalidSchemaName, "schema \"{}\" does not exist", name);
  }
  return get_oid(types::parse_text(name, types::kRegclass, call.session.get_format_options()));
}

Value has_privilege(std::string_view kind, const FunctionCall& call) {
  const Oid oid = resolve_object_argument(call, kind);
  const SecuredObject object = describe_object(get_session_catalog(call.session), oid);
  const bool is_system_relation = call.session.get_virtual_tables().find_table(oid) != nullptr;
  if (object.kind.empty() && !is_system_relation) {
    return {};
  }
  const Privileges valid_privileges =
      kind == "table" ? privilege::kAllOnTable : object.grantable_privileges;
  Privileges privileges = privilege::kNone;
  for (const std::string& name : read_privilege_names(call)) {
    if ((parse_privilege(name) & valid_privileges) == 0) {
      throw_unknown_privilege(name);
    }
    privileges |= parse_privilege(name);
  }
  return Value::from_bool(make_authorizer(call).has_privilege(oid, privileges) ||
                          (is_system_relation && (privileges & privilege::kSelect) != 0));
}

void add_inquiry_function(FunctionRegistry& registry, const std::string& name, Oid object_name_type,
                          const std::function<Value(const FunctionCall&)>& evaluate) {
  using types::kBool, types::kOid, types::kText;
  for (const Oid object_type : {object_name_type, kOid}) {
    registry.add_scalar(name, {object_type, kText}, kBool, evaluate, Volatility::kStable);
    for (const Oid role_type : {types::kName, kOid}) {
      registry.add_scalar(name, {role_type, object_type, kText}, kBool, evaluate,
                          Volatility::kStable);
    }
  }
}

}  // namespace

Value make_grant_list(const Catalog& catalog, Oid object_oid) {
  return catalog.find_access(object_oid) != nullptr ? Cell(format_grants(catalog, object_oid)).value
                                                    : Value();
}

void add_access_catalogs(VirtualTableRegistry& tables, FunctionRegistry& functions) {
  add_relations(
      tables, "pg_catalog",
      {{"pg_roles", kInvalidOid,
        "rolname:name rolsuper:bool rolinherit:bool rolcreaterole:bool rolcreatedb:bool "
        "rolcanlogin:bool rolreplication:bool rolconnlimit:int4=-1 rolpassword:text=******** "
        "rolvaliduntil:timestamptz rolbypassrls:bool rolconfig:_text oid:oid",
        add_role_rows},
       {"pg_auth_members", 1261, "oid:oid roleid:oid member:oid grantor:oid=10 admin_option:bool=f",
        add_membership_rows}});
  functions.add_scalar(
      "pg_get_userbyid", {types::kOid}, types::kName,
      [](const FunctionCall& call) {
        return Value::from_text(get_role_name(get_session_catalog(call.session), get_oid(call[0])));
      },
      Volatility::kStable);
  add_inquiry_function(functions, "pg_has_role", types::kName, has_role);
  for (const std::string_view kind : {"database", "schema", "sequence", "table"}) {
    add_inquiry_function(functions, fmt::format("has_{}_privilege", kind), types::kText,
                         std::bind_front(has_privilege, kind));
  }
}

}  // namespace walshift::sql::system
