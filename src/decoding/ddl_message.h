#pragma once

#include <set>
#include <span>
#include <string>

#include "decoding/decoder.h"
#include "slot/backfill.h"

namespace walshift::decoding {

inline constexpr std::string_view kDdlMessagePrefix = "walshift.ddl";

// Describes the net effect of consecutive catalog changes on the tables that a stream delivers
// (docs/decoding.md). `environment` must outlive it. Not thread-safe.
class DdlMessageBuilder {
 public:
  DdlMessageBuilder(const DecoderEnvironment& environment, slot::SelectionOptions selection)
      : environment_(environment), selection_(std::move(selection)) {}

  // The entry at `lsn` has turned `old_catalog` into `catalog`.
  void add_changes(const catalog::CatalogPtr& old_catalog, const catalog::CatalogPtr& catalog,
                   std::span<const catalog::Change> changes, Lsn lsn);

  // The new storage of these tables is no rewrite.
  void add_truncation(std::span<const Oid> table_oids);

  bool has_changes() const { return catalog_ != nullptr; }
  Lsn get_last_lsn() const { return last_lsn_; }

  // Returns JSON, or an empty text if no description has changed, and discards the changes.
  std::string take_message();

 private:
  const DecoderEnvironment& environment_;
  const slot::SelectionOptions selection_;
  catalog::CatalogPtr old_catalog_;
  catalog::CatalogPtr catalog_;
  std::set<Oid> affected_oids_;
  std::set<Oid> truncated_oids_;
  Lsn last_lsn_ = kInvalidLsn;
};

}  // namespace walshift::decoding
