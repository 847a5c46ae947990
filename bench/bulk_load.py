"""Times COPY FROM into four nodes, optionally beside orders.

Each case copies prepared text into an existing table. The program prints the rate
until the last commit, the share of the commits, each node's CPU time and the latency of the orders.
It then compares sums of the rows, and of the index's entries, on every node.
"""

import argparse
import contextlib
import select
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from bench.order_latency import report_order_latency
from harness.checker import Violation
from harness.clock import read_clock
from harness.cluster import start_walshift
from harness.postgres import start_postgres
from harness.program import add_count_option, create_parser, print_progress, run_program
from harness.server import BaseCluster, Server
from harness.system import create_directory
from harness.workload import load_schema, set_reservable

Ids = NDArray[np.int64]


@dataclass(frozen=True)
class Case:
    is_ordered: bool = True
    has_index: bool = False
    session_count: int = 1
    transaction_row_count: int | None = None  # None stands for one transaction per session.


CASES = {"ordered": Case(), "random": Case(is_ordered=False), "indexed": Case(has_index=True),
         "random-indexed": Case(is_ordered=False, has_index=True),
         "parallel": Case(session_count=4),
         "small": Case(session_count=8, transaction_row_count=10_000),
         "small-random": Case(False, False, 8, 10_000),
         "small-indexed": Case(True, True, 8, 10_000)}
POSTGRES_SETTINGS = {"shared_buffers": "4GB", "max_wal_size": "16GB", "max_connections": 300}
CREATE_TABLE = """CREATE TABLE loaded (id bigint PRIMARY KEY, customer_id integer NOT NULL,
                                       amount numeric(10, 2), created_at timestamptz, label text)"""
PARCEL_COUNT = 100_000
CUSTOMER_COUNT = 1_000_003
MESSAGE_SIZE = 1 << 18
LINE_TEMPLATE = b"0000000000\t0000000\t00000.00\t2026-03-14 09:26:53+00\t" + 148 * b"x" + b"\n"


def make_lines(ids: Ids) -> memoryview:
    """Returns 200 bytes per row. The label is random hexadecimal text."""
    lines = np.tile(np.frombuffer(LINE_TEMPLATE, np.uint8), (len(ids), 1))
    for offset, width, values in (0, 10, ids), (11, 7, get_customers(ids)), (19, 5, ids % 99991):
        for digit in range(width):
            lines[:, offset + width - 1 - digit] = ord("0") + values // 10**digit % 10
    labels = np.random.default_rng(1).bytes(74 * len(ids)).hex().encode()
    lines[:, -149:-1] = np.frombuffer(labels, np.uint8).reshape(len(ids), 148)
    return lines.reshape(-1).data


def get_customers(ids: Ids) -> Ids:
    return ids * 7919 % CUSTOMER_COUNT


def copy_lines(server: Server, transactions: list[memoryview]) -> float:
    """Returns the seconds that the commits took."""
    commit_seconds = 0.0
    with server.connect(autocommit=False) as connection:
        for lines in transactions:
            with connection.cursor().copy("COPY loaded FROM STDIN") as copy:
                for offset in range(0, len(lines), MESSAGE_SIZE):
                    copy.write(lines[offset:offset + MESSAGE_SIZE])
                    while connection.pgconn.flush():  # Otherwise libpq buffers all of the input.
                        select.select([], [connection.fileno()], [])
            start_time = read_clock()
            connection.commit()
            commit_seconds += read_clock() - start_time
    return commit_seconds


def measure_load(cluster: BaseCluster, name: str, lines: memoryview) -> None:
    case = CASES[name]
    row_count = len(lines) // len(LINE_TEMPLATE)
    size = len(LINE_TEMPLATE) * (case.transaction_row_count or -(-row_count // case.session_count))
    transactions = [lines[offset:offset + size] for offset in range(0, len(lines), size)]
    primary = cluster.get_primary()
    initial_seconds = cluster.measure_node_cpu_seconds()
    start_time = read_clock()
    with ThreadPoolExecutor(case.session_count) as executor:
        commit_seconds = max(executor.map(
            lambda index: copy_lines(primary, transactions[index::case.session_count]),
            range(case.session_count)))
    end_time = read_clock()
    cluster.wait_for_replay(cluster.nodes, 600)
    seconds = end_time - start_time
    print_progress(
        f"{name}: {len(lines) / seconds / 1e6:.0f} MB/s, {seconds:.1f} s (commit "
        f"{commit_seconds:.1f}, then replay {read_clock() - end_time:.1f}); CPU s " + " ".join(
            f"{after - before:.0f}"
            for before, after in zip(initial_seconds, cluster.measure_node_cpu_seconds())))


def check_rows(node: Server, ids: Ids, has_index: bool) -> None:
    customers = get_customers(ids)
    queries: dict[str, tuple[int, ...]] = {
        "SELECT count(*), sum(id), sum(customer_id), sum(length(label)) FROM loaded":
        (len(ids), int(ids.sum()), int(customers.sum()), 148 * len(ids))}
    if has_index:
        queries["SELECT count(*), sum(id) FROM loaded WHERE customer_id < 5000"] = (
            int((customers < 5000).sum()), int(ids[customers < 5000].sum()))
    for query, expected in queries.items():
        if (row := node.execute(query)[0]) != expected:
            raise Violation(f"{query} returns {row} on {node.name}, expected {expected}")


def measure_case(cluster: BaseCluster, name: str, options: argparse.Namespace,
                 output_directory: Path) -> None:
    case = CASES[name]
    primary = cluster.get_primary()
    primary.execute(CREATE_TABLE + case.has_index * "; CREATE INDEX ON loaded (customer_id)")
    ids = np.arange(options.rows)
    lines = make_lines(ids if case.is_ordered else np.random.default_rng(1).permutation(ids))
    with report_order_latency(primary, output_directory, PARCEL_COUNT, options.rate):
        measure_load(cluster, name, lines)
    with ThreadPoolExecutor(len(cluster.nodes)) as executor:
        list(executor.map(lambda node: check_rows(node, ids, case.has_index), cluster.nodes))
    primary.execute("DROP TABLE loaded")


def main() -> None:
    parser = create_parser("bench.bulk_load", __doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=[*CASES], help="what to run")
    parser.add_argument("--postgres", type=Path, help="measure the PostgreSQL in this directory")
    add_count_option(parser, "--rows", 5_000_000, "rows per case, of 200 bytes each")
    add_count_option(parser, "--rate", 0, "order transactions per second", minimum=0)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(create_directory("walshift-load-"))
        cluster: BaseCluster = (
            stack.enter_context(start_postgres(options.postgres, 4, POSTGRES_SETTINGS))
            if options.postgres else stack.enter_context(start_walshift(options.binary)))
        load_schema(cluster.get_primary(), PARCEL_COUNT)
        set_reservable(cluster.get_primary(), True)
        for number, name in enumerate(options.cases):
            measure_case(cluster, name, options, directory / str(number))


if __name__ == "__main__":
    run_program(main)
