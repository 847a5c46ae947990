#include "sql/parser/wait_statement.h"

#include "sql/parser/lexer.h"

namespace walshift::sql {
namespace {

// Excludes the clauses that only COPY has.
bool has_wait_arguments(Lexer lexer) {
  if (lexer.read_token().kind != TokenKind::kString) {
    return false;
  }
  const Token token = lexer.read_token();
  return token.kind == TokenKind::kEnd || token.text == ";" ||
         (token.is_keyword("with") && lexer.read_token().text == "(");
}

}  // namespace

WaitReplacement replace_wait_statements(std::string_view text) {
  WaitReplacement replacement;
  const auto get_offset = [text](const Token& token) { return token.text.data() - text.data(); };
  Lexer lexer(text);
  bool is_statement_start = true;
  for (Token token; (token = lexer.read_token()).kind != TokenKind::kEnd;
       is_statement_start = token.text == ";") {
    if (!is_statement_start || !token.is_keyword("wait")) {
      continue;
    }
    const Token for_token = lexer.read_token();
    const Token lsn_token = lexer.read_token();
    if (!for_token.is_keyword("for") || !lsn_token.is_keyword("lsn") ||
        !has_wait_arguments(lexer)) {
      break;
    }
    if (replacement.offsets.empty()) {
      replacement.text = text;
    }
    replacement.offsets.push_back(get_offset(token));
    replacement.text.replace(get_offset(token), token.text.size(), "COPY");
    replacement.text.replace(get_offset(for_token), for_token.text.size(), "lsn");
    replacement.text.replace(get_offset(lsn_token), lsn_token.text.size(), "TO ");
  }
  return replacement;
}

}  // namespace walshift::sql
