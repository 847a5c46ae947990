#include <map>

#include "runtime/task.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/query_binder.h"
#include "types/compare.h"

namespace walshift::sql {
namespace {

// WindowDef.frameOptions in PostgreSQL's parsenodes.h. Each flag for the frame end is the one for
// the frame start, shifted left by one bit.
constexpr int64_t kFrameIsExplicit = 0x1;
constexpr int64_t kFrameRows = 0x4;
constexpr int64_t kFrameGroups = 0x8;
constexpr int64_t kFrameStartCurrentRow = 0x200;
constexpr int64_t kFrameStartPreceding = 0x800;
constexpr int64_t kFrameStartFollowing = 0x2000;
constexpr int64_t kFrameExclusion = 0x38000;

// Functions that are not implemented map to nullopt.
const std::map<std::string_view, std::optional<WindowFunction>> kWindowFunctions{
    {"cume_dist", WindowFunction::kCumulativeDistribution},
    {"dense_rank", WindowFunction::kDenseRank},
    {"first_value", WindowFunction::kFirstValue},
    {"lag", WindowFunction::kLag},
    {"last_value", WindowFunction::kLastValue},
    {"lead", WindowFunction::kLead},
    {"nth_value", std::nullopt},
    {"ntile", WindowFunction::kTile},
    {"percent_rank", WindowFunction::kPercentRank},
    {"rank", WindowFunction::kRank},
    {"row_number", WindowFunction::kRowNumber},
};

// Searches the WINDOW clause up to `referrer`, which rules out cycles.
const Node& get_named_window(const std::string& name, const Node& referrer, const Scope& scope) {
  const Node* match = nullptr;
  for (const Node& definition : (*scope.select)["windowClause"]) {
    runtime::yield_if_due();
    if (&definition == &referrer) {
      break;
    }
    if (definition["name"].get_string() == name && std::exchange(match, &definition) != nullptr) {
      throw Error(sql_state::kWindowingError, "window \"{}\" is already defined", name);
    }
  }
  if (match == nullptr) {
    throw Error(sql_state::kUndefinedObject, "window \"{}\" does not exist", name);
  }
  return *match;
}

FrameBound bind_frame_bound(int64_t options, const Node& offset, Scope& scope) {
  return {(options & kFrameStartCurrentRow)  ? FrameBoundKind::kCurrentRow
          : (options & kFrameStartPreceding) ? FrameBoundKind::kPreceding
          : (options & kFrameStartFollowing) ? FrameBoundKind::kFollowing
                                             : FrameBoundKind::kUnbounded,
          bind_row_count(offset, "ROWS", scope)};
}

void bind_frame(const Node& definition, WindowCall& call, Scope& scope) {
  const int64_t options = definition["frameOptions"].get_integer();
  call.is_rows_mode = options & kFrameRows;
  if (options & (kFrameGroups | kFrameExclusion)) {
    throw_unsupported("a window frame with GROUPS or EXCLUDE");
  }
  if (!call.is_rows_mode && (definition["startOffset"] || definition["endOffset"])) {
    throw_unsupported("a RANGE window frame with an offset");
  }
  call.frame_start = bind_frame_bound(options, definition["startOffset"], scope);
  call.frame_end = bind_frame_bound(options >> 1, definition["endOffset"], scope);
}

// Binds the clauses of `definition` and of the windows that it extends.
void bind_window_clauses(const Node& definition, WindowCall& call, Scope& scope) {
  const Node* window = &definition;
  const ScopedValue rebinding(scope.state.is_rebinding, scope.state.is_rebinding);
  while (true) {
    // Nested subqueries that each use a named window twice grow exponentially.
    if ((*window)["name"] && !scope.bound_windows.insert(window).second) {
      scope.state.is_rebinding = true;
    }
    if (window == &definition) {
      bind_frame(*window, call, scope);
    }
    for (const Node& expression : (*window)["partitionClause"]) {
      call.partition_by.push_back(bind_typed_expression(expression, scope));
      types::check_comparable_type(call.partition_by.back().type.oid);
    }
    for (const Node& sort_by : (*window)["orderClause"]) {
      call.order_by.push_back(bind_sort_direction(sort_by));
      call.order_by.back().expression = bind_typed_expression(sort_by["node"], scope);
      types::check_comparable_type(call.order_by.back().expression.type.oid);
    }
    const std::string& base_name = (*window)["refname"].get_string();
    if (base_name.empty()) {
      return;
    }
    window = &get_named_window(base_name, *window, scope);
    if (!call.partition_by.empty() || (!call.order_by.empty() && (*window)["orderClause"]) ||
        ((*window)["frameOptions"].get_integer() & kFrameIsExplicit)) {
      throw Error(sql_state::kWindowingError,
                  "cannot override the PARTITION BY, ORDER BY or frame clause of window \"{}\"",
                  base_name);
    }
  }
}

}  // namespace

bool is_window_function(std::string_view name) { return kWindowFunctions.contains(name); }

WindowCall resolve_window_function(std::string_view name, std::vector<Expression> arguments,
                                   Scope& scope) {
  const std::optional<WindowFunction> function = kWindowFunctions.at(name);
  if (!function) {
    throw_unsupported(fmt::format("window function {}", name));
  }
  const bool has_offset = function == WindowFunction::kLag || function == WindowFunction::kLead;
  const bool has_value = has_offset || function == WindowFunction::kFirstValue ||
                         function == WindowFunction::kLastValue;
  const size_t minimum_count = has_value || function == WindowFunction::kTile ? 1 : 0;
  if (arguments.size() < minimum_count || arguments.size() > (has_offset ? 3 : minimum_count)) {
    throw Error(sql_state::kUndefinedFunction, "function {} does not take {} arguments", name,
                arguments.size());
  }
  if (function == WindowFunction::kTile) {
    coerce_argument(arguments[0], types::kInt4, name, scope);
    return {*function, {ExpressionKind::kCall, types::kInt4, std::move(arguments)}};
  }
  if (has_offset) {
    if (arguments.size() == 1) {
      arguments.push_back(make_integer(1));
    }
    arguments.resize(3, make_constant(types::kUnknown));
    coerce_argument(arguments[1], types::kInt4, name, scope);
    coerce_to_common_type(std::array{&arguments[0], &arguments[2]}, name, scope);
  } else if (has_value) {
    coerce_unknown_to_text(arguments[0], scope);
  }
  const bool is_fraction = function == WindowFunction::kPercentRank ||
                           function == WindowFunction::kCumulativeDistribution;
  const Oid type = has_value ? arguments[0].type.oid : is_fraction ? types::kFloat8 : types::kInt8;
  return {*function, {ExpressionKind::kCall, type, std::move(arguments)}};
}

void bind_window_definition(const Node& definition, WindowCall& call, Scope& scope) {
  const Node& name = definition["name"];
  bind_window_clauses(name ? get_named_window(name.get_string(), definition, scope) : definition,
                      call, scope);
}

void check_window_clause(const Node& definitions, Scope& scope) {
  const ScopedValue clause(scope.clause, {.name = "window definitions", .allows_aggregates = true});
  for (const Node& definition : definitions) {
    if (WindowCall unused_call; !scope.bound_windows.contains(&definition)) {
      bind_window_clauses(definition, unused_call, scope);
    }
  }
}

}  // namespace walshift::sql
