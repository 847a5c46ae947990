#include "sql/engine/plan_variants.h"

#include "transaction/apply/statistics_registry.h"

namespace walshift::sql {

PlanVariants::Variant PlanVariants::choose_plan(PlanInputs& inputs, size_t max_count,
                                                absl::FunctionRef<Variant()> make_plan) {
  const transaction::StatisticsRegistry& registry = inputs.get_statistics();
  std::shared_ptr<const List> list = get_list();
  if (const uint64_t version = registry.get_version(); version != list->statistics_version) {
    List current{version, list->plans};
    std::erase_if(current.plans, [&](const Variant& plan) {
      return !plan->assumptions.has_current_statistics(registry);
    });
    set_list(list = std::make_shared<List>(std::move(current)));
  }
  for (const Variant& plan : list->plans) {
    if (plan->assumptions.match_values(inputs)) {
      return plan;
    }
  }
  List extended = *list;
  if (extended.plans.size() == max_count) {
    extended.plans.erase(extended.plans.begin());
  }
  Variant plan = extended.plans.emplace_back(make_plan());
  set_list(std::make_shared<List>(std::move(extended)));
  return plan;
}

std::shared_ptr<const PlanVariants::List> PlanVariants::get_list() {
  const LockGuard lock(mutex_);
  return list_;
}

void PlanVariants::set_list(std::shared_ptr<const List> list) {
  const LockGuard lock(mutex_);
  list_.swap(list);
}

}  // namespace walshift::sql
