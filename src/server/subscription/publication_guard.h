#pragma once

#include "server/subscription/store.h"

namespace walshift::server {

// Walshift and PostgreSQL 18 only warn if a publication is missing at the stream's position, and
// omit its changes. That loses nothing only before the creation of a publication that was added to
// the subscription. Thread-safe.
class PublicationGuard {
 public:
  // All publications of `subscription` exist at `current_lsn`.
  PublicationGuard(const Subscription& subscription, const SubscriptionProgress& progress,
                   Lsn current_lsn);

  // Throws 55000 unless `warning`, which follows the message at `received_lsn`, is harmless.
  void check_warning(std::string_view warning, Lsn received_lsn) const;

  // Updates `progress.publications` for a new `progress.lsn`.
  void update_progress(SubscriptionProgress& progress) const;

 private:
  const std::vector<std::string> publications_;
  const Lsn current_lsn_;
  std::vector<std::string> added_publications_;
};

}  // namespace walshift::server
