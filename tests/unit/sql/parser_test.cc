#include "sql/parser/parser.h"

#include <gtest/gtest.h>

#include "sql/parser/lexer.h"
#include "sql/parser/unread_fields.h"
#include "tests/unit/common/test_support.h"

namespace walshift::sql {
namespace {

TEST(ParserTest, RefusesAClauseUntilItIsRead) {
  const auto root = parse_sql("DELETE FROM t WHERE a RETURNING b").at(0).root;
  for (const char* field_name : {"relation", "whereClause", "returningList"}) {
    EXPECT_THROW(reject_unread_fields(*root), Error);
    const Node& field = (*root)[field_name];
    EXPECT_THROW(reject_unread_fields(*root), Error);
    mark_fields_read(field);
  }
  reject_unread_fields(*root);
}

TEST(ParserTest, SplitsStatements) {
  EXPECT_TRUE(parse_sql(" ; -- comment").empty());
  const std::vector<Statement> statements = parse_sql("SELECT ';'; DELETE FROM t");
  ASSERT_EQ(statements.size(), 2);
  EXPECT_EQ(statements[0].text, "SELECT ';'");
  EXPECT_EQ(statements[1].text, " DELETE FROM t");
  const Node& deletion = *statements[1].root;
  EXPECT_TRUE(deletion.has_type("DeleteStmt"));
  EXPECT_EQ(deletion["relation"]["relname"].get_string(), "t");
  EXPECT_FALSE(deletion["whereClause"]["args"].at(3));
}

TEST(ParserTest, RestoresNegativeIntegers) {
  const std::pair<std::string_view, int64_t> cases[] = {{"0", 0},
                                                        {"-0", 0},
                                                        {"-1", -1},
                                                        {"- -2", 2},
                                                        {"-(-(- 3))", -3},
                                                        {"-2147483647", -2147483647},
                                                        {"- /* 1 /* 2 */ 3 */ 4", -4},
                                                        {"- -- 1\r\n 5", -5},
                                                        {"/* é */ -006", -6}};
  for (const auto& [text, expected] : cases) {
    EXPECT_EQ((*parse_expression(text))["ival"]["ival"].get_integer(), expected) << text;
  }
  const Statement statement = parse_sql("CREATE SEQUENCE s MAXVALUE 0 INCREMENT BY -2")[0];
  EXPECT_EQ((*statement.root)["options"].at(0)["arg"].get_integer(), 0);
  EXPECT_EQ((*statement.root)["options"].at(1)["arg"].get_integer(), -2);
}

TEST(ParserTest, CountsPositionsInCharacters) {
  EXPECT_EQ((*parse_sql("SELECT 'éé', x")[0].root)["targetList"].at(1).get_position(), 14);
}

TEST(ParserTest, PreservesControlCharacters) {
  EXPECT_EQ((*parse_expression(R"(E'\001\n"\\é')"))["sval"]["sval"].get_string(), "\001\n\"\\é");
}

TEST(ParserTest, RejectsInvalidInput) {
  EXPECT_EQ(capture_sql_state([] { parse_sql("SELEC 1"); }), "42601");
  EXPECT_EQ(capture_sql_state([] { parse_sql("SELECT '\xff'"); }), "22021");
  EXPECT_EQ(capture_sql_state([] { parse_sql("SELECT E'\\xff'"); }), "22021");
  EXPECT_EQ(capture_sql_state([] { parse_expression("1, 2"); }), "42601");
  EXPECT_EQ(capture_sql_state([] { parse_expression("1); SELECT (2"); }), "42601");
}

TEST(LexerTest, FindsTheEndOfQuotedText) {
  for (const std::string text : {"'a''('", "'\\'", "E'\\')'", "e'a' -- c\n '\\')'", "\"a\"\")\"",
                                 "$x$ $$ ' $x$", "a$b$", "$12"}) {
    const std::string input = text + " + 1";
    Lexer lexer(input);
    EXPECT_EQ(lexer.read_token().text, text);
    EXPECT_EQ(lexer.read_token().text, "+");
  }
}

TEST(LexerTest, StopsAtTheEndOfUnterminatedInput) {
  for (const std::string_view text : {"'", "E'\\", "\"", "$a$", "$", "/* /* */", "--"}) {
    Lexer lexer(text);
    lexer.read_token();
    EXPECT_EQ(lexer.read_token().kind, TokenKind::kEnd) << text;
  }
}

}  // namespace
}  // namespace walshift::sql
