#pragma once

#include <memory>
#include <string>

#include "storage/batch.h"
#include "transaction/snapshot.h"

// Reads of a snapshot. The applier stages the mutations of a chunked transaction under its own key
// prefix. From the commit record until they are drained into their tables, they are an overlay,
// which reads merge with the tables, except in the ranges that a later repair has replaced.
namespace walshift::transaction {

// A staged mutation has its key after this prefix.
std::string make_staging_prefix(Lsn begin_lsn);

// Appends the type of a mutation, after which the caller appends its value.
void start_staged_value(storage::MutationType type, std::string& output);
storage::Mutation decode_staged_value(const Overlay& overlay, std::string_view key,
                                      std::string_view staged_value);

// Like the methods of Store, without the hidden versions. `range` lies within one storage id, and
// `snapshot` must outlive the iterator.
std::optional<Lsn> read_value(const storage::Store& store, const Snapshot& snapshot,
                              std::string_view key, std::string& value);
std::unique_ptr<storage::Iterator> create_iterator(
    const storage::Store& store, const Snapshot& snapshot, const storage::KeyRange& range,
    storage::Direction direction = storage::Direction::kForward,
    storage::CacheFillCounter* fill_counter = nullptr);

}  // namespace walshift::transaction
