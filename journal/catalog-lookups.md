# Lookups in system relations

## Problem

A system relation built all of its rows before any filter, without yielding. With 10,000 tables, one table's columns
took 0.2-0.3 s, and eight such sessions occupied every thread.

## Options

| Option | Verdict |
|---|---|
| Yield in `RowBuilder::add_row` | Rejected: the views of sessions add rows under the registry's mutex. The loops over catalog objects yield instead. |
| Cache whole relations per catalog version | Not built. Rows depend on the role and `search_path`, and each migration step would rebuild them. |
| Pass only constant conditions | Not enough: ORMs name the table in `pg_class`, and join the rest by OID. |
| Pass constants, lists and join keys as hints, and keep the filter | Chosen. A generator may return further rows, so it needs no comparison semantics. |

A lookup per outer row is safe only if it costs about as much as its rows. Three things were linear in the catalog:

- Hiding the indexes of the Unicode migration copied the catalog. It now copies a selected table.
- The OIDs of defaults and NOT NULL constraints are a prefix sum over all tables, and a column's sequence needed a search.
  `ColumnIndex` has both, once per catalog. `pg_get_constraintdef` and `pg_get_serial_sequence` use it too.
- A schema alone selects by a scan, so it is a join key only beside a relation key.

An execution keeps the rows of each key, because a join on (`adrelid`, `adnum`) repeats the key for each column.

## Results

Eight sessions repeated one query among 10,000 tables, in the [setup](workload-classes.md#method) of the workload classes. One
run each, at a load average of 17; the controls' maxima were 10-11 ms. "Before" has no classes either.

| Query of one table's columns | Before: its median; the slowest order, ms | After |
|---|---|---|
| `information_schema.columns` by name | 436; 789 | 0.7; 20 |
| `pg_class` by name, joined to three catalogs | 196; 192 | 0.7; 14 |
| `information_schema.columns` with `LIKE`, which only yields | 433; 565 | 678; 43 |

## Cost

Queries of whole catalogs now run as many lookups. The primary's CPU seconds with 5,000 tables, one run each:

| | Before | After |
|---|---|---|
| `pg_class`, `pg_attribute` and `pg_attrdef` joined | 0.06 | 0.09 |
| `pg_index` with `pg_class` twice | 0.03 | 0.04 |
| `pg_dump --schema-only` | 0.62 | 0.85 |

The planner does not know the catalog's size, and prefers lookups because their worst case is this small.
