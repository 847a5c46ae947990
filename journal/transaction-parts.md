# The parts of a transaction

**Problem.** `Transaction` had 50 public methods in seven files, and `Database`, `PrimaryState`, `Workspace`,
`Counters` and the conflict errors all included it or each other. Reservations would have touched most of them.

| Option | Verdict |
|---|---|
| Keep the methods as a facade over new classes | No call site changes, but the interface stays as wide. |
| Parts behind pointers | Narrower rebuilds, but an allocation per part in every transaction. |
| Parts by value, which hold references to earlier parts (fe3acdb) | Chosen. Construction is about 35 pointer stores. |

Three changes broke the cycles: `Database` no longer creates transactions, `TermLog` is the part of
`PrimaryState` that counters need, and `Workspace` gets its three collaborators instead of their owner. The
options were compared by reasoning. [reservable-columns.md](reservable-columns.md) has the measured cost.
