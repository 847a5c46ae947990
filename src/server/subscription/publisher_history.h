#pragma once

#include "common/error.h"
#include "server/subscription/publisher.h"
#include "server/subscription/store.h"

// Checks that a publisher's WAL still has the history that a subscription has applied.
namespace walshift::server {

// The publisher is about to reuse applied LSNs, after which no check could detect the loss. The
// subscription must therefore not retry.
struct RewoundPublisherError : Error {
  using Error::Error;
};

// Throws 55000 if a stream from `progress` could skip commits of `publisher`, or if the copies of
// `tables` have commits that it lacks. Otherwise stores `identity` in `progress`.
void check_publisher_history(Publisher& publisher, const Publisher::Identity& identity,
                             std::string_view slot_name,
                             const std::map<Oid, SubscribedTable>& tables,
                             SubscriptionProgress& progress);

}  // namespace walshift::server
