# Client sessions

## Finding protocol differences

Drivers depend on details that the manual states loosely: when an implicit transaction commits,
what follows an error in a pipeline, which count a resumed portal reports. Expected values written
from memory would repeat the implementation's assumptions, so `test_wire_protocol.py` sends the same
bytes to Walshift and to PostgreSQL and compares every response.

The first run matched in 12 of 15 scenarios. Two differences were gaps: custom settings, and the
reset query of asyncpg's pool. The third was PostgreSQL 15 not reporting `search_path`, which 18
does. All 15 now match both versions. The comparison missed one difference that a later reading
found: a named portal took its snapshot at the first Execute, not at Bind.

## Sessions of a former primary

| Option | Problem |
|---|---|
| Keep them, read-only | Pools hold connections on which every write fails |
| Disconnect at the next statement | An idle lock holder never notices, and its waiters hang |
| Interrupt all at once | A commit that the log would decide becomes an unknown outcome (08007) |
| Interrupt all but committing sessions, which disconnect at their next statement | Chosen |

These were compared by reasoning, not measured. The committing flag is read without a lock; losing
that race gives 08007, which is still a true answer.

## Flushing

Output is flushed at every Sync, even if more input is buffered. Skipping that would save a system
call per pipelined transaction, but the next statement can wait for a lock that the client releases
only after it has read the previous result.

## Cost of a session

500 sessions that had each run one prepared INSERT added 28 KiB of resident memory each, and a
connection cost 0.5 ms of server CPU (testing build, busy 8-core machine, one run). The input buffer
starts at 8 KiB and grows with the bytes received, not with the announced length.

## A wrong guess

The pgjdbc tests took about 6 s per run, which looked like a wait for a keepalive. It was JVM startup
on a saturated machine: limiting the JIT and using the serial collector took the CPU time from 3.3 s
to 1.5 s (one run each).
