#pragma once

#include <rocksdb/status.h>

#include "storage/batch.h"

namespace rocksdb {
class DB;
}  // namespace rocksdb

namespace walshift::storage {

// Removes the table files that lie within the erased `range`, without reading them. The batch that
// erased it followed the state `previous_sequence`, and no snapshot may precede that batch. The
// range tombstone keeps covering what remains, which can include patches whose rows are gone
// (journal/table-files.md). Blocks the thread, and throws on an interrupt.
rocksdb::Status unlink_erased_files(rocksdb::DB& database, const KeyRange& range,
                                    Sequence previous_sequence);

}  // namespace walshift::storage
