#pragma once

#include <variant>

#include "sql/executor/buffers.h"

namespace walshift::sql {

class SpilledMap;

// A set of encoded keys, for an operator that needs each answer at once and so cannot use a
// Partitioner. The keys that exceed its share of memory are in the node's temporary index. Not
// thread-safe.
class KeySet {
 public:
  explicit KeySet(Execution& execution);
  KeySet(KeySet&&) noexcept;
  ~KeySet();

  // Returns true if `key` is new.
  bool insert_key(std::string_view key);
  bool contains_key(std::string_view key) const;
  bool empty() const { return first_keys_.empty(); }

 private:
  Execution& execution_;
  KeyMap<std::monostate> first_keys_;
  std::unique_ptr<SpilledMap> spilled_keys_;
};

}  // namespace walshift::sql
