"""Every transaction that pgbench sent: its parameters, when it began and when it was acknowledged.

pgbench logs each transaction's client, script and times. Each client draws its parameters from a
generator of its own, so the log and the seed determine them.
"""

import copy
import math
from collections.abc import Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np
from numpy.typing import NDArray

from harness.checker.pgbench_random import Generator, permute_value
from harness.workload import (ONE_ITEM_ORDER, ORDER, SCAN, SCRIPTS, UNIFORM_ORDER, Entries,
                              PgbenchRun)

SKU_COUNT = 100_000
HELD_PARCEL_COUNT = 50_000

# Start and acknowledgment, as times of harness.clock. The end is UNACKNOWLEDGED if the connection
# was lost: such a transaction may or may not have committed.
Interval = tuple[float, float]
UNACKNOWLEDGED = math.inf

# (ORDER, sku, quantity, customer_id), (SCAN, parcel_id, 1, depot_id) or (HOLD or RELEASE,
# parcel_id, 1, 0): the script, the key of the row it updates, its increment and its other value.
# Each line of a basket counts as an order, with the times of the basket.
Signature = tuple[str, int, int, int]

# The same as array elements, with an index into SCRIPTS.
SIGNATURE_FIELDS = [("script", "u1"), ("key", "i4"), ("increment", "u1"), ("value", "i4")]
REQUEST = np.dtype([*SIGNATURE_FIELDS, ("start", "f8"), ("end", "f8")])
Records = NDArray[np.void]


def draw_sku(generator: Generator, script: str) -> int:
    if script == ORDER:
        return 1 + permute_value(generator.draw_zipfian(SKU_COUNT, 1.001) - 1, SKU_COUNT, 1)
    return generator.draw_uniform(1, SKU_COUNT) if script == UNIFORM_ORDER else 1


def draw_signature(generator: Generator, script: str, parcel_count: int) -> Signature:
    """Evaluates the \\set commands of sql/SCRIPT.sql."""
    if script in (ORDER, UNIFORM_ORDER, ONE_ITEM_ORDER):
        customer_id = generator.draw_uniform(1, 1_000_000)
        return ORDER, draw_sku(generator, script), generator.draw_uniform(1, 5), customer_id
    if script == SCAN:
        parcel_id = 1 + permute_value(generator.draw_exponential(parcel_count, 10), parcel_count, 1)
        return script, parcel_id, 1, generator.draw_uniform(0, 399)
    return script, generator.draw_uniform(1, HELD_PARCEL_COUNT), 1, 0


def draw_record(generator: Generator, script: str, parcel_count: int) -> tuple[int, ...]:
    """Like draw_signature, with the fields of SIGNATURE_FIELDS."""
    name, *values = draw_signature(generator, script, parcel_count)
    return SCRIPTS.index(name), *values


def replay_client(parcel_count: int, interrupted_scripts: Sequence[str], start_time: float,
                  seed: int, entries: Entries) -> Records:
    generator = Generator(seed)
    idle_times = np.append(start_time, entries["end_time"])
    start_times = np.maximum(idle_times[:-1], entries["start_time"])
    requests = np.array([
        (*draw_record(generator, SCRIPTS[script], parcel_count), start, end)
        for script, start, end in zip(entries["script"].tolist(), start_times.tolist(),
                                      entries["end_time"].tolist())], REQUEST)
    # The log does not say which script was running when the connection was lost.
    return np.append(requests.compress(entries["is_acknowledged"]), np.array([
        (*draw_record(copy.copy(generator), script, parcel_count),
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


def replay_runs(runs: Iterable[PgbenchRun], other_requests: Iterable[Records] = ()) -> Records:
    """Returns the requests in the order of their start times."""
    requests: Records = np.concatenate([np.empty(0, REQUEST), *other_requests,
                                        *(client for run in runs for client in replay_run(run))])
    return requests.take(requests["start"].argsort())
