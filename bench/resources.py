"""Samples the memory, descriptors, WAL, lag and background work of local Walshift nodes."""

import contextlib
import csv
import os
import re
import threading
import time
import urllib.request
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from bench.checker.arrays import Array
from bench.cluster import Node
from bench.report import Figures
from bench.system import read_cpu_ticks

SAMPLE_INTERVAL_SECONDS = 1
MEBIBYTE = 1 << 20
METRIC_PATTERN = re.compile(r"^(\w+)\{.*\} (\S+)$", re.MULTILINE)


def fetch_metrics(node: Node) -> dict[str, float]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{node.http_address}/metrics", timeout=60) as response:
        return {name: float(value)
                for name, value in METRIC_PATTERN.findall(response.read().decode())}


class NodeSampler:
    """Sees a checkpoint as a new control file, and a compaction as the removal of table files.

    Several of either between two samples count as one.
    """

    def __init__(self, node: Node) -> None:
        self._node = node
        self._control_time, self._table_paths = self._read_directory()

    def take_sample(self, primary_flush_lsn: float) -> dict[str, object]:
        metrics = fetch_metrics(self._node)
        previous_time, previous_paths = self._control_time, self._table_paths
        self._control_time, self._table_paths = self._read_directory()
        lag_size = (max(0, primary_flush_lsn - metrics["walshift_wal_flush_lsn_bytes"])
                    + metrics["walshift_replay_lag_bytes"])
        return {"epoch_seconds": round(time.time(), 3), "node": self._node.name,
                "machine_steal_ticks": read_cpu_ticks()["steal"],
                "cpu_seconds": metrics["process_cpu_seconds_total"],
                "memory_bytes": metrics["process_resident_memory_bytes"],
                "descriptors": len(os.listdir(f"/proc/{self._node.pid}/fd")),
                "wal_bytes": metrics["walshift_wal_retained_bytes"], "lag_bytes": lag_size,
                "checkpoints": int(self._control_time != previous_time),
                "compactions": int(not previous_paths <= self._table_paths)}

    def _read_directory(self) -> tuple[int, set[Path]]:
        directory = self._node.directory
        return (directory / "control").stat().st_mtime_ns, set(directory.glob("store/*.sst"))


@contextlib.contextmanager
def record_resources(nodes: Sequence[Node], path: Path) -> Iterator[None]:
    """Writes a CSV row for each node every second. The first of `nodes` is the primary."""
    samplers = list(map(NodeSampler, nodes))
    stop_event = threading.Event()

    def write_samples() -> None:
        with path.open("w", buffering=1) as file:
            writer = csv.DictWriter(file, list(samplers[0].take_sample(0)))
            writer.writeheader()
            while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
                flush_lsn = fetch_metrics(nodes[0])["walshift_wal_flush_lsn_bytes"]
                writer.writerows(sampler.take_sample(flush_lsn) for sampler in samplers)

    with ThreadPoolExecutor(1) as executor:
        recording = executor.submit(write_samples)
        try:
            yield
        finally:
            stop_event.set()
    recording.result()


def summarize_resources(path: Path) -> dict[str, Figures]:
    """Returns the figures of each node, by name."""
    rows: Array = np.genfromtxt(path, delimiter=",", names=True, dtype=None, encoding="utf-8")
    figures = {}
    for name in np.unique(rows["node"]):
        samples = rows[rows["node"] == name]
        thirds = np.array_split(samples["memory_bytes"] / MEBIBYTE, 3)
        figures[name] = {
            **{f"memory in third {index + 1}, MiB": third.max(initial=0)
               for index, third in enumerate(thirds)},
            "descriptors": samples["descriptors"].max(),
            "WAL, MiB": samples["wal_bytes"].max() / MEBIBYTE,
            "lag, MiB": samples["lag_bytes"].max() / MEBIBYTE,
            "cores": np.ptp(samples["cpu_seconds"]) / np.ptp(samples["epoch_seconds"]),
            "checkpoints": samples["checkpoints"].sum(),
            "compactions": samples["compactions"].sum()}
    return figures
