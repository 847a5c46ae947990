"""The two clusters of the programs that measure Walshift and PostgreSQL alternately."""

import argparse
import contextlib
from collections.abc import Mapping
from pathlib import Path

from bench.__main__ import SPARE_CONNECTION_COUNT
from bench.cluster import start_walshift
from bench.postgres import DEBIAN_BINARY_DIRECTORY, start_postgres
from bench.program import add_count_option
from bench.server import BaseCluster


def add_comparison_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--postgres-binary-directory", type=Path, default=DEBIAN_BINARY_DIRECTORY,
                        metavar="DIRECTORY", help="the directory of postgres and initdb")
    parser.add_argument("--no-postgres", action="store_true", help="measure only Walshift")
    add_count_option(parser, "--repeats", 3, "repetitions of each measurement")
    add_count_option(parser, "--memory-mb", 512, "memory_budget and shared_buffers of each node")


def start_clusters(stack: contextlib.ExitStack, options: argparse.Namespace, session_count: int,
                   postgres_settings: Mapping[str, object]) -> list[BaseCluster]:
    """Returns Walshift's four nodes and then, unless --no-postgres is set, PostgreSQL's."""
    memory_size = f"{options.memory_mb}MB"
    clusters: list[BaseCluster] = [
        stack.enter_context(start_walshift(options.binary, {"memory_budget": memory_size}))]
    if not options.no_postgres:
        clusters.append(stack.enter_context(start_postgres(options.postgres_binary_directory, 4, {
            "shared_buffers": memory_size, "work_mem": "64MB", "max_wal_size": "64GB",
            "checkpoint_timeout": "1d", "max_connections": session_count + SPARE_CONNECTION_COUNT,
            **postgres_settings})))
    return clusters
