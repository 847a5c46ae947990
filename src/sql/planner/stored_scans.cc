#include "sql/planner/stored_scans.h"

#include "runtime/task.h"

namespace walshift::sql {
namespace {

void add_item(const Usage::Path& path, StoredScans& scans) {
  const FromItem* item = std::get<const FromItem*>(path.back());
  const Usage item_usage(*item);
  VariableSet arguments = item_usage.read_variables;
  absl::erase_if(arguments,
                 [&](VariableIndex variable) { return item_usage.defines_variable(variable); });
  if (item_usage.is_correlated(arguments)) {
    return;  // It reads the working table of a recursive query.
  }
  // Queries rely on `(SELECT max(r) FROM (SELECT random() r) s WHERE t.a > 0)` to run for each row.
  const bool runs_with_its_query =
      item->kind == FromKind::kSubquery && item_usage.row_locked_tables.empty();
  // An argument changes only between the runs of the outermost query that does not define it.
  std::vector<const Query*> discarding_queries;
  VariableSet outer_variables;  // The ones that the last of those queries reads.
  bool is_repeated = false;
  for (size_t i = 0; i < path.size(); ++i) {
    runtime::yield_if_due();
    const Usage usage = std::visit([](const auto* node) { return Usage(*node); }, path[i]);
    const auto is_outer = [&](VariableIndex variable) { return !usage.defines_variable(variable); };
    const auto* query = std::get_if<const Query*>(&path[i]);
    if (query == nullptr || (std::none_of(arguments.begin(), arguments.end(), is_outer) &&
                             !(runs_with_its_query && usage.is_correlated()))) {
      is_repeated |= usage.is_correlated(outer_variables);
      continue;
    }
    absl::erase_if(arguments, is_outer);
    discarding_queries.push_back(*query);
    outer_variables = usage.read_variables;
    absl::erase_if(outer_variables, std::not_fn(is_outer));
    is_repeated = false;
  }
  // The remaining arguments come from the item's own FROM clause.
  if (is_repeated && arguments.empty()) {
    scans.items.insert(item);
    for (const Query* query : discarding_queries) {
      scans.discarded_items[query].push_back(item);
    }
  }
}

}  // namespace

StoredScans find_stored_scans(const Usage& usage) {
  StoredScans scans;
  for (const Usage::Path& path : usage.side_effect_paths) {
    add_item(path, scans);
  }
  return scans;
}

}  // namespace walshift::sql
