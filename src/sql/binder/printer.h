#pragma once

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "sql/binder/display.h"
#include "sql/binder/scope.h"

// The implementation of display.h. Internal to the binder.
namespace walshift::sql {

// Determines where an expression needs parentheses.
enum class Form {
  kConstant,
  kColumn,
  kCall,
  kEnclosed,  // Delimits itself, as CASE does.
  kSum,       // + and -
  kProduct,   // *, / and %
  kOperator,  // Also IS NULL and similar tests.
  kAnd,
  kOr,
  kNot,
  kOpen,  // Needs them in every operator.
};

// A printed expression.
struct Fragment {
  std::string text;
  types::Type type;
  Form form = Form::kCall;
  std::string unlabeled_text;   // kConstant: `text` without its cast.
  types::Value literal;         // kConstant of type unknown.
  bool calls_function = false;  // Also for most casts, but not for operators or COALESCE.
};
using Fragments = std::vector<Fragment>;

inline std::string join_texts(const std::vector<std::string>& texts,
                              std::string_view separator = ", ") {
  return fmt::to_string(fmt::join(texts, separator));
}

bool has_column_reference(const Node& node);

// Prints parse trees, with the binder's types and names. expression_printer.cc has the expressions,
// and query_printer.cc the queries. Throws 0A000 for a construct that it has no rule for. `scope`
// and `options` must outlive it. Not thread-safe.
class Printer {
 public:
  // What the context of a query determines about its result columns.
  struct ResultColumns {
    std::span<const std::string> names;
    std::span<const types::Type> literal_types;
    bool are_names_visible = true;
  };

  Printer(Scope& scope, const DisplayOptions& options) : scope_(&scope), options_(options) {}

  // An untyped literal gets `literal_type`.
  Fragment print_typed(const Node& node, types::Type literal_type = types::kText);
  std::string print_query(const Node& node, ResultColumns columns);

  // Makes later calls print each column of the scope with the name of its relation.
  void qualify_columns();

  // Converts the line breaks of a printed text.
  static std::string finish_text(std::string_view text);

 private:
  struct ColumnLabel {
    std::string relation_name;
    std::string column_name;
  };

  // expression_printer.cc
  Fragment print_node(const Node& node);
  Fragments print_nodes(const Node& list);
  Fragment print_constant(const Node& node);
  Fragment print_column(const Node& node);
  Fragment print_cast(const Node& node);
  Fragment print_operator(const Node& node);
  Fragment print_in_list(const Node& node);
  Fragment print_between(const Node& node);
  Fragment print_boolean_operator(const Node& node);
  Fragment print_test(const Node& node);
  Fragment print_case(const Node& node);
  Fragment print_keyword_call(const Node& node);
  Fragment print_array(const Node& node);
  Fragment print_indirection(const Node& node);
  Fragment print_collation(const Node& node);
  Fragment print_function_call(const Node& node);
  Fragment print_value_function(const Node& node);
  std::optional<std::string> print_sql_syntax(const Node& node, const Fragments& arguments) const;

  Fragment make_constant_fragment(const types::Value& value, types::Type type) const;
  Fragment make_column(const OutputColumn& column) const;
  Fragment make_cast(Fragment operand, types::Type type) const;
  Fragment make_operation(const std::string& name, Fragments operands) const;
  Fragment make_array_comparison(const std::string& name, std::string_view quantifier,
                                 Fragment operand, Fragment array) const;
  Fragment make_boolean_operation(Form form, const Fragments& operands) const;
  Fragment type_literal(Fragment fragment, types::Type type) const;
  Fragment coerce_fragment(Fragment fragment, Oid type) const;
  types::Type coerce_operands(const std::string& name, Fragments& operands) const;
  types::Type coerce_to_common_type(Fragments& fragments) const;
  std::string enclose_operand(const Fragment& operand, Form parent, bool is_first = false) const;
  std::string enclose_unless_pretty(const std::string& text) const;
  std::string break_line(int extra_indentation = 0) const;

  // query_printer.cc
  Fragment print_subquery(const Node& node);
  std::string print_with_clause(const Node& node);
  std::string print_set_operation(const Node& node, ResultColumns columns);
  std::string print_set_operand(const Node& node, ResultColumns columns);
  std::string print_values(const Node& rows);
  std::string print_select(const Node& node, ResultColumns columns);
  std::string print_from_item(const Node& node, std::span<const ScopeRelation> relations);
  std::string print_join(const Node& node, std::span<const ScopeRelation> relations);
  std::string print_window(const Node& definition);
  std::string format_key(const Fragment& key) const;
  std::string print_sort_keys(const Node& list,
                              const std::function<std::string(const Node&)>& print_key = {});

  Scope* scope_;
  const DisplayOptions& options_;
  int indentation_ = 0;
  bool qualifies_columns_ = false;
  absl::flat_hash_map<VariableIndex, ColumnLabel> labels_;
  std::vector<const Node*> enclosing_joins_;  // In the current FROM clause.
  std::vector<std::string> common_table_names_;
  std::vector<std::string> relation_names_;  // Of the current query and those that enclose it.
};

}  // namespace walshift::sql
