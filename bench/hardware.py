"""The disk and network latencies that bound a commit."""

import os
import statistics
import tempfile
import timeit
from collections.abc import Callable

from harness.server import Server

SAMPLE_COUNT = 200
PAGE_SIZE = 4096


def measure_median_ms(action: Callable[[], object]) -> float:
    return 1000 * statistics.median(timeit.repeat(action, repeat=SAMPLE_COUNT, number=1))


def measure_fdatasync_ms() -> float:
    """Overwrites one page in the temporary directory, which holds the local clusters."""
    with tempfile.TemporaryFile() as file:
        def write_page() -> None:
            os.pwrite(file.fileno(), bytes(PAGE_SIZE), 0)
            os.fdatasync(file)

        return measure_median_ms(write_page)


def describe_machine() -> str:
    """Call it before any load, after which a disk can be throttled."""
    return (f"This machine: {len(os.sched_getaffinity(0))} cores, "
            f"fdatasync {measure_fdatasync_ms():.2f} ms")


def describe_round_trip(server: Server) -> str:
    with server.connect() as connection:
        duration_ms = measure_median_ms(lambda: connection.pgconn.exec_(b"SELECT 1"))
    return f"round trip {duration_ms:.2f} ms"
