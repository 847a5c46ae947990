# Only what a publication publishes

## Problem

An evaluator (a model) showed that 0.3.0 sends values that no publication publishes. The three leaks had one cause:
to keep a slot decodable, the decoder widened the selection whenever it was in doubt.

- A row whose filter raised an error was sent.
- The filters and the column lists of a stream were united separately, so `(id, name)` and
  `(id, salary) WHERE (id = 1)` sent every salary.
- After any slot's creation, older slots united an open writer's publications with those of its commit in the same
  way, without a warning.

A misspelled publication also consumed the slot, and a subscriber that copied a table again got duplicates.

## Columns

| Option | Verdict |
|---|---|
| An error at the row, as in PostgreSQL | The slot stays valid and can never pass the row. |
| The intersection of the lists | Loses published values silently. |
| The columns of the rules that select the row | Chosen. It costs a Relation message at each change of the set, and such a table's output is not shared. |

Lists that differ now are also refused at the start, where the user can still correct them. If the old and the new
row of an update have different columns, the message has those of the new row, and NULL for each old value that was
not published. A delete followed by an insert would have needed two changes with one LSN.

## Failing filters

Sending the row leaks it, skipping it loses it, an error alone blocks a valid slot, and failing the write lets a
consumer fail orders. So the slot is invalidated, in the dry run that already preceded the Begin. The error has only
the SQLSTATE of its cause, whose text can quote the row.

A 53200 can be another session's fault, and an invalidation cannot be undone. I first meant to mark the error where a
single request exceeds the budget. By the code, that misses a function that builds its value in steps: it fails when
it exceeds the free memory, before it exceeds the budget. The filter is therefore run again if other large values use
under a sixteenth of the budget, and counts as failed if that recurs. On a node that always has more in use, the
consumer keeps getting 53200.

## Open writers

A subscriber copies a new table from a second slot's snapshot, and continues on its first slot. A row that an open
transaction wrote before the table was published must be in one of them. Four wishes conflict, and each option gives
up one:

| Option | Gives up |
|---|---|
| Older slots send the row after a creation (0.3.0) | A slot's output depends on other slots. |
| Every slot always adds the publications of the commit | A change applies to earlier writes, unlike in PostgreSQL. |
| Nothing sends it | The subscriber loses the row. |
| The snapshot waits for the writer. Chosen. | A creation can wait for an open transaction. |

PostgreSQL waits for every open writer. Ours waits only if the snapshot is used, a `pgoutput` slot is older than the
writer's first write, and the publications have changed since that write. It does not compare tables, so an unrelated
publication's change counts too.

Each writer registers in one of 64 lists on the primary. The creating node asks with a sync command, in which the
primary logs the oldest such writer, and repeats that at intervals that grow from 10 ms to 1 s. A command that the
primary defers would have delayed all later slot commands of that node. The wait precedes the creation, so it retains
no WAL. The cost of the registration, two short locks per writing transaction, was not measured.

The lock table cannot see a poll, so the first version hung both sides when the writer needed a lock of the creating
session. Finding the exact cycle would need the writers' identities in the sync command. Instead, a creation that
has waited for 1 s fails with 40P01 if its locks block any session; subscribers hold no lock at that point.

A primary of 0.3.0 cannot answer, so the old rule stays below cluster version 4 and for the WAL written there. It now
chooses the columns for each row too.

## Descriptions

The stream remembers each described table's name and rules, and compares them with every later catalog, because a
selection can change and change back between two rows. Resending all descriptions after any change, as PostgreSQL
does, would make Debezium query the catalog for each table.

## Tests

`test_published_values`, `test_publication_changes`, `test_pgoutput_streams`, `test_upgraded_publications`, and
`test_subscriber` with a PostgreSQL subscriber. 69 of their cases fail on 0.3.0. The tests of the wait were not among
those run there, because 0.3.0 has no wait.
