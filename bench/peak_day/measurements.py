"""Reads what the machines of one run have recorded."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from bench.peak_day import clients, monitor
from bench.peak_day.consumers import LAG_SUFFIX
from bench.peak_day.schedule import Phase
from harness.checker.arrays import Array
from harness.checker.history import Records
from harness.system import CommandError


class Machine:
    def __init__(self, path: Path) -> None:
        self.details: dict[str, Any] = json.loads(path.read_text())
        self.name: str = self.details["machine"]
        self.series = {key: np.array(values) for key, values in self.details.pop("series").items()}

    def compute_increments(self, prefix: str) -> dict[str, Array]:
        """Returns each second's growth of the series below `prefix`, by the rest of the key."""
        return {key.removeprefix(prefix): np.diff(values) for key, values in self.series.items()
                if key.startswith(prefix)}


class Measurements:
    def __init__(self, directory: Path) -> None:
        self.machines = sorted(map(Machine, directory.rglob(monitor.FILE_NAME)),
                               key=lambda machine: machine.name)
        self._client_directories = sorted(path.parent
                                          for path in directory.rglob(clients.FILE_NAME))
        self.clients = [json.loads((path / clients.FILE_NAME).read_text())
                        for path in self._client_directories]
        indexes = sorted(client["index"] for client in self.clients)
        if not indexes or indexes != list(range(self.clients[0]["count"])):
            raise CommandError(f"{directory} has the recordings of the client machines {indexes}, "
                               "expected each --index of one run once")
        self.phases = list(map(Phase._make, self.machines[0].details["phases"]))
        # By node, whether it was the primary at the end of each second.
        self._is_primary = {node: machine.series[f"node/{node}/role/primary"][1:] == 1
                            for machine in self.machines for node in machine.details["nodes"]}
        if not any(map(np.any, self._is_primary.values())):
            raise CommandError(f"{directory} lacks the output of `monitor` on the primary's host")

    def get_seconds(self, phase: Phase) -> slice:
        """Returns the part of an array of increments that `phase` covers."""
        origin = self.phases[0].start_time
        return slice(phase.start_time - origin, phase.end_time - origin)

    def compute_primary_increments(self, prefix: str) -> dict[str, Array]:
        """Like Machine.compute_increments, on each second's primary. "{}" is the node's name."""
        totals: dict[str, Array] = {}
        for machine in self.machines:
            for node in machine.details["nodes"]:
                for key, values in machine.compute_increments(prefix.format(node)).items():
                    totals[key] = totals.get(key, 0) + values * self._is_primary[node]
        return totals

    def read_attempts(self, file_name: str) -> list[Records]:
        """Returns an array for each client machine."""
        return [np.load(path / file_name, mmap_mode="r") for path in self._client_directories]

    def read_lags(self) -> Iterator[Array]:
        """Yields for each client machine its consumers' commit times, and the lags in seconds."""
        for directory, client in zip(self._client_directories, self.clients):
            parts = [np.empty((0, 2))]
            offsets = sum(client["clock_offsets"][node] * is_primary
                          for node, is_primary in self._is_primary.items())
            for path in directory.glob(f"*{LAG_SUFFIX}"):
                samples = np.fromfile(path).reshape(-1, 2)
                seconds = (samples[:, 0] - self.phases[0].start_time).astype(int)
                samples[:, 0] -= np.take(offsets, seconds, mode="clip")
                # What was committed before the stream began is no lag.
                parts.append(samples[samples[:, 0] >= samples[:, 1].min(initial=np.inf)])
            commit_times, receipt_times = np.concatenate(parts).T
            yield np.array([commit_times, receipt_times - commit_times])
