#include "catalog/column_map.h"

#include <algorithm>

namespace walshift::catalog {

ColumnMap::ColumnMap(const Table& source, const Table& target)
    : numbers_(source.columns.size() + 1),
      target_column_count_(target.columns.size()),
      is_identity_(
          std::ranges::equal(source.columns, target.columns, {}, &Column::name, &Column::name)) {
  for (const Column& column : source.columns) {
    if (const Column* match = is_identity_ ? &column : target.find_column(column.name);
        match != nullptr && !column.is_dropped) {
      numbers_[column.number] = match->number;
    }
  }
}

std::vector<AttributeNumber> ColumnMap::map_columns(std::vector<AttributeNumber> numbers) const {
  for (AttributeNumber& number : numbers) {
    number = map_column(number);
  }
  return numbers;
}

Index ColumnMap::map_index(Index index) const {
  for (auto* numbers : {&index.columns, &index.expression_columns, &index.included_columns}) {
    *numbers = map_columns(std::move(*numbers));
  }
  std::ranges::sort(index.expression_columns);
  return index;
}

void ColumnMap::convert_row(types::Row& row) const {
  if (types::Row buffer; &map_row(row, buffer) == &buffer) {
    row = std::move(buffer);
  }
}

const types::Row& ColumnMap::copy_row(const types::Row& row, types::Row& buffer) const {
  buffer.assign(target_column_count_, {});
  for (size_t number = 1; number < numbers_.size(); ++number) {
    if (numbers_[number] != 0) {
      buffer[numbers_[number] - 1] = row[number - 1];
    }
  }
  return buffer;
}

}  // namespace walshift::catalog
