"""Checks the reservations, triggers, indexes and replicas of a history."""

import bisect
import collections
import itertools
import math

from tests.fault.history import (ERROR, SUCCESS, Creation, Fault, IndexRead, Movement,
                                 ReplicaComparison, ReplicaStream, StockRead, Violation)
from tests.fault.inventory.reservations import INITIAL_QUANTITY, MAX_QUANTITY
from tests.fault.inventory.triggers import AUDIT_INTERVAL
from tests.integration.strict_consumer import BACKFILL_XID


def check_inventory(history):
    final_reads = [read for read in history.select(StockRead, SUCCESS) if read.is_final]
    if not final_reads and not history.select(Movement):
        return
    if len({repr(read.rows) for read in final_reads}) != 1:
        yield Violation("equal data", "the nodes do not end with the same stock")
        return
    checker = StockChecker(history, final_reads[0].rows)
    if violations := list(checker.check_movements()):
        yield from violations  # The other checks of the stock need valid commits.
    else:
        yield from itertools.chain(checker.check_quantities(), checker.check_visibility(),
                                   checker.check_replicated_stock())
    yield from itertools.chain(check_replica_rows(history), check_replica_streams(history),
                               check_replica_errors(history), check_indexes(history),
                               check_triggers(history))


class StockChecker:
    """Each check yields violations. `final_rows` defines what has committed."""

    def __init__(self, history, final_rows):
        self.history = history
        self.movements = {movement.id: movement for movement in history.select(Movement)}
        self.item_commits = {item: ids for item, _, _, ids, *_ in final_rows}
        self.committed_ids = set().union(*self.item_commits.values())
        self.rows = [(read, *row[:4]) for read in history.select(StockRead, SUCCESS)
                     for row in read.rows]

    def check_movements(self):
        for movement in self.movements.values():
            if movement.outcome == SUCCESS and movement.id not in self.committed_ids:
                yield Violation("no lost commit", f"{movement} is not in the final state")
        for movement_id in self.committed_ids:
            movement = self.movements.get(movement_id)
            if not movement or not movement.commit_time or movement.outcome == ERROR:
                yield Violation("no phantom commit", f"the final state has movement {movement_id}; "
                                f"the client recorded {movement}")

    def check_quantities(self):
        """Also with the reader's own reservation, a row is in bounds and matches its movements."""
        for read, _, quantity, movement_count, ids in self.rows:
            if not 0 <= quantity <= MAX_QUANTITY:
                yield Violation("reservation bounds", f"{read} violates the CHECK constraint")
            elif (quantity, movement_count) != self._sum_movements(ids):
                yield Violation("consistent snapshots",
                                f"{read} differs from the sums {self._sum_movements(ids)}")

    def check_visibility(self):
        known_times = {movement.id: movement.end_time for movement in self.movements.values()
                       if movement.outcome == SUCCESS}
        for read, _, _, _, ids in self.rows:
            for movement_id in set(ids) - {read.movement_id}:
                if (movement_id not in self.committed_ids
                        or self.movements[movement_id].commit_time > read.end_time):
                    yield Violation("no dirty read", f"{read} has the uncommitted {movement_id}")
                known_times[movement_id] = min(known_times.get(movement_id, math.inf),
                                               read.end_time)
        for read, item, _, _, ids in self.rows:
            expected_ids = {movement_id for movement_id in self.item_commits.get(item, [])
                            if read.is_on_primary
                            and known_times.get(movement_id, math.inf) < read.start_time}
            if missing_ids := (expected_ids | {read.movement_id}) - {None, *ids}:
                yield Violation("no stale read", f"{read} lacks the movements {missing_ids}")

    def check_replicated_stock(self):
        """A consumer has the final row of each item whose commits all preceded its comparison."""
        end_times = {item: max((movement.end_time if movement.outcome == SUCCESS else math.inf
                                for movement in map(self.movements.get, ids)), default=0)
                     for item, ids in self.item_commits.items()}
        sums = {item: self._sum_movements(ids) for item, ids in self.item_commits.items()}
        for comparison in self.history.select(ReplicaComparison):
            rows = {item: tuple(values) for item, *values in comparison.stock_rows}
            for item in comparison.items:
                if (end_times.get(item, 0) < comparison.start_time
                        and rows.get(item) != sums.get(item)):
                    yield Violation("backfill", f"{comparison} has {rows.get(item)} for item "
                                    f"{item}; expected {sums.get(item)}")

    def _sum_movements(self, ids):
        return (INITIAL_QUANTITY + sum(self.movements[movement_id].amount for movement_id in ids
                                       if movement_id in self.movements), len(ids))


def check_triggers(history):
    """A movement has each trigger's effects once, and the deferred one's only at its commit."""
    for read in history.select(StockRead, SUCCESS):
        for _, _, _, movement_ids, audit_count, audit_ids in read.rows:
            ids = [movement_id for movement_id in movement_ids if movement_id % AUDIT_INTERVAL == 0]
            deferred_ids = [-movement_id for movement_id in ids if movement_id != read.movement_id]
            if (audit_count, sorted(audit_ids)) != (len(deferred_ids), sorted(ids + deferred_ids)):
                yield Violation("triggers", f"{read} has other audit rows than its movements")


def check_indexes(history):
    for read in history.select(IndexRead, SUCCESS):
        if read.index_result != read.table_result:
            yield Violation("valid indexes", f"{read} differs between the index and the table")


def check_replica_rows(history):
    if not history.select(ReplicaComparison) and not any(
            stream.is_slot_invalidated() for stream in history.select(ReplicaStream)):
        yield Violation("backfill", "no consumer has finished its backfill")
    for comparison in history.select(ReplicaComparison):
        if comparison.extra_rows or comparison.missing_rows:
            yield Violation("backfill", f"{comparison} differs from the tables")
    for stream in history.select(ReplicaStream):
        if stream.mismatch:
            yield Violation("backfill", f"{stream} does not fit the consumer's rows")


def check_replica_streams(history):
    """A stream is a contiguous part of its slot's transactions, with the same LSNs and contents."""
    streams = [stream for stream in history.select(ReplicaStream) if stream.transactions]
    checksums, xid_lsns = collections.defaultdict(dict), {}
    for stream in streams:
        for lsn, xid, checksum in stream.transactions:
            if checksums[stream.slot].setdefault(lsn, checksum) != checksum:
                yield Violation("repeated delivery", f"{stream} has other contents at LSN {lsn}")
            if xid != BACKFILL_XID and xid_lsns.setdefault(xid, lsn) != lsn:
                yield Violation("repeated delivery", f"{stream} has xid {xid} at LSN {lsn}, and "
                                f"another stream at {xid_lsns[xid]}")
    slot_lsns = {slot: sorted(lsns) for slot, lsns in checksums.items()}
    for stream in streams:
        lsns = [lsn for lsn, _, _ in stream.transactions]
        index = bisect.bisect_left(slot_lsns[stream.slot], lsns[0])
        if lsns != slot_lsns[stream.slot][index:index + len(lsns)]:
            yield Violation("P1", f"{stream} skips, repeats or reorders transactions")
        if lsns[0] <= stream.requested_lsn:
            yield Violation("P1", f"{stream} starts too early, at {lsns[0]}")


def check_replica_errors(history):
    creation_times = {creation.slot: creation.start_time for creation in history.select(Creation)}
    disk_faults = [fault for fault in history.select(Fault) if fault.is_disk_filled]
    for stream in history.select(ReplicaStream):
        if stream.is_slot_invalidated() and not any(
                fault.start_time < stream.end_time and creation_times[stream.slot] < fault.end_time
                for fault in disk_faults):
            yield Violation("P2", f"{stream} found its slot invalidated without a cause")
        if stream.sqlstate == "42704" and stream.is_on_primary:
            yield Violation("no lost slot", f"{stream} did not find its slot")
