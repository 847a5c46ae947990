"""The condition that each target puts on the figures of targets.py."""

import operator
import statistics
from collections.abc import Iterator
from typing import NamedTuple

from harness.program import MissedTarget
from harness.report import format_figures, format_number

WALSHIFT, POSTGRES, CEILING = "Walshift", "PostgreSQL", "ceiling"
COMPARISONS = {"<=": operator.le, ">=": operator.ge}
# pgbench schedules transactions at random, so that a short run's rate varies.
MIN_RATE_SHARE = 0.98
MAX_CATCH_UP_SECONDS = 1
MISSED = "MISSED"

# The value of each repetition, by server, measurement and label.
Results = dict[tuple[str, str, str], list[float]]


class Criterion(NamedTuple):
    """Limits one of Walshift's figures, or its ratio to `reference`."""

    measurement: str  # The first words of the names of the measurements.
    label: str
    comparison: str
    limit: float
    reference: str | None = None  # Another server, or another label of the measurement.


CRITERIA = [
    Criterion("T1", "share of rate", ">=", MIN_RATE_SHARE),
    Criterion("T1", "maximum, ms", "<=", 200),
    Criterion("T1", "p99.9, ms", "<=", 3, CEILING),
    Criterion("T1", "p99.9 in switches, ms", "<=", 1.2, "p99.9 otherwise, ms"),
    Criterion("T2", "commits/s", ">=", 4, POSTGRES),
    Criterion("T2", "catch-up, s", "<=", MAX_CATCH_UP_SECONDS),
    Criterion("T3", "commits/s", ">=", 4, POSTGRES),
    Criterion("T3", "commits/s", ">=", 100_000),
    Criterion("T3", "catch-up, s", "<=", MAX_CATCH_UP_SECONDS),
    Criterion("T4", "p50, ms", "<=", 1 / 20, POSTGRES),
    Criterion("T4", "p99, ms", "<=", 5, "commit p99, ms"),
    Criterion("T5", "transactions/s", ">=", 3, POSTGRES),
    Criterion("T5", "counted only, 1/s", ">=", 3, POSTGRES),
    Criterion("T6", "server CPU/row, us", "<=", 1 / 5, POSTGRES),
    Criterion("T6", "delivery p99, ms", "<=", 2, "commit p99, ms"),
    Criterion("T7 lean", "bytes/transaction", "<=", 1 / 3, POSTGRES),
    Criterion("T7 rich", "bytes/transaction", "<=", 1, POSTGRES),
    Criterion("T8", "switchover, ms", "<=", 200),
    Criterion("T8", "SIGKILL, ms", "<=", 500),
    Criterion("T8", "SIGSTOP, ms", "<=", 2000),
    Criterion("T9", "share of throughput", ">=", 0.8),
    Criterion("T9", "KiB/idle session", "<=", 128),
    Criterion("T15", "share of rate", ">=", MIN_RATE_SHARE),
    Criterion("T15", "maximum, ms", "<=", 200),
    Criterion("T15", "reserved mix, commits/s", ">=", 0.9, "uniform mix, commits/s"),
    Criterion("T15", "reserved row, commits/s", ">=", 20, "locked row, commits/s"),
    Criterion("Outbox", "share of job rate", ">=", MIN_RATE_SHARE),
]


def evaluate_criterion(criterion: Criterion, measurement: str, results: Results) -> str:
    """Describes the median. The criterion is met only if every repetition meets it."""
    _, label, comparison, limit, reference = criterion
    values = results[WALSHIFT, measurement, label]
    text = f"{label} {format_number(statistics.median(values))}"
    if reference:
        references = (results.get((reference, measurement, label))
                      or results.get((WALSHIFT, measurement, reference)))
        if not references:
            return f"{text}: {reference} not measured"
        values = list(map(operator.truediv, values, references))
        text += f" = {format_number(statistics.median(values))}x {reference.split(',')[0]}"
    miss_count = sum(not COMPARISONS[comparison](value, limit) for value in values)
    verdict = {0: "met", len(values): MISSED}.get(miss_count, f"{MISSED} in {miss_count}")
    return f"{text} ({comparison}{format_number(limit)}) {verdict}"


def evaluate_criteria(results: Results) -> Iterator[str]:
    """Yields the lines of the verdicts on the measurements in `results`."""
    for measurement in dict.fromkeys(measurement for _, measurement, _ in results):
        if criteria := [criterion for criterion in CRITERIA
                        if measurement.startswith(f"{criterion.measurement} ")
                        and (WALSHIFT, measurement, criterion.label) in results]:
            yield measurement
            yield from (" " + evaluate_criterion(criterion, measurement, results)
                        for criterion in criteria)
    if ratios := {label: statistics.median(values)
                  / statistics.median(results[server_name, "COST lean", label])
                  for (server_name, measurement, label), values in results.items()
                  if measurement == "COST rich"}:
        yield f"Rich over lean: {format_figures(ratios)}"


def report_criteria(results: Results) -> None:
    """Prints the verdicts. Raises MissedTarget."""
    lines = list(evaluate_criteria(results))
    print(*lines, sep="\n", flush=True)
    if misses := [line.strip() for line in lines if MISSED in line]:
        raise MissedTarget("; ".join(misses))
