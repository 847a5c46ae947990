// Records the publications under which rows were written, if they change before the commit.

#include <absl/cleanup/cleanup.h>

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

// Version 2 has no entry that applies to some slots only, and version 1 has none at all.
void encode_first_entry(const catalog::Catalog& catalog, WritePublications publications,
                        FormatVersion version, std::string& payload) {
  const std::string changes = encode_publications(catalog, version);
  publications.encoded_changes = changes;
  if (version >= kFormatVersion3) {
    encode_entry(
        {.type = EntryType::kWritePublications, .value = encode_write_publications(publications)},
        payload);
  } else if (version == kFormatVersion2 && !publications.has_later_slot) {
    encode_entry({.type = EntryType::kFirstPublications, .value = changes}, payload);
  }
}

}  // namespace

// As in PostgreSQL, the newest publications apply at every isolation level.
void Transaction::track_publications() {
  const uint64_t id = database_.publications_id_;
  if (id == publications_.last_id) {
    return;
  }
  publications_.last_id = id;
  if (publications_.first_id == 0) {
    publications_.first_id = id;
    // A standby can finish a slot's creation before this node has applied it.
    publications_.first_write_lsn = database_.get_commit_lsn();
    if (committed_catalog_ == nullptr || id != committed_catalog_->get_publications_id()) {
      publications_.first_catalog = database_.get_catalog();
    }
  } else if (const auto version = database_.get_cluster_version(); version >= kFormatVersion2) {
    add_keyless_write(EntryType::kLaterPublications,
                      encode_publications(*get_newest_catalog(), version));
  } else {
    publications_.has_omitted_entry = true;
  }
}

void Transaction::track_publications(const catalog::Table& table, catalog::RowOperation operation) {
  track_publications();
  // The statement's plan has checked only the publications of the snapshot.
  if (publications_.last_id != committed_catalog_->get_publications_id()) {
    catalog::check_replica_identity(*get_newest_catalog(), table, operation);
  }
}

Lsn Transaction::announce_and_append_commit() {
  if (catalog_changes_.empty() ||
      get_catalog()->get_publications_id() == committed_catalog_->get_publications_id()) {
    return append_commit_record();
  }
  if (!committed_catalog_->has_unicode_rules()) {
    database_.add_formerly_filtered_tables(*committed_catalog_);
  }
  PublicationEvents& events = get_primary_state().get_publication_events();
  const uint64_t id = database_.publications_id_;
  events.set_outdated_id(id);
  absl::Cleanup withdraw_announcement = [&] { events.set_outdated_id(id - 1); };
  const Lsn end_lsn = append_commit_record();
  std::move(withdraw_announcement).Cancel();
  return end_lsn;
}

// Appends a kRichTransaction record, or the kCommit record that starts with `prefix`.
Lsn Transaction::append_rich_record(wal::RecordType type, std::string_view prefix) {
  const PublicationEvents& events = primary_state_->get_publication_events();
  while (true) {
    std::string payload(prefix);
    encode_header(
        {options_.is_maintenance && type == wal::RecordType::kRichTransaction ? 0 : get_xid(),
         get_wall_time()},
        payload);
    payload += session_tag_entry_;
    const wal::AppendCondition condition = events.make_append_condition();
    if (publications_.first_id != 0 && events.is_outdated(publications_.first_id) &&
        !publications_.has_omitted_entry) {
      const catalog::CatalogPtr& first = publications_.first_catalog;
      encode_first_entry(
          first ? *first : *committed_catalog_,
          {publications_.first_write_lsn, events.has_later_slot(publications_.first_id)},
          database_.get_cluster_version(), payload);
    }
    if (type == wal::RecordType::kRichTransaction) {
      workspace_->get_write_set().encode_rich_entries(payload);
    }
    runtime::pause_at_injection_point("commit_after_rich_encoding");
    if (const auto end_lsn = primary_state_->append_record(type, payload, condition)) {
      return *end_lsn;
    }
  }
}

}  // namespace walshift::transaction
