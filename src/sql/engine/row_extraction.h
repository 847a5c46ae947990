#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "types/format.h"

namespace walshift::sql {

// An INSERT with many rows of literals, as a statement with one row of parameters. Loading data
// this way needs no parse tree and no plan of the text's size.
class RowTemplate {
 public:
  // Returns nullopt unless `text` is one INSERT ... VALUES with several rows and no subquery, in
  // which each column has either literals or the same expression throughout. `text` must outlive
  // the result, whose own text has at most `max_size` bytes.
  static std::optional<RowTemplate> extract_from(std::string_view text, size_t max_size);

  const std::string& get_text() const { return text_; }

  // Bounds the result of convert_literals. An array element can have as few as two characters.
  size_t get_max_memory_size() const {
    return (row_count_ * parameter_count_ + rows_text_.size() / 2) * sizeof(types::Value);
  }

  // Returns the parameters of all rows, one row after another. Throws if a literal cannot be
  // assigned to its element of `parameter_types`, or 53200 if values such as 1e9999 exceed the
  // bound.
  types::Row convert_literals(std::span<const types::Type> parameter_types,
                              const types::FormatOptions& options) const;

 private:
  struct Column {
    std::optional<std::string_view> expression;  // Not set for a column of literals.
    // What follows each literal but NULL: nothing, or a cast such as "::date".
    std::optional<std::string_view> suffix;
  };

  bool add_item(size_t column_index, std::string_view item);
  bool try_format_text(std::string_view head, std::string_view tail, size_t max_size);

  std::string text_;
  std::string_view rows_text_;  // From the end of the keyword VALUES.
  std::vector<Column> columns_;
  size_t parameter_count_ = 0;
  size_t row_count_ = 0;
};

}  // namespace walshift::sql
