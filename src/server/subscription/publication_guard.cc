#include "server/subscription/publication_guard.h"

#include <absl/algorithm/container.h>

#include "common/error.h"

namespace walshift::server {
namespace {

std::map<std::string, std::string> read_publication_oids(Publisher& publisher) {
  std::map<std::string, std::string> oids;
  for (const auto& row : publisher.execute_query("SELECT pubname, oid FROM pg_publication", 2)) {
    oids[row[0]] = row[1];
  }
  return oids;
}

}  // namespace

void record_added_publications(Publisher& publisher, const Subscription& subscription,
                               SubscriptionProgress& progress) {
  const auto first_oids = std::exchange(progress.added_publication_oids, {});
  for (const std::string& name : subscription.publications) {
    if (!absl::c_linear_search(progress.publications, name)) {
      progress.added_publication_oids[name] =
          first_oids.contains(name) ? first_oids.at(name) : read_publication_oids(publisher)[name];
    }
  }
}

PublicationGuard::PublicationGuard(const Subscription& subscription,
                                   const SubscriptionProgress& progress, Lsn current_lsn)
    : subscription_(subscription), current_lsn_(current_lsn) {
  // A publication that replaces another must deliver the changes that are still due for that one.
  if (absl::c_all_of(progress.publications, [&](const std::string& name) {
        return absl::c_linear_search(subscription.publications, name);
      })) {
    added_publication_oids_ = progress.added_publication_oids;
  }
}

void PublicationGuard::check_warning(std::string_view warning, Lsn received_lsn) const {
  // A warning has no LSN. It precedes the publication's creation if that was never dropped.
  const auto precedes_creation = [&](const auto& entry) {
    const auto& [name, oid] = entry;
    if (warning.find('"' + name + '"') == std::string_view::npos) {
      return false;
    }
    Publisher publisher(subscription_.connection_string, subscription_.name);
    return read_publication_oids(publisher)[name] == oid;
  };
  if (received_lsn >= current_lsn_ || absl::c_none_of(added_publication_oids_, precedes_creation)) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "the publisher would omit changes: {}",
                warning)
        .with_hint(
            "Subscribe to publications that existed at applied_lsn, or empty the tables and create "
            "the subscription again.");
  }
}

void PublicationGuard::update_progress(SubscriptionProgress& progress) const {
  if (progress.lsn >= current_lsn_) {
    progress.publications = subscription_.publications;
    progress.added_publication_oids.clear();
  }
}

}  // namespace walshift::server
