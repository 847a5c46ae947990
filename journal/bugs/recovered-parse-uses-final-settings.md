# Bug: a recovered Parse uses its request's final settings

**Found by** an independent tester of the relay fixes (a model).

**Symptom.** A request prepared an `INSERT` with a `timestamptz` literal, changed `TimeZone` and committed, and its
response was lost. The next execution stored a time 9 hours off.

**Cause.** The next primary prepared the statement after it had imported the commit's settings. A partly answered
request had the same mistake with the settings from before it. A prepared `DECLARE` lost its zone in every move.

**Fix.** The types that precede a ParseComplete, and a moved `DECLARE`, include the time zone of the literals. No
other setting needs that: `DateStyle` and `IntervalStyle` have only one value, each execution checks the role's
privileges, and a new `search_path` plans a statement again, as in PostgreSQL.

**Test.** `test_moved_statement_keeps_the_time_zone_of_its_parse` in `tests/integration/test_link_failures.py`.

**Cost.** 3 bytes for each relayed Parse, and the zone's name if a literal depends on it. The fix needs cluster
version 3, because a node of release 0.2.0 would pass the logged message on to the client. Until then, such a
commit [is not recovered](recovered-statement-changes-types.md).
