#pragma once

#include <span>
#include <string>
#include <vector>

#include "sql/binder/parameter_names.h"
#include "sql/parser/lexer.h"

namespace walshift::sql {

// A name under which the statements of a function reach the variable `slot`.
struct VariableName {
  uint32_t slot = 0;
  ParameterName name;
};

// One SQL statement of a function's body. Its parameters are the variables whose names occur in it,
// so its plan depends only on `cache_key` and on the variables' types. Immutable.
struct SqlFragment {
  std::string text;
  std::vector<VariableName> variables;
  NameConflict conflict = NameConflict::kError;
  std::string cache_key;     // It has a zero byte, so that no client's statement can match it.
  uint32_t index = 0;        // Among the fragments of its function.
  bool is_variable = false;  // It only selects variables[0].
  // As in ParameterNames. Whoever sets it must change `cache_key`.
  bool is_stored_expression = false;
};

// Later elements of `visible_names` hide earlier ones.
SqlFragment make_fragment(std::string text, std::span<const VariableName> visible_names,
                          NameConflict conflict, uint32_t index);

// Returns the identifier that a word or a quoted identifier stands for, and otherwise nullopt.
std::optional<std::string> read_identifier(const Token& token);

// Returns the n of a token $n, and otherwise 0.
uint32_t read_parameter_number(const Token& token);

}  // namespace walshift::sql
