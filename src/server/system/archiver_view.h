#pragma once

namespace walshift::sql {
class VirtualTableRegistry;
}

namespace walshift::server {

// Adds pg_stat_archiver.
void register_archiver_view(sql::VirtualTableRegistry& tables);

}  // namespace walshift::server
