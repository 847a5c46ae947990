#include <deque>

#include "common/error.h"
#include "sql/functions/builtins.h"
#include "sql/functions/regular_expression.h"
#include "types/input_memory.h"
#include "types/text.h"

// Functions whose first two arguments are a text and a regular expression.
namespace walshift::sql {
namespace {

using namespace types;
using Match = RegularExpression::Match;

RegularExpression compile_argument(const FunctionCall& call, CharacterRules rules,
                                   std::string_view flags, bool allows_global = false) {
  bool ignores_case = false;
  for (const char flag : flags) {
    if (flag == 'i' || flag == 'c') {
      ignores_case = flag == 'i';
    } else if (std::string_view("bemnpqstwx").find(flag) != std::string_view::npos) {
      throw_unsupported(fmt::format("regular expression option \"{}\"", flag));
    } else if (flag != 'g' || !allows_global) {
      throw Error(sql_state::kInvalidParameterValue,
                  "invalid regular expression options for this function: \"{}\"", flags);
    }
  }
  return RegularExpression::compile_pattern(call[1].get_text(), ignores_case, rules,
                                            call[0].get_text());
}

bool has_global_flag(const Value& flags) { return std::ranges::count(flags.get_text(), 'g') > 0; }

// Returns the groups of `match`, or the whole match if the pattern has none.
Value make_group_array(const Match& match) {
  Row groups;
  std::transform(match.begin() + (match.size() > 1 ? 1 : 0), match.end(),
                 std::back_inserter(groups), Value::from_text);
  return Value::from_array(std::move(groups));
}

// Collects rows of one column. They count against the work memory until the generator is destroyed.
class RowCollector {
 public:
  void add_value(Value value) {
    constexpr size_t kAllocationOverhead = 96;
    const size_t size = get_expanded_size(value);
    size_ += sizeof(Value) + (size == 0 ? 0 : kAllocationOverhead + size);
    if (const size_t covered_size = kUnchargedSize + state_->memory.get_size();
        size_ > covered_size) {
      state_->memory.add_bytes(size_ - covered_size, "the matches of a regular expression");
    }
    state_->values.push_back(std::move(value));
  }

  RowGenerator make_generator() const {
    return [state = state_](Row& row) {
      const bool has_row = !state->values.empty();
      if (has_row) {
        row = {std::move(state->values.front())};
        state->values.pop_front();
      }
      return has_row;
    };
  }

 private:
  // So that a short text succeeds while others hold all work memory.
  static constexpr size_t kUnchargedSize = size_t{256} << 10;

  struct State {
    std::deque<Value> values;
    MemoryReservation memory;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
  size_t size_ = 0;
};

RowGenerator generate_matches(const FunctionCall& call, CharacterRules rules) {
  RowCollector rows;
  compile_argument(call, rules, call[2].get_text(), true)
      .visit_matches(call[0], has_global_flag(call[2]), true,
                     [&](const Match& match) { rows.add_value(make_group_array(match)); });
  return rows.make_generator();
}

bool is_group_number(char character) { return character >= '1' && character <= '9'; }

bool has_group_reference(std::string_view replacement) {
  for (Scanner scanner(replacement); !scanner.is_at_end(); scanner.read_character()) {
    if (scanner.consume('\\') && is_group_number(scanner.peek_character())) {
      return true;
    }
  }
  return false;
}

void append_replacement(std::string& output, std::string_view replacement, const Match& match) {
  for (Scanner scanner(replacement); !scanner.is_at_end(); continue_building_value(output.size())) {
    if (!scanner.consume('\\')) {
      output += scanner.read_character();
    } else if (scanner.consume('&')) {
      output += match[0];
    } else if (is_group_number(scanner.peek_character())) {
      const size_t index = scanner.read_character() - '0';
      output += index < match.size() ? match[index] : "";
    } else {
      scanner.consume('\\');
      output += '\\';
    }
  }
}

Value replace_matches(const FunctionCall& call, CharacterRules rules) {
  const std::string_view text = call[0].get_text();
  std::string output;
  auto position = text.begin();
  compile_argument(call, rules, call[3].get_text(), true)
      .visit_matches(call[0], has_global_flag(call[3]), has_group_reference(call[2].get_text()),
                     [&](const Match& match) {
                       output.append(std::exchange(position, match[0].end()), match[0].begin());
                       append_replacement(output, call[2].get_text(), match);
                     });
  return Value::from_text(output.append(position, text.end()));
}

void visit_parts(const FunctionCall& call, CharacterRules rules,
                 const std::function<void(Value)>& visit) {
  const std::string_view text = call[0].get_text();
  auto position = text.begin();
  compile_argument(call, rules, call[2].get_text())
      .visit_matches(call[0], true, false, [&](const Match& match) {
        // An empty match does not split at either end of `text` or directly after another match.
        if (match[0].begin() < text.end() && match[0].end() > position) {
          visit(Value::from_text({std::exchange(position, match[0].end()), match[0].begin()}));
        }
      });
  visit(Value::from_text({position, text.end()}));
}

Row split_at_matches(const FunctionCall& call, CharacterRules rules) {
  Row parts;
  visit_parts(call, rules, [&](Value part) {
    check_new_value_size(parts.size() * sizeof(Value));
    parts.push_back(std::move(part));
  });
  return parts;
}

RowGenerator generate_parts(const FunctionCall& call, CharacterRules rules) {
  RowCollector rows;
  visit_parts(call, rules, [&](Value part) { rows.add_value(std::move(part)); });
  return rows.make_generator();
}

}  // namespace

void add_regexp_functions(FunctionRegistry& registry, CharacterRules rules) {
  const auto bind_rules = [rules](auto* function) {
    return [=](const FunctionCall& call) { return function(call, rules); };
  };
  const FunctionParameter flags(kText, "flags", Value::from_text(""));
  registry.add_scalar("regexp_replace", {kText, kText, kText, flags}, kText,
                      bind_rules(replace_matches));
  registry.add_scalar("regexp_like", {kText, kText, flags}, kBool, [=](const FunctionCall& call) {
    return Value::from_bool(compile_argument(call, rules, call[2].get_text()).has_match(call[0]));
  });
  registry.add_scalar("regexp_count", {kText, kText}, kInt4, [=](const FunctionCall& call) {
    int64_t match_count = 0;
    compile_argument(call, rules, "").visit_matches(call[0], true, false, [&](const Match&) {
      ++match_count;
    });
    return Value::from_integer(match_count);
  });
  registry.add_scalar(
      "regexp_match", {kText, kText, flags}, kTextArray, [=](const FunctionCall& call) {
        const Match match =
            compile_argument(call, rules, call[2].get_text()).find_match(call[0], true);
        return match.empty() ? Value() : make_group_array(match);
      });
  registry.add_scalar("substring", {kText, kText}, kText, [=](const FunctionCall& call) {
    const Match match = compile_argument(call, rules, "").find_match(call[0], true);
    return match.empty() ? Value() : Value::from_text(match[match.size() > 1 ? 1 : 0]);
  });
  registry.add_scalar("regexp_substr", {kText, kText}, kText, [=](const FunctionCall& call) {
    const Match match = compile_argument(call, rules, "").find_match(call[0], false);
    return match.empty() ? Value() : Value::from_text(match[0]);
  });
  // Without this overload, the pattern and escape character would be read as positions.
  registry.add_scalar("substring", {kText, kText, kText}, kText, [](const FunctionCall&) -> Value {
    throw_unsupported("substring with a SIMILAR pattern");
  });
  registry.add_scalar(
      "regexp_split_to_array", {kText, kText, flags}, kTextArray,
      [=](const FunctionCall& call) { return Value::from_array(split_at_matches(call, rules)); });
  registry.add_function({.name = "regexp_split_to_table",
                         .parameters = {kText, kText, flags},
                         .result_type = kText,
                         .generate = bind_rules(generate_parts)});
  registry.add_function({.name = "regexp_matches",
                         .parameters = {kText, kText, flags},
                         .result_type = kTextArray,
                         .generate = bind_rules(generate_matches)});
}

}  // namespace walshift::sql
