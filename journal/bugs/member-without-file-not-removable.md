# `remove-node` could not remove a member without a configuration file

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** after a forced start had undone a removal, the member counted as a voter, but the command said
  that it did not exist.
- **Cause:** the command looked for the name only among the files.
- **Fix:** without a file, it looks in the primary's `walshift_members`. With several clusters, that needs the
  qualified name.
- **Test:** `test_member_without_a_configuration_file_is_removed` in
  `tests/integration/test_operator_mistakes.py`.
