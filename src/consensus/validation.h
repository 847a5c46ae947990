#pragma once

#include "consensus/messages.h"

// Checks that input from a peer has the properties that Consensus and the WAL assert. Each function
// throws 08P01.
namespace walshift::consensus {

void validate_membership(const Membership& membership);
void validate_term_history(const wal::TermHistory& history);
void validate_message(NodeId sender_id, const Message& message);

}  // namespace walshift::consensus
