# Bug: restart invalidates local slots

Found by a reader of the manual and the journal (a model). If `--accept-data-loss` was used during an upgrade
from 0.1.0, every restart invalidated the local slots again.

Cause: version 1 of `local_slots` does not store the history epoch, so each start saw a new loss.

Fix: a file with a valid slot from after a loss is written in version 2. Cost: 0.1.0 cannot read that file, so
such a node returns to 0.1.0 only after its local slots are dropped.

Test: `LocalSlotFromAfterALossAtVersion1SurvivesARestart` in `tests/unit/slot/state_machine_test.cc`.

Open: the same reader noted that polling right after a switchover can fail with 55006. That did not occur in 58
switchovers beside a poller, 40 of them with polls on all three nodes in turn.
