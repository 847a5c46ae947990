"""Every transaction that pgbench sent: its parameters, when it began and when it was acknowledged.

pgbench logs each transaction's client, script and times. Each client draws its parameters from a
generator of its own, so the log and the seed determine them.
"""

import copy
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np
from numpy.typing import NDArray

from bench.checker.pgbench_random import Generator, permute_value
from bench.workload import HOLD, ORDER, RELEASE, SCAN, SCRIPTS, Entries, PgbenchRun

SKU_COUNT = 100_000
HELD_PARCEL_COUNT = 50_000

# Start and acknowledgment, as times of bench.clock. The end is UNACKNOWLEDGED if the connection
# was lost: such a transaction may or may not have committed.
Interval = tuple[float, float]
UNACKNOWLEDGED = math.inf

# (ORDER, sku, quantity, customer_id), (SCAN, parcel_id, 1, depot_id) or (HOLD or RELEASE,
# parcel_id, 1, 0): the script, the key of the row it updates, its increment and its other value.
Signature = tuple[str, int, int, int]
Request = tuple[Signature, Interval]

# The same as array elements, with an index into SCRIPTS.
SIGNATURE_FIELDS = [("script", "u1"), ("key", "i4"), ("increment", "u1"), ("value", "i4")]
REQUEST = np.dtype([*SIGNATURE_FIELDS, ("start", "f8"), ("end", "f8")])
Records = NDArray[np.void]


def draw_signature(generator: Generator, script: str, parcel_count: int) -> Signature:
    """Evaluates the \\set commands of sql/SCRIPT.sql."""
    if script == ORDER:
        customer_id = generator.draw_uniform(1, 1_000_000)
        sku = 1 + permute_value(generator.draw_zipfian(SKU_COUNT, 1.001) - 1, SKU_COUNT, 1)
        return script, sku, generator.draw_uniform(1, 5), customer_id
    if script == SCAN:
        parcel_id = 1 + permute_value(generator.draw_exponential(parcel_count, 10), parcel_count, 1)
        return script, parcel_id, 1, generator.draw_uniform(0, 399)
    return script, generator.draw_uniform(1, HELD_PARCEL_COUNT), 1, 0


def replay_client(parcel_count: int, interrupted_scripts: Sequence[str], start_time: float,
                  seed: int, entries: Entries) -> Records:
    generator = Generator(seed)
    idle_times = np.append(start_time, entries["end_time"])
    start_times = np.maximum(idle_times[:-1], entries["start_time"])
    requests = np.array([
        (script, *draw_signature(generator, SCRIPTS[script], parcel_count)[1:], start, end)
        for script, start, end in zip(entries["script"].tolist(), start_times.tolist(),
                                      entries["end_time"].tolist())], REQUEST)
    # The log does not say which script was running when the connection was lost.
    return np.append(requests.compress(entries["is_acknowledged"]), np.array([
        (SCRIPTS.index(script), *draw_signature(copy.copy(generator), script, parcel_count)[1:],
         idle_times[-1], UNACKNOWLEDGED) for script in interrupted_scripts], REQUEST))


def replay_run(run: PgbenchRun) -> Iterable[Records]:
    client_indexes = run.attempts["client_index"]
    counts = np.bincount(client_indexes, minlength=run.session_count)
    clients = np.split(run.attempts.take(client_indexes.argsort(kind="stable")),
                       counts.cumsum()[:-1])
    generator = Generator(run.seed)
    replay = partial(replay_client, run.parcel_count, run.scripts if run.was_interrupted else [],
                     run.start_time)
    with ProcessPoolExecutor() as pool:
        yield from pool.map(replay, [generator.draw_bits() for _ in clients], clients)


def replay_runs(runs: Iterable[PgbenchRun]) -> Records:
    """Returns the requests in the order of their start times."""
    requests: Records = np.concatenate(
        [np.empty(0, REQUEST), *(client for run in runs for client in replay_run(run))])
    return requests.take(requests["start"].argsort())


def convert_requests(requests: Records) -> list[Request]:
    return [((SCRIPTS[script], key, increment, value), (start, end))
            for script, key, increment, value, start, end in requests.tolist()]


class History:
    """The requests since the schema was loaded, indexed by script and key."""

    def __init__(self, requests: Iterable[Request]) -> None:
        self.requests = sorted(requests, key=get_start_time)
        self._by_script: dict[str, dict[int, list[Request]]] = defaultdict(dict)
        for request in self.requests:
            script, key, _, _ = request[0]
            self._by_script[script].setdefault(key, []).append(request)

    def get_keys(self, script: str) -> set[int]:
        return set(self._by_script[script])

    def get_requests(self, script: str, key: int) -> Sequence[Request]:
        """Returns the requests in the order of their start times."""
        return self._by_script[script].get(key, ())

    def get_counter_bounds(self, script: str, key: int, interval: Interval) -> tuple[int, int]:
        """Bounds the counter that `script` increments, as of an unknown instant in `interval`.

        The counters are reserved, scan_count and hold_count, which is 0 for a missing row.
        """
        earliest, latest = interval
        # The last reset committed after `reset_start` and before `reset_end`.
        reset_start = reset_end = -math.inf
        for _, (start, end) in self.get_requests(RELEASE, key) if script == HOLD else ():
            if end < earliest:
                reset_start = start
            if start <= latest:
                reset_end = max(reset_end, end)
        minimum = maximum = 0
        for (_, _, increment, _), (start, end) in self.get_requests(script, key):
            if start > latest:
                break
            minimum += increment * (start > reset_end and end < earliest)
            maximum += increment * (end >= reset_start)
        return minimum, maximum

    def has_certain_effect(self, request: Request) -> bool:
        """Returns False for a release that may have found no row to delete."""
        (script, key, _, _), (start, end) = request
        if script != RELEASE:
            return True
        reset_end = max((other[1][1] for other in self.get_requests(RELEASE, key)
                         if other is not request and other[1][0] <= end), default=-math.inf)
        return any(reset_end < hold_start and hold_end < start
                   for _, (hold_start, hold_end) in self.get_requests(HOLD, key))


def get_start_time(request: Request) -> float:
    return request[1][0]
