# Races known from PostgreSQL

**Problem.** In PostgreSQL, several processes switch the WAL level and manage slots, and each race below can
leave a slot that looks valid but cannot decode. They are the reason for
[one state machine](slot-state-machine.md). The simulation counts how often it reaches each race.

| ID | Race | Why it cannot happen |
|---|---|---|
| R1 | A cancelled creation clears the flag that another needs | Only the state machine switches. |
| R2 | Two creations log two on records | One status record is in flight at a time. |
| R3 | A failed transaction block keeps a stale flag | No session caches it, and WAL insertion enforces the barrier. |
| R4 | A starting session misses or blocks the barrier | Sessions take no part in the barrier. |
| R5 | A standby's creation passes its check just before an off record or a promotion | Applying that record removes the unfinished slot, so `persist` fails. |
| R6 | Sync persists a position from before an off and an on record | Slot records are ordered with status records. |
| R7 | A slot starts before the on record | Applying that record assigns the position. |
| R8 | A running-transactions record contradicts the WAL order | There is none. Open chunked transactions follow from replay, and checkpoints store them. |
| R9 | The source is dropped during a copy | One record reads the source and adds the copy. |
| R10 | Promotion waits for a blocked session or for sync | The state machine never waits. |
| R11 | Starting the sync worker conflicts with replay | Replay is the sync. |
| R12 | A drop path or a crash skips the deactivation | Slot presence is evaluated after every event and at the end of recovery. |
| R13 | WAL is removed by a minimum that misses a new slot | The retention hold moves under the state machine's lock, never past the applied LSN or an open chunked transaction. |
| R14 | WAL is removed by an unsaved position | Only logged or saved positions release WAL. |
| R15 | An old confirmation moves a slot back | Positions only rise, and only for the holder. |
| R16 | Invalidation races with an acquisition or advance | Its record rechecks the condition when applied. |
| R17 | Sync persists a slot without a consistent snapshot | Decoding needs only the WAL and the schema history, which every node has. |
| R18 | Promotion removes a timeline under a decoder | Committed WAL has no timelines. |
| R19 | A stale publication cache filters rows | Each change is decoded with the publications that the WAL gives for it. |
| R20 | An exported snapshot overlaps the stream or leaves a gap | It is the snapshot published at the slot's start LSN. |
| R21 | The sender misses a wakeup | It registers for the applied LSN before its last check. |

## Details of the implementation

- Sessions never switch or cache the level. WAL insertion enforces the barrier, and only one status record is
  in flight at a time.
- Slot records are ordered with status records and check their conditions when they are applied. An off record
  or a promotion removes an unfinished slot, so its `persist` fails.
- Replay is the only synchronization of slots, and decoding needs only the WAL and the schema history.
- Positions only rise, and only logged or saved ones release WAL.
