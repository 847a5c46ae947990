"""Loads parcels until they take a share of each node's disk, and then runs the order traffic.

Eight sessions insert 10,000 rows per transaction. No statement may fail, no node may reseed, and a
slot that follows the orders must stay valid. By default the four nodes run on this machine, each on
a tmpfs of --disk-mb. With --data-directory, the program uses a running cluster and its disks.
"""

import argparse
import contextlib
import itertools
import os
import shutil
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from harness.checker import Violation
from harness.clock import read_clock
from harness.cluster import Cluster, FleetCluster, start_walshift
from harness.program import (MissedTarget, add_count_option, create_parser, print_progress,
                             run_program)
from harness.system import create_directory, run_command
from harness.workload import (INSERT_PARCELS, UNIFORM_SKU_WEIGHTS, PgbenchRun, compute_latency_ms,
                              exclude_warmup, load_schema)

LOADER_COUNT = 8
BATCH_ROW_COUNT = 10_000
MAX_LATENCY_MS = 200
TIMEOUT = 3600
NAMESPACE_VARIABLE = "WALSHIFT_HAS_MOUNT_NAMESPACE"
CHECK_QUERIES = ["SELECT count(*), sum(parcel_id) FROM parcels", "SELECT count(*) FROM orders"]


@contextlib.contextmanager
def start_on_small_disks(options: argparse.Namespace) -> Iterator[Cluster]:
    with start_walshift(options.binary) as cluster, contextlib.ExitStack() as stack:
        cluster.stop()
        for node in cluster.nodes:
            original = node.directory.rename(node.directory.with_suffix(".original"))
            node.directory.mkdir()
            run_command("mount", "-t", "tmpfs", "-o", f"size={options.disk_mb * 10**6},mode=700",
                        "tmpfs", node.directory)
            stack.callback(run_command, "umount", "--lazy", node.directory)
            shutil.copytree(original, node.directory, dirs_exist_ok=True)
        stack.callback(cluster.kill)
        cluster.start()
        yield cluster


@contextlib.contextmanager
def run_periodically(function: Callable[[], object], interval: float) -> Iterator[None]:
    is_finished = threading.Event()

    def repeat_calls() -> None:
        while not is_finished.wait(interval):
            function()

    with ThreadPoolExecutor(1) as executor:
        calls = executor.submit(repeat_calls)
        try:
            yield
        finally:
            is_finished.set()
        calls.result()


@contextlib.contextmanager
def watch_nodes(cluster: Cluster) -> Iterator[None]:
    """Raises Violation if a node has reseeded or reported a problem."""
    failures: set[str] = set()
    available_sizes = []

    def sample_nodes() -> None:
        for name, status in cluster.get_status().items():
            failures.update(f"{name}: {problem['code']}" for problem in status.get("problems", []))
            if status["role"] == "recovering":
                failures.add(f"{name} was recovering")
            if "disk" in status:  # Release 0.3.0 has no ledger.
                available_sizes.append(status["disk"]["available_bytes"])

    with run_periodically(sample_nodes, 0.3):
        yield
    failures.update(f"{node.name} has reseeded" for node in cluster.nodes
                    if "reseeding" in node.read_log())
    if failures:
        raise Violation(", ".join(sorted(failures)))
    if available_sizes:
        print_progress(f"The least available space was {min(available_sizes) / 1e6:,.0f} MB")


@contextlib.contextmanager
def slow_down_standby(cluster: Cluster, pause_percent: int) -> Iterator[None]:
    """Pauses a local standby for `pause_percent` of each half second."""
    if not pause_percent:
        yield
        return
    standby, pause_seconds = cluster.get_standbys()[0], pause_percent / 200

    def pause_standby() -> None:
        standby.pause()
        time.sleep(pause_seconds)
        standby.resume()

    with run_periodically(pause_standby, 0.5 - pause_seconds):
        yield


def load_parcels(cluster: Cluster, target_size: int) -> int:
    """Returns the number of parcels."""
    primary, first_ids = cluster.get_primary(), itertools.count(3, BATCH_ROW_COUNT)
    load_schema(primary, 2)
    start_time, sizes = read_clock(), [0]

    def measure_size() -> None:
        sizes.append(primary.fetch_value("SELECT pg_total_relation_size('parcels')"))

    def insert_batches(_: int) -> float:
        max_seconds = 0.0
        with primary.connect() as connection:
            while sizes[-1] < target_size:
                first_id, batch_time = next(first_ids), read_clock()
                connection.execute(INSERT_PARCELS.format(first_id, first_id + BATCH_ROW_COUNT - 1))
                max_seconds = max(max_seconds, read_clock() - batch_time)
        return max_seconds

    with run_periodically(measure_size, 0.05), ThreadPoolExecutor(LOADER_COUNT) as executor:
        max_seconds = max(executor.map(insert_batches, range(LOADER_COUNT)))
    row_count, seconds = next(first_ids) - 1, read_clock() - start_time
    cluster.wait_for_replay(cluster.nodes, TIMEOUT)
    measure_size()
    print_progress(f"Loaded {row_count:,} rows, {sizes[-1] / 1e6:,.0f} MB, in {seconds:.1f} s: "
                   f"{row_count / seconds:,.0f} rows/s, slowest transaction {max_seconds:.1f} s")
    if primary.fetch_value("SELECT count(*) FROM parcels") != row_count:
        raise Violation(f"expected {row_count} parcels")
    return row_count


def run_orders(cluster: Cluster, parcel_count: int, options: argparse.Namespace) -> float:
    """Returns the maximum latency in milliseconds."""
    primary = cluster.get_primary()
    primary.execute("SELECT pg_create_logical_replication_slot('full_disks', 'test_decoding')")
    advance = "SELECT pg_replication_slot_advance('full_disks', pg_current_wal_lsn())"
    with (create_directory("walshift-full-disks-") as directory,
          run_periodically(lambda: primary.execute(advance), 2)):
        entries = exclude_warmup(PgbenchRun(
            primary, directory / "pgbench", parcel_count, options.sessions, options.seconds,
            options.rate, UNIFORM_SKU_WEIGHTS).wait_for_exit())
    primary.execute(advance)  # It fails for an invalidated slot.
    primary.execute("SELECT pg_drop_replication_slot('full_disks')")
    print_progress(f"{len(entries):,} order transactions: p99 {compute_latency_ms(entries, 99):.1f}"
                   f" ms, maximum {compute_latency_ms(entries, 100):.1f} ms")
    return compute_latency_ms(entries, 100)


def run_benchmark(cluster: Cluster, options: argparse.Namespace) -> None:
    with watch_nodes(cluster), slow_down_standby(cluster, options.pause_percent):
        parcel_count = load_parcels(cluster, options.disk_mb * options.fill_percent * 10**4)
    with watch_nodes(cluster):
        max_latency_ms = run_orders(cluster, parcel_count, options) if options.seconds else 0
    cluster.wait_for_replay(cluster.nodes, TIMEOUT)
    for query in CHECK_QUERIES:
        if len({tuple(node.execute(query)) for node in cluster.nodes}) != 1:
            raise Violation(f"the nodes differ in {query}")
    print_progress("No statement failed, no node reseeded, and all nodes have the same rows")
    if max_latency_ms >= MAX_LATENCY_MS:
        raise MissedTarget(f"expected every order under {MAX_LATENCY_MS} ms")


def main() -> None:
    parser = create_parser("bench.full_disks", __doc__)
    parser.add_argument("--data-directory", type=Path, help="that of a running, empty cluster")
    add_count_option(parser, "--disk-mb", 2400, "the size of each disk")
    add_count_option(parser, "--fill-percent", 58, "the share of it that the parcels take")
    add_count_option(parser, "--pause-percent", 0,
                     "the share of the load for which one local standby is paused", minimum=0)
    add_count_option(parser, "--seconds", 0, "duration of the order traffic", minimum=0)
    add_count_option(parser, "--rate", 20_000, "order transactions per second")
    add_count_option(parser, "--sessions", 200, "pgbench sessions")
    options = parser.parse_args()
    if not options.data_directory and NAMESPACE_VARIABLE not in os.environ:
        os.execvpe("unshare", ["unshare", "--mount", *(["--map-root-user"] if os.geteuid() else []),
                               sys.executable, *sys.orig_argv[1:]],
                   {**os.environ, NAMESPACE_VARIABLE: "1"})
    with (contextlib.nullcontext(FleetCluster(options.binary, options.data_directory))
          if options.data_directory else start_on_small_disks(options)) as cluster:
        try:
            run_benchmark(cluster, options)
        except psycopg.Error as error:
            raise Violation(f"a statement failed with {error.sqlstate}: {error}") from None


if __name__ == "__main__":
    run_program(main)
