#include "transaction/publication_tracker.h"

#include "transaction/database.h"
#include "transaction/primary_state.h"

namespace walshift::transaction {
namespace {

std::string encode_publications(const catalog::Catalog& catalog, FormatVersion version) {
  std::vector<catalog::Change> changes;
  for (const auto& [oid, publication] : catalog.get_publications()) {
    changes.push_back({oid, publication});
  }
  std::string encoded;
  ByteWriter writer(encoded);
  catalog::encode_changes(changes, version, writer);
  return encoded;
}

}  // namespace

void PublicationTracker::reset() {
  if (state_.first_id != 0) {
    context_.get_primary_state().get_publication_events().remove_writer(this);
  }
  state_ = {};
}

void PublicationTracker::track_first_write() {
  const Database& database = context_.get_database();
  PublicationEvents& events = context_.get_primary_state().get_publication_events();
  // A search for outdated writers that follows a change must find each writer that missed it.
  do {
    reset();
    state_.first_id = state_.last_id = database.get_publications_id();
    // A standby can finish a slot's creation before this node has applied it.
    state_.first_write_lsn = database.get_commit_lsn();
    events.add_writer(this, {state_.first_id, state_.first_write_lsn});
  } while (state_.first_id != database.get_publications_id());
  const catalog::CatalogPtr& committed = visibility_.get_committed_catalog();
  if (committed != nullptr && state_.first_id == committed->get_publications_id()) {
    visibility_.retain_catalog();
  } else {
    state_.first_catalog = database.get_catalog();
  }
}

void PublicationTracker::track_origin() {
  const std::shared_ptr<const Origin>& origin = context_.get_options().origin;
  if (origin != state_.origin || state_.is_origin_unknown) [[unlikely]] {
    context_.get_write_state().add_keyless_write(EntryType::kOrigin,
                                                 encode_origin(origin ? *origin : Origin()));
    state_.origin = origin;
    state_.has_origin_entry = true;
    state_.is_origin_unknown = false;
  }
}

// As in PostgreSQL, the newest publications apply at every isolation level.
void PublicationTracker::track_publications() {
  if (state_.first_id == 0) {
    track_first_write();
    return track_origin();
  }
  track_origin();
  const Database& database = context_.get_database();
  const uint64_t id = database.get_publications_id();
  if (std::exchange(state_.last_id, id) == id) {
    return;
  }
  context_.get_write_state().add_keyless_write(
      EntryType::kLaterPublications,
      encode_publications(*visibility_.get_newest_catalog(), database.get_cluster_version()));
}

void PublicationTracker::track_publications(const catalog::Table& table,
                                            catalog::RowOperation operation) {
  track_publications();
  // The statement's plan has checked only the publications of the snapshot.
  if (state_.last_id != visibility_.get_committed_catalog()->get_publications_id()) {
    catalog::check_replica_identity(*visibility_.get_newest_catalog(), table, operation);
  }
}

void PublicationTracker::encode_first_entry(std::string& payload) const {
  const PublicationEvents& events = context_.get_primary_state().get_publication_events();
  if (state_.first_id == 0 || !events.is_outdated(state_.first_id)) {
    return;
  }
  const FormatVersion version = context_.get_database().get_cluster_version();
  const std::string changes = encode_publications(
      state_.first_catalog ? *state_.first_catalog : visibility_.get_retained_catalog(), version);
  const bool has_later_slot = events.has_later_slot(state_.first_id);
  encode_entry(
      {.type = EntryType::kWritePublications,
       .value = encode_write_publications({state_.first_write_lsn, has_later_slot, changes})},
      payload);
}

}  // namespace walshift::transaction
