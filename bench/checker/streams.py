"""Checks change streams against the clients' history, the final tables and each other."""

import bisect
import dataclasses
import hashlib
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from datetime import datetime
from pathlib import Path

from bench.checker import Violation
from bench.checker.history import History, Request, Signature, get_start_time
from bench.checker.parsers import PARSERS, Change, TextRow, Transaction
from bench.checker.tables import COUNTERS, Tables, check_constant_columns, get_order_signature
from bench.consumer import Stream
from bench.server import format_lsn
from bench.workload import HOLD, ORDER, RELEASE, SCAN

# The server's now() may come from another machine's clock.
CLOCK_TOLERANCE_SECONDS = 0.1


def read_transactions(stream: Stream) -> Iterator[Transaction]:
    """Yields each transaction once. A resumed connection may repeat a suffix of the stream."""
    digests: list[int] = []
    for path in stream.paths:
        index = None
        for transaction in PARSERS[stream.plugin](path.read_bytes()):
            if not transaction.changes:
                continue
            digest = hash(transaction)
            if index is None:
                index = digests.index(digest) if digest in digests else len(digests)
            if index == len(digests):
                digests.append(digest)
                yield transaction
            elif digests[index] != digest:
                raise Violation(f"transaction {transaction.xid} differs from the first delivery")
            index += 1


def get_marker(changes: Sequence[Change]) -> str | None:
    match changes:
        case [("stream_markers", "I", (marker,))]:
            return marker
    return None


def interpret_changes(changes: Sequence[Change]) -> tuple[Signature, int, float | None]:
    """Returns a transaction's signature, the new value of its counter and its now(), if any."""
    timestamp = ""
    match changes:
        case [("parcels", "U", (key, depot_id, counter, _, timestamp))]:
            signature = SCAN, int(key), 1, int(depot_id)
        case [("orders", "I", (order_id, _, _, _, timestamp) as order), ("order_lines", "I", line),
              ("inventory", "U", (sku, _, _, counter))] if order_id == line[0] and line[2] == sku:
            signature = get_order_signature(order, line)
        case [("delivery_holds", operation, (key, _, counter))] if (
                operation == ("I" if counter == "1" else "U")):
            signature = HOLD, int(key), 1, 0
        case [("delivery_holds", "D", (key,))]:
            return (RELEASE, int(key), 1, 0), 0, None
        case _:
            raise Violation("the changes are not one whole transaction of the workload")
    table, _, row = changes[-1]
    check_constant_columns(table, row)
    seconds = datetime.fromisoformat(timestamp).timestamp() if timestamp else None
    return signature, int(counter), seconds


class StreamChecker:
    """Checks the transactions of one stream, in order."""

    def __init__(self, stream: Stream, history: History, tables: Tables) -> None:
        self._stream = stream
        self._history = history
        self._tables = tables
        end_index = bisect.bisect(history.requests, stream.end_interval[1], key=get_start_time)
        # The requests that can have committed between the slot's start and the last marker.
        self._candidates: dict[Signature, list[Request]] = defaultdict(list)
        # A lower bound on the time at which the latest transaction committed.
        self._commit_time = stream.creation_interval[0]
        for request in history.requests[:end_index]:
            if request[1][1] >= self._commit_time:
                self._candidates[request[0]].append(request)
        self._next_ranks: dict[Signature, int] = {}
        self._delivery_counts: Counter[Signature] = Counter()
        self._counters: dict[tuple[str, int], int] = {}
        self._markers: set[str] = set()

    def check_changes(self, changes: Sequence[Change]) -> None:
        if (marker := get_marker(changes)) and marker not in self._markers:
            self._markers.add(marker)
            return
        signature, counter, timestamp = interpret_changes(changes)
        self._match_request(signature, timestamp)
        script, key, _, _ = signature
        if script == RELEASE:
            if self._get_counter_bounds(HOLD, key)[1] == 0:
                raise Violation("the deleted row does not exist")
            self._counters[HOLD, key] = 0
            return
        self._check_increment(signature, counter)
        if script == ORDER:
            for table, _, row in changes[:2]:
                self._check_stored_row(table, row)
        elif script == SCAN:
            stored = self._tables["parcels"].get(key)
            if not stored or int(stored[2]) <= counter:
                self._check_stored_row("parcels", changes[0][2])

    def check_completeness(self) -> None:
        if missing_markers := set(self._stream.markers) - self._markers:
            raise Violation(f"the transaction with marker {min(missing_markers)} is missing")
        first_start, last_end = self._stream.creation_interval[1], self._stream.end_interval[0]
        for signature, requests in self._candidates.items():
            delivery_count = self._delivery_counts[signature]
            if delivery_count < len(requests) and delivery_count < sum(
                    first_start < request[1][0] and request[1][1] < last_end
                    and self._history.has_certain_effect(request) for request in requests):
                raise Violation(f"an acknowledged transaction is missing: one of {requests}")

    def _match_request(self, signature: Signature, timestamp: float | None) -> None:
        """Assigns the transaction to the first request that real-time order allows."""
        intervals = [interval for _, interval in self._candidates.get(signature, ())]
        if not intervals:
            raise Violation("no client sent these values while the slot existed")
        # Of equal requests, the one that commits k-th does so between the k-th start and end.
        rank = max(self._next_ranks.get(signature, 0),
                   len([end for _, end in intervals if end < self._commit_time]))
        if rank == len(intervals):
            raise Violation("it is a duplicate, or follows a transaction that began after it ended")
        self._commit_time = max(self._commit_time, intervals[rank][0])
        self._next_ranks[signature] = rank + 1
        self._delivery_counts[signature] += 1
        tolerance = CLOCK_TOLERANCE_SECONDS + self._stream.max_wall_offset
        if timestamp is not None and not any(start - tolerance <= timestamp <= end + tolerance
                                             for start, end in intervals):
            raise Violation(f"now() = {timestamp} is outside the transaction's duration")

    def _get_counter_bounds(self, script: str, key: int) -> tuple[int, int]:
        if (value := self._counters.get((script, key))) is not None:
            return value, value
        return self._history.get_counter_bounds(script, key, self._stream.creation_interval)

    def _check_increment(self, signature: Signature, value: int) -> None:
        script, key, increment, _ = signature
        table, _ = COUNTERS[script]
        minimum, maximum = self._get_counter_bounds(script, key)
        self._counters[script, key] = value
        if not minimum <= value - increment <= maximum:
            raise Violation(f"the counter of {table} row {key} is {value}, "
                            f"expected {minimum + increment} to {maximum + increment}")

    def _check_stored_row(self, table: str, row: TextRow) -> None:
        if (stored := self._tables[table].get(int(row[0]))) != row:
            raise Violation(f"{table} holds {stored}")


class CommitOrder:
    """What all streams must agree on, by xid: changes, preceding transaction and end LSN."""

    def __init__(self) -> None:
        self._digests: dict[int, int] = {}
        self._previous_xids: dict[int, int] = {}
        self._end_lsns: dict[int, int] = {}

    def add_transaction(self, transaction: Transaction, previous: Transaction | None) -> None:
        xid, end_lsn, changes = transaction
        if previous and previous.end_lsn and end_lsn and end_lsn <= previous.end_lsn:
            raise Violation(f"LSN {format_lsn(end_lsn)} follows {format_lsn(previous.end_lsn)}")
        for name, known, value in (("content", self._digests, hash(changes)),
                                   ("LSN", self._end_lsns, end_lsn),
                                   ("predecessor", self._previous_xids, previous and previous.xid)):
            if value and known.setdefault(xid, value) != value:
                raise Violation(f"its {name} differs in another stream")

    def check_start(self, stream: Stream, first_xid: int) -> None:
        """Checks that the stream begins exactly at its slot's LSN, where the LSNs are known."""
        first_lsn = self._end_lsns.get(first_xid, stream.start_lsn + 1)
        previous_lsn = self._end_lsns.get(self._previous_xids.get(first_xid, 0), 0)
        if not previous_lsn <= stream.start_lsn < first_lsn:
            raise Violation(f"slot {stream.slot_name}: transaction {first_xid} is not the first "
                            f"after the slot's start {format_lsn(stream.start_lsn)}")


def check_transactions(streams: Iterable[tuple[Stream, Iterable[Transaction]]], history: History,
                       tables: Tables) -> int:
    """Returns the number of transactions checked. Raises Violation."""
    commit_order = CommitOrder()
    first_xids = []
    transaction_count = 0
    for stream, transactions in streams:
        checker = StreamChecker(stream, history, tables)
        previous = None
        try:
            for transaction in transactions:
                try:
                    checker.check_changes(transaction.changes)
                    commit_order.add_transaction(transaction, previous)
                except (Violation, ValueError, IndexError) as error:
                    raise Violation(f"{transaction}: {error}") from error
                if previous is None:
                    first_xids.append((stream, transaction.xid))
                previous = transaction
                transaction_count += 1
            checker.check_completeness()
        except Violation as error:
            raise Violation(f"slot {stream.slot_name}: {error}") from None
    for stream, first_xid in first_xids:
        commit_order.check_start(stream, first_xid)
    return transaction_count


def compute_file_digest(path: Path) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


def merge_identical_streams(streams: Iterable[Stream]) -> Iterable[Stream]:
    """Replaces streams with equal bytes by one that has the strictest of their bounds."""
    merged: dict[tuple[bytes, ...], Stream] = {}
    for stream in streams:
        key = tuple(map(compute_file_digest, stream.paths))
        other = merged.get(key, stream)
        merged[key] = dataclasses.replace(
            other, markers=other.markers + stream.markers,
            creation_interval=(max(other.creation_interval[0], stream.creation_interval[0]),
                               min(other.creation_interval[1], stream.creation_interval[1])))
    return merged.values()


def check_streams(streams: Iterable[Stream], history: History, tables: Tables) -> int:
    """Returns the number of transactions checked. Raises Violation."""
    return check_transactions(((stream, read_transactions(stream))
                               for stream in merge_identical_streams(streams)), history, tables)
