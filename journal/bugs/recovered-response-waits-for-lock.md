# Bug: a recovered response waits for a table lock

**Found by** an independent tester of the relay fixes (a model).

**Symptom.** A request with two Parse messages committed, and its response was lost. The client got it only when
another session's `ALTER TABLE` ended, 40 s later, although it had sent a cancel request.

**Cause.** The recovery planned each statement, which locks its tables, so that a later `TimeZone` would not change
its literals. It discarded a cancellation, and the next Parse waited again.

**Fix.** The commit record [has the zone](recovered-parse-uses-final-settings.md), so the recovery plans nothing.
Before cluster version 3 it still plans and can wait, but one cancel request ends all those waits.

**Test.** `test_recovered_response_does_not_wait_for_a_table_lock` and
`test_cancel_request_ends_the_lock_waits_of_a_recovery_in_an_upgrade` in `tests/integration/test_link_failures.py`.
