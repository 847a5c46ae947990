#include <algorithm>

#include "common/crypto.h"
#include "common/scram_verifier.h"
#include "sql/access/privileges.h"
#include "sql/ddl/access_statements.h"
#include "sql/parser/options.h"
#include "transaction/transaction.h"

namespace walshift::sql::ddl {
namespace {

using catalog::Role;

std::string read_role_name(const Node& specification, SessionContext& session) {
  const std::string& type = specification["roletype"].get_string();
  if (type == "ROLESPEC_CSTRING") {
    return specification["rolename"].get_string();
  }
  if (type == "ROLESPEC_SESSION_USER") {
    return session.find_setting("session_authorization").value_or("");
  }
  return type == "ROLESPEC_PUBLIC"
             ? "public"
             : get_role_name(*session.get_transaction().get_catalog(), session.get_role_oid());
}

// `password` is plain text, or a verifier that the client has computed.
std::string encrypt_password(const std::string& password) {
  constexpr size_t kMd5HashSize = 35;
  if (password.empty() || parse_scram_verifier(password)) {
    return password;
  }
  if (password.size() == kMd5HashSize && password.starts_with("md5") &&
      password.find_first_not_of("0123456789abcdef", 3) == std::string::npos) {
    throw_unsupported("an MD5 password");
  }
  return format_scram_verifier(
      make_scram_verifier(password, generate_random_bytes(kScramSaltSize)));
}

void apply_attribute(Role& role, const std::string& name, const Node& argument) {
  if (name == "password") {
    role.password_verifier = encrypt_password(argument.get_string());
  } else if (name == "superuser") {
    role.is_superuser = argument.get_boolean();
  } else if (name == "canlogin") {
    role.can_login = argument.get_boolean();
  } else if (name == "isreplication") {
    role.can_replicate = argument.get_boolean();
  } else if (name == "inherit") {
    role.inherits = argument.get_boolean();
  } else {
    // pg_dumpall spells out the defaults, such as NOCREATEDB.
    const bool is_flag = name == "createdb" || name == "createrole" || name == "bypassrls";
    const bool is_default = is_flag ? !argument.get_boolean()
                                    : name == "connectionlimit" && argument.get_integer() == -1;
    if (!is_default) {
      throw_unsupported(fmt::format("role option \"{}\"", name));
    }
  }
}

void change_membership(Role member, const Role& parent, bool is_grant, Context& context) {
  if (is_grant && Authorizer(context.get_catalog(), parent.oid)
                      .is_member_of(member.oid, /*requires_inheritance=*/false)) {
    throw Error(sql_state::kInvalidGrantOperation, R"(role "{}" is a member of role "{}")",
                parent.name, member.name);
  }
  const bool was_member = std::erase(member.parent_oids, parent.oid) != 0;
  if (is_grant) {
    member.parent_oids.push_back(parent.oid);
  } else if (!was_member) {
    context.get_session().send_notice(
        NoticeSeverity::kWarning,
        Error(sql_state::kWarning, R"(role "{}" is not a member of role "{}")", member.name,
              parent.name));
  }
  context.put_object(std::move(member));
}

// Each session of the role copies its settings.
void check_settings_size(const Role& role) {
  constexpr size_t kMaxSize = size_t{64} << 10;
  size_t size = 0;
  for (const catalog::RoleSetting& setting : role.settings) {
    size += sizeof(setting) + setting.name.size() + setting.value.size();
  }
  if (size > kMaxSize) {
    throw Error(sql_state::kProgramLimitExceeded, "the settings of role \"{}\" exceed {} bytes",
                role.name, kMaxSize);
  }
}

Error make_dependency_error(const Role& role, std::string dependent) {
  return Error(sql_state::kDependentObjectsStillExist,
               "role \"{}\" cannot be dropped because some objects depend on it", role.name)
      .with_detail(std::move(dependent));
}

void check_no_default_grants(const Role& role, const catalog::Catalog& catalog) {
  for (const Role* owner : list_roles(catalog)) {
    for (const catalog::DefaultGrants* entry : list_default_grants(catalog, *owner)) {
      if (owner->oid == role.oid ||
          std::ranges::count(entry->grants, role.oid, &catalog::Grant::grantee_oid) != 0) {
        throw make_dependency_error(
            role, fmt::format("default privileges on new {}s belonging to role {}",
                              entry->object_kind, owner->name));
      }
    }
  }
}

void drop_role(const Role& role, Context& context) {
  const SessionContext& session = context.get_session();
  if (role.oid == session.get_role_oid() ||
      role.name == session.find_setting("session_authorization")) {
    throw Error(sql_state::kObjectInUse, "current user cannot be dropped");
  }
  if (role.oid == kInitialRoleOid) {
    throw Error(sql_state::kDependentObjectsStillExist,
                "cannot drop role {} because it is required by the database system", role.name);
  }
  context.get_transaction().get_object_locker().lock_object(role.oid, LockMode::kAccessExclusive);
  for (const auto& [oid, access] : context.get_catalog().list_accesses()) {
    const bool is_owner = access->owner_oid == role.oid;
    if (is_owner ||
        std::ranges::count(access->grants, role.oid, &catalog::Grant::grantee_oid) != 0) {
      const SecuredObject object = describe_object(context.get_catalog(), oid);
      throw make_dependency_error(
          role, fmt::format("{} {} {}", is_owner ? "owner of" : "privileges for", object.kind,
                            object.name));
    }
  }
  for (const auto& [oid, schema] : context.get_catalog().get_schemas()) {
    for (const catalog::Extension& extension : schema->extensions) {
      if (extension.owner_oid == role.oid) {
        throw make_dependency_error(role, "owner of extension " + extension.name);
      }
    }
  }
  check_no_default_grants(role, context.get_catalog());
  for (const Role* other : list_roles(context.get_catalog())) {
    if (std::ranges::count(other->parent_oids, role.oid) != 0) {
      change_membership(*other, role, /*is_grant=*/false, context);
    }
  }
  context.drop_object(role.oid);
}

}  // namespace

void lock_roles(Context& context) {
  context.lock_name(kDatabaseOid, "roles", LockMode::kAccessExclusive);
}

const Role& open_role(const Node& specification, Context& context) {
  const std::string name = read_role_name(specification, context.get_session());
  return context.lock_role(require_role(context.get_catalog(), name).oid);
}

std::string execute_create_role(const Node& statement, Context& context) {
  context.get_authorizer().check_superuser("create role");
  const std::string& name = statement["role"].get_string();
  if (name.starts_with("pg_")) {
    throw Error(sql_state::kReservedName, "role name \"{}\" is reserved", name);
  }
  lock_roles(context);
  if (find_role(context.get_catalog(), name) != nullptr) {
    throw Error(sql_state::kDuplicateObject, "role \"{}\" already exists", name);
  }
  Role role{.oid = context.allocate_oid(),
            .name = name,
            .can_login = statement["stmt_type"].get_string() == "ROLESTMT_USER"};
  const auto options = read_options(statement["options"]);
  const auto is_membership = [](std::string_view option) {
    return option == "addroleto" || option == "rolemembers";
  };
  for (const auto& [option, argument] : options) {
    if (!is_membership(option)) {
      apply_attribute(role, option, *argument);
    }
  }
  context.put_object(role);
  for (const auto& [option, argument] : options) {
    if (!is_membership(option)) {
      continue;
    }
    for (const Node& specification : *argument) {
      const Role& other = open_role(specification, context);
      const Role& created = require_role(context.get_catalog(), name);
      const bool is_member = option == "addroleto";
      change_membership(is_member ? created : other, is_member ? other : created, /*is_grant=*/true,
                        context);
    }
  }
  return "CREATE ROLE";
}

std::string execute_alter_role(const Node& statement, Context& context) {
  const auto options = read_options(statement["options"]);
  const Oid oid =
      require_role(context.get_catalog(), read_role_name(statement["role"], context.get_session()))
          .oid;
  if (oid != context.get_session().get_role_oid() || options.size() != 1 ||
      !options.contains("password")) {
    context.get_authorizer().check_superuser("alter role");
  }
  if (oid == kInitialRoleOid) {
    throw Error(sql_state::kFeatureNotSupported, "altering role \"postgres\" is not supported")
        .with_hint("Each node reads its password from password_file.");
  }
  lock_roles(context);
  Role role = context.lock_role(oid);
  for (const auto& [name, argument] : options) {
    apply_attribute(role, name, *argument);
  }
  context.put_object(std::move(role));
  return "ALTER ROLE";
}

std::string execute_alter_role_setting(const Node& statement, Context& context) {
  const Node& assignment = statement["setstmt"];
  const std::string& kind = assignment["kind"].get_string();
  if (!statement["role"] || kind == "VAR_SET_MULTI") {
    throw_unsupported(statement["role"] ? "ALTER ROLE ... SET TRANSACTION" : "ALTER ROLE ALL");
  }
  SessionContext& session = context.get_session();
  const Oid oid =
      require_role(context.get_catalog(), read_role_name(statement["role"], session)).oid;
  if (oid != session.get_role_oid()) {
    context.get_authorizer().check_superuser("alter role");
  }
  const std::string& database_name = statement["database"].get_string();
  const bool is_for_database = !database_name.empty();
  if (is_for_database && database_name != session.get_database_name()) {
    throw Error(sql_state::kInvalidCatalogName, "database \"{}\" does not exist", database_name);
  }
  context.require_cluster_version_4("ALTER ROLE ... SET");
  lock_roles(context);
  Role role = context.lock_role(oid);
  std::string name;  // Empty for all.
  std::optional<std::string> value;
  if (kind != "VAR_RESET_ALL") {
    std::tie(name, value) = session.parse_default_setting(assignment);
  }
  const auto is_match = [&](const catalog::RoleSetting& setting) {
    return setting.is_for_database == is_for_database && (name.empty() || setting.name == name);
  };
  if (!value) {
    std::erase_if(role.settings, is_match);
  } else if (const auto match = std::ranges::find_if(role.settings, is_match);
             match != role.settings.end()) {
    match->value = *value;
  } else {
    // A login applies the settings in order, so those for the database come last.
    role.settings.insert(std::ranges::upper_bound(role.settings, is_for_database, {},
                                                  &catalog::RoleSetting::is_for_database),
                         {name, *value, is_for_database});
  }
  check_settings_size(role);
  context.put_object(std::move(role));
  return "ALTER ROLE";
}

std::string execute_drop_role(const Node& statement, Context& context) {
  context.get_authorizer().check_superuser("drop role");
  lock_roles(context);
  for (const Node& specification : statement["roles"]) {
    const std::string& name = specification["rolename"].get_string();
    if (name.empty()) {
      throw Error(sql_state::kInvalidParameterValue,
                  "cannot use special role specifier in DROP ROLE");
    }
    if (const Role* role = find_role(context.get_catalog(), name)) {
      drop_role(*role, context);
    } else {
      context.throw_or_send_notice(
          statement["missing_ok"].get_boolean(),
          Error(sql_state::kUndefinedObject, "role \"{}\" does not exist", name));
    }
  }
  return "DROP ROLE";
}

std::string execute_grant_role(const Node& statement, Context& context) {
  reject_fields(statement, {{"admin_opt", "ADMIN OPTION"}, {"grantor", "GRANTED BY"}});
  const bool is_grant = statement["is_grant"].get_boolean();
  context.get_authorizer().check_superuser(is_grant ? "grant role" : "revoke role");
  lock_roles(context);
  for (const Node& granted : statement["granted_roles"]) {
    reject_fields(granted, {{"cols", "a column list in GRANT or REVOKE of a role"}});
    const Role& parent = require_role(context.get_catalog(), granted["priv_name"].get_string());
    for (const Node& grantee : statement["grantee_roles"]) {
      change_membership(open_role(grantee, context), parent, is_grant, context);
    }
  }
  return is_grant ? "GRANT ROLE" : "REVOKE ROLE";
}

}  // namespace walshift::sql::ddl
