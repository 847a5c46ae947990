#include "sql/parser/parser.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <pg_query.h>
#include <simdjson.h>

#include <algorithm>
#include <charconv>

#include "common/error.h"
#include "sql/parser/lexer.h"
#include "sql/parser/wait_statement.h"
#include "sql/stack_guard.h"
#include "types/input_memory.h"

namespace walshift::sql {
namespace {

// libpg_query recurses over the tree without a stack check, so an estimate guards the call.
constexpr size_t kMaxEstimatedDepth = 5000;
constexpr size_t kMaxTreeDepth = 1000;
constexpr intptr_t kMaxStackSize = 512 << 10;
// A tree level takes up to three JSON levels, as in {"List": {"items": [...]}}.
constexpr size_t kMaxJsonDepth = 3 * kMaxTreeDepth + kMaxEstimatedDepth;
// A JSON parser keeps its buffers, so larger documents do not use the thread's parser.
constexpr size_t kMaxReusedJsonBytes = 16 << 10;

[[noreturn]] void throw_too_deep() {
  throw Error(sql_state::kStatementTooComplex, "statement is nested more than {} levels deep",
              kMaxTreeDepth);
}

// libpg_query 15 omits a negative integer constant from its JSON, as it does a zero. Reads that
// value from `text`, which starts at the constant, or at the name of its option if `is_option`.
int64_t read_omitted_integer(std::string_view text, bool is_option) {
  Lexer lexer(text);
  Token token = lexer.read_token();
  while (is_option && (token.kind == TokenKind::kWord || token.text == "=" || token.text == "." ||
                       token.kind == TokenKind::kQuotedIdentifier)) {
    token = lexer.read_token();
  }
  if (token.text != "-") {
    return 0;
  }
  while (token.text == "-" || token.text == "(") {
    token = lexer.read_token();
  }
  int64_t magnitude = 0;
  std::from_chars(token.text.begin(), token.text.end(), magnitude);
  return -magnitude;
}

// Returns whether `object` is a set operation with no clause of its own, such as ORDER BY.
bool is_plain_set_operation(simdjson::dom::object object) {
  for (const auto [key, value] : object) {
    if (key != "op" && key != "all" && key != "larg" && key != "rarg" && key != "limitOption") {
      return false;
    }
  }
  return object["larg"].error() == simdjson::SUCCESS;
}

simdjson::padded_string parse_to_json(std::string_view text) {
  if (text.find('\0') != std::string_view::npos || !simdjson::validate_utf8(text)) {
    throw Error(sql_state::kCharacterNotInRepertoire,
                "invalid byte sequence for encoding \"UTF8\"");
  }
  if (text.size() > kMaxTreeDepth &&
      estimate_nesting_depth(text, kMaxEstimatedDepth) > kMaxEstimatedDepth) {
    throw_too_deep();
  }
  const PgQueryParseResult result = pg_query_parse(std::string(text).c_str());
  const absl::Cleanup free_result = [&] { pg_query_free_parse_result(result); };
  if (result.error == nullptr) {
    return simdjson::padded_string(std::string_view(result.parse_tree));
  }
  // libpg_query reports no SQLSTATE. An escape such as E'\xff' fails in this function of it.
  const bool is_encoding_error =
      std::string_view(result.error->funcname) == "report_invalid_encoding";
  Error error(is_encoding_error ? sql_state::kCharacterNotInRepertoire : sql_state::kSyntaxError,
              "{}", result.error->message);
  if (result.error->cursorpos > 0) {
    throw std::move(error).with_field(ErrorField::kPosition,
                                      std::to_string(result.error->cursorpos));
  }
  throw error;
}

}  // namespace

// Converts libpg_query's JSON for `text` to nodes.
class TreeBuilder {
 public:
  explicit TreeBuilder(std::string_view text) : text_(text) {
    for (uint32_t offset = 0; offset < text.size(); ++offset) {
      if ((text[offset] & 0xC0) == 0x80) {
        continuation_offsets_.push_back(offset);
      }
    }
  }

  void build_node(simdjson::dom::element element, size_t depth, Node& node) const {
    if (depth > kMaxTreeDepth) {
      throw_too_deep();
    }
    stack_guard_.check_depth(kMaxStackSize);
    node.is_present_ = true;
    if (element.is_object()) {
      build_object(element.get_object().value_unsafe(), depth, node);
    } else if (element.is_array()) {
      const simdjson::dom::array array = element.get_array().value_unsafe();
      node.children_.reserve(array.size());
      for (const simdjson::dom::element child : array) {
        build_node(child, depth + 1, node.children_.emplace_back());
      }
    } else {
      build_scalar(element, node);
    }
  }

  static void restore_wait_statement(Node& entry) {
    std::ranges::find(entry.children_, "stmt", &Node::field_name_)->type_ = kWaitStatementType;
  }

  // The caller must be the only user of the tree.
  static void mark_stored(const Node& node) {
    const_cast<Node&>(node).is_stored_ = true;
    std::ranges::for_each(node, mark_stored);
  }

 private:
  static Node& add_child(std::string_view field_name, Node& parent) {
    Node& child = parent.children_.emplace_back();
    child.is_present_ = true;
    child.field_name_ = field_name;
    return child;
  }

  // Moves the chain of set operations at `operand` to parent["leadingOperations"] and returns its
  // first operand, so that a long UNION does not make a deep tree.
  simdjson::dom::element flatten_set_operations(simdjson::dom::element operand, size_t depth,
                                                Node& parent) const {
    std::vector<simdjson::dom::object> operations;
    for (; is_plain_set_operation(operand.get_object().value());
         operand = operand["larg"].value()) {
      operations.push_back(operand.get_object().value());
    }
    if (operations.empty()) {
      return operand;
    }
    Node& list = add_child("leadingOperations", parent);
    for (; !operations.empty(); operations.pop_back()) {
      Node& operation = add_child({}, list);
      for (const auto [key, value] : operations.back()) {
        if (key != "larg") {
          build_node(value, depth + 2, add_child(key, operation));
        }
      }
    }
    return operand;
  }

  static void build_scalar(simdjson::dom::element element, Node& node) {
    if (element.is_string()) {
      node.string_ = element.get_string().value_unsafe();
    } else if (element.is_bool()) {
      node.integer_ = element.get_bool().value_unsafe();
    } else if (element.is_int64()) {
      node.integer_ = element.get_int64().value_unsafe();
    } else {
      node.is_present_ = false;
    }
  }

  void build_object(simdjson::dom::object object, size_t depth, Node& node) const {
    if (object.size() == 1 && absl::ascii_isupper(object.begin().key().front())) {
      node.type_ = object.begin().key();
      object = object.begin().value().get_object().value();
    } else if (object.size() == 0 && node.field_name_.empty()) {
      node.is_present_ = false;
    }
    if (node.has_type("String") || node.has_type("List") || node.has_type("Integer") ||
        node.has_type("Float") || node.has_type("Boolean")) {
      if (object.size() == 1) {
        build_node(object.begin().value(), depth, node);
      }
      return;
    }
    node.children_.reserve(object.size());
    for (const auto [key, value] : object) {
      const simdjson::dom::element child =
          key == "larg" ? flatten_set_operations(value, depth + 1, node) : value;
      build_node(child, depth + 1, add_child(key, node));
    }
    if (const Node& location = node["location"]; location && location.integer_ >= 0) {
      node.position_ = location.integer_ + 1 -
                       (std::ranges::lower_bound(continuation_offsets_, location.integer_) -
                        continuation_offsets_.begin());
      restore_omitted_integer(text_.substr(location.integer_), node);
    }
  }

  static void restore_omitted_integer(std::string_view text, Node& node) {
    const bool is_option = node.has_type("DefElem");
    if (!is_option && !node.has_type("A_Const")) {
      return;
    }
    for (Node& child : node.children_) {
      if (is_option && child.has_type("Integer") && child.integer_ == 0) {
        child.integer_ = read_omitted_integer(text, true);
      } else if (child.field_name_ == "ival" && child.empty()) {
        add_child("ival", child).integer_ = read_omitted_integer(text, false);
      }
    }
  }

  StackGuard stack_guard_;
  std::string_view text_;
  std::vector<uint32_t> continuation_offsets_;  // Of the bytes that start no UTF-8 character.
};

size_t estimate_statement_memory(std::string_view text) {
  constexpr size_t kSizePerToken = 512;
  constexpr size_t kSizePerByte = 8;
  const size_t max_size = types::kUnchargedInputSize + get_memory_budget();
  size_t size = text.size() * kSizePerByte;
  for (Lexer lexer(text); size <= max_size && lexer.read_token().kind != TokenKind::kEnd;) {
    size += kSizePerToken;
  }
  return size;
}

size_t measure_tree_size(const Node& node) {
  size_t size = sizeof(Node) + node.get_string().size();
  for (const Node& child : node) {
    size += measure_tree_size(child);
  }
  return size;
}

std::vector<Statement> parse_sql(std::string_view text) {
  const auto reservation = std::make_shared<MemoryReservation>(
      types::reserve_input_memory(estimate_statement_memory(text), "the SQL text"));
  std::vector<Statement> statements = parse_reserved_sql(text);
  for (Statement& statement : statements) {
    statement.root = {statement.root.get(), [tree = statement.root, reservation](const Node*) {}};
  }
  return statements;
}

std::vector<Statement> parse_reserved_sql(std::string_view text) {
  const WaitReplacement waits = replace_wait_statements(text);
  const simdjson::padded_string json = parse_to_json(waits.offsets.empty() ? text : waits.text);
  thread_local simdjson::dom::parser reused_parser;
  simdjson::dom::parser temporary_parser;
  auto& parser = json.size() <= kMaxReusedJsonBytes ? reused_parser : temporary_parser;
  simdjson::dom::element document;
  simdjson::error_code error =
      parser.allocate(std::max(json.size(), kMaxReusedJsonBytes), kMaxJsonDepth);
  if (error == simdjson::SUCCESS) {
    error = parser.parse(json).get(document);
  }
  if (error == simdjson::DEPTH_ERROR) {
    throw_too_deep();
  }
  if (error != simdjson::SUCCESS) {
    throw Error(sql_state::kInternalError, "cannot read the parse tree: {}",
                simdjson::error_message(error));
  }

  const TreeBuilder builder(text);
  const simdjson::dom::array entries = document["stmts"].get_array().value();
  std::vector<Statement> statements;
  auto wait_offset = waits.offsets.begin();
  for (const simdjson::dom::element element : entries) {
    const auto owner = std::make_shared<Node>();
    builder.build_node(element, 0, *owner);
    const Node& entry = *owner;
    const size_t offset = entry["stmt_location"].get_integer();
    const size_t length = entry["stmt_len"] ? entry["stmt_len"].get_integer() : text.size();
    if (wait_offset != waits.offsets.end() && *wait_offset < offset + length) {
      if (!entry["stmt"].has_type("CopyStmt")) {
        throw Error(sql_state::kSyntaxError, "WAIT FOR LSN must be a top-level statement");
      }
      TreeBuilder::restore_wait_statement(*owner);
      ++wait_offset;
    }
    statements.push_back(
        {{owner, &entry["stmt"]}, std::string(text.substr(offset, length)), offset});
  }
  return statements;
}

std::shared_ptr<const Node> parse_expression(std::string_view text) {
  // The line break ends a trailing comment.
  const std::vector<Statement> statements = parse_sql(fmt::format("VALUES ({}\n)", text));
  const std::shared_ptr<const Node>& root = statements.front().root;
  const Node& rows = (*root)["valuesLists"];
  if (statements.size() != 1 || rows.size() != 1 || rows.at(0).size() != 1) {
    throw Error(sql_state::kSyntaxError, "\"{}\" is not a single expression", text);
  }
  TreeBuilder::mark_stored(rows);
  return {root, &rows.at(0).at(0)};
}

}  // namespace walshift::sql
