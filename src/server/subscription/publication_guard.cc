#include "server/subscription/publication_guard.h"

#include <absl/algorithm/container.h>

#include "common/error.h"

namespace walshift::server {

PublicationGuard::PublicationGuard(const Subscription& subscription,
                                   const SubscriptionProgress& progress, Lsn current_lsn)
    : publications_(subscription.publications), current_lsn_(current_lsn) {
  // A publication that replaces another must deliver the changes that are still due for that one.
  if (absl::c_all_of(progress.publications, [&](const std::string& name) {
        return absl::c_linear_search(publications_, name);
      })) {
    absl::c_copy_if(publications_, std::back_inserter(added_publications_),
                    [&](const std::string& name) {
                      return !absl::c_linear_search(progress.publications, name);
                    });
  }
}

void PublicationGuard::check_warning(std::string_view warning, Lsn received_lsn) const {
  if (received_lsn >= current_lsn_ ||
      absl::c_none_of(added_publications_, [&](const std::string& name) {
        return warning.find('"' + name + '"') != std::string_view::npos;
      })) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "the publisher would omit changes: {}",
                warning)
        .with_hint(
            "Subscribe to publications that existed at applied_lsn, or empty the tables and create "
            "the subscription again.");
  }
}

void PublicationGuard::update_progress(SubscriptionProgress& progress) const {
  if (progress.lsn >= current_lsn_) {
    progress.publications = publications_;
  }
}

}  // namespace walshift::server
