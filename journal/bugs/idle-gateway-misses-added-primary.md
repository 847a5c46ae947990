# Bug: idle gateway misses added primary

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** A gateway without sessions never found a primary that was added later.

**Cause.** Once it had a list of members, it ignored those of standbys and no longer logged in on one.

**Fix.** Without a primary, it adds the addresses that standbys list. After 2 s it also logs in on a standby that
reports a primary and has sent no list.

**Test.** `test_idle_gateway_finds_a_primary_on_an_added_host` in `tests/integration/test_former_primaries.py`.

**Cost.** A new field in a node's status.
