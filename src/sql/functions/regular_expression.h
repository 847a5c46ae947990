#pragma once

#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "sql/functions/character_rules.h"
#include "types/value.h"

namespace re2 {
class RE2;
}

namespace walshift::sql {

// A pattern in PostgreSQL's syntax, translated for RE2. A construct whose result could differ from
// PostgreSQL's throws 0A000, and an invalid one 2201B. Immutable, thread-safe and cheap to copy.
class RegularExpression {
 public:
  // Uses a per-thread cache. The result is specialized for `text`, and must search no other.
  static RegularExpression compile_pattern(std::string_view pattern, bool ignores_case,
                                           CharacterRules rules, std::string_view text);

  // The whole match, followed by its groups if they were requested. Views into the searched text.
  using Match = std::vector<std::string_view>;

  // The searches throw interrupts.
  bool has_match(const types::Value& text) const;

  // Returns the leftmost longest match, or an empty result if there is none.
  Match find_match(const types::Value& text, bool needs_groups) const;

  // Calls `visit` with that match and, if `is_global`, with each later one.
  void visit_matches(const types::Value& text, bool is_global, bool needs_groups,
                     const std::function<void(const Match&)>& visit) const;

 private:
  std::shared_ptr<const re2::RE2> program_;
  bool has_non_greedy_quantifier_ = false;
  bool has_ambiguous_groups_ = false;
  // RE2's word boundary knows only ASCII. To match \y elsewhere, each character of the text and the
  // pattern gets a frame: an ASCII marker of its class and a zero byte, then that marker again.
  bool has_frames_ = false;
};

}  // namespace walshift::sql
