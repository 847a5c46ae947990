#pragma once

#include "sql/ddl/context.h"

// The statements for roles, ownership and grants. The execute functions return the command tag.
namespace walshift::sql::ddl {

std::string execute_create_role(const Node& statement, Context& context);
std::string execute_alter_role(const Node& statement, Context& context);
std::string execute_drop_role(const Node& statement, Context& context);
std::string execute_grant_role(const Node& statement, Context& context);
std::string execute_grant(const Node& statement, Context& context);
std::string execute_alter_role_setting(const Node& statement, Context& context);
std::string execute_alter_default_privileges(const Node& statement, Context& context);

// ALTER SCHEMA and ALTER PUBLICATION with OWNER TO.
std::string execute_alter_owner(const Node& statement, Context& context);
// An AlterTableStmt whose only command is OWNER TO.
std::string execute_alter_relation_owner(const Node& statement, Context& context);

// One lock serializes all changes to roles and memberships.
void lock_roles(Context& context);

// Resolves a RoleSpec and locks the role against DROP. Throws 42704, also for PUBLIC.
const catalog::Role& open_role(const Node& specification, Context& context);

// Gives a new object its owner and that role's default grants.
void initialize_access(Oid object_oid, Oid owner_oid, Context& context);

// Moves the ownership and the owner's grants of a locked object, without a privilege check.
void assign_owner(Oid object_oid, Oid owner_oid, Context& context);

// Throws 42501 unless the session may give objects to `owner`.
void check_new_owner(const catalog::Role& owner, Context& context);

}  // namespace walshift::sql::ddl
