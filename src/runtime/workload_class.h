#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace walshift::runtime {

// Decides who gets a thread when several tasks are ready. See docs/workload-classes.md.
enum class WorkloadClass : uint8_t { kTransaction, kStream, kBackground };

inline constexpr auto kWorkloadClassNames =
    std::to_array<std::string_view>({"transaction", "stream", "background"});

}  // namespace walshift::runtime
