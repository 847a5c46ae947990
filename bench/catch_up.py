"""Stops a standby, writes WAL, and measures how the standby catches up beside the order traffic.

The missed WAL has batches of inserts and of scattered updates, which are faster to generate than
orders. The standby must catch up without a reseed, at five times the traffic's WAL rate, while no
order takes 200 ms.
"""

import argparse
import itertools
import random
import signal
from concurrent.futures import ThreadPoolExecutor

from harness.checker import Violation
from harness.clock import read_clock
from harness.cluster import Cluster, start_walshift
from harness.program import (MissedTarget, add_count_option, create_parser, print_progress,
                             run_program)
from harness.server import format_lsn
from harness.system import create_directory, wait_until
from harness.workload import (MAX_WARMUP_SECONDS, MIX_WEIGHTS, UNLIMITED_SECONDS, PgbenchRun,
                              compute_latency_ms, load_schema)

WRITER_COUNT = 4
BATCH_ROW_COUNT = 1000
MIN_RATE_RATIO = 5
MAX_LATENCY_MS = 200
TIMEOUT = 3600
CHECK_QUERIES = ["SELECT count(*), sum(amount) FROM backlog", "SELECT count(*) FROM orders"]


def write_backlog(cluster: Cluster, size: int) -> None:
    primary, batches = cluster.get_primary(), itertools.count()
    end_lsn = format_lsn(cluster.get_wal_lsn() + size)

    def write_batches(writer_index: int) -> None:
        with primary.connect() as connection:
            while connection.execute("SELECT 1 WHERE pg_current_wal_lsn() < %s::pg_lsn",
                                     [end_lsn]).fetchall():
                first_id = next(batches) * BATCH_ROW_COUNT
                connection.execute(
                    "INSERT INTO backlog SELECT i, 0, repeat(md5(i::text), 6) FROM"
                    f" generate_series({first_id}, {first_id + BATCH_ROW_COUNT - 1}) AS i")
                # Each writer updates its own ids, so there is no deadlock.
                ids = range(writer_index, first_id + BATCH_ROW_COUNT, WRITER_COUNT)
                connection.execute(
                    "UPDATE backlog SET amount = amount + 1 WHERE id = ANY(%s::int8[])",
                    [random.sample(ids, BATCH_ROW_COUNT // WRITER_COUNT)])

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(write_batches, range(WRITER_COUNT)))
    for node in cluster.get_running_nodes():
        node.execute("CHECKPOINT")


def measure_catch_up(cluster: Cluster, options: argparse.Namespace) -> None:
    primary, standby = cluster.get_primary(), cluster.get_standbys()[0]
    load_schema(primary, options.parcels)
    primary.execute("CREATE TABLE backlog (id bigint PRIMARY KEY, amount int, body text)")
    cluster.wait_for_replay(timeout=TIMEOUT)
    standby.stop()
    absent_lsn = cluster.get_wal_lsn()
    print_progress(f"Writing {options.megabytes:,} MB of WAL without {standby.name}")
    write_backlog(cluster, options.megabytes * 1_000_000)
    with create_directory("walshift-catch-up-") as output_directory:
        traffic = PgbenchRun(primary, output_directory / "pgbench", options.parcels,
                             options.sessions, UNLIMITED_SECONDS, options.rate, MIX_WEIGHTS)
        try:
            traffic.wait_for_commits()
            warm_time = read_clock() + MAX_WARMUP_SECONDS
            wait_until(lambda: read_clock() > warm_time)
            start_time, start_lsn = read_clock(), cluster.get_wal_lsn()
            standby.start()
            cluster.wait_for_replay([standby], TIMEOUT)
            end_time, end_lsn = read_clock(), cluster.get_wal_lsn()
        finally:
            traffic.process.send_signal(signal.SIGALRM)  # Ends pgbench as its --time does.
        entries = traffic.wait_for_exit()
    if "reseeding" in standby.read_log():
        raise Violation(f"{standby.name} has reseeded")
    cluster.wait_for_replay(timeout=TIMEOUT)
    for query in CHECK_QUERIES:
        if standby.execute(query) != primary.execute(query):
            raise Violation(f"{standby.name} and {primary.name} differ in {query}")
    entries = entries.compress((entries["end_time"] >= start_time)
                               & (entries["scheduled_time"] <= end_time))
    seconds, max_latency_ms = end_time - start_time, compute_latency_ms(entries, 100)
    ratio = (end_lsn - absent_lsn) / (end_lsn - start_lsn)
    print_progress(
        f"{standby.name} applied {(end_lsn - absent_lsn) / 1e6:,.0f} MB in {seconds:.1f} s without "
        f"a reseed, {ratio:.1f} times the WAL rate of {len(entries) / seconds:,.0f} orders/s; "
        f"their p99 was {compute_latency_ms(entries, 99):.1f} ms, and the maximum "
        f"{max_latency_ms:.1f} ms")
    if ratio < MIN_RATE_RATIO or max_latency_ms >= MAX_LATENCY_MS:
        raise MissedTarget(f"expected {MIN_RATE_RATIO} times the rate, under {MAX_LATENCY_MS} ms")


def main() -> None:
    parser = create_parser("bench.catch_up", __doc__, parcel_count=1_000_000)
    add_count_option(parser, "--megabytes", 10_000, "WAL that the standby misses")
    add_count_option(parser, "--rate", 20_000, "order transactions per second")
    add_count_option(parser, "--sessions", 800, "pgbench sessions")
    options = parser.parse_args()
    with start_walshift(options.binary) as cluster:
        measure_catch_up(cluster, options)


if __name__ == "__main__":
    run_program(main)
