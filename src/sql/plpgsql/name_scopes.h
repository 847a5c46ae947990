#pragma once

#include "sql/plpgsql/program.h"
#include "sql/plpgsql/token_reader.h"

namespace walshift::sql::plpgsql {

// The variables and labels that are visible at the parser's position. Not thread-safe.
class NameScopes {
 public:
  // `program` receives the variables, and must outlive this object.
  explicit NameScopes(Program& program) : program_(program) {}

  void set_conflict(NameConflict conflict) { conflict_ = conflict; }

  // `label` may be empty.
  LabelId open_scope(std::string label, bool is_loop);
  void close_scope();

  // Both declare a name in the innermost scope. `number` is the n of $n.
  Slot declare_variable(Variable variable, uint32_t number = 0);
  void declare_alias(std::string name, Slot slot, uint32_t number = 0);

  // Reads `variable`, `label.variable` or `$n`. Returns nullopt, and reads nothing, if no such
  // variable is visible.
  std::optional<Slot> read_variable(TokenReader& tokens) const;

  // Returns the block or loop that EXIT or CONTINUE with `label` leaves. Throws 42601.
  LabelId resolve_exit_label(const std::string& label, bool is_continue) const;

  // Throws 42601 unless `text` is one statement.
  SqlFragment make_statement(std::string text);

  // Returns `SELECT text`. If `text` is empty, throws 42601 at the position of `tokens`.
  SqlFragment make_expression(std::string_view text, TokenReader& tokens);

 private:
  struct Scope {
    std::string label;
    LabelId id;
    bool is_loop;
    size_t first_name_index;
  };

  Program& program_;
  NameConflict conflict_ = NameConflict::kError;
  std::vector<Scope> scopes_;
  std::vector<VariableName> names_;
  LabelId label_count_ = 0;
  uint32_t fragment_count_ = 0;
};

}  // namespace walshift::sql::plpgsql
