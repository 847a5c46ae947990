"""Runs the order workload of sql/ through psql and pgbench."""

import math
import secrets
import subprocess
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psycopg
from numpy.typing import ArrayLike, NDArray

from harness.clock import MIN_STEP_SECONDS, measure_wall_offset, read_clock
from harness.report import Figures
from harness.server import Server
from harness.system import CommandError, read_cpu_ticks, run_command, wait_until

SQL_DIRECTORY = Path(__file__).resolve().parent.parent / "bench/sql"
ORDER, SCAN, HOLD, RELEASE = "place_order", "scan_parcel", "hold_parcel", "release_parcel"
UNIFORM_SCAN = "scan_uniform_parcel"
UNIFORM_ORDER, ONE_ITEM_ORDER = "place_uniform_order", "place_one_item_order"
CHECKOUT = "checkout"  # Only load_generator runs it.
SCRIPTS = [ORDER, SCAN, HOLD, RELEASE, UNIFORM_SCAN, UNIFORM_ORDER, ONE_ITEM_ORDER, CHECKOUT]
MIX_WEIGHTS = {ORDER: 30, SCAN: 60, HOLD: 5, RELEASE: 5}
SCAN_WEIGHTS = {SCAN: 1}
UNIFORM_SKU_WEIGHTS = {UNIFORM_ORDER if name == ORDER else name: weight
                       for name, weight in MIX_WEIGHTS.items()}
ONE_ROW_WEIGHTS = {ONE_ITEM_ORDER: 1}
PGBENCH_THREAD_COUNT = 4
# A pgbench thread polls all its sockets for each result, while a session may hold a busy row.
MAX_SESSIONS_PER_THREAD = 200
# How long pgbench may run past its duration before the server counts as hung.
PGBENCH_EXIT_TIMEOUT = 180
# For traffic that a fault ends.
UNLIMITED_SECONDS = 3600
# pgbench's duration includes connecting, which SCRAM's key derivation limits to about this rate.
CONNECTIONS_PER_SECOND = 250
# pgbench prepares each session's statements synchronously during its first transactions.
MAX_WARMUP_SECONDS = 2
LOG_CHUNK_SIZE = 8 << 20
LOAD_BATCH_ROW_COUNT = 2000
INSERT_PARCELS = """
    INSERT INTO parcels (parcel_id, depot_id, label)
    SELECT i, i % 400, md5('a' || i) || md5('b' || i) || md5('c' || i) || md5('d' || i)
        || md5('e' || i) || md5('f' || i)
    FROM generate_series({}, {}) AS i"""

# A finished transaction. Times are those of read_clock.
LOG_ENTRY = np.dtype([
    ("client_index", "i4"),
    ("script", "u1"),  # An index into SCRIPTS.
    ("is_acknowledged", "?"),  # False after a serialization failure or deadlock.
    ("scheduled_time", "f8"),
    # A lower bound. pgbench reads the clock for the latency and again for the log line. If it is
    # descheduled in between, it logs late times, by at most the time since its previous line.
    ("start_time", "f8"),
    ("end_time", "f8")])
Entries = NDArray[np.void]


class ClientOptions(NamedTuple):
    thread_count: int = PGBENCH_THREAD_COUNT
    directory: Path | None = None  # For logs and streams. None selects $TMPDIR.


def run_psql(server: Server, *arguments: object) -> str:
    return run_command("psql", server.dsn, "-XAt", "-v", "ON_ERROR_STOP=1", *arguments).stdout


def load_schema(server: Server, parcel_count: int) -> None:
    run_psql(server, "-v", f"parcel_count={parcel_count}", "-f", SQL_DIRECTORY / "schema.sql")


def set_reservable(server: Server, is_reservable: bool) -> bool:
    """Selects the reserved mix or the plain one. Returns False if `server` has no such option."""
    try:
        server.execute(
            f"ALTER TABLE inventory ALTER COLUMN reserved SET (reservable = {is_reservable})")
    except (psycopg.errors.FeatureNotSupported, psycopg.errors.InvalidParameterValue):
        return False
    return True


def extend_parcels(server: Server, parcel_count: int, session_count: int) -> bool:
    """Inserts parcels up to `parcel_count` in parallel. Returns False if none was missing."""
    first_ids = range(server.fetch_value("SELECT max(parcel_id) FROM parcels") + 1,
                      parcel_count + 1, LOAD_BATCH_ROW_COUNT)
    remaining_ids = iter(first_ids)

    def insert_batches(_: int) -> None:
        with server.connect() as connection:
            for first_id in remaining_ids:
                last_id = min(first_id + LOAD_BATCH_ROW_COUNT - 1, parcel_count)
                connection.execute(INSERT_PARCELS.format(first_id, last_id))

    with ThreadPoolExecutor(session_count) as executor:
        list(executor.map(insert_batches, range(session_count)))
    return bool(first_ids)


def exclude_warmup(entries: Entries, seconds: float = MAX_WARMUP_SECONDS) -> Entries:
    """Excludes the first `seconds`, or the first half if that is shorter."""
    first, last = entries["end_time"].min(), entries["start_time"].max()
    warmup_end = min(last, first + min(seconds, (last - first) / 2))
    return entries.compress(entries["start_time"] >= warmup_end)


def count_scripts(entries: Entries, *scripts: str) -> int:
    return int(np.isin(entries["script"], [SCRIPTS.index(name) for name in scripts]).sum())


def compute_throughput(entries: Entries) -> float:
    """Counts starts, so as to exclude the final seconds in which only a lock queue empties."""
    return float(len(entries) / np.ptp(entries["start_time"]))


def compute_percentile(values: ArrayLike, percent: float) -> float:
    """Returns the nearest-rank percentile, or NaN if there are no values."""
    index = math.ceil(np.size(values) * percent / 100) - 1
    return float(np.partition(values, index)[index]) if index >= 0 else math.nan


def compute_latency_ms(entries: Entries, percent: float) -> float:
    """Counts from the scheduled start, so that queueing in the client is included."""
    return 1000 * compute_percentile(entries["end_time"] - entries["scheduled_time"], percent)


class PgbenchRun:
    """A pgbench process in the background. `rate` is in transactions/s; None is unthrottled."""

    def __init__(self, server: Server, output_directory: Path, parcel_count: int,
                 session_count: int, seconds: int, rate: int | None,
                 weights: Mapping[str, int], thread_count: int = PGBENCH_THREAD_COUNT) -> None:
        self.parcel_count = parcel_count
        self.session_count = session_count
        self.scripts = list(weights)
        self.seed = secrets.randbits(63)
        self.start_time = read_clock()
        # pgbench adds to the monotonic clock the difference that it measures once, as it starts.
        self.wall_offset = measure_wall_offset()
        self.was_interrupted = False
        # Of the whole machine. Steal is time for which a hypervisor ran something else.
        self.cpu_usage: Figures = {}
        self.attempts: Entries = np.empty(0, LOG_ENTRY)
        self.entries = self.attempts  # The acknowledged attempts.
        self._initial_ticks = read_cpu_ticks()
        self._seconds = seconds + session_count // CONNECTIONS_PER_SECOND
        self._output_directory = output_directory
        output_directory.mkdir()
        with (output_directory / "output").open("w") as output:
            self.process = subprocess.Popen(
                ["pgbench", server.dsn, "--no-vacuum", "--protocol=prepared",
                 f"--client={session_count}",
                 f"--jobs={max(thread_count, session_count // MAX_SESSIONS_PER_THREAD)}",
                 f"--define=parcel_count={parcel_count}", f"--random-seed={self.seed}",
                 f"--time={self._seconds}", "--log", f"--log-prefix={output_directory}/log",
                 *([f"--rate={rate}"] if rate else []),
                 *(f"--file={SQL_DIRECTORY / name}.sql@{weights[name]}" for name in weights)],
                stdout=output, stderr=output)

    def wait_for_commits(self) -> None:
        """Waits until all sessions are connected and transactions are being acknowledged."""
        self._wait_for_output("output", "pgbench to connect")
        if abs(step := measure_wall_offset() - self.wall_offset) >= MIN_STEP_SECONDS:
            raise CommandError(f"the wall clock stepped by {step:.4f} s while pgbench started, so "
                               "the origin of its timestamps is unknown; repeat the run")
        self._wait_for_output("log.*", "pgbench's first commits")
        self._initial_ticks = read_cpu_ticks()

    def wait_for_process(self) -> int:
        """Returns pgbench's exit status, without reading its log."""
        status = self.process.wait(self._seconds + PGBENCH_EXIT_TIMEOUT)
        if not self.cpu_usage:
            ticks = read_cpu_ticks() - self._initial_ticks
            self.cpu_usage = {f"CPU {state}, %": 100 * ticks[state] / max(1, ticks.total())
                              for state in ("idle", "steal")}
        return status

    def wait_for_exit(self, allow_disconnect: bool = False,
                      allow_errors: bool = False) -> Entries:
        """Returns the acknowledged transactions. Raises CommandError if a session failed."""
        status = self.wait_for_process()
        output = (self._output_directory / "output").read_text()
        self.was_interrupted = status != 0
        self.attempts = self.entries = np.concatenate([np.empty(0, LOG_ENTRY)] + [
            chunk for path in self._output_directory.glob("log.*")
            for chunk in self._read_log(path)])
        if not (is_acknowledged := self.attempts["is_acknowledged"]).all():
            self.entries = self.attempts.compress(is_acknowledged)
        has_errors = "ERROR:" in output or len(self.entries) < len(self.attempts)
        if (not self.entries.size or (self.was_interrupted and not allow_disconnect)
                or (has_errors and not allow_errors)):
            raise CommandError(f"pgbench failed with status {status}:\n{output[:2000]}")
        return self.entries

    def _wait_for_output(self, pattern: str, description: str) -> None:
        wait_until(lambda: self.process.poll() is not None or any(
            path.stat().st_size for path in self._output_directory.glob(pattern)), description)

    def _read_log(self, path: Path) -> Iterator[Entries]:
        script_indexes = np.array([SCRIPTS.index(name) for name in self.scripts])
        previous_end = self.start_time * 1e6
        with path.open() as log:
            while text := log.read(LOG_CHUNK_SIZE) + log.readline():
                client_index, _, latency, script, seconds, microseconds, *lag = np.loadtxt(
                    text.replace("failed", "-1").splitlines(), np.int64, ndmin=2, unpack=True)
                end = seconds * 1_000_000 + microseconds - round(self.wall_offset * 1e6)
                start = np.append(previous_end, end[:-1]) - latency + sum(lag)
                previous_end = end[-1]
                yield np.asarray(np.rec.fromarrays(
                    [client_index, script_indexes[script], latency >= 0, (end - latency) / 1e6,
                     start / 1e6, end / 1e6], dtype=LOG_ENTRY)).view(LOG_ENTRY)
