"""What the application saw during each fault, and whether that meets the fault's target."""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from bench.drill.faults import FAULTS, Event
from bench.drill.load import COMMITTED, UNKNOWN
from bench.timeline import find_scheduled_within, write_timeline
from harness.checker.history import Records
from harness.workload import compute_latency_ms

ROW_FORMAT = "{:<10} {:>7} {:>9} {:>7} {:>11} {:>7} {:>7} {:>8} {:>7}  {}"


class Observation(NamedTuple):
    """The attempts that ended between the start of `event` and that of the next."""

    event: Event
    commit_count: int
    error_counts: Counter[str]  # By SQLSTATE.
    disconnect_count: int
    unknown_count: int
    latencies_ms: list[float]  # The median, p99.9 and maximum, with queueing and retries.


def observe_events(attempts: Records, events: Sequence[Event]) -> Iterator[Observation]:
    end_times = [event.start_time for event in events[1:]] + [math.inf]
    for event, end_time in zip(events, end_times):
        window = attempts.compress((attempts["end_time"] >= event.start_time)
                                   & (attempts["end_time"] < end_time))
        is_committed = window["outcome"] == COMMITTED
        commits, failures = window.compress(is_committed), window.compress(~is_committed)
        yield Observation(
            event, len(commits), Counter(code.decode() or "none" for code in failures["sqlstate"]),
            int(failures["is_disconnected"].sum()), int((failures["outcome"] == UNKNOWN).sum()),
            [compute_latency_ms(commits, percent) for percent in (50, 99.9, 100)])


def format_observation(observation: Observation) -> str:
    event, error_counts = observation.event, observation.error_counts
    return ROW_FORMAT.format(
        event.fault_name, f"{event.end_time - event.start_time:.2f}",
        f"{observation.commit_count:,}", error_counts.total(), observation.disconnect_count,
        observation.unknown_count, *(f"{latency:.1f}" for latency in observation.latencies_ms),
        ", ".join(f"{code}: {count}" for code, count in error_counts.most_common())).rstrip()


def format_observations(observations: Sequence[Observation]) -> str:
    rows = [ROW_FORMAT.format("FAULT", "SECONDS", "COMMITS", "ERRORS", "DISCONNECTS", "UNKNOWN",
                              "P50 MS", "P99.9 MS", "MAX MS", "SQLSTATES")]
    rows += map(format_observation, observations)
    return "\n".join(rows)


def find_misses(observations: Sequence[Observation], has_gateway: bool) -> Iterator[str]:
    for number, observation in enumerate(observations, 1):
        name, start_time, end_time = observation.event
        fault = FAULTS[name]
        if fault.needs_gateway and not has_gateway:
            continue
        for label, value, limit in [
                ("errors", observation.error_counts.total(), math.inf
                 if fault.allows_errors else 0),
                ("disconnects", observation.disconnect_count, 0),
                ("unknown outcomes", observation.unknown_count, 0),
                ("maximum latency in ms", observation.latencies_ms[-1], fault.max_latency_ms),
                ("duration in s", end_time - start_time, fault.max_duration_seconds)]:
            # Without a commit, the latency is NaN.
            if not value <= limit:
                yield f"drill {number} ({name}): {label}: {value:.6g}, expected at most {limit}"


def plot_latency(path: Path, attempts: Records, events: Sequence[Event]) -> None:
    commits = attempts.compress((attempts["outcome"] == COMMITTED)
                                & (attempts["end_time"] >= events[0].start_time))
    windows = [(event.start_time, event.end_time) for event in events]
    write_timeline(path, commits, {"in faults": find_scheduled_within(commits, windows)})
