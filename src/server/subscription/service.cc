#include "server/subscription/service.h"

#include <absl/cleanup/cleanup.h>

#include "common/log.h"
#include "node/node.h"
#include "runtime/worker.h"
#include "server/subscription/worker.h"
#include "server/system/administration.h"

namespace walshift::server {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kReloadRetryDelay = 1s;

// Longer than a failover of the publisher.
constexpr Duration kMaxTransientFailureDuration = 30s;

}  // namespace

class SubscriptionService::Launcher {
 public:
  explicit Launcher(SubscriptionService& service) : service_(service), node_(service.node_) {}

  void update_workers() {
    const Term term = node_.get_writable_term();
    if (std::exchange(term_, term) != term) {
      workers_.clear();
      service_.request_reload();
    }
    if (!service_.is_reload_due_.exchange(false)) {
      return;
    }
    read_subscriptions();
    std::erase_if(workers_, [&](const auto& entry) {
      const auto current = subscriptions_.find(entry.first.first);
      return current == subscriptions_.end() || current->second.revision != entry.first.second;
    });
    const LockGuard lock(service_.mutex_);
    std::erase_if(service_.monitors_,
                  [&](const auto& entry) { return !subscriptions_.contains(entry.first); });
    for (const auto& [oid, subscription] : subscriptions_) {
      if (subscription.is_enabled) {
        workers_.try_emplace({oid, subscription.revision}, "apply",
                             std::bind_front(&Launcher::run_worker, this, term, subscription,
                                             std::ref(service_.monitors_[oid])));
      }
    }
  }

  std::optional<Problem> find_problem() const {
    std::vector<std::string_view> names;
    for (const auto& [oid, subscription] : subscriptions_) {
      const auto failure = service_.get_status(oid).failure;
      if (!subscription.disabling_error.empty() ||
          (failure &&
           (failure->needs_operator ||
            get_monotonic_time() > failure->first_time + kMaxTransientFailureDuration))) {
        names.push_back(subscription.name);
      }
    }
    if (names.empty()) {
      return std::nullopt;
    }
    // The error can quote row values, which monitoring must not see.
    return Problem{"subscription_stopped",
                   fmt::format("subscription \"{}\" has stopped; the view walshift_subscriptions "
                               "and the log have the cause",
                               fmt::join(names, "\", \""))};
  }

 private:
  void read_subscriptions() {
    subscriptions_.clear();
    if (term_ == 0 || node_.get_cluster_version() < kFormatVersion4) {
      return;
    }
    transaction::Transaction transaction(node_.get_database(), {.term = term_});
    SubscriptionStore store(node_, transaction);
    store.lock_definitions(SubscriptionStore::Access::kShared);
    for (const Subscription& subscription : store.list_subscriptions()) {
      subscriptions_[subscription.oid] = subscription;
    }
  }

  void run_worker(Term term, const Subscription& subscription, SubscriptionMonitor& monitor) {
    const absl::Cleanup reset_status = [&] {
      monitor.update_status([](SubscriptionStatus& status) {
        status.mark_stopped();
        status.failure.reset();
      });
    };
    sql::Engine engine;
    restrict_privileged_functions(engine.get_functions());
    run_subscription_worker({node_, service_.settings_, engine, term, subscription, monitor});
    service_.request_reload();
  }

  SubscriptionService& service_;
  node::Node& node_;
  Term term_ = 0;
  std::map<Oid, Subscription> subscriptions_;
  std::map<std::pair<Oid, uint64_t>, runtime::Worker> workers_;  // By OID and revision.
};

void SubscriptionService::run_launcher() {
  for (Launcher launcher(*this);; runtime::sleep_for(kPollInterval)) {
    try {
      launcher.update_workers();
    } catch (const Error& error) {
      runtime::check_interrupts();
      log_warning("cannot read the subscriptions: {}", error.what());
      request_reload();
      runtime::sleep_for(kReloadRetryDelay);
    }
    node_.set_subscription_problem(launcher.find_problem());
  }
}

SubscriptionStatus SubscriptionService::get_status(Oid subscription_oid) const {
  const LockGuard lock(mutex_);
  const auto entry = monitors_.find(subscription_oid);
  return entry == monitors_.end() ? SubscriptionStatus() : entry->second.get_status();
}

}  // namespace walshift::server
