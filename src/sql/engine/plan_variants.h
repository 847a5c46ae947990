#pragma once

#include <absl/functional/function_ref.h>

#include "common/mutex.h"
#include "sql/planner/physical_plan.h"

namespace walshift::sql {

// The plans of one statement for different selectivities of its parameters. Thread-safe.
class PlanVariants {
 public:
  using Variant = std::shared_ptr<const PhysicalPlan>;

  // Returns a plan whose assumptions hold for `inputs`. If there is none, the result of `make_plan`
  // is added, in place of the oldest of `max_count` plans.
  Variant choose_plan(PlanInputs& inputs, size_t max_count, absl::FunctionRef<Variant()> make_plan);

 private:
  struct List {
    uint64_t statistics_version = 0;  // No statistics of `plans` were replaced up to this one.
    std::vector<Variant> plans;       // Oldest first.
  };

  std::shared_ptr<const List> get_list();
  void set_list(std::shared_ptr<const List> list);

  // Guards only the pointer, since checks and planning can yield. Of concurrent updates, one wins.
  Mutex mutex_;
  std::shared_ptr<const List> list_ GUARDED_BY(mutex_) = std::make_shared<List>();
};

}  // namespace walshift::sql
