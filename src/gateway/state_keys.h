#pragma once

namespace walshift::gateway {

// The only key of a SessionState that a relay interprets: a session that has it runs LISTEN, and so
// waits for output while it is idle.
inline constexpr char kChannelsKey = 'l';

}  // namespace walshift::gateway
