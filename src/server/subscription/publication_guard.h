#pragma once

#include "server/subscription/publisher.h"
#include "server/subscription/store.h"

namespace walshift::server {

// Updates `progress.added_publication_oids`. Call it before a copy or a stream.
void record_added_publications(Publisher& publisher, const Subscription& subscription,
                               SubscriptionProgress& progress);

// Walshift and PostgreSQL 18 only warn if a publication is missing at the stream's position, and
// omit its changes. That loses nothing only before the creation of a publication that was added to
// the subscription. Thread-safe.
class PublicationGuard {
 public:
  // All publications of `subscription` exist at `current_lsn`.
  PublicationGuard(const Subscription& subscription, const SubscriptionProgress& progress,
                   Lsn current_lsn);

  // Throws 55000 unless `warning`, which follows the message at `received_lsn`, is harmless. May
  // open another connection to the publisher.
  void check_warning(std::string_view warning, Lsn received_lsn) const;

  // Updates `progress.publications` for a new `progress.lsn`.
  void update_progress(SubscriptionProgress& progress) const;

 private:
  const Subscription subscription_;
  const Lsn current_lsn_;
  std::map<std::string, std::string> added_publication_oids_;
};

}  // namespace walshift::server
