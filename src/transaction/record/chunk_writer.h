#pragma once

#include <functional>

#include "transaction/primary_state.h"
#include "transaction/spill.h"

namespace walshift::transaction {

// Appends the writes of `spill` to the WAL as a chunked transaction, no faster than the node
// applies them, and returns the end LSN of the commit record. If it throws, which an interrupt can
// cause, the transaction is aborted. `get_xid` is called only for a rich transaction.
// `append_rich_commit` appends a rich commit record whose payload starts with its argument.
Lsn append_chunked_transaction(PrimaryState& state, const Spill& spill,
                               const std::function<Lsn(std::string_view)>& append_rich_commit);

}  // namespace walshift::transaction
