"""The disk and network latencies that bound a commit."""

import os
import statistics
import tempfile
import timeit
from collections.abc import Callable
from pathlib import Path

from harness.server import Server

SAMPLE_COUNT = 200
PAGE_SIZE = 4096


def measure_median_ms(action: Callable[[], object]) -> float:
    return 1000 * statistics.median(timeit.repeat(action, repeat=SAMPLE_COUNT, number=1))


def measure_fdatasync_ms(directory: Path | None = None) -> float:
    """Overwrites one page. The default is the temporary directory, which has local clusters."""
    with tempfile.TemporaryFile(dir=directory) as file:
        def write_page() -> None:
            os.pwrite(file.fileno(), bytes(PAGE_SIZE), 0)
            os.fdatasync(file)

        return measure_median_ms(write_page)


def describe_machine() -> str:
    """Call it before any load, after which a disk can be throttled."""
    return (f"This machine: {len(os.sched_getaffinity(0))} cores, "
            f"fdatasync {measure_fdatasync_ms():.2f} ms")


def measure_round_trip_ms(server: Server) -> float:
    with server.connect() as connection:
        return measure_median_ms(lambda: connection.pgconn.exec_(b"SELECT 1"))


def describe_round_trip(server: Server) -> str:
    return f"round trip {measure_round_trip_ms(server):.2f} ms"
