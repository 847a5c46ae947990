# `cluster down --node ""` stopped every node

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** an unset shell variable stopped the cluster.
- **Cause:** an empty name stood for an absent option.
- **Fix:** the shared selection option refuses an empty name.
- **Test:** `test_empty_node_name_stops_no_node` in `tests/integration/test_recovery_procedures.py`.
