#pragma once

#include "sql/engine/engine.h"

namespace walshift::server {

// Adds pg_stat_statements and the views and functions that belong to it.
void register_statement_views(sql::Engine& engine);

}  // namespace walshift::server
