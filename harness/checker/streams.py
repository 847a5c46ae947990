"""Checks change streams against the requests and the final tables, in arrays and on all cores."""

from collections.abc import Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from harness.checker import Violation
from harness.checker.arrays import (Array, classify_requests, find_members, get_signatures,
                                    has_script, make_increasing, pack_pairs, require_all,
                                    select_script, split_file)
from harness.checker.commit_order import CommitOrder
from harness.checker.deliveries import (MARKER_SCRIPT, TRANSACTION_ENDS, join_connections,
                                        merge_identical_streams, parse_deliveries)
from harness.checker.history import SKU_COUNT, Interval, Records
from harness.checker.holds import compute_hold_bounds, find_certain_effects
from harness.checker.tables import TableArrays, get_orders_of_lines
from harness.consumer import Stream
from harness.workload import HOLD, ORDER, RELEASE, SCAN, SCRIPTS

# The server's now() may come from another machine's clock.
CLOCK_TOLERANCE_SECONDS = 0.1


def check_markers(stream: Stream, digests: Sequence[int]) -> None:
    if len(set(digests)) < len(digests) or not set(map(hash, stream.markers)) <= set(digests):
        raise Violation(f"one of the markers {stream.markers} is missing or repeated")


def check_completeness(stream: Stream, deliveries: Records, writes: Records) -> None:
    required = writes.compress((writes["start"] > stream.creation_interval[1])
                               & (writes["end"] < stream.end_interval[0]))
    require_all(find_members(get_signatures(required), np.sort(get_signatures(deliveries))),
                required, "an acknowledged transaction is missing")


def make_time_keys(groups: Array, times: Array) -> Array:
    """Returns complex numbers, which NumPy orders by group and then by time."""
    keys = groups.astype(np.complex128)
    keys.imag = times
    return keys


def check_order(stream: Stream, deliveries: Records, candidates: Records) -> None:
    """Assigns each transaction to the first equal request that real-time order allows."""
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
    # An equal request must have been running at now().
    groups, now = sent.searchsorted(sent), deliveries["now"]
    tolerance = CLOCK_TOLERANCE_SECONDS + stream.max_wall_offset
    started_counts = pack_pairs(groups, starts).searchsorted(
        pack_pairs(indexes, now + tolerance), "right")
    ended_counts = pack_pairs(groups, ends).searchsorted(pack_pairs(indexes, now - tolerance))
    require_all(np.isnan(now) | (started_counts > ended_counts), deliveries,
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


def is_hold_or_release(records: Records) -> Array:
    return has_script(records, HOLD) | has_script(records, RELEASE)


def get_counter_indexes(records: Records) -> Array:
    """Numbers the rows of the three tables that have a counter."""
    hold_index = SCRIPTS.index(HOLD)
    return np.asarray(records["key"].astype(np.int64) * (hold_index + 1)
                      + np.where(has_script(records, RELEASE), hold_index, records["script"]))


def check_counter_sequences(deliveries: Records) -> Records:
    """Returns the first change of each row, whose previous counter the stream does not show."""
    deliveries = deliveries.take(get_counter_indexes(deliveries).argsort(kind="stable"))
    is_first = np.diff(get_counter_indexes(deliveries), prepend=-1) != 0
    previous = np.roll(deliveries["counter"], 1)
    is_continued = np.where(has_script(deliveries, RELEASE), previous > 0,
                            deliveries["counter"] == previous + deliveries["increment"])
    require_all(is_first | is_continued, deliveries,
                "a counter does not continue its row's previous change")
    return deliveries.compress(is_first)


class StreamChecker:
    """Checks streams in the order of their creation, at a cost that grows with each one's size."""

    def __init__(self, requests: Records, tables: TableArrays) -> None:
        self._requests = requests
        self._has_certain_effect = find_certain_effects(requests)
        self._hold_requests = requests.compress(is_hold_or_release(requests))
        self._start_times = requests["start"].copy()
        self._latest_end_times = np.maximum.accumulate(requests["end"])
        self._parcels = tables["parcels"]
        self._order_ids = tables["order_lines"]["key"].copy()
        # The last element stands for an order_id above all stored ones.
        self._order_digests = np.append(
            get_orders_of_lines(tables)["digest"] ^ tables["order_lines"]["digest"], 0)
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
        check_order(stream, deliveries, window.compress(~is_certain))
        check_completeness(stream, deliveries,
                           window.compress(self._has_certain_effect[first_index:end_index]))
        first = check_counter_sequences(deliveries)
        self._check_first_holds(first.compress(is_hold_or_release(first)), stream.creation_interval)
        self._check_first_counters(first.compress(~is_hold_or_release(first)),
                                   window.compress(is_certain), window.compress(is_possible))
        self._check_stored_rows(deliveries)

    def _add_increments(self, requests: Records, sign: int) -> None:
        np.add.at(self._totals, get_counter_indexes(requests),
                  sign * requests["increment"].astype(np.int64))

    def _compute_totals(self, indexes: Array, later_requests: Records) -> Array:
        self._add_increments(later_requests, 1)
        totals: Array = self._totals[indexes]
        self._add_increments(later_requests, -1)
        return totals

    def _check_first_counters(self, first: Records, certain: Records, possible: Records) -> None:
        """`certain` and `possible` are the window's requests that precede the slot's start."""
        indexes, initial = get_counter_indexes(first), first["counter"] - first["increment"]
        require_all((self._compute_totals(indexes, certain) <= initial)
                    & (initial <= self._compute_totals(indexes, possible)),
                    first, "a counter differs from the requests before the slot's start")

    def _check_first_holds(self, first: Records, interval: Interval) -> None:
        keys, initial = first["key"], first["counter"] - 1
        minimums, maximums = compute_hold_bounds(
            self._hold_requests.compress(np.isin(self._hold_requests["key"], keys)), interval)
        require_all(np.where(has_script(first, RELEASE), maximums[keys] > 0,
                             (minimums[keys] <= initial) & (initial <= maximums[keys])),
                    first, "a hold differs from the requests before the slot's start")

    def _check_stored_rows(self, deliveries: Records) -> None:
        orders, scans = select_script(deliveries, ORDER), select_script(deliveries, SCAN)
        digests = self._order_digests.take(
            self._order_ids.searchsorted(orders["order_id"]) + orders["line_index"], mode="clip")
        require_all(digests == orders["digest"], orders, "an order differs from its stored rows")
        stored = self._parcels.take(scans["key"] - 1)
        require_all((scans["counter"] < stored["counter"]) | (scans["digest"] == stored["digest"]),
                    scans, "a parcel's last scan differs from its stored row")


def check_deliveries(streams: Iterable[tuple[Stream, Iterable[Records]]], requests: Records,
                     tables: TableArrays) -> int:
    """Takes each stream with the deliveries of its connections, in the order of slot creation."""
    checker, commit_order = StreamChecker(requests, tables), CommitOrder()
    transaction_count = 0
    for stream, connections in streams:
        try:
            deliveries = join_connections(list(connections))
            is_marker = deliveries["script"] == MARKER_SCRIPT
            check_markers(stream, deliveries["digest"][is_marker].tolist())
            checker.check_stream(stream, deliveries.compress(~is_marker))
            is_first = deliveries["line_index"] == 0
            commit_order.add_stream(stream, deliveries.compress(is_first))
        except Violation as error:
            raise Violation(f"slot {stream.slot_name}: {error}") from None
        transaction_count += np.count_nonzero(is_first & ~is_marker)
    commit_order.check_agreement()
    return transaction_count


def check_streams(streams: Iterable[Stream], requests: Records, tables: TableArrays,
                  relations: Sequence[tuple[int, str]]) -> int:
    """Returns the number of transactions checked. `relations` has each table's OID and name."""
    streams = sorted(merge_identical_streams(streams), key=lambda stream: stream.creation_interval)
    pool = ProcessPoolExecutor()
    try:
        results = [[pool.map(partial(parse_deliveries, stream.plugin, relations),
                             split_file(path, TRANSACTION_ENDS[stream.plugin]))
                    for path in stream.paths] for stream in streams]
        return check_deliveries(((stream, (np.concatenate(list(chunks)) for chunks in connections))
                                 for stream, connections in zip(streams, results)),
                                requests, tables)
    finally:
        pool.shutdown(cancel_futures=True)
