#include "sql/planner/join_graph.h"

#include "common/check.h"
#include "runtime/task.h"
#include "sql/binder/expression_builder.h"
#include "sql/functions/function.h"
#include "sql/planner/infallible.h"
#include "sql/planner/prefilters.h"

namespace walshift::sql {
namespace {

bool is_equality(const Conjunct& conjunct) {
  return !conjunct.is_optional && is_comparison(*conjunct.expression) &&
         conjunct.expression->function->name == "=" && is_infallible(*conjunct.expression);
}

bool has_volatile_condition(const FromItem& item) {
  return item.kind == FromKind::kJoin &&
         (Usage(item.condition).is_volatile ||
          std::ranges::any_of(item.children, has_volatile_condition));
}

class GraphBuilder {
 public:
  explicit GraphBuilder(Planner& planner) : planner_(planner) {}

  JoinGraph build_graph(const FromItems& items, Conjuncts where_conjuncts) {
    for (const FromItem* item : items) {
      flatten_item(*item);
    }
    conjuncts_ = merge_conjuncts(std::move(conjuncts_), std::move(where_conjuncts));
    derive_constants();
    for (const FromItem* item : items) {
      if (item->kind == FromKind::kJoin) {
        add_computed_column_prefilters(conjuncts_, *item, planner_);
      }
    }
    for (JoinInput& input : graph_.inputs) {
      find_predecessors(input);
    }
    for (Conjunct& conjunct : conjuncts_) {
      add_condition(std::move(conjunct));
    }
    order_side_effects();
    return std::move(graph_);
  }

 private:
  JoinInput& add_input(const FromItem& item) {
    WALSHIFT_CHECK(graph_.inputs.size() < InputSet().size());
    JoinInput input{&item, planner_.collect_live_variables(item)};
    for (const VariableIndex variable : input.variables) {
      input_indexes_[variable] = graph_.inputs.size();
    }
    return graph_.inputs.emplace_back(std::move(input));
  }

  void flatten_item(const FromItem& item) {
    if (item.kind != FromKind::kJoin || item.join_kind == JoinKind::kFull) {
      add_input(item);
      return;
    }
    const size_t first_index = item.join_kind == JoinKind::kRight ? 1 : 0;
    const FromItem& first = item.children[first_index];
    const FromItem& second = item.children[1 - first_index];
    if (item.join_kind == JoinKind::kInner) {
      flatten_item(first);
      flatten_item(second);
      std::ranges::move(planner_.list_conjuncts(item.condition), std::back_inserter(conjuncts_));
      return;
    }
    // A volatile condition would move above the outer join.
    if (planner_.get_usage().is_volatile && has_volatile_condition(first)) {
      add_input(first);
    } else {
      flatten_item(first);
    }
    add_nullable_input(second, planner_.list_conjuncts(item.condition));
  }

  [[gnu::noinline]] void add_nullable_input(const FromItem& item, Conjuncts on_conjuncts) {
    if (!is_removable(item, on_conjuncts)) {
      JoinInput& input = add_input(item);
      input.is_nullable = true;
      input.on_conjuncts = std::move(on_conjuncts);
    }
  }

  // True if the outer join adds no row, and only its own condition reads the columns of `item`.
  bool is_removable(const FromItem& item, const Conjuncts& on_conjuncts) const {
    if (item.kind != FromKind::kTable ||
        std::ranges::any_of(on_conjuncts, &Conjunct::is_volatile)) {
      return false;
    }
    for (const VariableIndex variable : planner_.collect_live_variables(item)) {
      if (planner_.get_usage().repeatedly_read_variables.contains(variable) ||
          std::ranges::none_of(on_conjuncts, [&](const Conjunct& conjunct) {
            return conjunct.read_variables.contains(variable);
          })) {
        return false;
      }
    }
    return planner_.plan_item(item, on_conjuncts).has_at_most_one_row;
  }

  const Expression* find_column(const Expression& operand) const {
    const Expression& column = remove_key_preserving_casts(operand);
    return column.kind == ExpressionKind::kVariable && input_indexes_.contains(column.index)
               ? &column
               : nullptr;
  }

  // Adds `b = 1` for `a = 1 AND a = b`, so that the joins can also start with the table of `b`.
  void derive_constants() {
    absl::flat_hash_map<VariableIndex, std::pair<const Expression*, size_t>> constants;
    const auto record_constant = [&](const Conjunct& conjunct) {
      const std::vector<Expression>& operands = conjunct.expression->arguments;
      for (const size_t side : {0, 1}) {
        const Expression* column = find_column(operands[side]);
        if (column != nullptr && find_inputs(Usage(operands[1 - side]).read_variables).none()) {
          constants.try_emplace(column->index, conjunct.expression, side);
        }
      }
    };
    std::vector<size_t> join_indexes;
    for (size_t i = 0; i < conjuncts_.size(); ++i) {
      if (is_equality(conjuncts_[i])) {
        record_constant(conjuncts_[i]);
        const std::vector<Expression>& operands = conjuncts_[i].expression->arguments;
        const Expression* columns[] = {find_column(operands[0]), find_column(operands[1])};
        if (columns[0] && columns[1] && columns[0]->type.oid == columns[1]->type.oid) {
          join_indexes.push_back(i);
        }
      }
    }
    const auto propagate_constant = [&](size_t join_index) {
      runtime::yield_if_due();
      const std::vector<Expression>& operands = conjuncts_[join_index].expression->arguments;
      const Expression* source = find_column(operands[0]);
      const Expression* target = find_column(operands[1]);
      if (!constants.contains(source->index)) {
        std::swap(source, target);
      }
      if (!constants.contains(source->index)) {
        return false;
      }
      conjuncts_[join_index].is_redundant = true;
      if (!constants.contains(target->index)) {
        const auto [equality, side] = constants.at(source->index);
        record_constant(conjuncts_.emplace_back(replace_column(*equality, side, *target)));
      }
      return true;
    };
    while (std::erase_if(join_indexes, propagate_constant) > 0) {
    }
  }

  Conjunct replace_column(const Expression& equality, size_t side, const Expression& column) const {
    return make_conjunct(*planner_.derive_condition(&equality, &column, [&] {
      Expression copy = equality;
      const_cast<Expression&>(remove_key_preserving_casts(copy.arguments[side])) = column;
      return copy;
    }));
  }

  InputSet find_inputs(const VariableSet& variables) const {
    InputSet inputs;
    for (const VariableIndex variable : variables) {
      if (const auto entry = input_indexes_.find(variable); entry != input_indexes_.end()) {
        inputs.set(entry->second);
      }
    }
    return inputs;
  }

  void find_predecessors(JoinInput& input) {
    runtime::yield_if_due();
    const size_t index = &input - graph_.inputs.data();
    const Usage usage(*input.item);
    input.has_side_effects = has_scan_side_effects(usage);
    input.consumes_changes = usage.consuming_function != nullptr;
    input.predecessors = find_inputs(usage.read_variables).reset(index);
    input.is_lateral = input.predecessors.any();
    for (const Conjunct& conjunct : input.on_conjuncts) {
      input.predecessors |= find_inputs(conjunct.read_variables).reset(index);
    }
    input.neighbors = input.predecessors;
  }

  // `(a.x = 1 AND b.y = 2) OR (a.x = 3 AND b.y = 4)` gives the input `a` `a.x = 1 OR a.x = 3`.
  void add_implied_disjunction(const Expression& disjunction, size_t index) {
    JoinInput& input = graph_.inputs[index];
    const auto derive = [&]() -> std::optional<Expression> {
      std::vector<Expression> alternatives;
      for (const Expression* alternative : split_disjunction(disjunction)) {
        runtime::yield_if_due();
        std::vector<Expression> tests;
        for (const Expression* test : split_conjunction(*alternative)) {
          if (find_inputs(Usage(*test).read_variables) == InputSet().set(index)) {
            tests.push_back(*test);
          }
        }
        if (tests.empty()) {
          return std::nullopt;
        }
        alternatives.push_back(make_junction(ExpressionKind::kAnd, std::move(tests)));
      }
      return make_junction(ExpressionKind::kOr, std::move(alternatives));
    };
    if (const Expression* implied = planner_.derive_condition(&disjunction, input.item, derive)) {
      input.conditions.push_back({make_conjunct(*implied), InputSet().set(index)});
      input.conditions.back().conjunct.is_optional = true;
    }
  }

  void add_condition(Conjunct conjunct) {
    const InputSet inputs = find_inputs(conjunct.read_variables);
    if (conjunct.is_volatile || inputs.none()) {
      (conjunct.is_volatile ? graph_.volatile_conjuncts : graph_.constant_conjuncts)
          .push_back(std::move(conjunct));
      return;
    }
    for (size_t i = 0; i < graph_.inputs.size(); ++i) {
      if (inputs[i]) {
        graph_.inputs[i].conditions.push_back({conjunct, inputs});
        graph_.inputs[i].neighbors |= inputs;
        if (inputs.count() > 1 && conjunct.expression->kind == ExpressionKind::kOr) {
          add_implied_disjunction(*conjunct.expression, i);
        }
      }
    }
  }

  // Returns the inputs that input `index` reads, and the earlier ones that are connected to those.
  InputSet find_argument_inputs(size_t index) const {
    std::vector<InputSet> links;
    for (size_t i = 0; i < index; ++i) {
      const JoinInput& input = graph_.inputs[i];
      links.push_back(InputSet(input.predecessors).set(i));
      if (input.is_nullable && input.predecessors.none()) {
        links.back().set(i - 1);  // A nullable input cannot start the joins.
      }
      for (const JoinCondition& condition : input.conditions) {
        if ((condition.inputs >> index).none()) {
          links.push_back(condition.inputs);
        }
      }
    }
    InputSet inputs = graph_.inputs[index].predecessors;
    const auto add_link = [&](const InputSet& link) {
      const bool is_connected = (link & inputs).any();
      inputs |= is_connected ? link : InputSet();
      return is_connected;
    };
    while (std::erase_if(links, add_link) > 0) {
      runtime::yield_if_due();
    }
    return inputs;
  }

  // An input that consumes a slot follows those that nothing connects to it, since the join
  // discards all of its changes if one of them is empty.
  void postpone_consuming_inputs() {
    InputSet connected;
    for (size_t i = 0; i < graph_.inputs.size(); ++i) {
      connected[i] = graph_.inputs[i].consumes_changes;
    }
    for (InputSet previous; previous != connected;) {
      previous = connected;
      for (size_t i = 0; i < graph_.inputs.size(); ++i) {
        const InputSet link = InputSet(graph_.inputs[i].neighbors).set(i);
        connected |= (link & connected).any() && !graph_.inputs[i].is_nullable ? link : InputSet();
      }
    }
    for (JoinInput& input : graph_.inputs) {
      for (size_t i = 0; input.consumes_changes && i < graph_.inputs.size(); ++i) {
        if (!connected[i] && !graph_.inputs[i].is_nullable && !graph_.inputs[i].is_lateral) {
          input.predecessors.set(i);
        }
      }
    }
  }

  // The join order decides how often a LATERAL input runs. One with side effects therefore follows
  // its argument inputs and precedes all others, whatever the costs are.
  void order_side_effects() {
    std::vector<std::pair<size_t, InputSet>> argument_inputs;
    for (size_t i = 0; i < graph_.inputs.size(); ++i) {
      if (graph_.inputs[i].is_lateral && graph_.inputs[i].has_side_effects) {
        argument_inputs.emplace_back(i, find_argument_inputs(i));
      }
    }
    if (argument_inputs.empty()) {
      postpone_consuming_inputs();
    }
    InputSet ordered;
    for (const auto& [index, arguments] : argument_inputs) {
      ordered |= arguments;
      graph_.inputs[index].predecessors |= ordered;
      ordered.set(index);
      for (size_t i = 0; i < graph_.inputs.size(); ++i) {
        if (!ordered[i]) {
          graph_.inputs[i].predecessors.set(index);
        }
      }
    }
  }

  Conjuncts conjuncts_;
  Planner& planner_;
  JoinGraph graph_;
  absl::flat_hash_map<VariableIndex, size_t> input_indexes_;
};

}  // namespace

JoinGraph build_join_graph(const FromItems& items, Conjuncts conjuncts, Planner& planner) {
  return GraphBuilder(planner).build_graph(items, std::move(conjuncts));
}

}  // namespace walshift::sql
