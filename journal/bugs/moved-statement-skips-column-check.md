# Bug: moved statement skips column check

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** A moved prepared `FETCH` or `EXECUTE` accepted other result columns, so that asyncpg read 1.5 as
1069547520.

**Cause.** A utility statement moved as text, and was described again at its first use.

**Fix.** From cluster version 3 it moves with its columns, and gets 0A000 if they differ. A statement that a relay
received before that version moves without them.

**Test.** `test_moved_statement_checks_its_columns` in `tests/integration/test_link_failures.py`.

**Cost.** A new kind of exported statement.
