"""Loads billions of order lines into one node, and operates the node with them.

The program times the load, and then a mode switch and a purge beside orders, and two restarts. At
the end it compares the sums of all rows with their formula, and the new orders with pgbench's log.
"""

import argparse
import contextlib
import shutil
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.order_latency import report_order_latency
from harness.checker import Violation
from harness.clock import read_clock
from harness.cluster import Cluster, Node
from harness.program import (MissedTarget, add_count_option, create_parser, print_progress,
                             run_program)
from harness.system import create_directory, reserve_ports
from harness.workload import ORDER, count_scripts, load_schema, set_reservable

PARCEL_COUNT = 100_000
LINES_PER_ORDER = 4
SKU_COUNT = 100_000  # Each of them occurs once in this many consecutive rows.
INSERT_LINES = f"""
    INSERT INTO order_lines
    SELECT i / {LINES_PER_ORDER}, i % {LINES_PER_ORDER}, i * 7919 % {SKU_COUNT} + 1,
        i * 7919 % {SKU_COUNT} / 7 % 5 + 1
    FROM generate_series({{}}::bigint, {{}}) AS i"""
LOAD_TRANSACTION_ROW_COUNT = 10_000_000
PURGE_TRANSACTION_ROW_COUNT = 100_000


@contextlib.contextmanager
def report_duration(description: str) -> Iterator[None]:
    start_time = read_clock()
    yield
    print_progress(f"{description}: {read_clock() - start_time:.3f} s")


def check_result(node: Node, query: str, *expected: int) -> None:
    if (row := node.execute(query)[0]) != expected:
        raise Violation(f"{query} returns {row}, expected {expected}")


def get_store_size(node: Node) -> int:
    size = 0
    for path in (node.directory / "store").glob("*.*"):
        with contextlib.suppress(FileNotFoundError):
            size += path.stat().st_size
    return size


def load_lines(cluster: Cluster, options: argparse.Namespace) -> None:
    [node] = cluster.nodes
    start_time = read_clock()

    def insert_lines(first_row: int) -> None:
        if shutil.disk_usage(cluster.directory).free < options.min_free_gb * 1e9:
            raise MissedTarget(f"less than {options.min_free_gb} GB are free at row {first_row}")
        end_row = min(first_row + LOAD_TRANSACTION_ROW_COUNT, options.rows)
        node.execute(INSERT_LINES.format(first_row, end_row - 1))
        if end_row % (20 * LOAD_TRANSACTION_ROW_COUNT) == 0:
            print_progress(f"  {end_row} rows after {read_clock() - start_time:.0f} s, "
                           f"{get_store_size(node) / 1e9:.1f} GB")

    with ThreadPoolExecutor(options.sessions) as executor:
        list(executor.map(insert_lines, range(0, options.rows, LOAD_TRANSACTION_ROW_COUNT)))
    seconds = read_clock() - start_time
    node.execute("SELECT setval('orders_order_id_seq', %s)", [options.rows // LINES_PER_ORDER])
    node.execute("CHECKPOINT")
    size = get_store_size(node)
    print_progress(f"load: {seconds:.0f} s, {options.rows / seconds:.0f} rows/s, "
                   f"{cluster.measure_cpu_seconds():.0f} s of CPU; {size / 1e9:.1f} GB, "
                   f"{size / options.rows:.1f} bytes per row; "
                   f"{cluster.measure_memory_kib() >> 10} MiB of memory")


def switch_modes(cluster: Cluster) -> None:
    [node] = cluster.nodes
    with report_duration("slot creation"):
        node.execute("SELECT pg_create_logical_replication_slot('large', 'test_decoding')")
    time.sleep(3)
    check_result(node,
                 "SELECT (count(*) FILTER (WHERE data LIKE 'table public.orders:%') > 0)::int,"
                 " count(*) FILTER (WHERE data LIKE 'table public.orders:%')"
                 " - count(*) FILTER (WHERE data LIKE 'table public.order_lines:%')"
                 " FROM pg_logical_slot_get_changes('large', NULL, NULL)", 1, 0)
    with report_duration("slot removal"):
        node.execute("SELECT pg_drop_replication_slot('large')")
        cluster.wait_for_wal_level("replica")


def purge_lines(node: Node, row_count: int) -> None:
    step = PURGE_TRANSACTION_ROW_COUNT // LINES_PER_ORDER
    with report_duration(f"purge of {row_count} rows"), node.connect() as connection:
        for order_id in range(0, row_count // LINES_PER_ORDER, step):
            connection.execute("DELETE FROM order_lines WHERE order_id >= %s AND order_id < %s",
                               [order_id, order_id + step])


def check_first_order(node: Node, purged_row_count: int) -> None:
    with report_duration("min(order_id)"):
        check_result(node, "SELECT min(order_id) FROM order_lines",
                     purged_row_count // LINES_PER_ORDER)


def check_lines(node: Node, first_row: int, end_row: int, order_count: int) -> None:
    first_id, end_id = first_row // LINES_PER_ORDER, end_row // LINES_PER_ORDER
    period_count = (end_row - first_row) // SKU_COUNT
    with report_duration(f"scan of {end_row - first_row} rows"):
        check_result(node, "SELECT count(*), sum(order_id), sum(sku), sum(quantity)"
                     f" FROM order_lines WHERE order_id < {end_id}", end_row - first_row,
                     LINES_PER_ORDER * (first_id + end_id - 1) * (end_id - first_id) // 2,
                     period_count * SKU_COUNT * (SKU_COUNT + 1) // 2,
                     period_count * sum(sku // 7 % 5 + 1 for sku in range(SKU_COUNT)))
    check_result(node, "SELECT (SELECT count(*) FROM orders), count(*),"
                 " sum(quantity) - (SELECT sum(reserved) FROM inventory)"
                 f" FROM order_lines WHERE order_id >= {end_id}", order_count, order_count, 0)


def operate_node(cluster: Cluster, options: argparse.Namespace, output_directory: Path) -> None:
    [node] = cluster.nodes
    order_count = 0
    steps: dict[str, Callable[[], None]] = {
        "switch": lambda: switch_modes(cluster),
        "purge": lambda: purge_lines(node, options.purged_rows)}
    for name, run_step in steps.items():
        with report_order_latency(node, output_directory / name, PARCEL_COUNT,
                                  options.rate) as orders:
            run_step()
        assert orders is not None
        order_count += count_scripts(orders.entries, ORDER)
    check_first_order(node, options.purged_rows)
    node.kill()
    with report_duration("start after a kill"):
        node.start()
    check_first_order(node, options.purged_rows)
    with report_duration("restart"):
        node.restart()
    check_lines(node, options.purged_rows, options.rows, order_count)


def main() -> None:
    parser = create_parser("bench.large_table", __doc__)
    add_count_option(parser, "--rows", 2_000_000_000, "order lines")
    add_count_option(parser, "--purged-rows", 20_000_000, "order lines to delete")
    add_count_option(parser, "--sessions", 4, "sessions of the load")
    add_count_option(parser, "--rate", 20_000, "order transactions per second")
    add_count_option(parser, "--min-free-gb", 10, "free disk space at which the load stops")
    parser.add_argument("--memory-budget", default="4GB", help="the node's memory_budget")
    options = parser.parse_args()
    if options.rows % SKU_COUNT or options.purged_rows % PURGE_TRANSACTION_ROW_COUNT:
        parser.error(f"--rows and --purged-rows must be multiples of {SKU_COUNT}")
    with (create_directory("walshift-large-") as directory, reserve_ports() as port,
          Cluster(options.binary.resolve(), directory / "cluster", port, 1,
                  {"memory_budget": options.memory_budget}) as cluster):
        load_schema(cluster.nodes[0], PARCEL_COUNT)
        set_reservable(cluster.nodes[0], True)
        load_lines(cluster, options)
        operate_node(cluster, options, directory)


if __name__ == "__main__":
    run_program(main)
