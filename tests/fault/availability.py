"""Checks of the interruptions and delays that faults cause. Each raises Violation.

`order_commits` is the result of OrderLoad.read_commits.
"""

import bisect
import collections
import itertools
import math
import statistics

from harness.checker import Violation
from harness.program import print_progress
from tests.fault.history import SUCCESS, Creation, Fault, Stream, Transfer

CASCADING_NODE = 3
MAX_DELAY = 0.2
MAX_UPSTREAM_CHANGE_DELAY = 2
MAX_WRITE_GAPS = {"switchover:standby": 0.2, "kill:primary": 0.5, "silence:primary": 2}
THROUGHPUT_WINDOW = 0.5


def report_misses(misses):
    if misses:
        raise Violation(f"time limits were exceeded for {misses}")


def check_surviving_streams(history, order_commits):
    kills = [fault for fault in history.select(Fault) if fault.name == "kill:primary"]
    for stream in history.select(Stream):
        if stream.deliveries and stream.outcome != SUCCESS and not any(
                stream.node in kill.nodes and kill.start_time < stream.end_time < kill.end_time
                for kill in kills):
            raise Violation(f"a consumer on a surviving node lost its connection: {stream}")


def check_standby_delays(history, order_commits):
    transfers = {transfer.id: transfer for transfer in history.select(Transfer)}
    commits = order_commits + [
        (transfer.end_time, transfer.start_time) for transfer in transfers.values()]
    owner_nodes = {creation.slot: creation.node for creation in history.select(Creation)}
    deliveries = collections.defaultdict(list)
    for stream in history.select(Stream):
        deliveries[stream.node] += [(delivery.time, transfers[delivery.transfer_id].commit_time)
                                    for delivery in stream.deliveries
                                    if stream.node == owner_nodes[stream.slot]]
    misses = []
    for fault in history.select(Fault):
        cascading = CASCADING_NODE if fault.name.endswith(":upstream") else None

        def compute_max_delay(intervals):
            return max((end_time - start_time for end_time, start_time in intervals
                        if end_time > fault.start_time and start_time < fault.end_time),
                       default=math.inf)

        commit_delay = compute_max_delay(commits)
        consumer_delay = max(compute_max_delay(deliveries[node]) for node in deliveries
                             if node not in (*fault.nodes, cascading))
        cascading_delay = 0 if cascading is None else compute_max_delay(deliveries[cascading])
        print_progress(f"{fault.name}: max commit latency {commit_delay * 1000:.0f} ms; max "
                       f"delivery delay {consumer_delay * 1000:.0f} ms, "
                       f"downstream of the fault {cascading_delay * 1000:.0f} ms")
        if (max(commit_delay, consumer_delay) > MAX_DELAY
                or cascading_delay > MAX_UPSTREAM_CHANGE_DELAY):
            misses.append(fault.name)
    report_misses(misses)


def compute_write_gap(commit_times, fault):
    """Returns the longest time without an acknowledged commit during `fault`."""
    times = commit_times[max(0, bisect.bisect(commit_times, fault.start_time) - 1):
                         bisect.bisect(commit_times, fault.end_time)] + [fault.end_time]
    return max(later - earlier for earlier, later in itertools.pairwise(times))


def compute_throughput(commit_times, start_time, seconds):
    return (bisect.bisect(commit_times, start_time + seconds)
            - bisect.bisect(commit_times, start_time)) / seconds


def compute_recovery_time(commit_times, fault):
    """Returns the time to the end of the first window with 90% of the earlier throughput."""
    threshold = 0.9 * compute_throughput(commit_times, fault.start_time - 3, 3)
    return next((step / 100 + THROUGHPUT_WINDOW for step in range(6000) if compute_throughput(
        commit_times, fault.start_time + step / 100, THROUGHPUT_WINDOW) >= threshold), math.inf)


def check_write_gaps(history, order_commits):
    order_times = [end_time for end_time, _ in order_commits]
    all_times = sorted(order_times + [transfer.end_time
                                      for transfer in history.select(Transfer, SUCCESS)])
    measures = {
        "write gap, ms": lambda fault: 1000 * compute_write_gap(all_times, fault),
        "write gap of the reconnecting sessions, ms":
            lambda fault: 1000 * compute_write_gap(order_times, fault),
        "time to 90% of the throughput, ms":
            lambda fault: 1000 * compute_recovery_time(order_times, fault),
        "earlier throughput, commits/s":
            lambda fault: compute_throughput(order_times, fault.start_time - 3, 3)}
    misses = []
    for name, limit in MAX_WRITE_GAPS.items():
        faults = [fault for fault in history.select(Fault) if fault.name == name]
        for description, compute_value in measures.items():
            values = sorted(round(compute_value(fault), 0) for fault in faults)
            print_progress(f"{name}: {description}: median {statistics.median(values):.0f} of "
                           f"{values}")
        if any(compute_write_gap(all_times, fault) > limit for fault in faults):
            misses.append(name)
    report_misses(misses)
