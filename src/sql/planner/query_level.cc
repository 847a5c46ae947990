#include "sql/planner/query_level.h"

#include <absl/container/flat_hash_set.h>

#include "runtime/task.h"
#include "sql/stack_guard.h"

namespace walshift::sql {
namespace {

// See visit_write_expressions.
template <typename Body>
void visit_own_roots(Body& body, const ExpressionVisitor& visit) {
  const auto visit_clauses = [&](auto& owner) {
    if (owner.where) {
      visit(*owner.where);
    }
    if constexpr (requires { owner.assignments; }) {
      std::ranges::for_each(owner.assignments, visit, &Assignment::expression);
    }
  };
  std::ranges::for_each(body.target.returning, visit, &OutputColumn::expression);
  if constexpr (std::is_same_v<Body, Insert>) {
    for (std::vector<Expression>& row : body.rows) {
      std::ranges::for_each(row, std::cref(visit));
    }
    if (body.on_conflict) {
      visit_clauses(*body.on_conflict);
    }
  } else {
    visit_clauses(body);
  }
}

class LevelWalker {
 public:
  LevelWalker(LevelOrder order, const std::function<void(const QueryLevel&)>& visit)
      : order_(order), visit_(visit) {}

  void walk_body(Query& query) {
    // Copies of an expression share its subqueries.
    if (visited_queries_.insert(&query).second) {
      walk_level(
          {query.from ? &*query.from : nullptr, query.where ? &*query.where : nullptr, &query,
           [&](const ExpressionVisitor& visit) { visit_query_expressions(query, visit); }},
          query.common_tables);
    }
  }

  void walk_body(Insert& insert) {
    walk_query(insert.source);
    walk_level({.visit_roots = [&](const auto& visit) { visit_own_roots(insert, visit); }},
               insert.target.common_tables);
  }

  template <typename UpdateOrDelete>
  void walk_body(UpdateOrDelete& body) {
    const auto visit_roots = [&](const ExpressionVisitor& visit) {
      visit_own_roots(body, visit);
      if (body.from) {
        visit_from_item(*body.from, visit);
      }
    };
    walk_level({body.from ? &*body.from : nullptr, body.where ? &*body.where : nullptr, nullptr,
                visit_roots},
               body.target.common_tables);
  }

 private:
  void walk_query(const std::shared_ptr<const Query>& query) {
    if (query) {
      walk_body(get_mutable_query(query));
    }
  }

  void walk_level(const QueryLevel& level,
                  const std::vector<std::shared_ptr<const CommonTable>>& common_tables) {
    stack_guard_.check_depth();
    runtime::yield_if_due();
    if (order_ == LevelOrder::kOuterFirst) {
      visit_(level);
    }
    for (const auto& table : common_tables) {
      walk_query(table->query);
      walk_query(table->recursive_query);
    }
    visit_leaf_items(level.from, [&](const FromItem& item, bool) {
      for (Query* query : list_item_queries(item)) {
        walk_body(*query);
      }
    });
    level.visit_roots([&](const Expression& root) {
      visit_nodes(root, [&](const Expression& node) { walk_query(node.query); });
    });
    if (order_ == LevelOrder::kInnerFirst) {
      visit_(level);
    }
  }

  const LevelOrder order_;
  const std::function<void(const QueryLevel&)>& visit_;
  absl::flat_hash_set<const Query*> visited_queries_;
  StackGuard stack_guard_;
};

}  // namespace

void visit_levels(BoundStatement& statement, LevelOrder order,
                  const std::function<void(const QueryLevel&)>& visit) {
  LevelWalker walker(order, visit);
  const auto walk_body = [&](auto& body) { walker.walk_body(body); };
  std::visit(walk_body, statement.body);
  for (const CommonTable* table : statement.writing_tables) {
    std::visit(walk_body, const_cast<StatementBody&>(table->modification->body));
  }
}

void visit_write_expressions(StatementBody& body, const ExpressionVisitor& visit) {
  const auto visit_body = [&](auto& write) {
    if constexpr (requires { write.target; }) {
      visit_own_roots(write, visit);
    }
  };
  std::visit(visit_body, body);
}

void visit_all_nodes(Expression& expression, const ExpressionVisitor& visit) {
  for (Expression& argument : expression.arguments) {
    visit_all_nodes(argument, visit);
  }
  if (expression.query) {
    visit_query_expressions(get_mutable_query(expression.query),
                            [&](Expression& root) { visit_all_nodes(root, visit); });
  }
  visit(expression);
}

void visit_variables(const QueryLevel& level, const ExpressionVisitor& visit) {
  level.visit_roots([&](Expression& root) {
    runtime::yield_if_due();
    visit_all_nodes(root, [&](Expression& node) {
      if (node.kind == ExpressionKind::kVariable) {
        visit(node);
      }
    });
  });
}

void visit_leaf_items(FromItem* item, const std::function<void(FromItem&, bool)>& visit,
                      bool is_nullable) {
  if (item == nullptr) {
    return;
  }
  if (item->children.empty()) {
    visit(*item, is_nullable);
  }
  for (size_t i = 0; i < item->children.size(); ++i) {
    visit_leaf_items(&item->children[i], visit, is_nullable || item->is_nullable_child(i));
  }
}

std::vector<Query*> list_item_queries(const FromItem& item) {
  std::vector<Query*> queries;
  if (item.query) {
    queries.push_back(&get_mutable_query(item.query));
  }
  for (const auto& query : item.right_queries) {
    queries.push_back(&get_mutable_query(query));
  }
  return queries;
}

}  // namespace walshift::sql
