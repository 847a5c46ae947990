#include "sql/engine/row_extraction.h"

#include <absl/strings/ascii.h>

#include <charconv>

#include "runtime/task.h"
#include "sql/parser/lexer.h"
#include "types/cast.h"

namespace walshift::sql {
namespace {

// Fewer rows have few enough shapes for the templates of extract_literals.
constexpr size_t kMinRowCount = 4;
constexpr size_t kMaxColumnCount = 1600;

struct Literal {
  std::string_view text;  // Empty for NULL.
  Oid type = types::kUnknown;
  std::string_view suffix;
};

std::optional<Literal> read_number(std::string_view item) {
  const std::string_view digits = item.substr(item.starts_with('-') ? 1 : 0);
  if (digits.empty() || !absl::ascii_isdigit(digits.front())) {
    return std::nullopt;
  }
  int64_t integer = 0;
  if (const auto [end, error] = std::from_chars(item.begin(), item.end(), integer);
      end == item.end() && error == std::errc()) {
    return Literal{item, std::in_range<int32_t>(integer) ? types::kInt4 : types::kInt8};
  }
  double number = 0;
  if (std::from_chars(item.begin(), item.end(), number).ptr != item.end()) {
    return std::nullopt;
  }
  return Literal{item, types::kNumeric};
}

std::optional<Literal> read_literal(std::string_view item) {
  if (const std::optional<Literal> number = read_number(item)) {
    return number;
  }
  const Token token = Lexer(item).read_token();
  const std::string_view suffix = item.substr(token.text.size());
  if (item.starts_with('\'')) {
    const bool is_cast =
        suffix.starts_with("::") && std::ranges::all_of(suffix.substr(2), absl::ascii_isalnum);
    if (suffix.empty() || is_cast) {
      return Literal{token.text, types::kUnknown, suffix};
    }
  } else if (suffix.empty() && token.is_keyword("null")) {
    return Literal{};
  } else if (suffix.empty() && token.is_any_keyword({"true", "false"})) {
    return Literal{item, types::kBool};
  }
  return std::nullopt;
}

types::Value convert_literal(const Literal& literal, Oid type,
                             const types::FormatOptions& options) {
  if (literal.text.empty()) {
    return {};
  }
  if (literal.type == types::kUnknown) {
    return types::parse_text(unquote_string(literal.text).value(), type, options);
  }
  if (!types::can_cast(literal.type, type, types::CastContext::kAssignment)) {
    throw Error(sql_state::kDatatypeMismatch, "cannot assign {} to type {}", literal.text,
                types::format_type(type));
  }
  return types::cast_value(types::parse_text(literal.text, literal.type, options), literal.type,
                           type, types::CastContext::kAssignment, options);
}

// The result of a subquery would be computed once for all rows.
bool prevents_template(const Token& token) {
  return token.kind == TokenKind::kEnd || token.kind == TokenKind::kParameter ||
         token.text == ";" || token.is_any_keyword({"select", "values", "table"});
}

// Reads a row after its opening parenthesis. Returns the number of items, or 0 if the row can have
// no template or `visit_item` returns false.
size_t read_row(Lexer& lexer, const auto& visit_item) {
  size_t item_count = 0;
  int depth = 0;
  std::string_view item;
  for (Token token = lexer.read_token(); !prevents_template(token); token = lexer.read_token()) {
    runtime::yield_if_due();
    const char symbol = token.text.front();
    if (depth > 0 || (symbol != ',' && symbol != ')')) {
      depth += (symbol == '(' || symbol == '[') - (symbol == ')' || symbol == ']');
      item = {item.empty() ? token.text.begin() : item.begin(), token.text.end()};
    } else if (item.empty() || depth < 0 || !visit_item(item_count++, std::exchange(item, {}))) {
      break;
    } else if (symbol == ')') {
      return item_count;
    }
  }
  return 0;
}

}  // namespace

bool RowTemplate::add_item(size_t column_index, std::string_view item) {
  const std::optional<Literal> literal = read_literal(item);
  if (row_count_ == 0 && column_index < kMaxColumnCount) {
    columns_.push_back({literal ? std::nullopt : std::optional(item)});
  }
  if (column_index == columns_.size()) {
    return false;
  }
  Column& column = columns_[column_index];
  if (column.expression || !literal) {
    return column.expression == item;
  }
  return literal->text.empty() ||
         std::exchange(column.suffix, literal->suffix).value_or(literal->suffix) == literal->suffix;
}

std::optional<RowTemplate> RowTemplate::extract_from(std::string_view text, size_t max_size) {
  Lexer lexer(text);
  Token token = lexer.read_token();
  const auto skip_clauses = [&] {
    for (; !prevents_template(token); token = lexer.read_token()) {
      runtime::yield_if_due();
    }
  };
  if (!token.is_keyword("insert")) {
    return std::nullopt;
  }
  // Most inserts have one row, and end here.
  for (size_t count = 0, offset = 0; count < kMinRowCount; ++count) {
    if ((offset = text.find('(', offset + 1)) == std::string_view::npos) {
      return std::nullopt;
    }
  }
  skip_clauses();
  if (!token.is_keyword("values")) {
    return std::nullopt;
  }
  RowTemplate result;
  result.rows_text_ = lexer.get_unread_text();
  std::string_view tail;  // It stays in the template with its comments, which can be malformed.
  do {
    if (lexer.read_token().text != "(") {
      return std::nullopt;
    }
    const size_t item_count = read_row(lexer, std::bind_front(&RowTemplate::add_item, &result));
    if (item_count == 0 || item_count != result.columns_.size()) {
      return std::nullopt;
    }
    ++result.row_count_;
    tail = lexer.get_unread_text();
    token = lexer.read_token();
  } while (token.text == ",");
  if (token.is_any_keyword({"on", "returning"})) {
    skip_clauses();
  }
  if (token.text == ";" &&
      lexer.get_unread_text().find_first_not_of(" \t\r\n") == std::string_view::npos) {
    tail = {tail.begin(), token.text.begin()};
    token = lexer.read_token();
  }
  if (token.kind != TokenKind::kEnd || result.row_count_ < kMinRowCount) {
    return std::nullopt;
  }
  return result.try_format_text({text.begin(), result.rows_text_.begin()}, tail, max_size)
             ? std::optional(std::move(result))
             : std::nullopt;
}

bool RowTemplate::try_format_text(std::string_view head, std::string_view tail, size_t max_size) {
  const auto append_text = [&](std::string_view part) {
    text_ += part.substr(0, max_size + 1 - text_.size());
  };
  append_text(head);
  for (std::string_view separator = " ("; const Column& column : columns_) {
    append_text(std::exchange(separator, ", "));
    if (column.expression) {
      append_text(*column.expression);
    } else {
      append_text(fmt::format("${}", ++parameter_count_));
      append_text(column.suffix.value_or(""));
    }
  }
  append_text(")");
  append_text(tail);
  return parameter_count_ > 0 && text_.size() <= max_size;
}

types::Row RowTemplate::convert_literals(std::span<const types::Type> parameter_types,
                                         const types::FormatOptions& options) const {
  types::Row values;
  values.reserve(row_count_ * parameter_count_);
  size_t memory_size = values.capacity() * sizeof(types::Value);
  Lexer lexer(rows_text_);
  for (size_t row_index = 0; row_index < row_count_; ++row_index) {
    lexer.read_token();
    read_row(lexer, [&](size_t column_index, std::string_view item) {
      if (!columns_[column_index].expression) {
        const Oid type = parameter_types[values.size() % parameter_count_].oid;
        values.push_back(convert_literal(read_literal(item).value(), type, options));
        memory_size += values.back().get_shared_size();
        if (memory_size > get_max_memory_size()) {
          throw Error(sql_state::kOutOfMemory, "the literals need more than {} bytes",
                      get_max_memory_size());
        }
      }
      return true;
    });
    lexer.read_token();
  }
  return values;
}

}  // namespace walshift::sql
