#pragma once

#include "sql/functions/function.h"

namespace walshift::sql {

// Returns the nextval of an identity column, which needs no privilege on the sequence. It is in no
// registry, so a statement cannot name it.
const Function& get_identity_function();

// Returns the function behind `SELECT * FROM sequence`, whose argument is the sequence's OID.
const Function& get_sequence_row_function();

struct SequenceState {
  int64_t last_value;
  bool is_called;  // If false, `last_value` is the next value.
};

// Reads a sequence of the session's catalog, regardless of the snapshot and of privileges. A
// standby returns the position from which it would continue as primary.
SequenceState read_sequence_state(SessionContext& session, Oid sequence_oid);

}  // namespace walshift::sql
