#pragma once

#include <cstddef>
#include <string_view>

namespace walshift::types {

struct SkippedMembers {
  size_t count;
  size_t size;  // Without the comma that follows the last one.
};

// Skips at most `max_count` members, and at least one, without parsing them. `members` is the text
// of a valid array or object from the start of a member up to the closing bracket. Yields.
SkippedMembers skip_json_members(std::string_view members, size_t max_count);

}  // namespace walshift::types
