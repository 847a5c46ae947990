#pragma once

#include "common/file.h"
#include "wal/term_history.h"

// A node that finds its files corrupt at startup moves them to a quarantine, the subdirectory
// "corrupt" (or "corrupt.2", ...) of its `directory`, which has the same layout.
namespace walshift::node {

// Moves the control file, the row store and the WAL to a quarantine. The directory must not be
// open.
void quarantine_data(const Path& directory);

bool has_quarantine(const Path& directory);

// Deletes the row store of each quarantine. Its WAL stays.
void remove_quarantined_stores(const Path& directory);

// Copies the term history, and the segments that have WAL from `start_lsn` on, to a quarantine.
void quarantine_wal(const Path& directory, Lsn start_lsn);

// For a node that has recovered a log with `history` up to `end_lsn`. Deletes what that log
// replaces in each quarantine. The remainder may have commits that exist nowhere else, and is
// renamed to "unrecovered" (or "unrecovered.2", ...), which only an operator deletes (I8).
void release_quarantines(const Path& directory, const wal::TermHistory& history, Lsn end_lsn);

}  // namespace walshift::node
