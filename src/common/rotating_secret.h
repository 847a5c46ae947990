#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/clock.h"

namespace walshift {

// A secret that has several valid values during a rotation. Copies share the values. Thread-safe.
class RotatingSecret {
 public:
  // `values` is not empty, and starts with the value to sign with.
  explicit RotatingSecret(std::vector<std::string> values);
  RotatingSecret(const char* value = "") : RotatingSecret(std::vector<std::string>{value}) {}

  // Returns the value to sign with, then the others to accept, including those that were removed
  // less than `grace_period` ago.
  std::vector<std::string> list_values(Duration grace_period = {}) const;

  void replace_values(std::vector<std::string> values);

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace walshift
