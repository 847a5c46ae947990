#include "sql/plpgsql/name_scopes.h"

#include <ranges>

#include "runtime/task.h"
#include "sql/parser/parser.h"

namespace walshift::sql::plpgsql {

LabelId NameScopes::open_scope(std::string label, bool is_loop) {
  scopes_.push_back({std::move(label), label_count_, is_loop, names_.size()});
  return label_count_++;
}

void NameScopes::close_scope() {
  names_.resize(scopes_.back().first_name_index);
  scopes_.pop_back();
}

Slot NameScopes::declare_variable(Variable variable, uint32_t number) {
  const auto slot = static_cast<Slot>(program_.variables.size());
  declare_alias(variable.name, slot, number);
  program_.variables.push_back(std::move(variable));
  return slot;
}

void NameScopes::declare_alias(std::string name, Slot slot, uint32_t number) {
  constexpr size_t kMaxNameCount = 5000;
  if (names_.size() == kMaxNameCount) {
    throw Error(sql_state::kProgramLimitExceeded, "at most {} variables can be visible at once",
                kMaxNameCount);
  }
  const auto has_name = [&](const VariableName& other) { return other.name.name == name; };
  if (!name.empty() &&
      std::ranges::any_of(std::span(names_).subspan(scopes_.back().first_name_index), has_name)) {
    throw Error(number != 0 ? sql_state::kInvalidFunctionDefinition : sql_state::kSyntaxError,
                "duplicate declaration of \"{}\"", name);
  }
  names_.push_back({slot, {scopes_.back().label, std::move(name), number}});
}

std::optional<Slot> NameScopes::read_variable(TokenReader& tokens) const {
  const uint32_t number = read_parameter_number(tokens.peek_token());
  const std::optional<std::string> first = read_identifier(tokens.peek_token());
  const std::optional<std::string> second =
      tokens.is_at(".", 1) ? read_identifier(tokens.peek_token(2)) : std::nullopt;
  for (const auto& [slot, name] : std::views::reverse(names_)) {
    const size_t token_count = (number != 0 && name.number == number) || name.name == first ? 1
                               : name.label == first && name.name == second                 ? 3
                                                                                            : 0;
    if (token_count != 0) {
      tokens.set_position(tokens.get_position() + token_count);
      return slot;
    }
  }
  return std::nullopt;
}

LabelId NameScopes::resolve_exit_label(const std::string& label, bool is_continue) const {
  // The outermost scope is the function's, which has no statements.
  for (const Scope& scope : std::views::reverse(std::span(scopes_).subspan(1))) {
    if (label.empty() ? scope.is_loop : scope.label == label) {
      if (is_continue && !scope.is_loop) {
        throw Error(sql_state::kSyntaxError, "block label \"{}\" cannot be used in CONTINUE",
                    label);
      }
      return scope.id;
    }
  }
  if (label.empty()) {
    throw Error(sql_state::kSyntaxError, "{} cannot be used outside a loop",
                is_continue ? "CONTINUE" : "EXIT without a label");
  }
  throw Error(sql_state::kSyntaxError, "no enclosing block or loop has the label \"{}\"", label);
}

SqlFragment NameScopes::make_statement(std::string text) {
  runtime::yield_after_long_step();
  if (parse_sql(text).size() != 1) {
    throw Error(sql_state::kSyntaxError, "missing SQL statement");
  }
  SqlFragment fragment = make_fragment(std::move(text), names_, conflict_, fragment_count_++);
  for (const VariableName& variable : fragment.variables) {
    if (fragment.is_variable && program_.variables[variable.slot].is_cursor) {
      throw_unsupported(fmt::format("using cursor \"{}\" as a value", variable.name.name));
    }
  }
  return fragment;
}

SqlFragment NameScopes::make_expression(std::string_view text, TokenReader& tokens) {
  if (text.empty()) {
    tokens.throw_syntax_error("missing expression");
  }
  return make_statement(fmt::format("SELECT {}", text));
}

}  // namespace walshift::sql::plpgsql
