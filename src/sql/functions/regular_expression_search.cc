// The methods of RegularExpression that search a text.
#include <re2/re2.h>

#include "runtime/task.h"
#include "sql/functions/regular_expression.h"
#include "types/byte_loops.h"
#include "types/input_memory.h"
#include "types/text.h"

namespace walshift::sql {
namespace {

using Match = RegularExpression::Match;

// RE2 cannot be interrupted, and takes at most one step per byte and instruction of its program.
constexpr size_t kMaxShortStepCount = size_t{1} << 16;
constexpr size_t kMaxInlineStepCount = size_t{1} << 24;

constexpr size_t kFrameSize = 3;

// See RegularExpression::has_frames_.
types::Value add_frames(std::string_view text) {
  types::check_new_value_size(text.size() * (1 + kFrameSize));
  const std::span<const CharacterRange> word_ranges = list_class_ranges("word");
  std::string framed;
  types::YieldCounter counter;
  for (; !text.empty(); counter.count_iteration()) {
    const auto start = text.begin();
    const char32_t character = take_code_point(text);
    const auto range = std::ranges::lower_bound(word_ranges, character, {}, &CharacterRange::last);
    const char marker = range != word_ranges.end() && range->first <= character ? 'w' : ' ';
    framed.append({marker, '\0'}).append(start, text.begin()) += marker;
  }
  return types::Value::from_text(framed);
}

// A search for successive matches.
struct Search {
  bool is_finished() const { return offset > text.size(); }
  size_t get_max_step_count() const { return (text.size() - offset) * program->ProgramSize(); }

  std::optional<Match> find_next_match() {
    std::vector<re2::StringPiece> groups(group_count);
    for (size_t start = std::exchange(offset, SIZE_MAX);; ++start) {
      if (!program->Match({text.data(), text.size()}, start, text.size(), RE2::UNANCHORED,
                          groups.data(), group_count)) {
        return std::nullopt;
      }
      // An empty match can lie inside a frame.
      start = has_frames ? groups[0].data() - text.data() : text.size();
      if (start == text.size() || text.substr(start + 1).starts_with('\0')) {
        break;
      }
    }
    Match match;
    for (const re2::StringPiece& group : groups) {
      match.emplace_back(group.data(), group.size());
    }
    if (is_global) {
      offset = match[0].end() - text.begin();
      if (match[0].empty()) {
        offset += std::max<size_t>(types::get_character_prefix(text.substr(offset), 1).size(), 1);
      }
    }
    return match;
  }

  const RE2* program;
  std::string_view text;
  int group_count = 0;  // Includes the whole match.
  bool is_global = false;
  bool has_frames = false;
  size_t offset = 0;
};

// Continues `search`, which refers to `program` and `text`, on another thread.
std::vector<Match> find_match_batch(Search& search, const std::shared_ptr<const RE2>& program,
                                    const types::Value& text) {
  constexpr size_t kMaxBatchGroupCount = size_t{1} << 14;
  static constexpr Duration kBatchTimeout = 10ms;
  const auto state =
      std::make_shared<std::pair<Search, std::vector<Match>>>(search, std::vector<Match>());
  runtime::run_abandonable([state, inputs = std::pair(program, text)] {
    auto& [continued_search, matches] = *state;
    const TimePoint deadline = make_deadline(kBatchTimeout);
    while (auto match = continued_search.find_next_match()) {
      matches.push_back(*std::move(match));
      if (continued_search.is_finished() || get_monotonic_time() >= deadline ||
          matches.size() * continued_search.group_count >= kMaxBatchGroupCount) {
        break;
      }
    }
  });
  search = state->first;
  return std::move(state->second);
}

void run_search(const std::shared_ptr<const RE2>& program, const types::Value& text,
                int group_count, bool is_global, bool has_frames, const auto& visit) {
  for (Search search{program.get(), text.get_text(), group_count, is_global, has_frames};
       !search.is_finished();) {
    const size_t step_count = search.get_max_step_count();
    // A copy of a short value would not keep the searched bytes alive.
    if (step_count > kMaxInlineStepCount && text.get_shared_size() != 0) {
      for (const Match& match : find_match_batch(search, program, text)) {
        runtime::yield_if_due();
        visit(match);
      }
    } else if (const auto match = search.find_next_match()) {
      runtime::yield_if_due();
      visit(*match);
    }
    if (step_count > kMaxShortStepCount) {
      runtime::yield_after_long_step();
    }
  }
}

}  // namespace

bool RegularExpression::has_match(const types::Value& text) const {
  bool has_match = false;
  run_search(program_, has_frames_ ? add_frames(text.get_text()) : text, has_frames_ ? 1 : 0,
             /*is_global=*/false, has_frames_, [&](const Match&) { has_match = true; });
  return has_match;
}

Match RegularExpression::find_match(const types::Value& text, bool needs_groups) const {
  Match result;
  visit_matches(text, /*is_global=*/false, needs_groups,
                [&](const Match& match) { result = match; });
  return result;
}

void RegularExpression::visit_matches(const types::Value& text, bool is_global, bool needs_groups,
                                      const std::function<void(const Match&)>& visit) const {
  if (has_non_greedy_quantifier_) {
    throw_unsupported("extracting the match of a regular expression with a non-greedy quantifier");
  }
  const int group_count = 1 + (needs_groups ? program_->NumberOfCapturingGroups() : 0);
  if (group_count > 1 && has_ambiguous_groups_) {
    throw_unsupported("extracting groups from a regular expression with | or a quantified group");
  }
  if (!has_frames_) {
    run_search(program_, text, group_count, is_global, has_frames_, visit);
    return;
  }
  const types::Value framed = add_frames(text.get_text());
  const auto get_unframed_size = [](std::string_view part) {
    return part.size() - kFrameSize * std::ranges::count(part, '\0');
  };
  // The start of the previous match, in both texts.
  auto framed_start = framed.get_text().begin();
  size_t offset = 0;
  run_search(program_, framed, group_count, is_global, has_frames_, [&](Match match) {
    offset += get_unframed_size({framed_start, match[0].begin()});
    framed_start = match[0].begin();
    for (std::string_view& group : match) {
      group = text.get_text().substr(offset + get_unframed_size({framed_start, group.begin()}),
                                     get_unframed_size(group));
    }
    visit(match);
  });
}

}  // namespace walshift::sql
