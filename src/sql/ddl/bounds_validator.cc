#include "sql/ddl/bounds_validator.h"

#include <algorithm>

#include "sql/binder/implication.h"
#include "sql/binder/partition_display.h"
#include "sql/ddl/partition_commands.h"
#include "sql/executor/partition_routing.h"
#include "sql/parser/parser.h"
#include "sql/planner/conditions.h"
#include "types/identifier.h"

namespace walshift::sql::ddl {
namespace {

using catalog::PartitionStrategy;
using catalog::Table;

// A check also accepts NULL, so only those on a key column that cannot be NULL prove anything.
bool is_proven_by_checks(const Table& table, const std::string& condition, Context& context) {
  BindEnvironment environment = context.make_bind_environment();
  environment.time_zone = context.get_session().get_format_options().time_zone;
  const auto bind_text = [&](const std::string& text) {
    return bind_table_expression(*parse_expression(text), table, types::kBool, "check constraints",
                                 environment);
  };
  const StandaloneExpression predicate = bind_text(condition);
  std::deque<StandaloneExpression> checks;
  Expressions conditions;
  for (const catalog::CheckConstraint& check : table.checks) {
    if (check.is_validated) {
      std::ranges::copy(
          split_conjunction(checks.emplace_back(bind_text(check.expression)).expression),
          std::back_inserter(conditions));
    }
  }
  std::erase_if(conditions, [](const Expression* conjunct) {
    return contains_node(*conjunct, [](const Expression& node) {
      return node.kind == ExpressionKind::kConstant &&
             (node.value.is_null() || node.value.get_kind() == types::Value::Kind::kArray);
    });
  });
  for (const catalog::AttributeNumber number : predicate.columns) {
    const catalog::Column& column = table.get_column(number);
    const Expression& test =
        checks.emplace_back(bind_text(types::quote_identifier(column.name) + " IS NOT NULL"))
            .expression;
    if (!column.is_not_null && std::ranges::none_of(conditions, [&](const Expression* conjunct) {
          return are_expressions_equal(*conjunct, test);
        })) {
      return false;
    }
    conditions.push_back(&test);
  }
  return is_implied(predicate.expression, conditions);
}

bool has_only_column_keys(const Table& table, Context& context) {
  const std::vector<const Table*> lineage = context.get_catalog().list_lineage(table);
  return std::none_of(lineage.begin() + 1, lineage.end(), [](const Table* parent) {
    return parent->partition_key->definition.has_expressions() ||
           parent->partition_key->strategy == PartitionStrategy::kHash;
  });
}

}  // namespace

BoundsValidator::BoundsValidator(const Table& table, Context& context)
    : context_(context), table_oid_(table.oid) {
  const bool is_attached = context.get_catalog().find_table(table.oid) != nullptr;
  const Table* default_table =
      context.get_catalog().find_default_partition(table.partition_bound->table_oid);
  if (default_table == nullptr && !is_attached) {
    return;
  }
  if (default_table != nullptr) {
    lock_partition_tree(default_table->oid, LockMode::kShareUpdateExclusive, context);
  }
  const catalog::Catalog& catalog = context.get_catalog();
  tree_ = catalog.apply_changes(std::array{catalog::make_put_change(table)})
              ->share_partition_tree(catalog.list_lineage(table).back()->oid);
  const bool can_prove = has_only_column_keys(table, context);
  const DisplayOptions options{context.make_bind_environment(),
                               context.get_session().get_format_options()};
  if (is_attached) {
    add_leaves(table.oid, can_prove ? format_partition_constraint(table, options) : std::nullopt);
  }
  if (default_table != nullptr) {
    add_leaves(default_table->oid,
               can_prove ? format_bound_exclusion(table, options) : std::nullopt);
  }
  for (Leaf& leaf : leaves_) {
    read_beside_writers(leaf);
  }
}

void BoundsValidator::add_leaves(Oid table_oid, const std::optional<std::string>& condition) {
  for (const catalog::TablePtr& table : context_.get_catalog().list_tree_tables(table_oid)) {
    narrowed_oids_.push_back(table->oid);
    if (table->has_rows() && (!condition || table->checks.empty() ||
                              !is_proven_by_checks(*table, *condition, context_))) {
      leaves_.push_back({tree_->find_node(table_oid), tree_->find_node(table->oid)});
    }
  }
}

void BoundsValidator::read_beside_writers(Leaf& leaf) {
  const Table& table = *leaf.node->table;
  transaction::Transaction& transaction = context_.get_transaction();
  // No watch sees a reservation.
  if (transaction::TableRow row;
      std::ranges::any_of(table.columns, &catalog::Column::is_reservable) ||
      !transaction.get_reader().open_latest_scan(table)->read_row(row)) {
    return;
  }
  leaf.watch =
      std::make_unique<BoundsWatch>(transaction.get_database(), tree_, *leaf.bounds, *leaf.node);
  // Waits for the writers that began before the watch.
  const transaction::Savepoint savepoint = transaction.create_savepoint();
  context_.lock_relation(table.oid, LockMode::kShare, transaction::WaitPolicy::kWaitIntermittently);
  transaction.rollback_to_savepoint(savepoint);
  check_rows(leaf);
}

void BoundsValidator::check_rows(const Leaf& leaf) const {
  // An inherited primary key can have replaced its storage.
  const Table& table = *context_.get_catalog().find_table(leaf.node->table->oid);
  transaction::Transaction& transaction = context_.get_transaction();
  transaction.begin_statement();  // Makes the rows that were committed during a lock wait visible.
  const auto scan = transaction.get_reader().open_latest_scan(table);
  runtime::pause_at_injection_point("partition_during_validation");
  types::Row buffer;
  for (transaction::TableRow row; scan->read_row(row);) {
    if (is_in_partition(*leaf.bounds, leaf.node->to_root.map_row(row.values, buffer),
                        transaction)) {
      continue;
    }
    throw leaf.bounds->table->oid == table_oid_
        ? Error(sql_state::kCheckViolation,
                "partition constraint of relation \"{}\" is violated by some row", table.name)
        : Error(sql_state::kCheckViolation,
                "updated partition constraint for default partition \"{}\" would be violated by "
                "some row",
                table.name);
  }
}

void BoundsValidator::finish_validation() {
  for (const Oid oid : narrowed_oids_) {
    context_.lock_relation(oid, LockMode::kShareRowExclusive,
                           transaction::WaitPolicy::kWaitIntermittently);
    // A writer under REPEATABLE READ, whose snapshot has the wider bounds, then fails.
    Table table = *context_.get_catalog().find_table(oid);
    // A counter would repeat its values after DETACH and ATTACH.
    table.partition_bound->revision = context_.allocate_oid();
    context_.put_object(std::move(table));
  }
  for (const Leaf& leaf : leaves_) {
    if (leaf.watch == nullptr || leaf.watch->has_seen_violation()) {
      check_rows(leaf);
    }
  }
}

}  // namespace walshift::sql::ddl
