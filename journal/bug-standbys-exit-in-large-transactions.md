# Two standbys exited during large transactions

- **Found by:** a review (a model) of the project's manual, journal and earlier work.
- **Symptom:** it happened in one run. The repository has neither its logs nor its exit statuses, and [a later
  attempt](extended-fault-workload.md) did not reproduce it, so no test shows it.
- **Cause:** unknown. By reading, standbys that replay the same records can end together in three ways: the
  out-of-memory killer, a full shared disk that fails a sync or replay, and [a record that contradicts the
  state](bugs/inconsistent-record-aborts-replay.md), which now only stops replay. Only the first leaves nothing
  in the node's log.
