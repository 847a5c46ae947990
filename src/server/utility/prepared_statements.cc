#include "server/session/session.h"
#include "server/utility/utility.h"
#include "sql/binder/binder.h"
#include "sql/binder/domain_binder.h"
#include "sql/ddl/routine_dependencies.h"
#include "sql/executor/standalone_evaluator.h"
#include "sql/parser/lexer.h"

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
  const sql::BindEnvironment environment = make_bind_environment(session);
  sql::StandaloneExpression bound = bind_default_expression(argument, column, environment);
  sql::ddl::check_routine_schemas(bound, session);
  return sql::StandaloneEvaluator(std::move(bound), session).evaluate_row();
}

// Returns the query of the PREPARE statement `text`. The keyword AS is reserved.
std::string_view get_query_text(std::string_view text) {
  sql::Lexer lexer(text);
  sql::Token token = lexer.read_token();
  for (int depth = 0; token.kind != sql::TokenKind::kEnd && (depth > 0 || !token.is_keyword("as"));
       token = lexer.read_token()) {
    depth += (token.text == "(" ? 1 : 0) - (token.text == ")" ? 1 : 0);
  }
  return {lexer.read_token().text.begin(), text.end()};
}

// Prepares the query from its own text, by which its plan can be shared and saved.
PreparedStatementPtr prepare_query(Session& session, const sql::Statement& statement,
                                   std::span<const Oid> parameter_oids) {
  try {
    // The reservation for `statement` includes temporary memory that is free by now.
    return std::make_shared<PreparedStatement>(
        session,
        session.get_engine()
            .parse_statements(get_query_text(statement.text), [](size_t /*size*/) {})
            .at(0),
        parameter_oids);
  } catch (const Error& error) {
    if (std::ranges::count(error.get_fields(), ErrorField::kPosition,
                           &Error::Fields::value_type::first) != 0) {
      // Throws the error with its position in the client's text.
      prepare_nested_query(session, statement.root, (*statement.root)["query"], parameter_oids);
    }
    throw;
  }
}

// Follows the EXECUTE statements that the statement `name` leads to.
void check_execute_chain(Session& session, std::string name) {
  for (int depth = 1;; ++depth) {
    check_execute_depth(depth);
    const PreparedStatementPtr prepared = session.get_statements().load_statement(name);
    if (prepared->get_plan() || prepared->is_empty()) {
      return;
    }
    const NodePtr root = session.parse_statements(prepared->get_text()).at(0).root;
    if (!root->has_type("ExecuteStmt")) {
      return;
    }
    name = (*root)["name"].get_string();
  }
}

}  // namespace

CursorPtr execute_prepare(Session& session, const sql::Statement& statement) {
  std::vector<Oid> parameter_oids;
  for (const sql::Node& type_name : (*statement.root)["argtypes"]) {
    parameter_oids.push_back(
        sql::resolve_signature_type(type_name, make_bind_environment(session)));
  }
  session.get_statements().unload_statements();
  session.get_statements().add_statement((*statement.root)["name"].get_string(),
                                         prepare_query(session, statement, parameter_oids));
  return make_result("PREPARE");
}

std::optional<ResultColumns> describe_prepared(Session& session, const sql::Node& statement) {
  const PreparedStatementPtr prepared =
      session.get_statements().load_statement(statement["name"].get_string());
  const ResultColumns* columns = prepared->find_result_columns();
  return columns != nullptr ? std::optional(*columns) : std::nullopt;
}

CursorPtr execute_prepared(Session& session, const NodePtr& statement) {
  const std::string& name = (*statement)["name"].get_string();
  check_execute_chain(session, name);
  const PreparedStatementPtr prepared = session.get_statements().load_statement(name);
  const std::vector<types::Type>& parameter_types = prepared->get_parameter_types();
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
  return prepared->is_empty() ? make_result("EXECUTE")
                              : prepared->open_cursor(session, std::move(parameters));
}

CursorPtr execute_deallocate(Session& session, const NodePtr& statement) {
  StatementRegistry& statements = session.get_statements();
  const std::string& name = (*statement)["name"].get_string();
  if (name.empty()) {
    statements.remove_named_statements();
    return make_result("DEALLOCATE ALL");
  }
  statements.check_statement_exists(name);
  statements.remove_statement(name);
  return make_result("DEALLOCATE");
}

}  // namespace walshift::server
