#include "sql/planner/join_planner.h"

#include "runtime/task.h"
#include "sql/planner/filter_planner.h"
#include "sql/planner/join_step.h"

namespace walshift::sql {
namespace {

// The search compares about this many steps, which is all of them for up to seven inputs.
constexpr size_t kMaxStepCount = 2000;

// Dynamic programming over the sets of joined inputs, of which it keeps the cheapest of each size.
class JoinOrderSearch {
 public:
  JoinOrderSearch(const JoinGraph& graph, const Goal& goal, JoinStepPlanner& steps)
      : inputs_(graph.inputs), goal_(goal), steps_(steps) {}

  // Returns the indexes of the inputs, or none if no join order provides the goal's order.
  std::vector<size_t> find_order() {
    const size_t max_state_count = kMaxStepCount / (inputs_.size() * inputs_.size()) + 1;
    std::vector<State> states(1);
    for (size_t size = 0; size < inputs_.size(); ++size) {
      states = extend_states(states);
      // Rows that remain make the later joins more expensive.
      std::ranges::sort(states, {}, [&](const State& state) {
        return std::make_tuple(
            get_cost(state.plan) + goal_.fraction * state.plan.estimate.row_count,
            std::cref(state.order));
      });
      states.resize(std::min(states.size(), max_state_count));
    }
    return states.empty() ? std::vector<size_t>() : std::move(states[0].order);
  }

 private:
  struct State {
    InputSet joined;
    std::vector<size_t> order;
    Candidate plan;
  };

  double get_cost(const Candidate& plan) const { return plan.estimate.get_cost(goal_.fraction); }

  // A cross product is catastrophic if its estimates are too low, so it is the last resort.
  InputSet list_next_inputs(const State& state) const {
    InputSet available;
    InputSet connected;
    for (size_t i = 0; i < inputs_.size(); ++i) {
      const JoinInput& input = inputs_[i];
      available[i] = !state.joined[i] && is_subset(input.predecessors, state.joined) &&
                     !(input.is_nullable && state.joined.none());
      connected[i] = available[i] && (input.neighbors & state.joined).any();
    }
    return connected.none() || state.plan.has_at_most_one_row ? available : connected;
  }

  std::vector<State> extend_states(const std::vector<State>& states) {
    std::vector<State> successors;
    std::unordered_map<InputSet, size_t> successor_indexes;
    for (const State& state : states) {
      const InputSet next_inputs = list_next_inputs(state);
      for (size_t i = 0; i < inputs_.size(); ++i) {
        runtime::yield_if_due();
        const auto step =
            next_inputs[i] ? steps_.choose_step(state.plan, state.joined, i) : std::nullopt;
        if (!step) {
          continue;
        }
        const InputSet joined = InputSet(state.joined).set(i);
        const auto [entry, is_new] = successor_indexes.try_emplace(joined, successors.size());
        State& successor = is_new ? successors.emplace_back() : successors[entry->second];
        // Rounding errors must not override the written order.
        if (is_new || get_cost(step->result) < 0.999 * get_cost(successor.plan)) {
          successor = {joined, state.order, step->result};
          successor.order.push_back(i);
        }
      }
    }
    return successors;
  }

  const std::vector<JoinInput>& inputs_;
  const Goal& goal_;
  JoinStepPlanner& steps_;
};

}  // namespace

Candidate plan_joins(const FromItems& items, const Conjuncts& conjuncts, const Goal& goal,
                     Planner& planner) {
  JoinGraph graph = build_join_graph(items, conjuncts, planner);
  JoinStepPlanner steps(graph, goal, planner);
  Candidate plan;
  InputSet joined;
  VariableSet variables;
  VariableSet pending_variables;
  for (const JoinInput& input : graph.inputs) {
    pending_variables.insert(input.variables.begin(), input.variables.end());
  }
  for (const size_t index : JoinOrderSearch(graph, goal, steps).find_order()) {
    const JoinInput& input = graph.inputs[index];
    if (input.is_lateral && input.has_side_effects) {
      add_conditions(
          plan, take_independent_conjuncts(graph.volatile_conjuncts, pending_variables, variables),
          variables, goal, planner);
    }
    steps.build_step(plan, joined, variables, index);
    joined.set(index);
    for (const VariableIndex variable : input.variables) {
      variables.insert(variable);
      pending_variables.erase(variable);
    }
  }
  add_conditions(plan, graph.volatile_conjuncts, variables, goal, planner);
  add_gate(plan, graph.constant_conjuncts);
  return plan;
}

Candidate plan_full_join(const FromItem& join, const Conjuncts& conjuncts, Planner& planner) {
  Candidate left = planner.plan_item(join.children[0], {});
  Candidate right = planner.plan_item(join.children[1], {});
  HashJoin step = make_hash_join(JoinKind::kFull, planner.list_conjuncts(join.condition),
                                 planner.collect_live_variables(join.children[0]),
                                 planner.collect_live_variables(join.children[1]));
  step.left = std::move(left.root);
  step.right = std::move(right.root);
  Candidate plan{
      .estimate = estimate_hash_join(left.estimate, right.estimate,
                                     std::max(left.estimate.row_count, right.estimate.row_count))};
  plan.set_root(std::move(step));
  add_conditions(plan, conjuncts, planner.collect_live_variables(join), {}, planner);
  return plan;
}

}  // namespace walshift::sql
