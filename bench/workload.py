"""Runs the order workload of sql/ through psql and pgbench."""

import math
import secrets
import subprocess
import time
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

from bench.server import Server
from bench.system import CommandError, run_command, wait_until

SQL_DIRECTORY = Path(__file__).resolve().parent / "sql"
ORDER, SCAN, HOLD, RELEASE = "place_order", "scan_parcel", "hold_parcel", "release_parcel"
MIX_WEIGHTS = {ORDER: 30, SCAN: 60, HOLD: 5, RELEASE: 5}
SCAN_WEIGHTS = {SCAN: 1}
PGBENCH_THREAD_COUNT = 4
# How long pgbench may run past its duration before the server counts as hung.
PGBENCH_EXIT_TIMEOUT = 180
# For traffic that a fault ends.
UNLIMITED_SECONDS = 3600
# pgbench's duration includes connecting, which SCRAM's key derivation limits to about this rate.
CONNECTIONS_PER_SECOND = 250
# pgbench prepares each session's statements synchronously during its first transactions.
MAX_WARMUP_SECONDS = 2


class LogEntry(NamedTuple):
    """A finished transaction. Times are in seconds since the epoch."""

    client_index: int
    script: str
    scheduled_time: float
    start_time: float
    end_time: float
    is_acknowledged: bool  # False after a serialization failure or deadlock.
    # pgbench reads the clock for the latency and again for the log line. If it is descheduled in
    # between, the times above are late, by at most the time since the thread's previous line.
    max_clock_delay: float


def run_psql(server: Server, *arguments: object) -> str:
    return run_command("psql", server.dsn, "-XAt", "-v", "ON_ERROR_STOP=1", *arguments).stdout


def load_schema(server: Server, parcel_count: int) -> None:
    run_psql(server, "-v", f"parcel_count={parcel_count}", "-f", SQL_DIRECTORY / "schema.sql")


def exclude_warmup(entries: list[LogEntry]) -> list[LogEntry]:
    start_times = [entry.start_time for entry in entries]
    first, last = min(start_times), max(start_times)
    warmup_end = first + min(MAX_WARMUP_SECONDS, (last - first) / 4)
    return [entry for entry in entries if entry.start_time >= warmup_end]


def compute_percentile(values: Iterable[float], percent: float) -> float:
    """Returns the nearest-rank percentile, or NaN if there are no values."""
    ordered = sorted(values)
    return ordered[math.ceil(len(ordered) * percent / 100) - 1] if ordered else math.nan


def compute_latency_ms(entries: Iterable[LogEntry], percent: float) -> float:
    """Counts from the scheduled start, so that queueing in the client is included."""
    return 1000 * compute_percentile((entry.end_time - entry.scheduled_time for entry in entries),
                                     percent)


class PgbenchRun:
    """A pgbench process in the background. `rate` is in transactions/s; None is unthrottled."""

    def __init__(self, server: Server, output_directory: Path, parcel_count: int,
                 session_count: int, seconds: int, rate: int | None,
                 weights: Mapping[str, int]) -> None:
        self.parcel_count = parcel_count
        self.session_count = session_count
        self.scripts = list(weights)
        self.seed = secrets.randbits(63)
        self.start_time = time.time()
        self.was_interrupted = False
        self.attempts: list[LogEntry] = []
        self.entries: list[LogEntry] = []  # The acknowledged attempts.
        self._seconds = seconds + session_count // CONNECTIONS_PER_SECOND
        self._output_directory = output_directory
        output_directory.mkdir()
        with (output_directory / "output").open("w") as output:
            self.process = subprocess.Popen(
                ["pgbench", server.dsn, "--no-vacuum", "--protocol=prepared",
                 f"--client={session_count}", f"--jobs={PGBENCH_THREAD_COUNT}",
                 f"--define=parcel_count={parcel_count}", f"--random-seed={self.seed}",
                 f"--time={self._seconds}", "--log", f"--log-prefix={output_directory}/log",
                 *([f"--rate={rate}"] if rate else []),
                 *(f"--file={SQL_DIRECTORY / name}.sql@{weights[name]}" for name in weights)],
                stdout=output, stderr=output)

    def wait_for_commits(self) -> None:
        """Waits until all sessions are connected and transactions are being acknowledged."""
        wait_until(lambda: self.process.poll() is not None or any(
            path.stat().st_size for path in self._output_directory.glob("log.*")),
            "pgbench's first commits")

    def wait_for_process(self) -> int:
        """Returns pgbench's exit status, without reading its log."""
        return self.process.wait(self._seconds + PGBENCH_EXIT_TIMEOUT)

    def wait_for_exit(self, allow_disconnect: bool = False,
                      allow_errors: bool = False) -> list[LogEntry]:
        """Returns the acknowledged transactions. Raises CommandError if a session failed."""
        status = self.wait_for_process()
        output = (self._output_directory / "output").read_text()
        self.was_interrupted = status != 0
        for path in self._output_directory.glob("log.*"):
            with path.open() as log:
                self.attempts.extend(self._parse_log(log))
        self.entries = [entry for entry in self.attempts if entry.is_acknowledged]
        has_errors = "ERROR:" in output or len(self.entries) < len(self.attempts)
        if (not self.entries or (self.was_interrupted and not allow_disconnect)
                or (has_errors and not allow_errors)):
            raise CommandError(f"pgbench failed with status {status}:\n{output[:2000]}")
        return self.entries

    def _parse_log(self, lines: Iterable[str]) -> Iterable[LogEntry]:
        previous_end = self.start_time * 1e6
        for line in lines:
            client_index, _, latency, script_index, seconds, microseconds, *lag = map(
                int, line.replace("failed", "0").split())
            end = seconds * 1_000_000 + microseconds
            yield LogEntry(client_index, self.scripts[script_index], (end - latency) / 1e6,
                           (end - latency + sum(lag)) / 1e6, end / 1e6, "failed" not in line,
                           (end - previous_end) / 1e6)
            previous_end = end
