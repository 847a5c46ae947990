"""Measures the goodput of an unthrottled workload with skewed keys as the session count grows.

Without --reserved, it also prints the limit that the round trips allow: the rate at which the
busiest row would be locked all the time.
"""

import argparse
import re
import time
from collections import Counter

import numpy as np

from bench.drill.load import COMMITTED, KEY_FIELDS, PoolOptions, start_load
from bench.peak_day.checkouts import check_checkouts
from harness.checker import Violation
from harness.checker.arrays import has_script
from harness.checker.history import Records
from harness.clock import read_clock
from harness.cluster import Cluster, Node, start_walshift
from harness.program import add_count_option, create_parser, print_progress, run_program
from harness.server import Server
from harness.system import create_directory
from harness.workload import ORDER, SQL_DIRECTORY, load_schema, run_psql, set_reservable


def compute_limit(attempts: Records, round_trip_us: int) -> float:
    """An order holds a row for one round trip per later line, and one for its COMMIT."""
    keys = np.stack([attempts[field] for field in KEY_FIELDS]) * has_script(attempts, ORDER)
    is_first_lock = (keys != 0) & (np.diff(keys, axis=0, prepend=0) != 0)
    round_trips = (keys != 0).sum(axis=0) - np.arange(len(KEY_FIELDS))[:, None]
    busiest_count = np.bincount(keys.ravel(), (round_trips * is_first_lock).ravel()).max()
    return float(len(attempts) / busiest_count / round_trip_us * 1e6)


def check_orders(server: Server, attempts: Records) -> None:
    orders = attempts.compress(has_script(attempts, ORDER) & (attempts["outcome"] == COMMITTED))
    quantity = sum(int(orders["increment"][orders[field] != 0].sum()) for field in KEY_FIELDS)
    stored = [int(server.fetch_value(query)) for query in (
        "SELECT count(*) FROM orders", "SELECT sum(reserved) FROM inventory")]
    if stored != [len(orders), quantity]:
        raise Violation(f"order count and quantity are {stored}, expected {len(orders), quantity}")


def read_wait_microseconds(node: Node) -> Counter[str]:
    return Counter({event: round(float(seconds) * 1e6) for event, seconds in re.findall(
        r'^walshift_wait_seconds_total{.*class="transaction".*event="(\w+)"} (.*)',
        node.fetch_text("/metrics"), re.M)})


def measure_goodput(cluster: Cluster, options: argparse.Namespace, session_count: int) -> Records:
    pool = PoolOptions(options.parcels, session_count, options.rate, workload=options.workload,
                       round_trip_us=options.round_trip_us, sku_offset=options.sku_offset)
    with (create_directory("walshift-contention-") as output_directory,
          start_load(options.binary, cluster.get_primary(), pool, output_directory) as load):
        time.sleep(options.seconds)
        start_time, initial_cpu_seconds = read_clock(), max(cluster.measure_node_cpu_seconds())
        initial_waits = read_wait_microseconds(cluster.get_primary())
        time.sleep(options.seconds)
        end_time, final_cpu_seconds = read_clock(), max(cluster.measure_node_cpu_seconds())
        waits = read_wait_microseconds(cluster.get_primary()) - initial_waits
        attempts = load.finish_attempts()
    committed = attempts.compress(attempts["outcome"] == COMMITTED)
    count = ((committed["end_time"] >= start_time) & (committed["end_time"] < end_time)).sum()
    rate = count / (end_time - start_time)
    later = committed.compress(committed["end_time"] >= start_time)
    median, p99, maximum = np.percentile(later["end_time"] - later["scheduled_time"], [50, 99, 100])
    limit = ""
    if options.round_trip_us and not options.reserved and options.workload != "checkout":
        limit = f" ({rate / compute_limit(committed, options.round_trip_us):.0%} of the limit)"
    print_progress(
        f"{session_count} sessions: {rate:.0f}/s{limit}, "
        f"{(final_cpu_seconds - initial_cpu_seconds) / count * 1e6:.0f} us of CPU time each; "
        f"median {median * 1e3:.1f}, p99 {p99 * 1e3:.0f}, maximum {maximum * 1e3:.0f} ms; "
        f"{len(attempts) - len(committed)} failed; ms each: " + ", ".join(
            f"{event} {total / count / 1e3:.1f}" for event, total in waits.most_common(3)))
    return attempts


def main() -> None:
    parser = create_parser("bench.contention", __doc__, parcel_count=100_000)
    parser.add_argument("--workload", choices=["mix", "basket", "checkout"], default="basket",
                        help="the transactions")
    parser.add_argument("--reserved", action="store_true", help="make the stock reservable")
    parser.add_argument("--sessions", nargs="+", type=int, default=[64, 800, 5000], metavar="N",
                        help="the session count of each run")
    add_count_option(parser, "--seconds", 4, "of the warm-up, and of the measurement")
    add_count_option(parser, "--rate", 0, "offered transactions/s; 0 is unthrottled", minimum=0)
    add_count_option(parser, "--round-trip-us", 500, "delay before each statement", minimum=0)
    add_count_option(parser, "--sku-offset", 50_000, "0 locks the busiest row first", minimum=0)
    options = parser.parse_args()
    settings = {"max_connections": max(options.sessions) + 100}
    with start_walshift(options.binary, settings) as cluster:
        primary = cluster.get_primary()
        if options.workload == "checkout":
            run_psql(primary, "-f", SQL_DIRECTORY / "checkout_schema.sql")
            primary.execute(
                f"ALTER TABLE products ALTER COLUMN stock SET (reservable = {options.reserved})")
        else:
            load_schema(primary, options.parcels)
            set_reservable(primary, options.reserved)
        attempts = np.concatenate([measure_goodput(cluster, options, session_count)
                                   for session_count in options.sessions])
        (check_checkouts if options.workload == "checkout" else check_orders)(primary, attempts)


if __name__ == "__main__":
    run_program(main)
