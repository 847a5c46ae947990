"""Samples this machine, some of its processes, and the metrics of its nodes, once a second."""

import functools
import json
import os
import re
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from bench.drill.faults import sleep_until
from bench.peak_day.schedule import Phase
from bench.resources import create_metrics_opener
from harness.cluster import Node
from harness.system import read_cpu_ticks

FILE_NAME = "monitor.json"
SECTOR_SIZE = 512
SERIES_PATTERN = re.compile(
    r"^walshift_(wait_seconds_total|commit_phase_seconds_total|commit_duration_seconds_bucket|role)"
    r'\{.*system_identifier="\d+",(.*)\} (\S+)$', re.MULTILINE)

# Each key is a path with "/" between its parts. All values but a node's roles are running totals.
Sample = dict[str, float]

get_metrics_opener = functools.cache(create_metrics_opener)


def read_machine_totals() -> Sample:
    """The CPU states are in seconds."""
    totals = Counter({state: ticks / os.sysconf("SC_CLK_TCK")
                      for state, ticks in read_cpu_ticks().items()})
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, *values = line.replace(":", " ").split()
        # The busiest interface, because stacked ones each count the same packet.
        if name != "lo":
            totals |= Counter(received_bytes=int(values[0]), sent_bytes=int(values[8]))
    for path in Path("/sys/block").glob("*/device"):  # Without stacked and loop devices.
        counts = list(map(int, path.with_name("stat").read_text().split()))
        totals.update(disk_reads=counts[0], disk_writes=counts[4],
                      disk_bytes=(counts[2] + counts[6]) * SECTOR_SIZE)
    return dict(totals)


class ThreadTimes:
    """Sums the time on a core and in the run queue by thread name, also of threads that exit."""

    def __init__(self, pids: Mapping[str, int]) -> None:
        self._pids = pids
        self._times: dict[tuple[str, str], tuple[str, list[str]]] = {}

    def read_totals(self) -> Sample:
        for process, pid in self._pids.items():
            for path in Path(f"/proc/{pid}/task").glob("*"):
                try:
                    self._times[process, path.name] = ((path / "comm").read_text().strip(),
                                                       (path / "schedstat").read_text().split())
                except (FileNotFoundError, ProcessLookupError):
                    continue
        totals: Sample = {}
        for (process, _), (thread, nanoseconds) in self._times.items():
            for state, value in zip(("cpu", "queue"), nanoseconds):
                key = f"{state}/{process}/{thread}"
                totals[key] = totals.get(key, 0) + int(value) / 1e9
        return totals


def fetch_series(node: Node) -> Sample:
    """The keys are the metric's name and the values of its own labels."""
    directory = node.find_certificate_directory()
    url = f"{'https' if directory else 'http'}://{node.http_address}/metrics"
    opener = get_metrics_opener(directory / "ca.crt" if directory else None, node.token_path)
    with opener.open(url, timeout=60) as response:
        return {"/".join([name, *re.findall(r'"(.*?)"', labels)]): float(value)
                for name, labels, value in SERIES_PATTERN.findall(response.read().decode())}


def record_samples(phases: Sequence[Phase], nodes: Iterable[Node], pids: Mapping[str, int],
                   output_directory: Path, machine_name: str, **details: float) -> None:
    """Samples `nodes`, which run on this machine, and the further processes `pids`."""
    node_pids = {node.name: node.pid for node in nodes if node.pid}
    thread_times = ThreadTimes({**node_pids, **pids})
    samples = []
    for second in range(phases[0].start_time, phases[-1].end_time + 1):
        sleep_until(second)
        samples.append({**{f"machine/{name}": value
                           for name, value in read_machine_totals().items()},
                        **thread_times.read_totals(),
                        **{f"node/{node.name}/{key}": value
                           for node in nodes for key, value in fetch_series(node).items()}})
    keys = sorted(set().union(*samples))
    (output_directory / FILE_NAME).write_text(json.dumps({
        "machine": machine_name, "nodes": list(node_pids), "phases": phases, **details,
        "series": {key: [sample.get(key, 0) for sample in samples] for key in keys}}))
