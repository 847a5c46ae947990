# Differential tests and fuzzing

The first random test covered joins over integers. Nothing checked the other types at random, or any
parser against malformed input.

## Comparing errors

PostgreSQL folds constants while it plans, so a tree with two failing nodes can report either error.
Ignoring which error occurs would hide wrong SQLSTATEs. The generator instead grows expressions from
operands that PostgreSQL has already evaluated on every row, so only the top node can fail. Walshift's
own answers do not select operands, because that would inflate its acceptance rate.

The first run accepted 88.5% of 6,902 statements. The only wrong values were column names of
subscripted casts; the other differences were errors (`'null'::jsonb::int`, paths into an empty
array, `RESTRICT`, an overflowing `avg`). Two apparent differences were PostgreSQL's internals, and
the test omits them: a typmod that constant folding adds, and an array's "has NULLs" flag.

Running the `text_value` corpus through both servers found one more wrong value: `oid` and `xid8` read
a leading zero as octal. Malformed dates and intervals still differ in which error they get, and each
server accepts a few spellings that the other rejects, such as `'3-4 14'`.

## Fuzzing

One binary holds all targets, because it is 175 MB with sanitizers. The session targets run a real node
in the process: the message parsers are interleaved with statement state, and a mock would skip most
of them. Their inputs omit message lengths, which mutation would break.

All findings came from the added checks, not from the sanitizers. Literal extraction accepted
`SELECT text 1` and `SELECT ''.d`, because libpg_query's grammar allows more around a parameter than
around a literal.

## Memory of large statements

Peak resident size of one node for one statement, before any limit:

| Statement | Text | Peak |
|---|---|---|
| `IN` with 500,000 constants | 1 MB | 488 MB |
| `VALUES` with 167,000 rows of two columns | 1.7 MB | 403 MB |
| `VALUES` with 10,000 rows of one column, into a table of 500 | 40 kB | 605 MB |
| One string literal | 50 MB | 351 MB |
| `repeat('x', 1000000000)` | 37 B | 1,986 MB |

So the message limit of 256 MiB protected nothing. A fixed limit on the text would either refuse large
literals or admit long lists. The parser now reserves 512 bytes per token and 8 per byte from the work
memory. The first 16 MiB are free, so that a large transaction cannot make ordinary statements fail.

## Details of the implementation

The only permitted difference is a refusal with 0A000 or 42883, for at most 5% of what PostgreSQL accepts;
0.1.0 refused 2.4%. About 600 further joins, subqueries and writes may not differ at all. CI runs three seeds
against PostgreSQL 15.
