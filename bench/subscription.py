"""Measures how fast a subscriber applies a backlog of the order mix from a PostgreSQL publisher.

Walshift must apply 40,000 transactions/s, and three times what PostgreSQL does with equal
durability. Then the migration guide's cutover must take less than 2 s in each direction.
"""

import argparse
import contextlib
import math
import os
import statistics
import time
from collections import defaultdict
from collections.abc import Iterator

from bench.comparison import add_comparison_options, start_peer
from bench.migration import (add_password, compare_order_tables, run_guide_section,
                             wait_for_subscriber)
from harness.clock import read_clock
from harness.cluster import start_walshift
from harness.postgres import start_postgres
from harness.program import (MissedTarget, add_count_option, create_parser, print_progress,
                             run_program)
from harness.server import Server
from harness.system import create_directory, run_command, wait_until
from harness.workload import MIX_WEIGHTS, PgbenchRun, load_schema, run_psql

MIN_RATE = 40_000
MIN_RATE_RATIO = 3
MAX_PAUSE_SECONDS = 2
SESSION_COUNT = 32
# For the subscriber that waits for a quorum after each transaction.
DURABLE_PEER_SECONDS = 3
POLL_SECONDS = 0.02
DURABLE_PEER = "PostgreSQL, synchronous_commit = on"
LAST_ORDER_QUERY = "SELECT coalesce(max(order_id), 0) FROM orders"


@contextlib.contextmanager
def run_mix(server: Server, options: argparse.Namespace, rate: int | None) -> Iterator[PgbenchRun]:
    """Enters its block as soon as the traffic has ended."""
    with create_directory("walshift-subscription-") as directory:
        traffic = PgbenchRun(server, directory / "pgbench", options.parcels, SESSION_COUNT,
                             options.seconds, rate, MIX_WEIGHTS)
        traffic.wait_for_process()
        yield traffic


def disable_subscription(subscriber: Server) -> None:
    subscriber.execute("ALTER SUBSCRIPTION migration DISABLE")
    wait_until(lambda: not subscriber.fetch_value("SELECT count(pid) FROM pg_stat_subscription"))


def measure_order_rate(subscriber: Server, last_order_id: int, seconds: float = math.inf) -> float:
    """Enables the subscription, and returns the applied orders per second from the first one on."""
    with subscriber.connect() as connection:
        def read_order_id() -> int:
            time.sleep(POLL_SECONDS)
            return int(connection.execute(LAST_ORDER_QUERY).fetchall()[0][0])

        old_id = read_order_id()
        connection.execute("ALTER SUBSCRIPTION migration ENABLE")
        while (first_id := read_order_id()) == old_id:
            pass
        start_time = read_clock()
        while (order_id := read_order_id()) < last_order_id and read_clock() < start_time + seconds:
            pass
        return (order_id - first_id) / (read_clock() - start_time)


def measure_decoding_seconds(publisher: Server, options: argparse.Namespace) -> float:
    lsn = publisher.fetch_value("SELECT pg_current_wal_flush_lsn()")
    start_time = read_clock()
    run_command(options.postgres_binary_directory / "pg_recvlogical", "--dbname", publisher.dsn,
                "--slot=discard", "--start", f"--endpos={lsn}", f"--file={os.devnull}",
                "--fsync-interval=0", "-oproto_version=1", "-opublication_names=migration")
    return read_clock() - start_time


def measure_rates(publisher: Server, walshift: Server, peer: Server | None,
                  options: argparse.Namespace) -> dict[str, float]:
    """Returns the transactions per second of each consumer of one new backlog."""
    for subscriber in filter(None, [walshift, peer]):
        wait_for_subscriber(publisher, subscriber)
        disable_subscription(subscriber)
    first_id = publisher.fetch_value(LAST_ORDER_QUERY)
    with run_mix(publisher, options, None) as traffic:
        transaction_count = len(traffic.wait_for_exit())
    last_id = publisher.fetch_value(LAST_ORDER_QUERY)
    factor = transaction_count / (last_id - first_id)
    rates = {"pg_recvlogical": transaction_count / measure_decoding_seconds(publisher, options),
             "Walshift": factor * measure_order_rate(walshift, last_id)}
    if peer:
        for mode, seconds in ("on", DURABLE_PEER_SECONDS), ("off", math.inf):
            disable_subscription(peer)
            peer.execute(f"ALTER SUBSCRIPTION migration SET (synchronous_commit = {mode})")
            rates[f"PostgreSQL, synchronous_commit = {mode}"] = factor * measure_order_rate(
                peer, last_id, seconds)
    print_progress(f"{transaction_count:,} transactions: "
                   + "; ".join(f"{name} {rate:,.0f}/s" for name, rate in rates.items()))
    return rates


def subscribe_peer(publisher: Server, peer: Server) -> None:
    load_schema(peer, 0)
    peer.execute("TRUNCATE inventory")
    dsn = publisher.dsn.replace("'", "''")
    run_psql(peer, "-c", f"CREATE SUBSCRIPTION migration CONNECTION '{dsn}' PUBLICATION migration "
                         "WITH (slot_name = peer)")


def run_benchmark(stack: contextlib.ExitStack, options: argparse.Namespace) -> None:
    directory = options.postgres_binary_directory
    node = stack.enter_context(start_postgres(directory, settings={
        "fsync": "off", "shared_buffers": "1GB", "max_wal_size": "64GB"})).get_primary()
    publisher = add_password(node, node.password)
    cluster = stack.enter_context(
        start_walshift(options.binary, {"memory_budget": f"{options.memory_mb}MB"}))
    walshift = add_password(cluster.make_primary_endpoint(), cluster.nodes[0].password)
    load_schema(publisher, options.parcels)
    run_guide_section("Copy", publisher, walshift, directory)
    start_time = read_clock()
    wait_for_subscriber(publisher, walshift)
    print_progress(f"Walshift copied the tables in {read_clock() - start_time:.1f} s")
    peer = None
    if not options.no_postgres:
        peer = stack.enter_context(
            start_peer(options, 0, {"wal_retrieve_retry_interval": "100ms"})).get_primary()
        subscribe_peer(publisher, peer)
    publisher.execute("SELECT pg_create_logical_replication_slot('discard', 'pgoutput')")

    rates = defaultdict(list)
    for _ in range(options.repeats):
        for name, rate in measure_rates(publisher, walshift, peer, options).items():
            rates[name].append(rate)
    if peer:
        peer.execute("DROP SUBSCRIPTION migration")
    pauses = []
    for source, target in (publisher, walshift), (walshift, publisher):
        wait_for_subscriber(source, target)
        with run_mix(source, options, options.rate) as traffic:
            pauses.append(run_guide_section("Cutover", source, target, directory))
            traffic.wait_for_exit()
        compare_order_tables(source, target)
    print_progress(f"The cutover took {pauses[0]:.2f} s to Walshift, and {pauses[1]:.2f} s back")
    min_rate = max(MIN_RATE, MIN_RATE_RATIO * statistics.median(rates[DURABLE_PEER] or [0]))
    if statistics.median(rates["Walshift"]) < min_rate or max(pauses) >= MAX_PAUSE_SECONDS:
        raise MissedTarget(f"expected {min_rate:,.0f}/s, and pauses under {MAX_PAUSE_SECONDS} s")


def main() -> None:
    parser = create_parser("bench.subscription", __doc__, parcel_count=1_000_000)
    add_comparison_options(parser)
    add_count_option(parser, "--seconds", 10, "duration of the traffic in each phase")
    add_count_option(parser, "--rate", 10_000, "transactions per second before a cutover")
    with contextlib.ExitStack() as stack:
        run_benchmark(stack, parser.parse_args())


if __name__ == "__main__":
    run_program(main)
