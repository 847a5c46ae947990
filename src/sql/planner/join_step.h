#pragma once

#include <unordered_map>

#include "sql/executor/join.h"
#include "sql/planner/join_graph.h"

namespace walshift::sql {

// True if a key can fail, and all keys can be evaluated again afterward, which a subquery cannot.
bool can_defer_key_errors(Expressions keys, const Expressions& other_keys);

// Turns the equalities between the two sides into hash keys, and the rest into conditions.
HashJoin make_hash_join(JoinKind kind, const Conjuncts& conjuncts,
                        const VariableSet& left_variables, const VariableSet& right_variables);

// Joins one more input to those of a plan. The arguments of the constructor must outlive it.
class JoinStepPlanner {
 public:
  enum class Method { kNestedLoop, kHashInput, kHashJoined };

  struct Step {
    Method method = Method::kNestedLoop;
    Candidate input;
    Candidate result;  // Without a root, which only build_step makes.
  };

  JoinStepPlanner(const JoinGraph& graph, const Goal& goal, Planner& planner)
      : graph_(graph), goal_(goal), planner_(planner), accesses_(graph.inputs.size()) {}

  // `left` has the inputs `joined`, which can be none. Returns nullopt if the step would lose the
  // goal's order.
  std::optional<Step> choose_step(const Candidate& left, const InputSet& joined, size_t index);

  // Applies choose_step to `plan`, whose inputs set `variables`.
  void build_step(Candidate& plan, const InputSet& joined, const VariableSet& variables,
                  size_t index);

 private:
  // How one input can be read after some of its neighbors.
  struct Access {
    Conjuncts conjuncts;       // Those that decide whether two rows match.
    Conjuncts pair_conjuncts;  // Those among them that `whole` does not apply.
    Conjuncts late_conjuncts;  // They follow an outer join.
    Candidate whole;           // Independent of the joined inputs. A LATERAL input has none.
    double match_count = 0;    // For each joined row.
    double late_selectivity = 1;
    bool has_hash_keys = false;
    std::optional<Candidate> lookup;  // Applies `conjuncts` for one joined row.
  };

  const Access& get_access(const InputSet& joined, size_t index);
  Access plan_access(const InputSet& joined, size_t index);
  std::optional<Step> plan_leading_step(const Candidate& left, const Access& access,
                                        const JoinInput& input);
  std::optional<Step> plan_later_step(const Candidate& left, const Access& access,
                                      const JoinInput& input);

  const JoinGraph& graph_;
  const Goal& goal_;
  Planner& planner_;
  std::vector<std::unordered_map<InputSet, Access>> accesses_;  // By the joined neighbors.
};

}  // namespace walshift::sql
