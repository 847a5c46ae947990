#include "sql/explain/plan_node.h"

#include <fmt/format.h>

#include "sql/parser/options.h"
#include "types/format.h"
#include "types/identifier.h"
#include "types/json.h"

namespace walshift::sql {
namespace {

double convert_to_milliseconds(Duration duration) { return duration / 1.0ms; }

// As in PostgreSQL, times and row counts are averages over the loops.
struct LoopAverages {
  explicit LoopAverages(const OperatorStatistics& statistics)
      : divisor(static_cast<double>(std::max<uint64_t>(statistics.loop_count, 1))),
        startup_milliseconds(convert_to_milliseconds(statistics.startup_time) / divisor),
        total_milliseconds(convert_to_milliseconds(statistics.total_time) / divisor),
        row_count(static_cast<double>(statistics.row_count) / divisor) {}

  double divisor;
  double startup_milliseconds;
  double total_milliseconds;
  double row_count;
};

ExplainOptions get_child_options(const ExplainOptions& options) {
  return options.has_child_statistics ? options : ExplainOptions();
}

// Returns the average over the loops, or 0 if it must not be shown.
double count_removed_rows(const PlanNode& node, const ExplainOptions& options) {
  return options.analyzes && options.has_child_statistics
             ? static_cast<double>(node.removed_row_count) / LoopAverages(node.statistics).divisor
             : 0;
}

std::string format_heading(const PlanNode& node, const ExplainOptions& options) {
  std::string text = node.type;
  if (!node.index_name.empty()) {
    text += " using " + types::quote_identifier(node.index_name);
  }
  if (!node.relation_name.empty()) {
    text += " on " + types::quote_identifier(node.relation_name);
  }
  if (const std::optional<Estimate>& estimate = node.estimate; options.has_costs && estimate) {
    text += fmt::format("  (cost={:.2f}..{:.2f} rows={:.0f})", estimate->startup_cost,
                        estimate->total_cost, std::max(estimate->row_count, 1.0));
  }
  if (!options.analyzes) {
    return text;
  }
  if (node.statistics.loop_count == 0) {
    return text + " (never executed)";
  }
  const LoopAverages averages(node.statistics);
  text += " (actual ";
  if (options.has_timing) {
    text += fmt::format("time={:.3f}..{:.3f} ", averages.startup_milliseconds,
                        averages.total_milliseconds);
  }
  return text +
         fmt::format("rows={:.2f} loops={})", averages.row_count, node.statistics.loop_count);
}

void append_lines(std::vector<types::Row>& lines, const PlanNode& node,
                  const ExplainOptions& options, std::string indentation) {
  const auto append_line = [&](const std::string& text) {
    lines.push_back({types::Value::from_text(indentation + text)});
  };
  if (!node.subplan_name.empty()) {
    append_line(node.subplan_name);
    indentation += "  ";
  }
  const std::string arrow = indentation.empty() ? "" : "->  ";
  append_line(arrow + format_heading(node, options));
  indentation.append(arrow.size() + 2, ' ');
  for (const auto& [name, value] : node.properties) {
    append_line(fmt::format("{}: {}", name, value));
  }
  if (const double count = count_removed_rows(node, options); count > 0) {
    append_line(fmt::format("Rows Removed by Filter: {:.0f}", count));
  }
  for (const PlanNode& child : node.children) {
    append_lines(lines, child, get_child_options(options), indentation);
  }
}

void append_json(std::string& output, const PlanNode& node, const ExplainOptions& options) {
  const auto append_member = [&](std::string_view name, std::string_view value) {
    if (!value.empty()) {
      output += fmt::format("{}\"{}\": ", output.ends_with('{') ? "" : ", ", name);
      types::append_json_string(output, value);
    }
  };
  output += '{';
  append_member("Node Type", node.type);
  append_member("Subplan Name", node.subplan_name);
  append_member("Relation Name", node.relation_name);
  append_member("Index Name", node.index_name);
  for (const auto& [name, value] : node.properties) {
    append_member(name, value);
  }
  if (const std::optional<Estimate>& estimate = node.estimate; options.has_costs && estimate) {
    output += fmt::format(R"(, "Startup Cost": {:.2f}, "Total Cost": {:.2f}, "Plan Rows": {:.0f})",
                          estimate->startup_cost, estimate->total_cost,
                          std::max(estimate->row_count, 1.0));
  }
  const LoopAverages averages(node.statistics);
  if (options.has_timing) {
    output += fmt::format(R"(, "Actual Startup Time": {:.3f}, "Actual Total Time": {:.3f})",
                          averages.startup_milliseconds, averages.total_milliseconds);
  }
  if (options.analyzes) {
    output += fmt::format(R"(, "Actual Rows": {:.2f}, "Actual Loops": {})", averages.row_count,
                          node.statistics.loop_count);
  }
  if (const double count = count_removed_rows(node, options); count > 0) {
    output += fmt::format(R"(, "Rows Removed by Filter": {:.2f})", count);
  }
  const char* separator = R"(, "Plans": [)";
  for (const PlanNode& child : node.children) {
    output += std::exchange(separator, ", ");
    append_json(output, child, get_child_options(options));
  }
  output += node.children.empty() ? "}" : "]}";
}

}  // namespace

std::optional<ExplainOptions> parse_explain_options(const Node& statement) {
  if (!statement.has_type("ExplainStmt")) {
    return std::nullopt;
  }
  ExplainOptions options{.has_costs = true};
  std::optional<bool> has_timing;
  std::optional<bool> has_summary;
  for (const Node& option : statement["options"]) {
    const std::string& name = option["defname"].get_string();
    if (name == "format") {
      const std::string& format = option["arg"].get_string();
      options.is_json = format == "json";
      if (!options.is_json && format != "text") {
        throw_unsupported(fmt::format("EXPLAIN format \"{}\"", format));
      }
    } else if (name == "analyze") {
      options.analyzes = read_boolean_option(name, option["arg"]);
    } else if (name == "timing") {
      has_timing = read_boolean_option(name, option["arg"]);
    } else if (name == "summary") {
      has_summary = read_boolean_option(name, option["arg"]);
    } else if (name == "costs") {
      options.has_costs = read_boolean_option(name, option["arg"]);
    } else if (name != "verbose" && name != "buffers" && name != "settings" && name != "wal" &&
               name != "memory" && name != "generic_plan" && name != "serialize") {
      throw Error(sql_state::kSyntaxError, "unrecognized EXPLAIN option \"{}\"", name);
    } else if (read_boolean_option(name, option["arg"])) {
      throw_unsupported(fmt::format("EXPLAIN option \"{}\"", name));
    }
  }
  options.has_timing = has_timing.value_or(options.analyzes);
  options.has_summary = has_summary.value_or(options.analyzes);
  if (options.has_timing && !options.analyzes) {
    throw Error(sql_state::kInvalidParameterValue, "EXPLAIN option TIMING requires ANALYZE");
  }
  if (options.has_summary && !options.analyzes) {
    throw_unsupported("EXPLAIN option SUMMARY without ANALYZE");
  }
  return options;
}

void PlanNode::add_property(std::string name, std::string value) {
  if (!value.empty()) {
    properties.emplace_back(std::move(name), std::move(value));
  }
}

std::vector<types::Row> format_plan(const PlanNode& root, const ExplainOptions& options,
                                    Duration execution_time) {
  const double milliseconds = convert_to_milliseconds(execution_time);
  if (options.is_json) {
    std::string json = R"([{"Plan": )";
    append_json(json, root, options);
    if (options.has_summary) {
      json += fmt::format(R"(, "Execution Time": {:.3f})", milliseconds);
    }
    return {{types::Value::from_text(json + "}]")}};
  }
  std::vector<types::Row> lines;
  append_lines(lines, root, options, "");
  if (options.has_summary) {
    lines.push_back(
        {types::Value::from_text(fmt::format("Execution Time: {:.3f} ms", milliseconds))});
  }
  return lines;
}

}  // namespace walshift::sql
