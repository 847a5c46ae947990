# A node that was absent during its removal never exited

- **Found by:** independent testers of durability and of the operator's tools (models).
- **Symptom:** the oldest member stayed a `standby` with frozen data.
- **Cause:** only the higher id connected, and members stop connecting to a removed node.
- **Fix:** a node without a primary also connects to higher ids, once per election timeout, and so gets the
  removal notice. Nodes of 0.2.0 accept such connections.
- **Test:** `test_oldest_member_exits_after_a_removal_in_its_absence` in
  `tests/integration/test_member_faults.py`.
