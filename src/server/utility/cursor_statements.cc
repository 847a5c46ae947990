#include "server/session/session.h"
#include "server/utility/utility.h"

namespace walshift::server {
namespace {

// Bits of DeclareCursorStmt.options, from parsenodes.h.
constexpr std::pair<int64_t, std::string_view> kUnsupportedOptions[] = {
    {0x01, "DECLARE BINARY CURSOR"}, {0x02, "DECLARE SCROLL CURSOR"}};
constexpr int64_t kHoldOption = 0x20;

// Yields the next rows of another portal.
class FetchCursor final : public sql::Cursor {
 public:
  FetchCursor(Session& session, PortalPtr portal, int64_t max_row_count)
      : session_(session), portal_(std::move(portal)), max_row_count_(max_row_count) {}

  bool fetch_row() override {
    if (row_count_ == max_row_count_) {
      portal_->detect_end(session_);
      return false;
    }
    row_ = portal_->fetch_row();
    row_count_ += row_ ? 1 : 0;
    return row_.has_value();
  }
  std::span<const types::Value> get_row() const override { return *row_; }
  std::string get_command_tag() const override { return fmt::format("FETCH {}", row_count_); }

 private:
  Session& session_;
  PortalPtr portal_;
  int64_t max_row_count_;
  int64_t row_count_ = 0;
  std::optional<std::span<const types::Value>> row_;
};

}  // namespace

CursorPtr execute_declare(Session& session, const sql::Node& statement, const PortalPtr& query) {
  for (const auto& [bit, construct] : kUnsupportedOptions) {
    if ((statement["options"].get_integer() & bit) != 0) {
      throw_unsupported(construct);
    }
  }
  const bool is_holdable = (statement["options"].get_integer() & kHoldOption) != 0;
  if (is_holdable && statement["query"]["lockingClause"]) {
    throw_unsupported("DECLARE CURSOR WITH HOLD with a locking clause");
  }
  for (const sql::Node& definition : statement["query"]["withClause"]["ctes"]) {
    if (!definition["ctequery"].has_type("SelectStmt")) {
      throw_unsupported("DECLARE CURSOR with a data-modifying statement in WITH");
    }
  }
  if (!is_holdable && !session.get_transaction_block().is_in_block()) {
    throw make_no_block_error("DECLARE CURSOR");
  }
  session.get_statements().add_portal(statement["portalname"].get_string(), query, is_holdable);
  query->start(session, /*is_described=*/false);  // Fixes the cursor's snapshot.
  return make_result("DECLARE CURSOR");
}

std::optional<ResultColumns> describe_fetch(Session& session, const sql::Node& statement) {
  const std::string& name = statement["portalname"].get_string();
  const PreparedStatement& source = session.get_statements().get_portal(name)->get_statement();
  // A portal of a utility statement could be this FETCH itself.
  if (!source.is_select()) {
    throw Error(sql_state::kInvalidCursorState, "cursor \"{}\" is not a SELECT", name);
  }
  return statement["ismove"] ? std::nullopt : std::optional(*source.find_result_columns());
}

CursorPtr execute_fetch(Session& session, const NodePtr& statement) {
  const int64_t max_row_count = (*statement)["howMany"].get_integer();
  PortalPtr portal = session.get_statements().get_portal((*statement)["portalname"].get_string());
  // A count of 0 repeats the current row. Without one, clients use it to get the columns.
  if ((*statement)["direction"].get_string() != "FETCH_FORWARD" ||
      max_row_count < (portal->is_on_row() ? 1 : 0)) {
    throw_unsupported("FETCH or MOVE other than FORWARD with a positive count");
  }
  session.wait_for_lease();
  portal->start(session);
  if (!(*statement)["ismove"]) {
    return std::make_unique<FetchCursor>(session, std::move(portal), max_row_count);
  }
  if (const sql::PlanPtr& plan = portal->get_statement().get_plan();
      plan != nullptr && plan->returns_consumed_changes()) {
    throw Error(sql_state::kFeatureNotSupported,
                "MOVE on a cursor that consumes a replication slot is not supported")
        .with_hint("Fetch the rows, or skip changes with pg_replication_slot_advance.");
  }
  int64_t row_count = 0;
  while (row_count < max_row_count && portal->fetch_row()) {
    ++row_count;
  }
  portal->detect_end(session);
  return make_result(fmt::format("MOVE {}", row_count));
}

CursorPtr execute_close(Session& session, const NodePtr& statement) {
  StatementRegistry& statements = session.get_statements();
  const std::string& name = (*statement)["portalname"].get_string();
  if (name.empty()) {
    statements.close_all_portals();
    return make_result("CLOSE CURSOR ALL");
  }
  statements.get_portal(name);
  statements.close_portal(name);
  return make_result("CLOSE CURSOR");
}

}  // namespace walshift::server
