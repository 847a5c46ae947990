"""The size of a measurement, and the options that select it and its servers."""

import argparse
import os
from dataclasses import dataclass
from pathlib import Path

from harness.cluster import REPOSITORY
from harness.program import add_count_option
from harness.workload import (PGBENCH_THREAD_COUNT, ClientOptions, Entries, PgbenchRun,
                              exclude_warmup)

CORES_PER_CLIENT_THREAD = 4


@dataclass(frozen=True)
class Load:
    parcel_count: int
    session_count: int
    seconds: int
    warmup_seconds: int
    target_rate: int
    clients: ClientOptions
    timeline_path: Path
    equal_rate: int = 2000  # A rate that both servers sustain.
    consumer_count: int = 80
    max_session_count: int = 5000

    def wait_for_entries(self, traffic: PgbenchRun) -> Entries:
        """Returns the transactions after the warm-up."""
        return exclude_warmup(traffic.wait_for_exit(), self.warmup_seconds)


def add_load_options(parser: argparse.ArgumentParser, seconds: int, warmup_seconds: int) -> None:
    add_count_option(parser, "--seconds", seconds, "duration of each pgbench run")
    add_count_option(parser, "--warmup", warmup_seconds, "initial seconds that are excluded", 0)
    add_count_option(parser, "--sessions", 800, "pgbench sessions")
    add_count_option(parser, "--rate", 20_000, "transactions per second of T1")
    add_count_option(
        parser, "--client-threads",
        max(PGBENCH_THREAD_COUNT, len(os.sched_getaffinity(0)) // CORES_PER_CLIENT_THREAD),
        "pgbench threads")
    parser.add_argument("--client-directory", type=Path, metavar="DIRECTORY",
                        help="where the clients write logs and streams, instead of $TMPDIR")
    parser.add_argument("--output-directory", type=Path, default=REPOSITORY / "build/bench",
                        metavar="DIRECTORY", help="where the CSV files and plots are written")
    parser.add_argument("--walshift-dsn", nargs="+", default=[], metavar="DSN", help="the "
                        "connection string of each node of a running cluster, the primary's first")
    parser.add_argument("--ceiling-dsn", metavar="DSN", help="that of a running ceiling_server")


def create_load(options: argparse.Namespace, timeline_name: str) -> Load:
    options.output_directory.mkdir(parents=True, exist_ok=True)
    return Load(options.parcels, options.sessions, options.seconds, options.warmup, options.rate,
                ClientOptions(options.client_threads, options.client_directory),
                options.output_directory / f"{timeline_name}.csv")
