"""Samples the memory, descriptors, WAL, lag and background work of Walshift's nodes."""

import contextlib
import csv
import re
import ssl
import threading
import urllib.request
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from harness.checker.arrays import Array
from harness.clock import read_clock
from harness.cluster import make_token_headers
from harness.report import Figures

SAMPLE_INTERVAL_SECONDS = 1
MEBIBYTE = 1 << 20
METRIC_PATTERN = re.compile(r"^(\w+)\{.*\} (\S+)$", re.MULTILINE)
FLUSH_LSN_METRIC = "walshift_wal_flush_lsn_bytes"
# By CSV column.
METRICS = {"cpu_seconds": "process_cpu_seconds_total",
           "memory_bytes": "process_resident_memory_bytes",
           "descriptors": "process_open_fds",
           "wal_bytes": "walshift_wal_retained_bytes",
           "checkpoints": "walshift_checkpoints_total",
           "compactions": "walshift_compactions_total"}


def create_metrics_opener(ca_file: Path | None,
                          token_file: Path | None) -> urllib.request.OpenerDirector:
    context = ssl.create_default_context(cafile=ca_file)
    context.check_hostname = ca_file is None  # A cluster's own certificate names no host.
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                         urllib.request.HTTPSHandler(context=context))
    opener.addheaders += make_token_headers(token_file).items()
    return opener


@contextlib.contextmanager
def record_resources(urls: Sequence[str], ca_file: Path | None, token_file: Path | None,
                     path: Path) -> Iterator[None]:
    """Writes a CSV row for each node every second. The first of `urls` is the primary's."""
    opener = create_metrics_opener(ca_file, token_file)
    stop_event = threading.Event()

    def fetch_metrics(url: str) -> dict[str, float]:
        with opener.open(url, timeout=60) as response:
            return {name: float(value)
                    for name, value in METRIC_PATTERN.findall(response.read().decode())}

    def write_samples() -> None:
        with path.open("w", buffering=1) as file:
            writer = csv.writer(file, lineterminator="\n")
            writer.writerow(["epoch_seconds", "node", *METRICS, "lag_bytes"])
            while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
                samples = list(map(fetch_metrics, urls))
                for number, metrics in enumerate(samples, 1):
                    flush_lag = max(0, samples[0][FLUSH_LSN_METRIC] - metrics[FLUSH_LSN_METRIC])
                    writer.writerow([read_clock(), number, *map(metrics.get, METRICS.values()),
                                     flush_lag + metrics["walshift_replay_lag_bytes"]])

    list(map(fetch_metrics, urls))  # Reports a wrong URL before the run instead of after it.
    with ThreadPoolExecutor(1) as executor:
        recording = executor.submit(write_samples)
        try:
            yield
        finally:
            stop_event.set()
    recording.result()


def summarize_resources(path: Path) -> Iterator[Figures]:
    """Yields each node's maximums, its average CPU usage and its counts of background work."""
    rows: Array = np.genfromtxt(path, delimiter=",", names=True)
    for number in np.unique(rows["node"]):
        samples = rows[rows["node"] == number]
        thirds = np.array_split(samples["memory_bytes"] / MEBIBYTE, 3)
        yield {**{f"memory in third {index + 1}, MiB": third.max(initial=0)
                  for index, third in enumerate(thirds)},
               "descriptors": samples["descriptors"].max(),
               "WAL, MiB": samples["wal_bytes"].max() / MEBIBYTE,
               "lag, MiB": samples["lag_bytes"].max() / MEBIBYTE,
               "cores": np.ptp(samples["cpu_seconds"]) / np.ptp(samples["epoch_seconds"]),
               "checkpoints": np.ptp(samples["checkpoints"]),
               "compactions": np.ptp(samples["compactions"])}
