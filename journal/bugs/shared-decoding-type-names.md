# Bug: shared decoding gives a stream another role's type names

Found on the release build of 0.2.0 by independent testers of the slots and the connectors (models). Two roles
with the default `search_path` got a random mix of `stage` and `sales.stage`.

Cause: the key of shared output had the setting's text, with `"$user"` unresolved. Fix: it has the resolved
path. The other inputs of the output are already in the key. Cost: streams of different roles no longer share
output.

Test: `test_shared_output_has_the_type_names_of_each_role` in `tests/integration/test_slot_streams.py`.
