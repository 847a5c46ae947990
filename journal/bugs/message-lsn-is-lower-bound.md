# A consumer can reach the LSN of a transactional message before it has the message

- **Found by.** A review (a model) of the project's manual, journal and earlier work.
- **Symptom.** A stream passes the LSN that `pg_logical_emit_message(true, ...)` returned, without the message.
- **Cause.** The message is delivered with its commit, and any amount of WAL can commit before that.
- **No fix is possible.** No LSN that is returned before the commit can bound it, unless the open transaction
  stops all other commits. PostgreSQL 18 behaves the same, so the former expected-failure test demanded too much.
  The difference that remains is documented: the decoded message has the LSN of its commit.
- **Test.** `test_only_the_lsn_after_the_commit_covers_a_message` in `tests/integration/test_message_lsn.py`
  runs on both servers.
