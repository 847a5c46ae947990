#include "transaction/bulk/build_registry.h"

#include <algorithm>
#include <utility>

namespace walshift::transaction {

BuildRegistry::Registration::Registration(BuildRegistry& registry,
                                          const BuildProgress::Identity& identity)
    : progress{identity}, registry_(registry) {
  const LockGuard lock(registry_.mutex_);
  registry_.builds_.push_back(&progress);
}

BuildRegistry::Registration::~Registration() {
  const LockGuard lock(registry_.mutex_);
  registry_.builds_.remove(&progress);
  if (progress.identity.is_concurrent) {
    registry_.ended_builds_.push_back(progress.identity);
  }
}

bool BuildRegistry::has_build(Oid index_oid) const {
  const auto is_match = [&](const BuildProgress::Identity& identity) {
    return identity.is_concurrent && identity.index_oid == index_oid;
  };
  const LockGuard lock(mutex_);
  return std::ranges::any_of(builds_, is_match, &BuildProgress::identity) ||
         std::ranges::any_of(ended_builds_, is_match);
}

std::vector<BuildProgress::Identity> BuildRegistry::take_ended_builds() {
  const LockGuard lock(mutex_);
  return std::exchange(ended_builds_, {});
}

}  // namespace walshift::transaction
