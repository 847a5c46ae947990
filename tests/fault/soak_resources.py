"""Samples what the nodes of a soak use, from /proc and their disks, and checks that it is flat."""

import collections
import contextlib
import itertools
import os
import statistics
from pathlib import Path

from harness.checker import Violation
from harness.program import print_progress
from harness.system import read_anonymous_memory_kib
from tests.fault.testbed import MIB

# By how much the median may grow from the second third of the samples to the last third.
PROCESS_TOLERANCES = {"memory, MiB": 8, "mappings": 64, "descriptors": 4, "open table files": 8,
                      "threads": 2}
DISK_TOLERANCES = {"WAL, MiB": 32, "other files, MiB": 64}
MIN_SAMPLE_COUNT = 9
IDLE, UNDER_LOAD = "idle", "under load"


def compute_medians(values):
    """Returns the median of each third. The first third is the warmup, in which caches fill."""
    return [statistics.median(values[len(values) * index // 3:len(values) * (index + 1) // 3])
            for index in range(3)]


def is_flat(values, tolerance):
    _, second_median, last_median = compute_medians(values)
    return last_median - second_median <= tolerance


def map_existing_files(function, paths):
    """Skips the files that the node removes or closes meanwhile."""
    for path in paths:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            yield function(path)


def measure_directory_size(directory):
    return sum(map_existing_files(os.path.getsize, (
        Path(parent, name) for parent, _, names in os.walk(directory) for name in names)))


def measure_resources(node):
    process = Path(f"/proc/{node.process.pid}")
    targets = list(map_existing_files(os.readlink, (process / "fd").iterdir()))
    # The target of a deleted table file has another suffix, so it counts as a descriptor.
    table_file_count = sum(target.endswith(".sst") for target in targets)
    wal_size = measure_directory_size(node.directory / "wal")
    return {"memory, MiB": read_anonymous_memory_kib(node.process.pid) // 1024,
            "mappings": len((process / "maps").read_text().splitlines()),
            "descriptors": len(targets) - table_file_count,
            "open table files": table_file_count,
            "threads": len(os.listdir(process / "task")),
            "WAL, MiB": wal_size // MIB,
            "other files, MiB": (measure_directory_size(node.directory) - wal_size) // MIB}


class ResourceMonitor:
    def __init__(self, nodes, phases=(IDLE, UNDER_LOAD)):
        self._phases = phases
        self._nodes = list(nodes)
        self._series = collections.defaultdict(list)

    def sample_nodes(self, phase):
        """Only samples of one `phase` are compared. Returns a line of text for each node."""
        lines = []
        for node in self._nodes:
            if node.process.poll() is None:  # A node with corrupt files may exit at any time.
                sample = measure_resources(node)
                for resource, value in sample.items():
                    self._series[node, phase, resource].append(value)
                lines.append(f"{node.name} {phase}: " + "; ".join(
                    f"{resource}: {value}" for resource, value in sample.items()))
        return lines

    def check_growth(self, long_lived_nodes):
        """Checks the disks of all nodes, and the idle processes of `long_lived_nodes`.

        What a process uses under load depends on its role at the time. Raises Violation also for
        a series that is too short to be checked.
        """
        failures = []
        for node, phase in itertools.product(self._nodes, self._phases):
            is_comparable = node in long_lived_nodes and phase == IDLE
            tolerances = DISK_TOLERANCES | (PROCESS_TOLERANCES if is_comparable else {})
            for resource, tolerance in tolerances.items():
                values = self._series[node, phase, resource]
                subject = f"{node.name} {phase}: {resource}"
                if len(values) < MIN_SAMPLE_COUNT:
                    failures.append(f"{subject}: not checked, with only {len(values)} of "
                                    f"{MIN_SAMPLE_COUNT} samples")
                    continue
                summary = (f"{subject}: median by third {compute_medians(values)}, maximum "
                           f"{max(values)}, tolerance {tolerance}")
                print_progress(summary)
                if not is_flat(values, tolerance):
                    failures.append(summary)
        if failures:
            raise Violation("\n".join(["resource usage is not shown to be flat:", *failures]))
