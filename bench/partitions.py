"""Compares point statements on a table of many partitions with those on a plain table.

The figure is the primary's CPU time per statement. Then partitions are dropped beside the inserts.
"""

import argparse
import re
import statistics
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.checker import Violation
from harness.cluster import start_walshift
from harness.program import add_count_option, create_parser, run_program
from harness.server import BaseCluster
from harness.system import create_directory, run_command

TABLES = ["plain", "partitioned"]
ROWS_PER_PARTITION = 200
# Without round trips and commits, which cost the same on both tables, the ratio is at its highest.
PIPELINE_LENGTH = 20
STATEMENTS = {
    "SELECT": "SELECT * FROM {table} WHERE day = :day AND id = :id",
    "UPDATE": "UPDATE {table} SET total = total + 1 WHERE day = :day AND id = :id",
    "INSERT": "INSERT INTO {table} VALUES (:day, :new_id, 0, 'placed')"}


def parse_options() -> argparse.Namespace:
    parser = create_parser("bench.partitions", __doc__)
    add_count_option(parser, "--partitions", 1000, f"each has {ROWS_PER_PARTITION} rows")
    add_count_option(parser, "--pipelines", 2000, "of each of the 8 sessions in each run")
    add_count_option(parser, "--repeats", 5, "repetitions of each measurement")
    return parser.parse_args()


def load_tables(cluster: BaseCluster, partition_count: int) -> None:
    with cluster.get_primary().connect() as connection:
        columns = "(day int, id bigint, total int, status text, PRIMARY KEY (id, day))"
        connection.execute(f"CREATE TABLE plain {columns};"
                           f"CREATE TABLE partitioned {columns} PARTITION BY RANGE (day)")
        for day in range(partition_count):
            connection.execute(f"CREATE TABLE day_{day} PARTITION OF partitioned "
                               f"FOR VALUES FROM ({day}) TO ({day + 1})")
        for table in TABLES:
            connection.execute(
                f"INSERT INTO {table} SELECT n / {ROWS_PER_PARTITION}, n, 0, 'placed' "
                f"FROM generate_series(0, {partition_count * ROWS_PER_PARTITION - 1}) n")
            connection.execute(f"ANALYZE {table}")


def measure_primary_seconds(cluster: BaseCluster) -> float:
    return cluster.measure_node_cpu_seconds()[cluster.nodes.index(cluster.get_primary())]


def run_statements(cluster: BaseCluster, statement: str, first_day: int, directory: Path,
                   options: argparse.Namespace) -> tuple[int, float]:
    """Returns the number of statements, and the longest latency of a pipeline in ms."""
    script = directory / "script.sql"
    # The sessions use different rows, and so cannot deadlock.
    first_id, end_id = first_day * ROWS_PER_PARTITION, options.partitions * ROWS_PER_PARTITION
    step = (f"\\set id random({first_id // 8}, {end_id // 8 - 1}) * 8 + :client_id\n"
            f"\\set day :id / {ROWS_PER_PARTITION}\n\\set new_id -random(1, {2**62})\n"
            f"{statement};\n")
    script.write_text(f"\\startpipeline\n{step * PIPELINE_LENGTH}\\endpipeline\n")
    report = run_command("pgbench", cluster.get_primary().dsn, "--no-vacuum", "--client=8",
                         "--jobs=2", "--protocol=prepared", "--random-seed=rand",
                         f"--transactions={options.pipelines}", f"--file={script}", "--log",
                         f"--log-prefix={directory}/log").stdout
    latency = 0
    for path in directory.glob("log.*"):
        latency = max(latency, *(int(line.split()[2]) for line in path.read_text().splitlines()))
        path.unlink()
    [count] = re.findall(r"actually processed: (\d+)", report)
    return int(count) * PIPELINE_LENGTH, latency / 1000


def drop_partitions(cluster: BaseCluster, count: int) -> list[float]:
    """Returns the duration of each DROP in ms."""
    durations = []
    with cluster.get_primary().connect() as connection:
        for day in range(count):
            time.sleep(0.1)
            start_time = time.monotonic()
            connection.execute(f"DROP TABLE day_{day}")
            durations.append(1000 * (time.monotonic() - start_time))
    return durations


def main() -> None:
    options = parse_options()
    with (start_walshift(options.binary, {"memory_budget": "4GB"}) as cluster,
          create_directory("partitions-") as directory):
        load_tables(cluster, options.partitions)
        for name, statement in STATEMENTS.items():
            samples = defaultdict(list)
            for table in TABLES * options.repeats:
                start_seconds = measure_primary_seconds(cluster)
                count, latency = run_statements(cluster, statement.format(table=table), 0,
                                                directory, options)
                samples[table].append(
                    1e6 * (measure_primary_seconds(cluster) - start_seconds) / count)
            plain, partitioned = (statistics.median(samples[table]) for table in TABLES)
            print(f"{name}: {partitioned / plain:.2f} times; " + "; ".join(
                f"{table} {min(values):.1f}-{max(values):.1f} µs"
                for table, values in samples.items()), flush=True)

        write_count = 8 * options.pipelines * PIPELINE_LENGTH * options.repeats
        expected = (options.partitions * ROWS_PER_PARTITION + write_count, write_count)
        for table in TABLES:
            [actual] = cluster.get_primary().execute(f"SELECT count(*), sum(total) FROM {table}")
            if actual != expected:
                raise Violation(f"{table} has the count and total {actual}, expected {expected}")

        drop_count = min(20, options.partitions - 1)
        with ThreadPoolExecutor(1) as executor:
            durations = executor.submit(drop_partitions, cluster, drop_count)
            _, drop_latency = run_statements(cluster, statement.format(table="partitioned"),
                                             drop_count, directory, options)
        print(f"DROP: median {statistics.median(durations.result()):.1f} ms, maximum "
              f"{max(durations.result()):.1f} ms; slowest inserts {drop_latency:.1f} ms, "
              f"and {latency:.1f} ms without")


if __name__ == "__main__":
    run_program(main)
