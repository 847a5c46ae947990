#pragma once

namespace walshift::sql {
class VirtualTableRegistry;
}

namespace walshift::server {

// Adds pg_stat_progress_create_index.
void register_progress_views(sql::VirtualTableRegistry& tables);

}  // namespace walshift::server
