"""The order mix beside another job."""

import contextlib
import signal
import time
from collections.abc import Iterator
from pathlib import Path

from harness.clock import read_clock
from harness.program import print_progress
from harness.server import Server
from harness.workload import MIX_WEIGHTS, UNLIMITED_SECONDS, PgbenchRun, compute_latency_ms

SESSION_COUNT = 200
WARMUP_SECONDS = 1
BASELINE_SECONDS = 2


@contextlib.contextmanager
def report_order_latency(primary: Server, output_directory: Path, parcel_count: int,
                         rate: int) -> Iterator[PgbenchRun | None]:
    """Runs `rate` transactions/s, unless it is 0. Prints their latency before and in the block."""
    if rate == 0:
        yield None
        return
    orders = PgbenchRun(primary, output_directory, parcel_count, SESSION_COUNT, UNLIMITED_SECONDS,
                        rate, MIX_WEIGHTS)
    try:
        orders.wait_for_commits()
        time.sleep(WARMUP_SECONDS + BASELINE_SECONDS)
        start_time = read_clock()
        yield orders
        end_time = read_clock()
    finally:
        orders.process.send_signal(signal.SIGALRM)  # Ends pgbench as its --time does.
    entries = orders.wait_for_exit()
    descriptions = []
    for name, begin, end in (("before", start_time - BASELINE_SECONDS, start_time),
                             ("during", start_time, end_time)):
        selected = entries[(begin <= entries["end_time"]) & (entries["start_time"] <= end)]
        descriptions.append(f"{name} {len(selected) / (end - begin):.0f}/s, " + "/".join(
            f"{compute_latency_ms(selected, percent):.0f}" for percent in (50, 99, 100)))
    print_progress(f"  orders (p50/p99/max ms): {'; '.join(descriptions)}")
