#pragma once

#include "consensus/consensus.h"
#include "replication/channel.h"
#include "replication/status.h"
#include "replication/stream_pacer.h"
#include "wal/wal.h"

// The two ends of a WAL stream. The receiver names the end of its log once; the sender then sends
// records, flushed or not, with the commit LSN. Both functions run in a coroutine.
namespace walshift::replication {

// Returns the end of `records`, which follow `previous` and have valid checksums. Throws 08P01 if
// their terms do not ascend or a membership is invalid.
wal::LogPosition validate_records(wal::LogPosition previous, std::string_view records);

// Throws when the channel fails, and returns if it cannot read the WAL that the receiver needs.
void send_wal_stream(Channel& channel, const wal::Wal& wal,
                     const runtime::Watermark& commit_watermark, StreamPacer& pacer,
                     Duration idle_timeout, StreamProgress& progress);

// Returns true once `should_stop`, which gets the size of each batch, does. Returns false if the
// sender lacks the WAL that follows the local log. Throws when the channel fails or a batch is
// refused. `wait_for_credit` gets the start and size of each batch with records before its append.
// The caller keeps `last_request`, which is empty at first, from one call to the next.
bool receive_wal_stream(Channel& channel, wal::Wal& wal, consensus::Consensus& consensus,
                        Duration idle_timeout, StreamProgress& progress, std::string& last_request,
                        const std::function<void(Lsn, size_t)>& wait_for_credit,
                        const std::function<bool(size_t)>& should_stop);

}  // namespace walshift::replication
