#include "sql/ddl/syntax.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_join.h>

#include "common/error.h"
#include "sql/parser/unread_fields.h"

namespace walshift::sql::ddl {

QualifiedName read_range_variable(const Node& range_variable) {
  return {range_variable["catalogname"].get_string(), range_variable["schemaname"].get_string(),
          range_variable["relname"].get_string()};
}

QualifiedName make_qualified_name(std::vector<std::string> parts) {
  if (parts.size() > 3) {
    throw Error(sql_state::kSyntaxError, "improper relation name (too many dotted names): {}",
                absl::StrJoin(parts, "."));
  }
  parts.insert(parts.begin(), 3 - parts.size(), "");
  return {parts[0], parts[1], parts[2]};
}

void reject_fields(const Node& node,
                   std::initializer_list<std::pair<std::string_view, std::string_view>> fields) {
  for (const auto& [field_name, construct] : fields) {
    if (node[field_name]) {
      throw_unsupported(construct);
    }
  }
}

void require_permanent_relation(const Node& range_variable) {
  const std::string& persistence = range_variable["relpersistence"].get_string();
  if (persistence != "p") {
    throw_unsupported(persistence == "u" ? "UNLOGGED" : "TEMPORARY");
  }
}

void check_storage_parameters(const Node& options) {
  constexpr std::string_view kTuningParameters[] = {"deduplicate_items",
                                                    "fastupdate",
                                                    "fillfactor",
                                                    "gin_pending_list_limit",
                                                    "log_autovacuum_min_duration",
                                                    "parallel_workers",
                                                    "toast_tuple_target"};
  mark_fields_read(options);
  for (const Node& option : options) {
    const std::string& name = option["defname"].get_string();
    if (!absl::c_linear_search(kTuningParameters, name) && !name.starts_with("autovacuum_") &&
        !name.starts_with("vacuum_")) {
      throw_unsupported(fmt::format("storage parameter \"{}\"", name));
    }
  }
}

}  // namespace walshift::sql::ddl
