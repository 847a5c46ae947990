// The relations and functions that describe roles and privileges.
#include <absl/strings/str_split.h>

#include "sql/access/privileges.h"
#include "sql/functions/function_oids.h"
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

// Returns the array of name=value texts, or NULL instead of an empty one.
Value make_setting_list(const catalog::Role& role, bool is_for_database) {
  std::vector<std::string> items;
  for (const catalog::RoleSetting& setting : role.settings) {
    if (setting.is_for_database == is_for_database) {
      items.push_back(setting.name + '=' + setting.value);
    }
  }
  return make_nullable(!items.empty(), items);
}

void add_role_setting_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const catalog::Role* role : iterate_with_yields(list_roles(catalog))) {
    for (const Oid database_oid : {kInvalidOid, kDatabaseOid}) {
      if (const Value list = make_setting_list(*role, database_oid != kInvalidOid);
          !list.is_null()) {
        rows.add_row({{"setdatabase", database_oid}, {"setrole", role->oid}, {"setconfig", list}});
      }
    }
  }
}

void add_default_grant_rows(const Catalog& catalog, RowBuilder& rows) {
  static const std::map<std::string, char> kCodes = {
      {"table", 'r'}, {"sequence", 'S'}, {"schema", 'n'}, {"function", 'f'}};
  for (const catalog::Role* role : iterate_with_yields(list_roles(catalog))) {
    for (const catalog::DefaultGrants* entry : list_default_grants(catalog, *role)) {
      rows.add_row({{"oid", entry->oid},
                    {"defaclrole", role->oid},
                    {"defaclnamespace", entry->schema_oid},
                    {"defaclobjtype", kCodes.at(entry->object_kind)},
                    {"defaclacl", format_grants(catalog, {entry->oid, role->oid, entry->grants})}});
    }
  }
}

void add_user_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const catalog::Role* role : iterate_with_yields(list_roles(catalog))) {
    if (role->can_login) {
      rows.add_row({{"usename", role->name},
                    {"usesysid", role->oid},
                    {"usecreatedb", role->oid == kInitialRoleOid},
                    {"usesuper", role->is_superuser},
                    {"userepl", role->can_replicate},
                    {"usebypassrls", role->oid == kInitialRoleOid},
                    {"useconfig", make_setting_list(*role, /*is_for_database=*/false)}});
    }
  }
}

void add_role_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const catalog::Role* role : iterate_with_yields(list_roles(catalog))) {
    const bool is_initial = role->oid == kInitialRoleOid;
    rows.add_row({{"oid", role->oid},
                  {"rolname", role->name},
                  {"rolsuper", role->is_superuser},
                  {"rolinherit", role->inherits},
                  {"rolcreaterole", is_initial},
                  {"rolcreatedb", is_initial},
                  {"rolcanlogin", role->can_login},
                  {"rolreplication", role->can_replicate},
                  {"rolconfig", make_setting_list(*role, /*is_for_database=*/false)},
                  {"rolbypassrls", is_initial}});
  }
}

// pg_dumpall needs the relation's name, and must not get roles without their passwords unless it
// asks for that.
void refuse_password_access(const Catalog&, RowBuilder&) {
  throw Error(sql_state::kInsufficientPrivilege, "permission denied for table pg_authid")
      .with_hint("Read pg_roles, or run pg_dumpall with --no-role-passwords.");
}

void add_membership_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const catalog::Role* role : iterate_with_yields(list_roles(catalog))) {
    for (const Oid parent_oid : role->parent_oids) {
      rows.add_row(
          {{"roleid", parent_oid}, {"member", role->oid}, {"inherit_option", role->inherits}});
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
  return get_oid(types::parse_text(name,
                                   kind == "function" ? types::kRegprocedure : types::kRegclass,
                                   call.session.get_format_options()));
}

Value has_privilege(std::string_view kind, const FunctionCall& call) {
  const Oid oid = resolve_object_argument(call, kind);
  const SecuredObject object = describe_object(get_session_catalog(call.session), oid);
  const bool is_system_relation = call.session.get_virtual_tables().find_table(oid) != nullptr;
  if (kind == "function" && find_function_by_oid(call.session.get_functions(), oid) != nullptr) {
    throw_unsupported("the privileges of a built-in function");
  }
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

// pg_dump writes the difference between this and an object's grants.
Value make_default_grants(const FunctionCall& call) {
  // The privileges of PUBLIC and of the owner, by acldefault's code for a kind of object.
  static const std::map<char, std::pair<std::string_view, std::string_view>> defaults = {
      {'c', {"", ""}},        {'d', {"Tc", "CTc"}}, {'f', {"X", "X"}}, {'F', {"", "U"}},
      {'l', {"U", "U"}},      {'L', {"", "rw"}},    {'n', {"", "UC"}}, {'p', {"", "sA"}},
      {'r', {"", "arwdDxt"}}, {'s', {"", "rwU"}},   {'S', {"", "U"}},  {'t', {"", "C"}},
      {'T', {"U", "U"}}};
  const auto entry = defaults.find(static_cast<char>(call[0].get_integer()));
  if (entry == defaults.end()) {
    throw Error(sql_state::kInvalidParameterValue, "unrecognized object type abbreviation: {}",
                types::format_text(call[0], types::kChar));
  }
  const std::string owner = format_grant_role(get_session_catalog(call.session), get_oid(call[1]));
  const auto [public_letters, owner_letters] = entry->second;
  std::vector<std::string> items;
  if (!public_letters.empty()) {
    items.push_back(fmt::format("={}/{}", public_letters, owner));
  }
  if (!owner_letters.empty()) {
    items.push_back(fmt::format("{0}={1}/{0}", owner, owner_letters));
  }
  return Cell(items).value;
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
  // NULL would mean that PUBLIC has no privilege on a schema, and a dump would revoke USAGE.
  if (object_oid == catalog::kPublicSchemaOid) {
    return Cell(format_grants(catalog, describe_object(catalog, object_oid).access)).value;
  }
  const catalog::ObjectAccess* access = catalog.find_access(object_oid);
  return access != nullptr ? Cell(format_grants(catalog, *access)).value : Value();
}

void add_access_catalogs(VirtualTableRegistry& tables, FunctionRegistry& functions) {
  constexpr std::string_view kRoleColumns =
      "rolname:name rolsuper:bool rolinherit:bool rolcreaterole:bool rolcreatedb:bool "
      "rolcanlogin:bool rolreplication:bool rolconnlimit:int4=-1 rolpassword:text=******** "
      "rolvaliduntil:timestamptz rolbypassrls:bool rolconfig:_text oid:oid";
  add_relations(
      tables, "pg_catalog",
      {{"pg_roles", kInvalidOid, kRoleColumns, add_role_rows},
       {"pg_authid", 1260, kRoleColumns, refuse_password_access},
       {"pg_user", kInvalidOid,
        "usename:name usesysid:oid usecreatedb:bool usesuper:bool userepl:bool usebypassrls:bool "
        "passwd:text=******** valuntil:timestamptz useconfig:_text",
        add_user_rows},
       {"pg_db_role_setting", 2964, "setdatabase:oid setrole:oid setconfig:_text",
        add_role_setting_rows},
       {"pg_default_acl", 826,
        "oid:oid defaclrole:oid defaclnamespace:oid defaclobjtype:char defaclacl:_text",
        add_default_grant_rows},
       {"pg_auth_members", 1261,
        "oid:oid roleid:oid member:oid grantor:oid=10 admin_option:bool=f inherit_option:bool "
        "set_option:bool=t",
        add_membership_rows}});
  functions.add_scalar(
      "pg_get_userbyid", {types::kOid}, types::kName,
      [](const FunctionCall& call) {
        return Value::from_text(get_role_name(get_session_catalog(call.session), get_oid(call[0])));
      },
      Volatility::kStable);
  functions.add_scalar("acldefault", {types::kChar, types::kOid}, types::kTextArray,
                       make_default_grants, Volatility::kStable);
  add_inquiry_function(functions, "pg_has_role", types::kName, has_role);
  for (const std::string_view kind : {"database", "function", "schema", "sequence", "table"}) {
    add_inquiry_function(functions, fmt::format("has_{}_privilege", kind), types::kText,
                         std::bind_front(has_privilege, kind));
  }
}

}  // namespace walshift::sql::system
