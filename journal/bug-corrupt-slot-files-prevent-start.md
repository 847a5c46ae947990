# Bug: two corrupt slot files prevent the start

**Found by** a reader (a model) who compared the pages of the manual with each other and with the server.

**Symptom.** A node of three or more should repair any corrupt file. With both `local_slots` and
`local_slot_names` corrupt, it does not start until the operator deletes them.

**Cause.** The node no longer knows the names of the slots that it would have to list as invalidated.

The bug is open. `test_node_repairs_both_slot_files` shows it.
