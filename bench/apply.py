"""Measures how fast a node applies batches of rows with nine random keys.

Sessions insert into a table with a UUID primary key and eight UUID indexes. The program prints the
rows per second, and each thread's CPU time per row. With --catch-up, it then measures replay alone,
on a standby that has missed all the rows.
"""

import argparse
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.checker import Violation
from harness.clock import read_clock
from harness.cluster import Cluster, Node
from harness.program import add_count_option, create_parser, print_progress, run_program
from harness.system import create_directory, reserve_ports

COLUMNS = [f"key_{index}" for index in range(9)]


def read_thread_nanoseconds(node: Node) -> Counter[str]:
    nanoseconds: Counter[str] = Counter()
    for thread in Path(f"/proc/{node.pid}/task").iterdir():
        nanoseconds[(thread / "comm").read_text().strip()] += int(
            (thread / "schedstat").read_text().split()[0])
    return nanoseconds


def insert_batches(node: Node, row_count: int, end_time: float) -> int:
    inserted_count = 0
    with node.connect() as connection:
        while read_clock() < end_time:
            connection.execute(f"INSERT INTO events SELECT {', '.join(['gen_random_uuid()'] * 9)}"
                               f" FROM generate_series(1, {row_count})")
            inserted_count += row_count
    return inserted_count


def print_rate(label: str, row_count: int, seconds: float, nanoseconds: Counter[str]) -> None:
    print_progress(f"{label}: {row_count / seconds:.0f} rows/s; us per row: " + ", ".join(
        f"{name} {total / row_count / 1e3:.2f}" for name, total in nanoseconds.most_common(5)))


def check_row_count(node: Node, expected_count: int) -> None:
    for column in COLUMNS[0], COLUMNS[-1]:
        row_count = int(node.fetch_value(
            f"SELECT count(*) FROM events WHERE {column} >= '{'0' * 32}'"))
        if row_count != expected_count:
            raise Violation(f"{node.name} has {row_count} of {column}, expected {expected_count}")


def measure_inserts(node: Node, options: argparse.Namespace) -> int:
    start_time, initial_times = read_clock(), read_thread_nanoseconds(node)
    with ThreadPoolExecutor(options.sessions) as executor:
        row_count = sum(executor.map(
            lambda _: insert_batches(node, options.rows, start_time + options.seconds),
            range(options.sessions)))
    print_rate("inserts", row_count, read_clock() - start_time,
               read_thread_nanoseconds(node) - initial_times)
    return row_count


def measure_cluster(cluster: Cluster, options: argparse.Namespace) -> None:
    primary, absent_nodes = cluster.get_primary(), cluster.get_standbys()[:1]
    primary.execute(f"CREATE TABLE events ({' uuid, '.join(COLUMNS)} uuid, PRIMARY KEY (key_0))")
    for column in COLUMNS[1:]:
        primary.execute(f"CREATE INDEX ON events ({column})")
    for node in absent_nodes:
        node.stop()
    row_count = sum(measure_inserts(primary, options) for _ in range(options.intervals))
    check_row_count(primary, row_count)
    for node in absent_nodes:
        start_time = read_clock()
        node.start()
        cluster.wait_for_replay([node], timeout=3600)
        if "reseeding" in node.read_log():
            raise Violation(f"{node.name} has reseeded")
        print_rate("catch-up", row_count, read_clock() - start_time, read_thread_nanoseconds(node))
        check_row_count(node, row_count)


def main() -> None:
    parser = create_parser("bench.apply", __doc__)
    add_count_option(parser, "--sessions", 16, "inserting sessions")
    add_count_option(parser, "--rows", 1000, "rows per transaction")
    add_count_option(parser, "--intervals", 4, "measurements in a row, on the growing table")
    add_count_option(parser, "--seconds", 5, "length of each")
    add_count_option(parser, "--memory-mb", 8192, "the node's memory_budget")
    parser.add_argument("--catch-up", action="store_true", help="use three nodes, and stop one")
    options = parser.parse_args()
    node_count = 3 if options.catch_up else 1
    with (create_directory("walshift-apply-") as directory, reserve_ports() as port,
          Cluster(options.binary.resolve(), directory, port, node_count,
                  settings={"memory_budget": f"{options.memory_mb}MB"}) as cluster):
        measure_cluster(cluster, options)


if __name__ == "__main__":
    run_program(main)
