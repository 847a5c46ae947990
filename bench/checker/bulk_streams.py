"""Checks pgoutput streams against the requests and the final tables, in arrays and on all cores."""

import math
import re
from collections.abc import Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from bench.checker import Violation
from bench.checker.arrays import (Array, Chunk, find_members, get_signatures, has_script,
                                  make_increasing, require_all, select_script, split_file)
from bench.checker.bulk_tables import TableArrays, classify_requests
from bench.checker.history import SKU_COUNT, Records
from bench.checker.parsers import parse_pgoutput
from bench.checker.streams import (CLOCK_TOLERANCE_SECONDS, get_marker, interpret_changes,
                                   merge_identical_streams)
from bench.consumer import Stream
from bench.workload import HOLD, ORDER, RELEASE, SCAN, SCRIPTS

# A Commit message before a Begin message.
TRANSACTION_END = re.compile(rb"\nC\0.{24}\n(?=B.{20}\n)", re.DOTALL)
# A streamed transaction. "digest" covers a scan's row, or an order's two inserted rows.
DELIVERY = np.dtype([("script", "u1"), ("key", "i4"), ("increment", "i4"), ("value", "i4"),
                     ("counter", "i8"), ("now", "f8"), ("end_lsn", "i8"), ("order_id", "i8"),
                     ("digest", "i8")])


def parse_deliveries(relations: Sequence[tuple[int, str]],
                     chunk: Chunk) -> tuple[Records, list[str]]:
    """Returns the workload's transactions and the markers."""
    deliveries, markers = [], []
    for transaction in parse_pgoutput(chunk.read_bytes(), relations):
        _, end_lsn, changes = transaction
        if marker := get_marker(changes):
            markers.append(marker)
        elif changes:
            try:
                (script, key, increment, value), counter, now = interpret_changes(changes)
            except (Violation, ValueError, IndexError) as error:
                raise Violation(f"{transaction}: {error}") from error
            order_id, digest = 0, hash(changes[0][2])
            if script == ORDER:
                order_id, digest = int(changes[0][2][0]), digest ^ hash(changes[1][2])
            deliveries.append((SCRIPTS.index(script), key, increment, value, counter,
                               math.nan if now is None else now, end_lsn, order_id, digest))
    return np.array(deliveries, DELIVERY), markers


def check_completeness(stream: Stream, deliveries: Records, candidates: Records) -> None:
    """A release can have no effect, so only its row's next hold shows that one is missing."""
    required = candidates.compress((candidates["start"] > stream.creation_interval[1])
                                   & (candidates["end"] < stream.end_interval[0])
                                   & ~has_script(candidates, RELEASE))
    require_all(find_members(get_signatures(required), np.sort(get_signatures(deliveries))),
                required, "an acknowledged transaction is missing")


def make_time_keys(groups: Array, times: Array) -> Array:
    """Returns complex numbers, which NumPy orders by group and then by time."""
    keys = groups.astype(np.complex128)
    keys.imag = times
    return keys


def check_order(stream: Stream, deliveries: Records, candidates: Records) -> None:
    """Assigns each transaction to the first equal request that real-time order allows."""
    require_all(np.diff(deliveries["end_lsn"], prepend=stream.start_lsn) > 0, deliveries,
                "the LSN does not exceed its predecessor or the slot's start")
    # Of equal requests, the one that commits k-th does so between the k-th start and end.
    sent = get_signatures(candidates)
    request_order = sent.argsort(kind="stable")
    starts = candidates["start"][request_order]
    ends = candidates["end"][np.lexsort((candidates["end"], sent))]
    sent = sent[request_order]
    order = get_signatures(deliveries).argsort(kind="stable")
    deliveries = deliveries.take(order)
    received = get_signatures(deliveries)
    indexes, end_indexes = sent.searchsorted(received), sent.searchsorted(received, "right")
    require_all(indexes < end_indexes, deliveries,
                "no client sent these values while the slot existed")
    tolerance = CLOCK_TOLERANCE_SECONDS + stream.max_wall_offset
    # One of the equal requests runs at `now` if more of them have started than ended by then.
    groups = sent.searchsorted(sent)
    started_counts = make_time_keys(groups, starts).searchsorted(
        make_time_keys(indexes, deliveries["now"] + tolerance), "right")
    ended_counts = make_time_keys(groups, ends).searchsorted(
        make_time_keys(indexes, deliveries["now"] - tolerance))
    require_all(np.isnan(deliveries["now"]) | (started_counts > ended_counts), deliveries,
                "now() is outside the transaction's duration")
    stream_starts = np.empty(len(deliveries))
    while True:
        indexes = make_increasing(indexes)
        require_all(indexes < end_indexes, deliveries,
                    "a transaction is a duplicate, or follows one that began after it ended")
        stream_starts[order] = starts[indexes]
        has_ended = ends[indexes] < np.maximum.accumulate(stream_starts)[order]
        if not has_ended.any():
            return
        indexes += has_ended


def get_counter_indexes(records: Records) -> Array:
    """Numbers the rows of the three tables that have a counter."""
    hold_index = SCRIPTS.index(HOLD)
    return np.asarray(records["key"].astype(np.int64) * (hold_index + 1)
                      + np.where(has_script(records, RELEASE), hold_index, records["script"]))


class BulkStreamChecker:
    """Checks streams in the order of their creation, at a cost that grows with each one's size."""

    def __init__(self, requests: Records, tables: TableArrays) -> None:
        self._requests = requests
        self._start_times = requests["start"].copy()
        self._latest_end_times = np.maximum.accumulate(requests["end"])
        self._parcels = tables["parcels"]
        self._order_ids = tables["orders"]["key"].copy()
        # The last element stands for an order_id above all stored ones.
        self._order_digests = np.append(
            tables["orders"]["digest"] ^ tables["order_lines"]["digest"], 0)
        # The sum of the increments of the requests before `_first_index`, by counter index.
        self._totals = np.zeros((max(len(self._parcels), SKU_COUNT) + 1) * len(SCRIPTS), np.int64)
        self._first_index = 0

    def check_stream(self, stream: Stream, deliveries: Records) -> None:
        first_index = int(self._latest_end_times.searchsorted(stream.creation_interval[0]))
        self._add_increments(self._requests[self._first_index:first_index], 1)
        self._first_index = first_index
        end_index = int(self._start_times.searchsorted(stream.end_interval[1]))
        window = self._requests[first_index:end_index]
        is_certain, is_possible = classify_requests(window, stream.creation_interval)
        candidates = window.compress(~is_certain)
        check_order(stream, deliveries, candidates)
        check_completeness(stream, deliveries, candidates)
        self._check_counters(deliveries, window.compress(is_certain), window.compress(is_possible))
        self._check_stored_rows(deliveries)

    def _add_increments(self, requests: Records, sign: int) -> None:
        np.add.at(self._totals, get_counter_indexes(requests),
                  sign * requests["increment"].astype(np.int64))

    def _compute_totals(self, indexes: Array, later_requests: Records) -> Array:
        self._add_increments(later_requests, 1)
        totals: Array = self._totals[indexes]
        self._add_increments(later_requests, -1)
        return totals

    def _check_counters(self, deliveries: Records, certain: Records, possible: Records) -> None:
        """`certain` and `possible` are the window's requests that precede the slot's start."""
        deliveries = deliveries.take(get_counter_indexes(deliveries).argsort(kind="stable"))
        indexes = get_counter_indexes(deliveries)
        is_first = np.diff(indexes, prepend=-1) != 0
        previous = np.roll(deliveries["counter"], 1)
        is_continued = np.where(has_script(deliveries, RELEASE), previous > 0,
                                deliveries["counter"] == previous + deliveries["increment"])
        require_all(is_first | is_continued, deliveries,
                    "a counter does not continue its row's previous change")
        first = deliveries.compress(is_first & ~has_script(deliveries, RELEASE))
        indexes, initial = get_counter_indexes(first), first["counter"] - first["increment"]
        minimum = np.where(has_script(first, HOLD), 0, self._compute_totals(indexes, certain))
        require_all((minimum <= initial) & (initial <= self._compute_totals(indexes, possible)),
                    first, "a counter differs from the requests before the slot's start")

    def _check_stored_rows(self, deliveries: Records) -> None:
        orders, scans = select_script(deliveries, ORDER), select_script(deliveries, SCAN)
        digests = self._order_digests[self._order_ids.searchsorted(orders["order_id"])]
        require_all(digests == orders["digest"], orders, "an order differs from its stored rows")
        stored = self._parcels.take(scans["key"] - 1)
        require_all((scans["counter"] < stored["counter"]) | (scans["digest"] == stored["digest"]),
                    scans, "a parcel's last scan differs from its stored row")


def join_connections(connections: Sequence[Records]) -> Records:
    """A connection begins at the confirmed position, so it can repeat the last transactions."""
    joined, *later_connections = connections
    for deliveries in later_connections:
        repeated_count = np.count_nonzero(deliveries["end_lsn"] <= joined["end_lsn"].max(initial=0))
        if repeated_count > 0:
            first_index = joined["end_lsn"].searchsorted(deliveries["end_lsn"][0])
            if not joined[first_index:].tobytes().startswith(deliveries[:repeated_count].tobytes()):
                raise Violation("a repeated transaction differs from its first delivery")
        joined = np.append(joined, deliveries[repeated_count:])
    return joined


def check_streams_in_bulk(streams: Iterable[Stream], requests: Records, tables: TableArrays,
                          relations: Sequence[tuple[int, str]]) -> int:
    """Returns the number of transactions checked. `relations` has each table's OID and name."""
    streams = sorted(merge_identical_streams(streams), key=lambda each: each.creation_interval)
    checker = BulkStreamChecker(requests, tables)
    transaction_count = 0
    with ProcessPoolExecutor() as pool:
        parse_chunk = partial(parse_deliveries, relations)
        results = [[pool.map(parse_chunk, split_file(path, TRANSACTION_END))
                    for path in stream.paths] for stream in streams]
        for stream, result in zip(streams, results):
            try:
                connections, markers = [], []
                for parsed_chunks in result:
                    chunks, marker_lists = zip(*parsed_chunks)
                    connections.append(np.concatenate(chunks))
                    markers += [marker for each in marker_lists for marker in each]
                deliveries = join_connections(connections)
                if any(markers.count(marker) != 1 for marker in stream.markers):
                    raise Violation(f"one of the markers {stream.markers} is missing or repeated")
                checker.check_stream(stream, deliveries)
            except Violation as error:
                pool.shutdown(cancel_futures=True)
                raise Violation(f"slot {stream.slot_name}: {error}") from None
            transaction_count += len(deliveries)
    return transaction_count
