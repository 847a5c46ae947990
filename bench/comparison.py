"""The two clusters of the programs that measure Walshift and PostgreSQL alternately."""

import argparse
from collections import Counter
from collections.abc import Mapping
from contextlib import AbstractContextManager, ExitStack
from pathlib import Path

from harness.cluster import start_walshift
from harness.postgres import DEBIAN_BINARY_DIRECTORY, PostgresCluster, start_postgres
from harness.program import add_count_option, print_progress
from harness.server import BaseCluster
from harness.system import read_cpu_ticks

# For standbys, base backups and the benchmark's own sessions.
SPARE_CONNECTION_COUNT = 20


def add_comparison_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--postgres-binary-directory", type=Path, default=DEBIAN_BINARY_DIRECTORY,
                        metavar="DIRECTORY", help="the directory of postgres and initdb")
    parser.add_argument("--no-postgres", action="store_true", help="measure only Walshift")
    add_count_option(parser, "--repeats", 3, "repetitions of each measurement")
    add_count_option(parser, "--memory-mb", 512, "memory_budget and shared_buffers of each node")


def start_peer(options: argparse.Namespace, session_count: int,
               settings: Mapping[str, object]) -> AbstractContextManager[PostgresCluster]:
    return start_postgres(options.postgres_binary_directory, 4, {
        "shared_buffers": f"{options.memory_mb}MB", "work_mem": "64MB",
        "max_connections": session_count + SPARE_CONNECTION_COUNT,
        # No checkpoint follows the load, so PostgreSQL writes no full-page images.
        "max_wal_size": "64GB", "checkpoint_timeout": "1d", **settings})


def print_stolen_time(start_ticks: Counter[str]) -> None:
    ticks = read_cpu_ticks() - start_ticks
    print_progress(f"CPU steal: {ticks['steal'] / ticks.total():.1%}")


def start_clusters(stack: ExitStack, options: argparse.Namespace, session_count: int,
                   postgres_settings: Mapping[str, object]) -> list[BaseCluster]:
    """Returns Walshift's four nodes and then, unless --no-postgres is set, PostgreSQL's."""
    memory_size = f"{options.memory_mb}MB"
    clusters: list[BaseCluster] = [
        stack.enter_context(start_walshift(options.binary, {"memory_budget": memory_size}))]
    if not options.no_postgres:
        clusters.append(stack.enter_context(start_peer(options, session_count, postgres_settings)))
    stack.callback(print_stolen_time, read_cpu_ticks())
    return clusters
