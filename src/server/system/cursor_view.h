#pragma once

namespace walshift::sql {
class Engine;
}

namespace walshift::server {

// Adds pg_cursors.
void register_cursor_view(sql::Engine& engine);

}  // namespace walshift::server
