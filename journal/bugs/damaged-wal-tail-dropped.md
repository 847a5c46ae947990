# Damage to the last synced WAL could pass for a torn write

- **Found by:** a review (a model) of the project's manual, journal and earlier work.
- **Symptom:** a single node that lost sectors of its last commit in a power loss started without that commit.
- **Cause:** only the next write, or the seal 100 ms later, durably stated that a flush had ended. With one
  sync per flush, no reader can tell lost sectors from unwritten ones.
- **Fix:** the only voter syncs `wal/synced` before it acknowledges. With more voters each commit is on a
  second disk, and after a power loss a node votes only for a log as new as every voter's.
- **Test:** `test_only_voter_detects_damage_to_its_last_commit` in `tests/integration/test_power_losses.py`.
- **Cost:** a cluster with one voter needs two syncs in sequence for each group commit.
