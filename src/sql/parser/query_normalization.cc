#include "sql/parser/query_normalization.h"

#include <absl/strings/ascii.h>

#include <charconv>

#include "runtime/task.h"
#include "sql/parser/lexer.h"
#include "types/text.h"

namespace walshift::sql {
namespace {

// A token, or all tokens of a value or of a list of values.
struct Term {
  Token token;  // The first.
  std::string_view text;
  bool is_value = false;
  bool is_list = false;
};

// Returns the end of the number that starts at `text`, as in 1.5e-3, 0xFF and 1_000.
const char* find_number_end(const char* text, const char* end) {
  const auto is_exponent_sign = [&] {
    return (*text == '-' || *text == '+') && absl::ascii_tolower(text[-1]) == 'e';
  };
  do {
    ++text;
  } while (text != end &&
           (absl::ascii_isalnum(*text) || *text == '.' || *text == '_' || is_exponent_sign()));
  return text;
}

class TermReader {
 public:
  explicit TermReader(std::string_view text) : lexer_(text), end_(text.data() + text.size()) {}

  // The token of the last term is kEnd.
  Term read_term() {
    runtime::yield_if_due(runtime::Interrupts::kNone);
    const Token token = lexer_.read_token();
    Term term{token, token.text};
    // In ORDER BY 2, the number is a column.
    const bool is_ordinal = is_in_by_clause_ && token.kind == TokenKind::kDigits &&
                            (previous_.is_keyword("by") || previous_.text == ",");
    if (!is_ordinal && skip_value(token, lexer_)) {
      term.is_value = true;
      term.is_list = opens_list_ && skip_list_tail();
      term.text = {token.text.data(), lexer_.get_unread_text().data()};
    }
    opens_list_ = (token.text == "(" && previous_.is_keyword("in")) ||
                  (token.text == "[" && previous_.is_keyword("array"));
    is_in_by_clause_ = token.is_keyword("by") || (is_in_by_clause_ && token.text != "(" &&
                                                  token.text != ")" && !token.is_keyword("select"));
    previous_ = term.is_value ? Token{TokenKind::kDigits} : token;
    return term;
  }

 private:
  // If `token` begins a constant or a parameter, moves `lexer` past that.
  bool skip_value(const Token& token, Lexer& lexer) const {
    if (token.kind == TokenKind::kString || token.kind == TokenKind::kParameter) {
      return true;
    }
    const bool is_sign =
        token.text == "-" &&
        (previous_.kind == TokenKind::kSymbol
             ? previous_.text != ")" && previous_.text != "]"
             : previous_.is_any_keyword({"select", "between", "and", "when", "then", "else"}));
    const std::string_view rest = lexer.get_unread_text();
    if (token.kind != TokenKind::kDigits &&
        !((is_sign || token.text == ".") && !rest.empty() && absl::ascii_isdigit(rest[0]))) {
      return false;
    }
    lexer = Lexer({find_number_end(token.text.data(), end_), end_});
    return true;
  }

  // Skips the values after the first, if the list has several and nothing else.
  bool skip_list_tail() {
    for (Lexer lexer = lexer_;; runtime::yield_if_due(runtime::Interrupts::kNone)) {
      const Lexer value_end = lexer;
      const Token separator = lexer.read_token();
      if (separator.text == ")" || separator.text == "]") {
        return std::exchange(lexer_, value_end).get_unread_text().size() !=
               value_end.get_unread_text().size();
      }
      if (separator.text != "," || !skip_value(lexer.read_token(), lexer)) {
        return false;
      }
    }
  }

  Lexer lexer_;
  const char* const end_;
  Token previous_;
  bool opens_list_ = false;
  bool is_in_by_clause_ = false;
};

bool is_parameter(const Term& term) {
  return term.token.kind == TokenKind::kParameter && !term.is_list;
}

}  // namespace

int64_t compute_query_id(std::string_view text) {
  uint64_t hash = 0xCBF29CE484222325;  // FNV-1a, which can fold the case as it goes.
  const auto add_byte = [&](unsigned char byte) { hash = (hash ^ byte) * 0x100000001B3; };
  TermReader reader(text);
  for (Term term; (term = reader.read_term()).token.kind != TokenKind::kEnd;) {
    for (const char character : term.is_value ? "" : term.text) {
      add_byte(term.token.kind == TokenKind::kWord ? absl::ascii_tolower(character) : character);
    }
    add_byte(0);
  }
  return static_cast<int64_t>(std::max<uint64_t>(hash, 1));
}

std::string normalize_query(std::string_view text, size_t max_size) {
  int64_t last_number = 0;
  TermReader reader(text);
  for (Term term; (term = reader.read_term()).token.kind != TokenKind::kEnd;) {
    if (int number = 0; is_parameter(term)) {
      std::from_chars(term.text.data() + 1, term.text.data() + term.text.size(), number);
      last_number = std::max<int64_t>(last_number, number);
    }
  }
  std::string result;
  const char* copied_end =
      std::find_if_not(text.data(), text.data() + text.size(), absl::ascii_isspace);
  const auto copy_up_to = [&](const char* end) {
    result += std::string_view(copied_end, end).substr(0, max_size + 1);
  };
  TermReader copier(text);
  for (Term term;
       result.size() <= max_size && (term = copier.read_term()).token.kind != TokenKind::kEnd;) {
    const bool is_replaced = term.is_value && !is_parameter(term);
    copy_up_to(term.text.data() + (is_replaced ? 0 : term.text.size()));
    copied_end = term.text.data() + term.text.size();
    if (is_replaced) {
      result += fmt::format("${}{}", ++last_number, term.is_list ? " /*, ... */" : "");
    }
  }
  return std::string(types::get_byte_prefix(result, max_size));
}

}  // namespace walshift::sql
