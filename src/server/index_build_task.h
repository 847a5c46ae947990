#pragma once

#include "server/session/session.h"

namespace walshift::server {

// Whenever this node becomes the primary, continues the concurrent index builds of earlier terms,
// one at a time. Also abandons the builds that fail in its term. Throws only fatal interrupts.
[[noreturn]] void run_index_build_task(const ServerContext& server);

}  // namespace walshift::server
