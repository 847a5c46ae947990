"""The time scale on which all requests are recorded. A step of the wall clock does not move it."""

import contextlib
import threading
import time
from collections.abc import Iterator

# Slewing adjusts both clocks alike, so a larger change of their difference is a step.
MIN_STEP_SECONDS = 1e-4
MONITOR_INTERVAL_SECONDS = 0.05


def measure_clock_difference() -> float:
    """Returns the wall clock minus the monotonic clock, from reads without a preemption between."""
    while True:
        start_time, wall_time, end_time = time.monotonic(), time.time(), time.monotonic()
        if end_time - start_time < MIN_STEP_SECONDS / 4:
            return wall_time - start_time


INITIAL_CLOCK_DIFFERENCE = measure_clock_difference()


def read_clock() -> float:
    """Returns the seconds since the epoch, without the steps since this program started."""
    return time.monotonic() + INITIAL_CLOCK_DIFFERENCE


def measure_wall_offset() -> float:
    """Returns the wall clock minus read_clock(), which is the sum of the steps so far."""
    return measure_clock_difference() - INITIAL_CLOCK_DIFFERENCE


@contextlib.contextmanager
def monitor_wall_offset() -> Iterator[dict[float, float]]:
    """Yields a dictionary that gains each new offset, by the time at which it was first seen."""
    offsets = {read_clock(): measure_wall_offset()}
    is_stopping = threading.Event()

    def record_steps() -> None:
        while not is_stopping.wait(MONITOR_INTERVAL_SECONDS):
            if abs((offset := measure_wall_offset()) - offsets[max(offsets)]) >= MIN_STEP_SECONDS:
                offsets[read_clock()] = offset

    threading.Thread(target=record_steps, daemon=True).start()
    try:
        yield offsets
    finally:
        is_stopping.set()
