#include "sql/plpgsql/parser.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>

#include <map>

#include "sql/binder/scope.h"
#include "sql/nested/invocation.h"
#include "sql/parser/parser.h"
#include "sql/plpgsql/conditions.h"
#include "sql/plpgsql/declarations.h"
#include "sql/plpgsql/name_scopes.h"
#include "types/input_memory.h"

namespace walshift::sql::plpgsql {
namespace {

constexpr size_t kMaxStatementDepth = 100;

constexpr std::string_view kRaiseOptions[] = {
    "errcode", "message", "detail", "hint", "column", "table", "constraint", "datatype", "schema"};
constexpr std::string_view kCurrentItems[] = {"row_count", "pg_context", "pg_routine_oid"};
constexpr std::string_view kStackedItems[] = {
    "returned_sqlstate", "message_text",        "column_name", "constraint_name",
    "pg_datatype_name",  "table_name",          "schema_name", "pg_exception_detail",
    "pg_exception_hint", "pg_exception_context"};

Variable make_variable(std::string name, types::Type type, bool is_constant = false) {
  return {.name = std::move(name), .type = {.built_in_type = type}, .is_constant = is_constant};
}

std::vector<std::string> split_message_format(std::string_view format) {
  std::vector<std::string> parts(1);
  for (; !format.empty(); format.remove_prefix(1)) {
    if (format.starts_with("%%")) {
      format.remove_prefix(1);
      parts.back() += '%';
    } else if (format[0] == '%') {
      parts.emplace_back();
    } else {
      parts.back() += format[0];
    }
  }
  return parts;
}

class Parser {
 public:
  Parser(const catalog::Routine& routine, Program& program)
      : routine_(routine), program_(program), tokens_(routine.body), scopes_(program) {}

  void parse_body() {
    scopes_.open_scope(routine_.name, /*is_loop=*/false);
    for (uint32_t number = 0; const catalog::RoutineParameter& parameter : routine_.parameters) {
      scopes_.declare_variable({parameter.name}, ++number);
    }
    if (routine_.result_type_oid == types::kTrigger) {
      for (const std::string_view name : kTriggerVariableNames) {
        scopes_.declare_variable({std::string(name)});
      }
    }
    // An argument of this name is reachable only through $n.
    const bool has_found_argument =
        std::ranges::count(routine_.parameters, "found", &catalog::RoutineParameter::name) > 0;
    if (has_found_argument) {
      scopes_.open_scope(routine_.name, /*is_loop=*/false);
    }
    program_.found_slot = scopes_.declare_variable(make_variable("found", types::kBool));
    while (tokens_.accept_word("#")) {
      parse_compiler_option();
    }
    const std::string label = parse_label();
    program_.body = {tokens_.get_line_number(), "statement block", parse_block(label)};
    tokens_.accept_word(";");
    if (tokens_.peek_token().kind != TokenKind::kEnd) {
      tokens_.throw_syntax_error();
    }
  }

  uint32_t get_line_number() { return tokens_.get_line_number(); }

 private:
  using Action = decltype(Statement::action);

  void parse_compiler_option() {
    static const std::map<std::string, NameConflict> kConflicts = {
        {"error", NameConflict::kError},
        {"use_variable", NameConflict::kUseVariable},
        {"use_column", NameConflict::kUseColumn}};
    if (!tokens_.accept_word("variable_conflict")) {
      throw_unsupported("the compiler option #" + tokens_.require_identifier());
    }
    const auto entry = kConflicts.find(read_identifier(tokens_.peek_token()).value_or(""));
    if (entry == kConflicts.end()) {
      tokens_.throw_syntax_error();
    }
    tokens_.read_token();
    scopes_.set_conflict(entry->second);
  }

  std::string parse_label() {
    std::string label;
    if (tokens_.accept_word("<<")) {
      label = tokens_.require_identifier();
      tokens_.require_word(">>");
    }
    return label;
  }

  void parse_end_label(const std::string& label) {
    if (const auto end_label = read_identifier(tokens_.peek_token())) {
      if (end_label != label) {
        tokens_.throw_syntax_error("the end label differs from the label of its block");
      }
      tokens_.read_token();
    }
  }

  SqlFragment parse_expression_until(TokenReader::Words terminators = {}) {
    return scopes_.make_expression(tokens_.read_until(terminators), tokens_);
  }

  // Reads expressions with commas between them, until one of `terminators`, which include a comma.
  std::vector<SqlFragment> parse_expression_list(TokenReader::Words terminators) {
    std::vector<SqlFragment> expressions;
    do {
      expressions.push_back(parse_expression_until(terminators));
    } while (tokens_.accept_word(","));
    return expressions;
  }

  // Blocks

  SqlState parse_sql_state() {
    const std::string text = tokens_.require_string();
    if (!is_valid_sql_state(text)) {
      throw Error(sql_state::kSyntaxError, "invalid SQLSTATE code \"{}\"", text);
    }
    return intern_sql_state(text);
  }

  Handler parse_handler() {
    Handler handler;
    do {
      if (tokens_.accept_word("sqlstate")) {
        handler.conditions.push_back(parse_sql_state());
      } else if (tokens_.accept_word("others")) {
        handler.matches_others = true;
      } else {
        absl::c_copy(resolve_condition(tokens_.require_identifier()),
                     std::back_inserter(handler.conditions));
      }
    } while (tokens_.accept_word("or"));
    tokens_.require_word("then");
    handler.body = parse_statements();
    return handler;
  }

  Block parse_block(const std::string& label) {
    Block block{scopes_.open_scope(label, /*is_loop=*/false)};
    if (tokens_.accept_word("declare")) {
      while (!tokens_.is_at("begin")) {
        if (!tokens_.accept_word("declare")) {
          parse_declaration(tokens_, scopes_, block);
        }
      }
    }
    tokens_.require_word("begin");
    block.body = parse_statements();
    if (tokens_.accept_word("exception")) {
      scopes_.open_scope("", /*is_loop=*/false);
      block.sql_state_slot =
          scopes_.declare_variable(make_variable("sqlstate", types::kText, true));
      scopes_.declare_variable(make_variable("sqlerrm", types::kText, true));
      tokens_.require_word("when");
      do {
        block.handlers.push_back(parse_handler());
      } while (tokens_.accept_word("when"));
      scopes_.close_scope();
    }
    tokens_.require_word("end");
    parse_end_label(label);
    scopes_.close_scope();
    return block;
  }

  Statements parse_statements() {
    if (depth_ == kMaxStatementDepth) {
      throw Error(sql_state::kStatementTooComplex, "statements are nested more than {} levels deep",
                  kMaxStatementDepth);
    }
    const ScopedValue depth(depth_, depth_ + 1);
    Statements statements;
    while (!tokens_.is_at_any({"end", "else", "elsif", "elseif", "when", "exception"})) {
      if (!tokens_.accept_word("null")) {
        parse_statement(statements.emplace_back());
      }
      tokens_.require_word(";");
    }
    return statements;
  }

  void parse_statement(Statement& statement) {
    static const std::map<std::string, std::pair<std::string_view, void (Parser::*)(Action&)>>
        kParsers = {{"assert", {"ASSERT", &Parser::parse_assert}},
                    {"case", {"CASE", &Parser::parse_case}},
                    {"close", {"CLOSE", &Parser::parse_close}},
                    {"continue", {"CONTINUE", &Parser::parse_exit}},
                    {"execute", {"EXECUTE", &Parser::parse_execute}},
                    {"exit", {"EXIT", &Parser::parse_exit}},
                    {"fetch", {"FETCH", &Parser::parse_fetch}},
                    {"get", {"GET DIAGNOSTICS", &Parser::parse_get_diagnostics}},
                    {"if", {"IF", &Parser::parse_if}},
                    {"move", {"MOVE", &Parser::parse_fetch}},
                    {"open", {"OPEN", &Parser::parse_open}},
                    {"perform", {"PERFORM", &Parser::parse_perform}},
                    {"raise", {"RAISE", &Parser::parse_raise}},
                    {"return", {"RETURN", &Parser::parse_return}}};
    const std::string label = parse_label();
    statement.line_number = tokens_.get_line_number();
    const auto entry = tokens_.peek_token().kind == TokenKind::kWord
                           ? kParsers.find(*read_identifier(tokens_.peek_token()))
                           : kParsers.end();
    if (tokens_.is_at_any({"declare", "begin"})) {
      statement.name = "statement block";
      statement.action = parse_block(label);
    } else if (tokens_.is_at_any({"loop", "while", "for", "foreach"})) {
      statement.name = "LOOP";
      parse_loop(label, statement.action.emplace<Loop>());
    } else if (!label.empty()) {
      tokens_.throw_syntax_error();
    } else if (is_at_assignment()) {
      statement.name = "assignment";
      parse_assignment(statement.action);
    } else if (entry != kParsers.end()) {
      statement.name = entry->second.first;
      (this->*entry->second.second)(statement.action);
    } else {
      statement.name = "SQL statement";
      parse_sql_statement(statement.action);
    }
  }

  // Assignments

  bool is_at_assignment() const {
    const TokenKind kind = tokens_.peek_token().kind;
    return (kind == TokenKind::kWord || kind == TokenKind::kQuotedIdentifier ||
            kind == TokenKind::kParameter) &&
           (tokens_.is_at(":=", 1) || tokens_.is_at("=", 1) || tokens_.is_at("[", 1) ||
            (tokens_.is_at(".", 1) && read_identifier(tokens_.peek_token(2))));
  }

  Slot require_variable() {
    const std::optional<Slot> slot = scopes_.read_variable(tokens_);
    if (!slot) {
      throw Error(sql_state::kSyntaxError, "\"{}\" is not a known variable",
                  tokens_.peek_token().text);
    }
    return *slot;
  }

  Target parse_target() {
    Target target{require_variable()};
    const Variable& variable = program_.variables[target.slot];
    if (variable.is_cursor) {
      throw_unsupported(fmt::format("assignment to cursor \"{}\"", variable.name));
    }
    if (variable.is_constant) {
      constexpr SqlState kErrorInAssignment = "22005";
      throw Error(kErrorInAssignment, "variable \"{}\" is declared CONSTANT", variable.name);
    }
    if (tokens_.accept_word(".")) {
      target.field_name = tokens_.require_identifier();
    }
    return target;
  }

  Targets parse_targets() {
    Targets targets;
    do {
      targets.push_back(parse_target());
    } while (tokens_.accept_word(","));
    return targets;
  }

  void parse_assignment(Action& action) {
    Target target = parse_target();
    if (tokens_.accept_word("[")) {
      target.subscript = parse_expression_until({"]", ":"});
      if (tokens_.accept_word(":")) {
        throw_unsupported("assignment to an array slice");
      }
      tokens_.require_word("]");
    }
    if (tokens_.is_at_any({"[", "."})) {
      throw_unsupported("assignment to a nested field or element");
    }
    if (!tokens_.accept_assignment_operator()) {
      tokens_.throw_syntax_error();
    }
    action = Assignment{std::move(target), parse_expression_until()};
  }

  // Conditions and loops

  void parse_if(Action& action) {
    auto& conditional = action.emplace<Conditional>();
    tokens_.read_token();
    do {
      SqlFragment condition = parse_expression_until({"then"});
      tokens_.require_word("then");
      conditional.branches.push_back({std::move(condition), parse_statements()});
    } while (tokens_.accept_word("elsif") || tokens_.accept_word("elseif"));
    conditional.else_body = tokens_.accept_word("else") ? parse_statements() : Statements();
    tokens_.require_word("end");
    tokens_.require_word("if");
  }

  void parse_case(Action& action) {
    auto& conditional = action.emplace<Conditional>();
    tokens_.read_token();
    scopes_.open_scope("", /*is_loop=*/false);
    if (!tokens_.is_at("when")) {
      SqlFragment operand = parse_expression_until({"when"});
      conditional.operand = {
          {scopes_.declare_variable(make_variable("CASE operand", types::kUnknown))},
          std::move(operand)};
    }
    tokens_.require_word("when");
    do {
      const std::string_view text = tokens_.read_until({"then"});
      SqlFragment condition = scopes_.make_expression(
          conditional.operand ? fmt::format("\"CASE operand\" IN ({})", text) : std::string(text),
          tokens_);
      tokens_.require_word("then");
      conditional.branches.push_back({std::move(condition), parse_statements()});
    } while (tokens_.accept_word("when"));
    if (tokens_.accept_word("else")) {
      conditional.else_body = parse_statements();
    }
    scopes_.close_scope();
    tokens_.require_word("end");
    tokens_.require_word("case");
  }

  // Reads a statement, or EXECUTE with its USING clause, until `terminator`.
  Query parse_query(std::string_view terminator) {
    if (!tokens_.accept_word("execute")) {
      return {scopes_.make_statement(std::string(tokens_.read_until({terminator})))};
    }
    Query query{parse_expression_until({terminator, "using"}), /*is_dynamic=*/true};
    if (tokens_.accept_word("using")) {
      query.arguments = parse_expression_list({terminator, ","});
    }
    return query;
  }

  void parse_integer_range(std::string name, Loop& loop) {
    const bool is_reverse = tokens_.accept_word("reverse");
    SqlFragment first = parse_expression_until({".."});
    tokens_.require_word("..");
    IntegerRange range{.first = std::move(first),
                       .last = parse_expression_until({"by", "loop"}),
                       .is_reverse = is_reverse};
    if (tokens_.accept_word("by")) {
      range.step = parse_expression_until({"loop"});
    }
    range.slot = scopes_.declare_variable(make_variable(std::move(name), types::kInt4));
    loop.source = std::move(range);
  }

  // An integer loop and a cursor loop declare their variable, so the source is recognized first.
  void parse_for_source(Loop& loop) {
    const size_t target_position = tokens_.get_position();
    tokens_.read_until({"in"});
    tokens_.require_word("in");
    const size_t source_position = tokens_.get_position();
    const std::optional<Slot> variable = scopes_.read_variable(tokens_);
    const bool is_cursor = variable && program_.variables[*variable].is_cursor;
    tokens_.read_until({"..", "loop"});
    const bool is_range = tokens_.is_at("..");
    tokens_.set_position(target_position);
    if (!is_cursor && !is_range) {
      Targets targets = parse_targets();
      tokens_.require_word("in");
      loop.source = QueryRows{std::move(targets), parse_query("loop")};
      return;
    }
    std::string name = tokens_.require_identifier();
    tokens_.require_word("in");
    tokens_.set_position(source_position);
    if (!is_cursor) {
      return parse_integer_range(std::move(name), loop);
    }
    Open open = parse_bound_cursor(parse_cursor());
    const Slot slot = scopes_.declare_variable(make_variable(std::move(name), types::kRecord));
    loop.source = QueryRows{{{slot}}, std::move(open)};
  }

  [[gnu::noinline]] void parse_loop_source(Loop& loop) {
    if (tokens_.accept_word("while")) {
      loop.source = WhileCondition{parse_expression_until({"loop"})};
    } else if (tokens_.accept_word("for")) {
      parse_for_source(loop);
    } else if (tokens_.accept_word("foreach")) {
      Targets targets = parse_targets();
      if (tokens_.is_at("slice")) {
        throw_unsupported("FOREACH ... SLICE");
      }
      tokens_.require_word("in");
      tokens_.require_word("array");
      loop.source = ArrayElements{std::move(targets), parse_expression_until({"loop"})};
    }
  }

  void parse_loop(const std::string& label, Loop& loop) {
    loop.label = scopes_.open_scope(label, /*is_loop=*/true);
    parse_loop_source(loop);
    tokens_.require_word("loop");
    loop.body = parse_statements();
    tokens_.require_word("end");
    tokens_.require_word("loop");
    parse_end_label(label);
    scopes_.close_scope();
  }

  void parse_exit(Action& action) {
    Exit exit{.is_continue = tokens_.read_token().is_keyword("continue")};
    exit.label = scopes_.resolve_exit_label(
        tokens_.is_at_any({"when", ";"}) ? "" : tokens_.require_identifier(), exit.is_continue);
    if (tokens_.accept_word("when")) {
      exit.condition = parse_expression_until();
    }
    action = std::move(exit);
  }

  // Results and messages

  void parse_return(Action& action) {
    tokens_.read_token();
    const auto require = [](bool condition, std::string_view message) {
      if (!condition) {
        throw Error(sql_state::kDatatypeMismatch, "{}", message);
      }
    };
    if (tokens_.accept_word("query")) {
      require(routine_.returns_set, "cannot use RETURN QUERY in a non-SETOF function");
      action = ReturnQuery{parse_query(";")};
      return;
    }
    Return result{.is_next = tokens_.accept_word("next")};
    require(!result.is_next || routine_.returns_set,
            "cannot use RETURN NEXT in a non-SETOF function");
    const bool has_outputs =
        std::ranges::any_of(routine_.parameters, &catalog::RoutineParameter::is_output);
    if (has_outputs ||
        (!result.is_next && (routine_.returns_set || routine_.result_type_oid == types::kVoid))) {
      require(tokens_.is_at(";"),
              "RETURN cannot have a parameter in a function that has OUT parameters, or that "
              "returns a set or void");
    } else {
      result.value = parse_expression_until();
    }
    action = std::move(result);
  }

  void parse_raise_subject(Raise& raise) {
    if (tokens_.peek_token().kind == TokenKind::kString) {
      raise.message_parts = split_message_format(tokens_.require_string());
      if (tokens_.accept_word(",")) {
        raise.arguments = parse_expression_list({",", "using"});
      }
      if (raise.arguments.size() + 1 != raise.message_parts.size()) {
        throw Error(sql_state::kSyntaxError, "too {} parameters specified for RAISE",
                    raise.arguments.size() < raise.message_parts.size() ? "few" : "many");
      }
    } else if (tokens_.accept_word("sqlstate")) {
      raise.condition_name = raise.state.emplace(parse_sql_state());
    } else if (!tokens_.is_at("using")) {
      raise.condition_name = tokens_.require_identifier();
      raise.state = resolve_condition(raise.condition_name).front();
    }
  }

  void parse_raise(Action& action) {
    static const std::map<std::string_view, NoticeSeverity> kSeverities = {
        {"debug", NoticeSeverity::kDebug},
        {"log", NoticeSeverity::kLog},
        {"info", NoticeSeverity::kInfo},
        {"notice", NoticeSeverity::kNotice},
        {"warning", NoticeSeverity::kWarning}};
    auto& raise = action.emplace<Raise>();
    tokens_.read_token();
    raise.is_reraise = tokens_.is_at(";");
    if (raise.is_reraise) {
      return;
    }
    for (const auto& [keyword, severity] : kSeverities) {
      if (!raise.severity && tokens_.accept_word(keyword)) {
        raise.severity = severity;
      }
    }
    if (!raise.severity) {
      tokens_.accept_word("exception");
    }
    parse_raise_subject(raise);
    for (bool has_option = tokens_.accept_word("using"); has_option;
         has_option = tokens_.accept_word(",")) {
      std::string name = tokens_.require_identifier();
      if (!absl::c_linear_search(kRaiseOptions, name) || !tokens_.accept_assignment_operator()) {
        tokens_.throw_syntax_error("unrecognized RAISE statement option");
      }
      raise.options.push_back({std::move(name), parse_expression_until({","})});
    }
  }

  void parse_assert(Action& action) {
    tokens_.read_token();
    Assert assertion{parse_expression_until({","})};
    if (tokens_.accept_word(",")) {
      assertion.message = parse_expression_until();
    }
    action = std::move(assertion);
  }

  void parse_get_diagnostics(Action& action) {
    auto& diagnostics = action.emplace<GetDiagnostics>();
    tokens_.read_token();
    diagnostics.is_stacked = !tokens_.accept_word("current") && tokens_.accept_word("stacked");
    tokens_.require_word("diagnostics");
    do {
      Target target = parse_target();
      if (!tokens_.accept_assignment_operator()) {
        tokens_.throw_syntax_error();
      }
      std::string item = tokens_.require_identifier();
      if (!(diagnostics.is_stacked ? absl::c_linear_search(kStackedItems, item)
                                   : absl::c_linear_search(kCurrentItems, item))) {
        throw Error(sql_state::kSyntaxError,
                    "diagnostics item {} is not allowed in GET {} DIAGNOSTICS",
                    absl::AsciiStrToUpper(item), diagnostics.is_stacked ? "STACKED" : "CURRENT");
      }
      diagnostics.items.emplace_back(std::move(target), std::move(item));
    } while (tokens_.accept_word(","));
  }

  // SQL statements

  void parse_into(Execute& execute) {
    if (!execute.targets.empty()) {
      tokens_.throw_syntax_error("INTO specified more than once");
    }
    tokens_.require_word("into");
    execute.is_strict = tokens_.accept_word("strict");
    execute.targets = parse_targets();
  }

  void parse_sql_statement(Action& action) {
    if (tokens_.is_at_any({"commit", "rollback"})) {
      throw_unsupported("COMMIT or ROLLBACK inside a function or DO block");
    }
    auto& execute = action.emplace<Execute>();
    std::string text;
    size_t first_position = tokens_.get_position();
    // The body of a CREATE RULE has semicolons in parentheses.
    size_t bracket_depth = 0;
    for (bool follows_name_prefix = false; !tokens_.is_at(";") || bracket_depth > 0;) {
      if (tokens_.is_at("into") && !follows_name_prefix) {
        text.append(tokens_.get_text_since(first_position)).append(" ");
        parse_into(execute);
        first_position = tokens_.get_position();
        continue;
      }
      if (tokens_.is_at("begin") && tokens_.is_at("atomic", 1)) {
        throw_unsupported("BEGIN ATOMIC");
      }
      bracket_depth += tokens_.is_at("(") ? 1 : tokens_.is_at(")") && bracket_depth > 0 ? -1 : 0;
      follows_name_prefix = tokens_.is_at_any({"insert", "merge"});
      tokens_.read_token();
    }
    execute.query.fragment =
        scopes_.make_statement(text.append(tokens_.get_text_since(first_position)));
  }

  void parse_perform(Action& action) {
    tokens_.read_token();
    action = Execute{.query = {parse_expression_until()}, .discards_rows = true};
  }

  void parse_execute(Action& action) {
    tokens_.read_token();
    Execute execute{.query = {parse_expression_until({"into", "using"}), /*is_dynamic=*/true},
                    .discards_rows = true};
    while (!tokens_.is_at(";")) {
      if (execute.query.arguments.empty() && tokens_.accept_word("using")) {
        execute.query.arguments = parse_expression_list({",", "into"});
      } else {
        parse_into(execute);
      }
    }
    action = std::move(execute);
  }

  // Cursors

  Slot parse_cursor() {
    const Slot slot = require_variable();
    if (!program_.variables[slot].is_cursor) {
      throw Error(sql_state::kDatatypeMismatch,
                  "variable \"{}\" must be of type cursor or refcursor",
                  program_.variables[slot].name);
    }
    return slot;
  }

  // Reads the arguments of a cursor whose declaration has its query.
  Open parse_bound_cursor(Slot cursor) {
    const std::vector<Slot> parameters = program_.variables[cursor].cursor_parameters;
    if (!program_.variables[cursor].cursor_query) {
      tokens_.throw_syntax_error("the cursor has no query");
    }
    Open open{cursor};
    for (size_t index = 0; index < parameters.size(); ++index) {
      tokens_.require_word(index == 0 ? "(" : ",");
      auto parameter = parameters.begin() + static_cast<ptrdiff_t>(index);
      if (tokens_.is_at(":=", 1) || tokens_.is_at("=>", 1)) {
        parameter = std::ranges::find(parameters, tokens_.require_identifier(),
                                      [&](Slot slot) { return program_.variables[slot].name; });
        tokens_.set_position(tokens_.get_position() + 2);
      }
      if (parameter == parameters.end() || absl::c_any_of(open.arguments, [&](const auto& other) {
            return other.target.slot == *parameter;
          })) {
        tokens_.throw_syntax_error("unknown or repeated cursor argument");
      }
      open.arguments.push_back({{*parameter}, parse_expression_until({",", ")"})});
    }
    if (!parameters.empty()) {
      tokens_.require_word(")");
    }
    return open;
  }

  void parse_open(Action& action) {
    tokens_.read_token();
    const Slot cursor = parse_cursor();
    if (program_.variables[cursor].cursor_query) {
      action = parse_bound_cursor(cursor);
      return;
    }
    tokens_.accept_word("no");
    tokens_.accept_word("scroll");
    tokens_.require_word("for");
    action = Open{.cursor = cursor, .query = parse_query(";")};
  }

  void parse_fetch(Action& action) {
    const bool is_move = tokens_.read_token().is_keyword("move");
    const bool has_direction = tokens_.accept_word("next") || tokens_.accept_word("forward");
    if (!tokens_.accept_word("from") && !tokens_.accept_word("in") &&
        (has_direction || tokens_.peek_token().kind == TokenKind::kDigits ||
         tokens_.is_at_any(
             {"prior", "first", "last", "absolute", "relative", "backward", "all", "-"}))) {
      throw_unsupported("a direction other than NEXT in FETCH or MOVE");
    }
    Fetch fetch{parse_cursor()};
    if (!is_move) {
      tokens_.require_word("into");
      fetch.targets = parse_targets();
    }
    action = std::move(fetch);
  }

  void parse_close(Action& action) {
    tokens_.read_token();
    action = Close{parse_cursor()};
  }

  const catalog::Routine& routine_;
  Program& program_;
  TokenReader tokens_;
  NameScopes scopes_;
  size_t depth_ = 0;
};

}  // namespace

Program parse_program(const catalog::Routine& routine) {
  const MemoryReservation memory =
      types::reserve_input_memory(estimate_statement_memory(routine.body), "a function's body");
  Program program;
  Parser parser(routine, program);
  try {
    parser.parse_body();
  } catch (Error& error) {
    add_error_context(error, fmt::format("compilation of PL/pgSQL function \"{}\" near line {}",
                                         routine.name, parser.get_line_number()));
    throw;
  }
  return program;
}

}  // namespace walshift::sql::plpgsql
