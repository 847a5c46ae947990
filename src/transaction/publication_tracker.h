#pragma once

#include <string>

#include "transaction/visibility.h"

namespace walshift::transaction {

// Records the publications under which rows were written, if they change before the commit, and
// their replication origin.
class PublicationTracker {
 public:
  PublicationTracker(TransactionContext& context, Visibility& visibility)
      : context_(context), visibility_(visibility) {}
  PublicationTracker(const PublicationTracker&) = delete;
  ~PublicationTracker() { reset(); }

  // A write calls one of these before it adds its entries.
  void track_publications();
  void track_publications(const catalog::Table& table, catalog::RowOperation operation);

  // Appends the publications of the first write to a rich commit record that needs them.
  void encode_first_entry(std::string& payload) const;

  // Call it after a rollback to a savepoint, which can remove a kLaterPublications or kOrigin
  // entry.
  void invalidate_last_entry() {
    state_.is_origin_unknown = state_.has_origin_entry;
    if (state_.last_id != state_.first_id) {
      state_.last_id = 0;
    }
  }
  void reset();

 private:
  void track_first_write();
  void track_origin();

  TransactionContext& context_;
  Visibility& visibility_;

  // The committed publications at the first and at the last change of a row.
  struct {
    uint64_t first_id = 0;
    uint64_t last_id = 0;
    Lsn first_write_lsn = kInvalidLsn;
    catalog::CatalogPtr first_catalog;     // Null if the retained catalog has `first_id`.
    std::shared_ptr<const Origin> origin;  // Of the last entry.
    bool has_origin_entry = false;
    bool is_origin_unknown = false;
  } state_;
};

}  // namespace walshift::transaction
