"""Times index builds on the parcels table, on four nodes and optionally beside orders.

For each build, the program prints the rate, the duration of each phase, the size of the WAL, each
node's CPU time and the latency of the orders. It then counts the index's entries on every node.
"""

import argparse
import contextlib
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.order_latency import report_order_latency
from harness.checker import Violation
from harness.clock import read_clock
from harness.cluster import start_walshift
from harness.postgres import start_postgres
from harness.program import add_count_option, create_parser, print_progress, run_program
from harness.server import BaseCluster, parse_lsn
from harness.system import create_directory
from harness.workload import extend_parcels, load_schema, set_reservable

# The kind of index and its key. The orders insert no parcels, but most of them change updated_at.
CASES = {"depot": ("INDEX", "depot_id"), "unique": ("UNIQUE INDEX", "substr(label, 1, 20)"),
         "changing": ("INDEX", "updated_at")}
POSTGRES_SETTINGS = {"shared_buffers": "4GB", "maintenance_work_mem": "1GB", "max_wal_size": "16GB",
                     "max_parallel_maintenance_workers": 7, "max_connections": 300}


def read_cpu_seconds(cluster: BaseCluster) -> list[float]:
    """Omits the child processes of PostgreSQL."""
    return [sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]))
            / 100 for pid in cluster.get_pids()]


def measure_build(cluster: BaseCluster, statement: str, row_count: int) -> None:
    primary = cluster.get_primary()
    phases: Counter[str] = Counter()
    start_lsn = parse_lsn(primary.fetch_value("SELECT pg_current_wal_lsn()::text"))
    initial_seconds = read_cpu_seconds(cluster)
    with ThreadPoolExecutor(1) as executor, primary.connect() as connection:
        start_time = end_time = read_clock()
        build = executor.submit(primary.execute, statement)
        while not build.done():
            time.sleep(0.02)
            rows = connection.execute("SELECT phase FROM pg_stat_progress_create_index").fetchall()
            previous_time, end_time = end_time, read_clock()
            phases[rows[0][0] if rows else "other"] += end_time - previous_time  # type: ignore
        build.result()
    wal_size = parse_lsn(primary.fetch_value("SELECT pg_current_wal_lsn()::text")) - start_lsn
    cluster.wait_for_replay(cluster.nodes, 600)
    print_progress(
        f"{statement}: {end_time - start_time:.2f} s, {row_count / (end_time - start_time):.0f} "
        f"rows/s, {wal_size / row_count:.1f} bytes of WAL per row; CPU seconds by node: "
        + ", ".join(f"{after - before:.1f}"
                    for before, after in zip(initial_seconds, read_cpu_seconds(cluster)))
        + "".join(f"\n  {seconds:.2f} s {phase}" for phase, seconds in phases.items()))


def measure_case(cluster: BaseCluster, case: str, options: argparse.Namespace,
                 output_directory: Path) -> None:
    primary = cluster.get_primary()
    kind, key = CASES[case]
    statement = (f"CREATE {kind} {'' if options.blocking else 'CONCURRENTLY '}"
                 f"built ON parcels (({key}))")
    with report_order_latency(primary, output_directory, options.parcels, options.rate):
        measure_build(cluster, statement, options.parcels)
    cluster.wait_for_replay(cluster.nodes, 600)
    for node in cluster.nodes:
        count = node.fetch_value(f"SELECT count(*) FROM (SELECT {key} FROM parcels ORDER BY 1"
                                 f" LIMIT {options.checked_rows}) AS entries")
        if count != min(options.parcels, options.checked_rows):
            raise Violation(f"the index on {node.name} has {count} entries")
    primary.execute("DROP INDEX built")


def main() -> None:
    parser = create_parser("bench.index_build", __doc__, parcel_count=10_000_000)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=[*CASES], help="what to run")
    parser.add_argument("--postgres", type=Path, help="measure the PostgreSQL in this directory")
    parser.add_argument("--blocking", action="store_true", help="omit CONCURRENTLY")
    add_count_option(parser, "--rate", 0, "order transactions per second", minimum=0)
    add_count_option(parser, "--checked-rows", 20_000_000, "most entries to count")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(create_directory("walshift-index-"))
        cluster: BaseCluster = (
            stack.enter_context(start_postgres(options.postgres, 4, POSTGRES_SETTINGS))
            if options.postgres else stack.enter_context(start_walshift(options.binary)))
        primary = cluster.get_primary()
        load_schema(primary, 2)
        set_reservable(primary, True)
        extend_parcels(primary, options.parcels, 8)
        primary.execute("VACUUM ANALYZE")
        primary.execute("CHECKPOINT")
        cluster.wait_for_replay(cluster.nodes, 600)
        for number, case in enumerate(options.cases):
            measure_case(cluster, case, options, directory / str(number))


if __name__ == "__main__":
    run_program(main)
