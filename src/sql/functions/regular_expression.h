#pragma once

#include <memory>
#include <string_view>
#include <vector>

namespace re2 {
class RE2;
}

namespace walshift::sql {

// A pattern in PostgreSQL's syntax, translated for RE2. A construct whose result could differ from
// PostgreSQL's throws 0A000, and an invalid one 2201B. Immutable, thread-safe and cheap to copy.
class RegularExpression {
 public:
  // Uses a per-thread cache.
  static RegularExpression compile_pattern(std::string_view pattern, bool ignores_case);

  bool has_match(std::string_view text) const;
  size_t get_group_count() const;

  // Returns the leftmost longest match at or after the byte `offset`, followed by its groups if
  // `needs_groups`. The views point into `text`. The result is empty if there is no match.
  std::vector<std::string_view> find_match(std::string_view text, size_t offset,
                                           bool needs_groups) const;

 private:
  std::shared_ptr<const re2::RE2> program_;
  bool has_non_greedy_quantifier_ = false;
  bool has_ambiguous_groups_ = false;
};

}  // namespace walshift::sql
