"""Runs load_generator and reads its history."""

import contextlib
import os
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from harness.checker.arrays import Array, has_script
from harness.checker.history import REQUEST, UNACKNOWLEDGED, Records
from harness.clock import INITIAL_CLOCK_DIFFERENCE
from harness.server import Server
from harness.system import CommandError
from harness.workload import CHECKOUT

COMMITTED, FAILED, UNKNOWN, WRONG_RESULT = range(4)
# `Attempt` of clients/scripts.h. The attempts of a transaction have the same scheduled_time.
ATTEMPT = np.dtype([
    ("scheduled_time", "f8"), ("start_time", "f8"), ("end_time", "f8"), ("order_id", "i8"),
    ("key", "i4"), ("second_key", "i4"), ("third_key", "i4"), ("value", "i4"),
    ("last_statement_seconds", "f4"), ("script", "u1"), ("increment", "u1"), ("outcome", "u1"),
    ("is_disconnected", "?"), ("sqlstate", "S5")], align=True)
KEY_FIELDS = "key", "second_key", "third_key"  # 0 if unused.


class PoolOptions(NamedTuple):
    parcel_count: int
    session_count: int
    rate: int  # 0 is unthrottled.
    has_uniform_skus: bool = False
    response_timeout_seconds: int = 60
    hot_parcel_count: int = 0
    workload: str = "mix"
    idle_session_count: int = 0
    ignores_results: bool = False
    round_trip_us: int = 0
    sku_offset: int = 0


class LoadGenerator:
    def __init__(self, process: "subprocess.Popen[bytes]", history_path: Path) -> None:
        self.process = process
        self._history_path = history_path

    def finish_attempts(self) -> Records:
        """Waits for the transactions scheduled so far. Times are those of read_clock."""
        self.process.communicate()
        if self.process.returncode != 0:
            raise CommandError(f"load_generator exited with status {self.process.returncode}")
        attempts = np.fromfile(self._history_path, ATTEMPT)
        self._history_path.unlink()
        for field in "scheduled_time", "start_time", "end_time":
            attempts[field] += INITIAL_CLOCK_DIFFERENCE
        return attempts


@contextlib.contextmanager
def start_load(walshift_binary: Path, server: Server, options: PoolOptions,
               output_directory: Path, launcher: Sequence[str] = ()) -> Iterator[LoadGenerator]:
    """Runs the load_generator beside `walshift_binary`, and yields once it has connected."""
    history_path = output_directory / "attempts"
    with subprocess.Popen(
            [*launcher, walshift_binary.resolve().with_name("load_generator"),
             f"--history-file={history_path}", f"--sessions={options.session_count}",
             f"--parcels={options.parcel_count}", f"--rate={options.rate}",
             f"--response-timeout-ms={options.response_timeout_seconds * 1000}",
             f"--hot-parcels={options.hot_parcel_count}",
             f"--workload={options.workload}", f"--idle-sessions={options.idle_session_count}",
             f"--round-trip-us={options.round_trip_us}", f"--sku-offset={options.sku_offset}",
             *(["--ignore-results"] if options.ignores_results else []),
             *(["--uniform-skus"] if options.has_uniform_skus else [])],
            env={**os.environ, "LOAD_GENERATOR_DSN": server.dsn,
                 "PGCONNECT_TIMEOUT": str(options.response_timeout_seconds)},
            stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            if not (process.stdout and process.stdout.readline()):
                raise CommandError(f"load_generator exited with status {process.wait()}")
            yield LoadGenerator(process, history_path)
        finally:
            process.kill()


def split_lines(attempts: Records) -> tuple[Records, Array]:
    """Returns a copy of an attempt for each of its keys, as "key", and the index of that key."""
    parts = [attempts.compress(attempts[field] != 0) for field in KEY_FIELDS]
    for part, field in zip(parts, KEY_FIELDS):
        part["key"] = part[field]
    return np.concatenate(parts), np.repeat(range(len(parts)), list(map(len, parts)))


def convert_attempts(attempts: Records, clock_tolerance_seconds: float = 0) -> Records:
    """Returns the checker's requests. A failed attempt is none, so its effects are a violation."""
    attempts, _ = split_lines(
        attempts.compress((attempts["outcome"] != FAILED) & ~has_script(attempts, CHECKOUT)))
    requests = attempts[["script", "key", "increment", "value", "start_time",
                         "end_time"]].astype(REQUEST)
    requests["start"] -= clock_tolerance_seconds
    requests["end"] += clock_tolerance_seconds
    requests["end"][attempts["outcome"] != COMMITTED] = UNACKNOWLEDGED
    return requests.take(requests["start"].argsort())
