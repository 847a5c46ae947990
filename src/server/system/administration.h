#pragma once

#include "common/clock.h"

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

// The part that adds pg_current_snapshot and its relatives.
void register_snapshot_functions(sql::FunctionRegistry& functions);

// The part that adds injection_points_attach and its relatives, in a build that has such points.
void register_injection_functions(sql::FunctionRegistry& registry);

// Adds walshift_members and the functions that change the membership.
void register_membership_functions(sql::Engine& engine);

// Adds pg_settings, pg_stat_activity and the following two parts.
void register_statistics_views(sql::VirtualTableRegistry& tables, sql::FunctionRegistry& functions);
// pg_stat_replication, and the other views and functions that describe the WAL.
void register_wal_views(sql::VirtualTableRegistry& tables, sql::FunctionRegistry& functions);
// pg_stat_database, and the other views of cumulative counts.
void register_counter_views(sql::VirtualTableRegistry& tables, sql::FunctionRegistry& functions);

// Returns the time of the first call, which is during the node's start.
WallTime get_server_start_time();

// Adds the privilege checks to the functions that need them. Call it after all are registered.
void restrict_privileged_functions(sql::FunctionRegistry& functions);

}  // namespace walshift::server
