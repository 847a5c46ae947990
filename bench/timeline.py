"""Commit latency over time, as a CSV file and, if gnuplot is installed, as a plot."""

import shutil
from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from harness.checker.history import Interval
from harness.system import run_command
from harness.workload import Entries, compute_percentile

MIN_BIN_SECONDS = 0.05
MAX_BIN_COUNT = 1800
PLOT_SCRIPT = Path(__file__).with_suffix(".gnuplot")


def find_scheduled_within(entries: Entries, windows: Sequence[Interval]) -> NDArray[np.bool_]:
    """Returns whether each entry was scheduled in one of `windows`, which may overlap."""
    starts, ends = np.sort(np.reshape(windows, (-1, 2)).T)
    times = entries["scheduled_time"]
    return np.asarray(starts.searchsorted(times) > ends.searchsorted(times))


def write_timeline(path: Path, entries: Entries, masks: Mapping[str, NDArray[np.bool_]],
                   plot_script: Path = PLOT_SCRIPT) -> None:
    """Writes the CSV file `path`, and an SVG file beside it. Each of `masks` adds a column with the
    share of the entries that it selects."""
    times = entries["scheduled_time"]
    first_time = times.min()
    bin_seconds = max(MIN_BIN_SECONDS, round((times.max() - first_time) / MAX_BIN_COUNT, 1))
    bin_indexes = ((times - first_time) / bin_seconds).astype(np.int16)
    order = bin_indexes.argsort(kind="stable")
    latencies_ms = (entries["end_time"] - times) * 1000
    with path.open("w") as file:
        print("epoch seconds,seconds,commits/s,p50,p99.9,maximum",
              *(f"share {label}" for label in masks), sep=",", file=file)
        for index, members in enumerate(np.split(order, np.bincount(bin_indexes).cumsum())):
            if members.size:
                seconds = index * bin_seconds
                percentiles = [compute_percentile(latencies_ms[members], percent)
                               for percent in (50, 99.9, 100)]
                shares = [mask[members].mean() for mask in masks.values()]
                np.savetxt(file, [[first_time + seconds, seconds, members.size / bin_seconds,
                                   *percentiles, *shares]], "%.3f", ",")
    if shutil.which("gnuplot"):
        path.with_suffix(".svg").write_text(run_command("gnuplot", "-c", plot_script, path).stdout)
