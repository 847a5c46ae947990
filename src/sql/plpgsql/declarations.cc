#include "sql/plpgsql/declarations.h"

#include "sql/binder/scope.h"
#include "sql/parser/parser.h"

namespace walshift::sql::plpgsql {
namespace {

class DeclarationParser {
 public:
  DeclarationParser(TokenReader& tokens, NameScopes& scopes) : tokens_(tokens), scopes_(scopes) {}

  void parse_declaration(Block& block) {
    Variable variable{tokens_.require_identifier()};
    if (tokens_.is_at("alias") && tokens_.is_at("for", 1)) {
      tokens_.set_position(tokens_.get_position() + 2);
      const std::optional<Slot> slot = scopes_.read_variable(tokens_);
      if (!slot) {
        throw Error(sql_state::kUndefinedObject, "variable \"{}\" does not exist",
                    tokens_.peek_token().text);
      }
      scopes_.declare_alias(variable.name, *slot);
      return tokens_.require_word(";");
    }
    if (tokens_.accept_word("no")) {
      tokens_.require_word("scroll");
    } else {
      tokens_.accept_word("scroll");  // FETCH refuses the directions that need it.
    }
    if (tokens_.accept_word("cursor")) {
      variable.is_cursor = true;
      parse_cursor_declaration(variable);
    } else if (tokens_.accept_word("refcursor")) {
      variable.is_cursor = true;
      if (!tokens_.is_at(";")) {
        throw_unsupported("a refcursor with a name");
      }
    } else {
      parse_variable_definition(variable);
    }
    tokens_.require_word(";");
    block.declarations.push_back(scopes_.declare_variable(std::move(variable)));
  }

 private:
  // Reads `name%TYPE` or `name%ROWTYPE`. Returns nullopt, and reads nothing, for another type.
  std::optional<TypeReference> parse_copied_type() {
    const size_t first_position = tokens_.get_position();
    TypeReference type{.variable = scopes_.read_variable(tokens_)};
    if (!type.variable || !tokens_.is_at("%") || !tokens_.is_at("type", 1)) {
      tokens_.set_position(first_position);
      type.variable.reset();
      do {
        type.column_name.push_back(tokens_.require_identifier());
      } while (tokens_.accept_word("."));
    }
    if (!tokens_.accept_word("%")) {
      tokens_.set_position(first_position);
      return std::nullopt;
    }
    if (tokens_.accept_word("rowtype")) {
      type.relation_name = std::exchange(type.column_name, {});
    } else {
      tokens_.require_word("type");
    }
    // As in SQL, the bounds have no meaning.
    type.is_array = tokens_.accept_word("array");
    while (tokens_.accept_word("[")) {
      tokens_.read_until({"]"});
      tokens_.require_word("]");
      type.is_array = true;
    }
    return type;
  }

  TypeReference parse_type() {
    if (std::optional<TypeReference> type = parse_copied_type()) {
      return *std::move(type);
    }
    const std::string_view text =
        tokens_.read_until({"collate", "not", "default", ":=", "=", ",", ")"});
    const std::shared_ptr<const Node> cast =
        parse_expression(fmt::format("CAST(NULL AS {})", text));
    const Node& type_name = (*cast)["typeName"];
    const std::vector<std::string> names = type_name["names"].get_strings();
    if (names.empty()) {
      tokens_.throw_syntax_error("invalid type name");
    }
    if ((names.size() == 1 || names[0] == "pg_catalog") && !type_name["typmods"] &&
        !type_name["setof"] && types::find_type_by_name(names.back()) != nullptr) {
      return {.built_in_type =
                  types::resolve_type(names.back(), {}, !type_name["arrayBounds"].empty())};
    }
    return {.type_name = {cast, &type_name}};
  }

  void parse_cursor_declaration(Variable& cursor) {
    scopes_.open_scope(cursor.name, /*is_loop=*/false);
    if (tokens_.accept_word("(")) {
      do {
        Variable parameter{tokens_.require_identifier(), parse_type()};
        cursor.cursor_parameters.push_back(scopes_.declare_variable(std::move(parameter)));
      } while (tokens_.accept_word(","));
      tokens_.require_word(")");
    }
    if (!tokens_.accept_word("is")) {
      tokens_.require_word("for");
    }
    cursor.cursor_query = scopes_.make_statement(std::string(tokens_.read_until({})));
    scopes_.close_scope();
  }

  void parse_variable_definition(Variable& variable) {
    variable.is_constant = tokens_.accept_word("constant");
    variable.type = parse_type();
    if (tokens_.is_at("collate")) {
      throw_unsupported("COLLATE in a declaration");
    }
    if (tokens_.accept_word("not")) {
      tokens_.require_word("null");
      variable.is_not_null = true;
    }
    if (tokens_.accept_assignment_operator() || tokens_.accept_word("default")) {
      variable.initial_value = scopes_.make_expression(tokens_.read_until({}), tokens_);
    } else if (variable.is_not_null) {
      throw Error(sql_state::kNullValueNotAllowed,
                  "variable \"{}\" must have a default value, since it's declared NOT NULL",
                  variable.name);
    }
  }

  TokenReader& tokens_;
  NameScopes& scopes_;
};

}  // namespace

void parse_declaration(TokenReader& tokens, NameScopes& scopes, Block& block) {
  DeclarationParser(tokens, scopes).parse_declaration(block);
}

}  // namespace walshift::sql::plpgsql
