# Values, rows and keys

## Problem

A standby must apply a lean update without reading the row, so the patch is merged inside RocksDB, where no schema is available. Keys, comparisons and hashes must agree exactly, or an index lookup and a scan give different answers.

## Options

These were chosen by reasoning; the alternatives were not built or timed.

| Question | Chosen | Rejected |
|---|---|---|
| Row format | Tagged fields. A patch has the same format, so one merge applies a patch or combines two. It costs one byte per column, or two from the 16th. | A null bitmap and untagged values is smaller, but the merge operator would need the schema of each row's time. |
| NULL | An explicit field, so that an absent field means "added later" and ADD COLUMN with a default needs no rewrite. | Omitting NULL makes the two cases indistinguishable. |
| Integer keys | A length tag and the significant bytes. All integer types share it, so a `bigint` parameter probes an `integer` index without a cast. | Fixed widths need a range check per probe and lengthen the keys in the WAL. |
| Order | Each scalar maps to an integer or a byte string (`sort_form.h`), from which comparison, hash and key derive. | Three implementations per type can disagree. |
| `numeric` | Its output text, converted to a Boost integer per operation. Storage and decoding copy it unchanged. | Base-10000 digits would make arithmetic cheaper and output more expensive. The order workload does no `numeric` arithmetic after the load. |

## Comparison with PostgreSQL 18

A one-time script applied operators, casts, functions and input routines to cross products of boundary values and to random numbers, through the function registry and on PostgreSQL 18 with the C locale. It compared value, type and SQLSTATE.

| Run | Calls | Differences | Both succeeded and differed |
|---|---|---|---|
| First | 66,381 | 315 | 4 |
| After the fixes, with 6,000 more floats | 72,381 | 259 | 1 |

Two assumptions were wrong:

- `std::to_chars` does not always print what PostgreSQL prints. It may choose the exact midpoint between two floats (`1e+23`), which PostgreSQL avoids (`9.999999999999999e+22`).
- `anyarray` cannot be derived from its element type, because `int2vector` and `smallint[]` share one.

The remaining case is the unused scale field in the binary form of an infinite `numeric`. In the other 258 at least one side reports an error, mostly because Walshift lacks the overload or refuses it.
