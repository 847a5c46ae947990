"""What a client machine runs: its share of the sessions and consumers, and the side loads."""

import argparse
import contextlib
import json
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from bench.drill.faults import sleep_until
from bench.drill.load import LoadGenerator, PoolOptions, start_load
from bench.drill.recording import Recording, write_recording
from bench.peak_day.consumers import follow_standbys, switch_modes
from bench.peak_day.schedule import Phase
from bench.peak_day.side_loads import SIDE_LOADS
from harness.clock import read_clock
from harness.cluster import Cluster
from harness.gateway import Gateway, get_client_address, start_gateway
from harness.program import print_progress
from harness.report import Figures, format_figures
from harness.server import Server
from harness.system import create_directory

FILE_NAME = "clients.json"
CEILING_FILE_NAME = "ceiling.npy"
CEILING_WARMUP_SECONDS = 1
CLOCK_SAMPLE_COUNT = 20


def compute_share(total: int, options: argparse.Namespace) -> int:
    return len(range(options.index, total, options.count))


def make_pool_options(options: argparse.Namespace) -> PoolOptions:
    return PoolOptions(options.parcels, compute_share(options.sessions, options),
                       compute_share(options.rate, options), options.uniform_skus,
                       workload=options.workload)


@contextlib.contextmanager
def start_client_gateway(cluster: Cluster, options: argparse.Namespace,
                         node_addresses: Sequence[str] = ()) -> Iterator[Gateway]:
    with create_directory("walshift-socket-") as directory, start_gateway(
            cluster, node_addresses,
            socket_directory=directory if options.unix_socket else None) as gateway:
        yield gateway


def record_ceiling(cluster: Cluster, server: Server, options: argparse.Namespace, seconds: float,
                   output_directory: Path) -> None:
    """Runs the load on the ceiling_server `server`, by the same path as on `cluster`."""
    with (contextlib.nullcontext(server) if options.direct
          else start_client_gateway(cluster, options, [get_client_address(server)]) as endpoint,
          start_load(options.binary, endpoint, make_pool_options(options)._replace(
              ignores_results=True), output_directory) as load):
        start_time = read_clock() + CEILING_WARMUP_SECONDS
        sleep_until(start_time + seconds)
        attempts = load.finish_attempts()
    np.save(output_directory / CEILING_FILE_NAME,
            attempts.compress(attempts["scheduled_time"] >= start_time))


def measure_clock_offset(server: Server) -> float:
    """Returns the server's clock minus this machine's, from the fastest round trip."""
    with server.connect() as connection:
        def read_offset() -> tuple[float, float]:
            start_time = read_clock()
            [(timestamp,)] = connection.execute("SELECT clock_timestamp()")
            end_time = read_clock()
            return end_time - start_time, timestamp.timestamp() - (start_time + end_time) / 2

        return min(read_offset() for _ in range(CLOCK_SAMPLE_COUNT))[1]


class Clients:
    """Connects and starts the load on construction. `stack` ends the processes."""

    def __init__(self, cluster: Cluster, options: argparse.Namespace, output_directory: Path,
                 stack: contextlib.ExitStack) -> None:
        self._cluster = cluster
        self._options = options
        self._directory = output_directory
        self._stack = stack
        self._clock_offsets = {node.name: measure_clock_offset(node) for node in cluster.nodes}
        self._recording = Recording()
        self._figures: dict[str, Figures] = {}  # By phase.
        self.pids: dict[str, int] = {}
        self._server = cluster.make_primary_endpoint()
        if not options.direct:
            self._server = gateway = stack.enter_context(start_client_gateway(cluster, options))
            self.pids["gateway"] = gateway.process.pid
        self._login_count = compute_share(min(options.logins, options.idle_sessions), options)
        self._renewed_sessions = self._connect_renewed_sessions()
        self._load = stack.enter_context(start_load(
            options.binary, self._server, make_pool_options(options)._replace(
                idle_session_count=compute_share(options.idle_sessions, options)
                - self._login_count), output_directory))
        self.pids["load generator"] = self._load.process.pid

    def run_phases(self, phases: Sequence[Phase]) -> None:
        options = self._options
        slot_indexes = range(options.index, options.consumers, options.count)
        consumer_phases = [phase for phase in phases if phase.has_consumers()]
        with ThreadPoolExecutor() as executor:
            following = executor.submit(
                follow_standbys, self._cluster, consumer_phases, options.consumers, slot_indexes,
                self._directory) if consumer_phases and slot_indexes else None
            logins = [executor.submit(self._renew_sessions, phase)
                      for phase in phases if phase.name == "logins"]
            for phase in phases:
                sleep_until(phase.start_time)
                self._figures[phase.name] = figures = self._run_phase(phase)
                sleep_until(phase.end_time)
                print_progress(f"Finished the phase {phase.name}. {format_figures(figures)}")
            self._recording.attempts = self._load.finish_attempts()
            streams, results = following.result() if following else ([], {})
        for future in logins:
            self._figures["logins"] = future.result()
        self._renewed_sessions.finish_attempts()
        self._recording.streams += streams
        write_recording(self._recording, self._directory)
        (self._directory / FILE_NAME).write_text(json.dumps({
            "index": options.index, "count": options.count, "figures": self._figures,
            "consumers": results, "clock_offsets": self._clock_offsets}))

    def _connect_renewed_sessions(self, *launcher: str) -> LoadGenerator:
        directory = self._directory / "logins"
        directory.mkdir(exist_ok=True)
        return self._stack.enter_context(start_load(
            self._options.binary, self._server,
            PoolOptions(1, 0, 0, idle_session_count=self._login_count), directory, launcher))

    def _renew_sessions(self, phase: Phase) -> Figures:
        sleep_until(phase.start_time)
        self._renewed_sessions.finish_attempts()
        # The key derivations must not take this machine's cores from the load generator.
        self._renewed_sessions = self._connect_renewed_sessions("chrt", "--idle", "0")
        return {"logins, s": read_clock() - phase.start_time}

    def _run_phase(self, phase: Phase) -> Figures:
        if self._options.index != 0:
            return {}
        if phase.name == "switches":
            self._recording.streams += switch_modes(self._cluster, phase, self._directory)
            return {"mode switches": 2 * len(self._recording.streams)}
        side_load = SIDE_LOADS.get(phase.name)
        return side_load(self._cluster, phase.end_time) if side_load else {}
