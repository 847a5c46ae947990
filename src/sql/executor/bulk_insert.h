#pragma once

#include "sql/executor/modify.h"
#include "sql/record_source.h"

// Inserts the remaining rows of a large COPY or INSERT ... SELECT in parallel, through a RowLoader.
// The session reads the input and evaluates what workers cannot, such as nextval, in input order.
// A worker stops at a row that fails or needs the ordinary path, and the session repeats the rest
// of its batch row by row, so every error comes from the ordinary code.
namespace walshift::sql {

// Call it before each row of a statement that has inserted `row_count` rows. Returns true if the
// statement has become large, and can continue with one of the functions below.
bool should_insert_in_bulk(const Insert& insert, uint64_t row_count, Execution& execution);

// `writer` writes the target of `insert` with `execution`.
void insert_records_in_bulk(const Insert& insert, RecordSource& source, TableWriter& writer,
                            Execution& execution);
// Continues after the current row of `source`.
void insert_stream_in_bulk(const Insert& insert, RowStream& source, TableWriter& writer,
                           Execution& execution);

}  // namespace walshift::sql
