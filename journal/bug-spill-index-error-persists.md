# One failed sync under spill/ failed every later large transaction

- **Found by.** An independent tester of durability (a model).
- **Symptom.** Each retry got 58030 after the disk worked again.
- **Cause.** RocksDB keeps a background error, and each retry postponed the replacement of the shared index.
- **Fix.** An index that refuses the removal of its last user's keys is replaced at once.
- **Cost and scope.** The error lasts while another transaction keeps its spill in that index.
- **Test.** None in this repository yet. The tester's script passes.
