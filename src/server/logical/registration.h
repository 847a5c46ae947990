#pragma once

#include "sql/engine/engine.h"

namespace walshift::server {

void register_slot_functions(sql::FunctionRegistry& registry);
void register_change_functions(sql::FunctionRegistry& registry);
void register_backfill_functions(sql::FunctionRegistry& registry);
void register_origins(sql::Engine& engine);
void register_slot_view(sql::VirtualTableRegistry& registry);
void register_backfill_view(sql::VirtualTableRegistry& registry);

// Adds the SQL interface of replication slots.
inline void register_logical_replication(sql::Engine& engine) {
  register_slot_functions(engine.get_functions());
  register_change_functions(engine.get_functions());
  register_backfill_functions(engine.get_functions());
  register_origins(engine);
  register_slot_view(engine.get_virtual_tables());
  register_backfill_view(engine.get_virtual_tables());
}

}  // namespace walshift::server
