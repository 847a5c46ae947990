#pragma once

namespace walshift::sql {
class Engine;
class FunctionRegistry;
class VirtualTableRegistry;
}  // namespace walshift::sql

namespace walshift::server {

// Adds pg_promote, the WAL position functions and the functions that signal sessions.
void register_administration_functions(sql::FunctionRegistry& functions);
// The part of register_administration_functions that adds pg_advisory_lock and its variants.
void register_advisory_lock_functions(sql::FunctionRegistry& functions);

// The part that adds injection_points_attach and its relatives, in a build that has such points.
void register_injection_functions(sql::FunctionRegistry& registry);

// Adds walshift_members and the functions that change the membership.
void register_membership_functions(sql::Engine& engine);

// Adds pg_settings, pg_stat_activity and pg_stat_replication.
void register_statistics_views(sql::VirtualTableRegistry& tables);

// Adds the privilege checks to the functions that need them. Call it after all are registered.
void restrict_privileged_functions(sql::FunctionRegistry& functions);

}  // namespace walshift::server
