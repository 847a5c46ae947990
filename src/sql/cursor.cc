#include "sql/cursor.h"

#include <algorithm>
#include <tuple>

#include "common/error.h"

namespace walshift::sql {

void check_same_columns(const std::vector<ResultColumn>* current_columns,
                        const std::vector<ResultColumn>* described_columns) {
  const auto get_key = [](const ResultColumn& column) {
    return std::tie(column.name, column.type);
  };
  const bool are_same =
      current_columns != nullptr && described_columns != nullptr
          ? std::ranges::equal(*current_columns, *described_columns, {}, get_key, get_key)
          : current_columns == described_columns;
  if (!are_same) {
    throw_changed_columns();
  }
}

void throw_changed_columns() {
  // asyncpg and pgjdbc prepare the statement again only if PostgreSQL's routine is named.
  throw Error(sql_state::kFeatureNotSupported, "cached plan must not change result type")
      .with_field(ErrorField::kRoutine, "RevalidateCachedQuery");
}

}  // namespace walshift::sql
