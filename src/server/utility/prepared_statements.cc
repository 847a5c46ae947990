#include "server/session/session.h"
#include "server/utility/utility.h"
#include "sql/binder/binder.h"
#include "sql/executor/standalone_evaluator.h"

namespace walshift::server {
namespace {

// The result is valid until the session next waits.
sql::BindEnvironment make_bind_environment(Session& session) {
  return {.catalog = *session.get_transaction().get_catalog(),
          .functions = session.get_functions(),
          .search_path = session.get_search_path()};
}

// An argument of EXECUTE follows the rules of a column default: no variables, an assignment cast.
types::Value evaluate_argument(Session& session, const sql::Node& argument, size_t index,
                               types::Type type) {
  const catalog::Column column{.name = fmt::format("${}", index + 1), .type = type};
  return sql::StandaloneEvaluator(
             bind_default_expression(argument, column, make_bind_environment(session)), session)
      .evaluate_row();
}

}  // namespace

CursorPtr execute_prepare(Session& session, const NodePtr& statement) {
  std::vector<Oid> parameter_oids;
  for (const sql::Node& type_name : (*statement)["argtypes"]) {
    parameter_oids.push_back(sql::resolve_type_name(type_name, make_bind_environment(session)).oid);
  }
  session.get_statements().add_statement(
      (*statement)["name"].get_string(),
      prepare_nested_query(session, statement, (*statement)["query"], parameter_oids));
  return make_result("PREPARE");
}

std::optional<ResultColumns> describe_prepared(Session& session, const sql::Node& statement) {
  const ResultColumns* columns =
      session.get_statements().get_statement(statement["name"].get_string())->find_result_columns();
  return columns != nullptr ? std::optional(*columns) : std::nullopt;
}

CursorPtr execute_prepared(Session& session, const NodePtr& statement) {
  const std::string& name = (*statement)["name"].get_string();
  PreparedStatement& prepared = *session.get_statements().get_statement(name);
  const std::vector<types::Type>& parameter_types = prepared.get_parameter_types();
  const sql::Node& arguments = (*statement)["params"];
  if (arguments.size() != parameter_types.size()) {
    throw Error(sql_state::kSyntaxError,
                "wrong number of parameters for prepared statement \"{}\": expected {}, got {}",
                name, parameter_types.size(), arguments.size());
  }
  types::Row parameters;
  for (size_t index = 0; index < arguments.size(); ++index) {
    parameters.push_back(
        evaluate_argument(session, arguments.at(index), index, parameter_types[index]));
  }
  return prepared.open_cursor(session, std::move(parameters));
}

CursorPtr execute_deallocate(Session& session, const NodePtr& statement) {
  StatementRegistry& statements = session.get_statements();
  const std::string& name = (*statement)["name"].get_string();
  if (name.empty()) {
    statements.remove_named_statements();
    return make_result("DEALLOCATE ALL");
  }
  statements.get_statement(name);
  statements.remove_statement(name);
  return make_result("DEALLOCATE");
}

}  // namespace walshift::server
