"""Checks change streams against the clients' history, the final tables and each other."""

import bisect
import dataclasses
import hashlib
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from datetime import datetime

from bench.checker import Violation
from bench.checker.history import History, Request, Signature, get_start_time
from bench.checker.parsers import PARSERS, Change, TextRow, Transaction
from bench.checker.tables import COUNTERS, Tables, check_constant_columns, get_order_signature
from bench.consumer import Stream
from bench.server import format_lsn
from bench.workload import HOLD, RELEASE, SCAN

# pgbench derives wall-clock times from the monotonic clock, and the server's now() does not.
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
        match changes:
            case [("parcels", "U", (key, depot_id, scan_count, _, updated_at) as row)]:
                signature = SCAN, int(key), 1, int(depot_id)
                self._match_request(signature, updated_at)
                self._check_increment(signature, row)
                stored = self._tables["parcels"].get(int(key))
                if not stored or int(stored[2]) <= int(scan_count):
                    self._check_stored_row("parcels", row)
            case [("orders", "I", order), ("order_lines", "I", line), ("inventory", "U", row)] if (
                    order[0] == line[0] and line[2] == row[0]):
                self._check_stored_row("orders", order)
                self._check_stored_row("order_lines", line)
                signature = get_order_signature(order, line)
                self._match_request(signature, order[4])
                self._check_increment(signature, row)
            case [("delivery_holds", operation, (key, _, hold_count) as row)] if (
                    operation == ("I" if hold_count == "1" else "U")):
                signature = HOLD, int(key), 1, 0
                self._match_request(signature)
                self._check_increment(signature, row)
            case [("delivery_holds", "D", (key,))]:
                self._match_request((RELEASE, int(key), 1, 0))
                if self._get_counter_bounds(HOLD, int(key))[1] == 0:
                    raise Violation("the deleted row does not exist")
                self._counters[HOLD, int(key)] = 0
            case [("stream_markers", "I", (marker,))] if marker not in self._markers:
                self._markers.add(marker)
            case _:
                raise Violation("the changes are not one whole transaction of the workload")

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

    def _match_request(self, signature: Signature, timestamp: str | None = None) -> None:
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
        if timestamp is not None:
            seconds = datetime.fromisoformat(timestamp).timestamp()
            if not any(start - CLOCK_TOLERANCE_SECONDS <= seconds <= end + CLOCK_TOLERANCE_SECONDS
                       for start, end in intervals):
                raise Violation(f"now() = {timestamp} is outside the transaction's duration")

    def _get_counter_bounds(self, script: str, key: int) -> tuple[int, int]:
        if (value := self._counters.get((script, key))) is not None:
            return value, value
        return self._history.get_counter_bounds(script, key, self._stream.creation_interval)

    def _check_increment(self, signature: Signature, row: TextRow) -> None:
        script, key, increment, _ = signature
        table, column_index = COUNTERS[script]
        check_constant_columns(table, row)
        minimum, maximum = self._get_counter_bounds(script, key)
        value = self._counters[script, key] = int(row[column_index])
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


def merge_identical_streams(streams: Iterable[Stream]) -> Iterable[Stream]:
    """Replaces streams with equal bytes by one that has the strictest of their bounds."""
    merged: dict[tuple[bytes, ...], Stream] = {}
    for stream in streams:
        key = tuple(hashlib.sha256(path.read_bytes()).digest() for path in stream.paths)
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
