#pragma once

#include <string>

namespace walshift {

// A state of a node that needs an operator. While a node has one, its cluster is not healthy.
struct Problem {
  std::string code;     // In snake_case. It is a metric label, and listed in docs/monitoring.md.
  std::string message;  // The cause and the remedy.

  bool operator==(const Problem&) const = default;
};

}  // namespace walshift
