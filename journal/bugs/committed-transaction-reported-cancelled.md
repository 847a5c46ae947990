# A COMMIT in a query string got 57014 although it committed

- **Found by.** An independent tester of transactions (a model).
- **Symptom.** A cancel request or timeout during the quorum wait of `COMMIT; BEGIN` replaced the tag, for one
  transaction size in 32.
- **Cause.** `yield_if_due` ran between a statement and its CommandComplete, and checks interrupts at every 32nd
  call.
- **Fix.** A query string yields before each statement instead.
- **Cost and scope.** The interrupt can still fail the next statement of the string. By reading, the other steps
  between the append and the response throw only fatal interrupts.
- **Test.** `test_cancelled_commit_in_a_query_string_gets_its_tag` in
  `tests/integration/test_interrupted_commits.py`.
