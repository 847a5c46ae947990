#include "sql/binder/statement_body.h"

#include "catalog/partition_tree.h"

namespace walshift::sql {

std::vector<const StatementBody*> list_bodies(const BoundStatement& statement) {
  std::vector<const StatementBody*> bodies;
  for (const CommonTable* table : statement.writing_tables) {
    bodies.push_back(&table->modification->body);
  }
  bodies.push_back(&statement.body);
  return bodies;
}

const ModifyTarget* find_target(const StatementBody& body) {
  const auto find_in = [](const auto& alternative) -> const ModifyTarget* {
    if constexpr (requires { alternative.target; }) {
      return &alternative.target;
    }
    return nullptr;
  };
  return std::visit(find_in, body);
}

FromItem make_target_item(const StatementBody& body) {
  const ModifyTarget* target = find_target(body);
  if (target == nullptr || std::holds_alternative<Insert>(body)) {
    return {};
  }
  return {.variables = {target->old_row.first,
                        target->old_row.count + (target->table->is_partitioned() ? 1 : 0)},
          .table = target->table,
          .locks_rows = true,
          .lock_mode = std::holds_alternative<Delete>(body)
                           ? transaction::RowLockMode::kUpdate
                           : transaction::RowLockMode::kNoKeyUpdate,
          .indexes = target->indexes,
          .partitions = target->partitions};
}

bool ModifyTarget::has_triggers() const {
  return partitions.tree != nullptr ? partitions.tree->has_triggers() : !table->triggers.empty();
}

}  // namespace walshift::sql
