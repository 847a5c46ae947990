#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "common/codec_fields.h"
#include "common/identifiers.h"

// What the WAL and a slot store about a backfill (docs/backfill.md). decoding::BackfillTracker
// interprets it; the state machine only stores it. The enumerations are part of the WAL format.
namespace walshift::slot {

enum class BackfillMode : uint8_t {
  kNone,
  kManual,     // An ordinary slot that has had a resync request. Only such a request starts a copy.
  kWaiting,    // A backfill slot before its kStart request. It delivers no row.
  kAutomatic,  // A backfill slot. Schema changes also start copies.
};

// The plugin options that select tables, by name.
using SelectionOptions = std::map<std::string, std::string>;

// A table of which the consumer does not have exactly the current rows.
struct TableCopy {
  std::string next_key;  // The consumer has the rows with lower keys. Empty before the first chunk.
  bool is_deselected = false;  // The table has left the selection, and the consumer has stale rows.
  // The consumer also has the rows from next_key up to this one, but without the default of an
  // added column. Chunks send them as updates.
  std::string stale_end_key;

  bool operator==(const TableCopy&) const = default;
  auto get_fields() { return std::tie(next_key, is_deselected, stale_end_key); }
};

// The progress of a slot's copies at one LSN.
struct BackfillState {
  BackfillMode mode = BackfillMode::kNone;
  SelectionOptions selection;  // For kAutomatic.
  std::map<Oid, TableCopy> tables;

  bool is_backfill_slot() const { return mode >= BackfillMode::kWaiting; }
  bool operator==(const BackfillState&) const = default;
  auto get_fields() { return std::tie(mode, selection, tables); }
};

enum class BackfillAction : uint8_t {
  kStart,   // Fixes `selection`, and begins the copy of each selected table.
  kChunk,   // Delivers the rows of a key range, if the copy of the table is at `first_key`.
  kResync,  // Truncates the table, and begins its copy again.
};

struct BackfillRequest {
  BackfillAction action = BackfillAction::kStart;
  Lsn slot_create_lsn = kInvalidLsn;  // Slot::create_record_lsn
  SelectionOptions selection;
  Oid table_oid = kInvalidOid;
  uint32_t storage_id = 0;
  std::string first_key;  // Empty for the start of the table.
  std::string end_key;    // Exclusive. Empty for the end of the table.
  std::string
      padding;  // Has a byte, and so an LSN, for each row. The chunk ends before any others.

  auto get_fields() {
    return std::tie(action, slot_create_lsn, selection, table_oid, storage_id, first_key, end_key,
                    padding);
  }
};

// A slot from which another was copied. Its requests up to `end_lsn` also apply to the copy.
struct BackfillSource {
  std::string name;
  Lsn create_record_lsn = kInvalidLsn;
  Lsn end_lsn = kInvalidLsn;

  bool operator==(const BackfillSource&) const = default;
  auto get_fields() { return std::tie(name, create_record_lsn, end_lsn); }
};

constexpr bool is_defined(BackfillMode mode, FormatVersion) {
  return mode <= BackfillMode::kAutomatic;
}
constexpr bool is_defined(BackfillAction action, FormatVersion) {
  return action <= BackfillAction::kResync;
}

}  // namespace walshift::slot
