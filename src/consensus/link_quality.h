#pragma once

namespace walshift::consensus {

// The recent packet loss of what a node sends to one peer.
enum class LinkQuality { kUnknown, kLossless, kLossy };

}  // namespace walshift::consensus
