#pragma once

#include "node/slot_service.h"

namespace walshift::server {

class Session;

struct SlotOptions {
  bool is_two_phase = false;
  bool is_failover = false;
};

// Throws 0A000 if a slot with the given properties cannot have `options`.
void check_slot_options(slot::Scope scope, bool is_temporary, SlotOptions options);

// Throws 55000, naming `feature`, below cluster version 4.
void check_cluster_version(Session& session, std::string_view feature);

// Throws 0A000 or 55000, naming `feature`, unless a slot of `scope` can have a backfill.
void check_backfill_support(Session& session, slot::Scope scope, std::string_view feature);

slot::Shard get_shard_setting(Session& session);

// Creates a slot in the session's logical_slot_scope, for SQL and the replication protocol alike.
slot::Slot create_slot(Session& session, node::SlotCreation creation, SlotOptions options = {});

}  // namespace walshift::server
