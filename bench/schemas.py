"""Measures throughput and CPU time per transaction on other schemas than the order workload's.

Each run has a new cluster, and its results are checked. PostgreSQL's figures are those of the
better of two session counts.
"""

import argparse
import contextlib
import os
import re
import subprocess
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np

from bench.comparison import add_comparison_options, print_stolen_time, start_peer
from bench.schema_workloads import WORKLOADS, Workload
from harness.checker import Violation
from harness.cluster import start_walshift
from harness.consumer import Consumer
from harness.experiment import insert_marker
from harness.program import add_count_option, create_parser, print_progress, run_program
from harness.report import Figures, Samples, format_figures, print_summary
from harness.server import BaseCluster, Server
from harness.system import CommandError, create_directory, read_cpu_ticks, wait_until
from harness.workload import (CONNECTIONS_PER_SECOND, PGBENCH_EXIT_TIMEOUT, PGBENCH_THREAD_COUNT,
                              compute_percentile, run_psql)

RATE = "transactions/s"
# A Commit message of pgoutput and the next Begin, as pg_recvlogical writes them.
TRANSACTION_BOUNDARY_PATTERN = re.compile(rb"\nC\0.{24}\nB", re.DOTALL)


class CpuSample(NamedTuple):
    wall_time: float
    primary_seconds: float
    total_seconds: float


def parse_options() -> argparse.Namespace:
    parser = create_parser("bench.schemas", __doc__)
    add_comparison_options(parser)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS,
                        default=[name for name in WORKLOADS if name != "outbox"])
    add_count_option(parser, "--sessions", None, "replaces each workload's session count")
    add_count_option(parser, "--pooled-sessions", 64, "PostgreSQL's second session count")
    add_traffic_options(parser)
    add_count_option(parser, "--consumers", 0, "pgoutput consumers on the primary", minimum=0)
    return parser.parse_args()


def add_traffic_options(parser: argparse.ArgumentParser) -> None:
    add_count_option(parser, "--client-threads", PGBENCH_THREAD_COUNT, "threads of pgbench")
    parser.add_argument("--client-directory", type=Path, metavar="DIRECTORY",
                        help="for logs and streams, which can slow the servers' disk")
    add_count_option(parser, "--scale", 10, "a unit is 50,000 accounts, 4 warehouses, "
                     "10,000 members or guests, 2,000 channels or 100,000 parcels")
    add_count_option(parser, "--seconds", 15, "measured duration of each run")
    add_count_option(parser, "--warmup-seconds", 2, "time before the measurement", minimum=0)


def sample_cpu(cluster: BaseCluster, primary: Server) -> CpuSample:
    seconds = cluster.measure_node_cpu_seconds()
    return CpuSample(time.time(), seconds[cluster.nodes.index(primary)], sum(seconds))


def run_traffic(cluster: BaseCluster, workload: Workload, session_count: int, directory: Path,
                options: argparse.Namespace) -> tuple[CpuSample, CpuSample]:
    """Writes pgbench's logs to `directory`, and returns the limits of the measured interval."""
    primary = cluster.get_primary()
    for name in workload.weights:
        (directory / name).write_text(workload.expand_script(name))
    seconds = options.warmup_seconds + options.seconds + session_count // CONNECTIONS_PER_SECOND
    output_path = directory / "output"
    with output_path.open("w") as output, subprocess.Popen(
            ["pgbench", primary.dsn, "--no-vacuum", f"--protocol={workload.protocol}",
             f"--client={session_count}", f"--jobs={options.client_threads}", f"--time={seconds}",
             f"--define=scale={options.scale}", "--define=key_counter=0", "--random-seed=rand",
             "--log", f"--log-prefix={directory}/log",
             *(f"--file={directory / name}@{weight}" for name, weight in workload.weights.items())],
            stdout=output, stderr=output) as process:
        try:
            wait_until(lambda: process.poll() is not None or session_count <= primary.fetch_value(
                "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'pgbench'"),
                "pgbench to connect")
            time.sleep(options.warmup_seconds)
            first_sample = sample_cpu(cluster, primary)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(options.seconds)
            last_sample = sample_cpu(cluster, primary)
            status = process.wait(seconds + PGBENCH_EXIT_TIMEOUT)
        finally:
            process.kill()
    report = output_path.read_text()
    if status != 0 or "number of failed transactions: 0 " not in report:
        raise CommandError(f"pgbench failed with status {status}:\n{report[:2000]}")
    return first_sample, last_sample


def check_tables(primary: Server, workload: Workload, commit_counts: dict[str, int]) -> None:
    if violations := run_psql(primary, "-f", workload.directory / "check.sql", *(
            f"--set={name}={count}" for name, count in commit_counts.items())):
        raise Violation(f"wrong after the commits {commit_counts}:\n{violations}")


def check_streams(primary: Server, consumers: list[Consumer], expected_count: int) -> None:
    with primary.connect() as connection:
        marker = insert_marker(connection)
    for consumer in consumers:
        consumer.stop_at_marker(marker, (0, 0))
        count = len(TRANSACTION_BOUNDARY_PATTERN.findall(consumer.stream.paths[0].read_bytes()))
        if count != expected_count:
            raise Violation(f"slot {consumer.stream.slot_name} delivered {count} transactions, "
                            f"expected {expected_count}")


def load_tables(cluster: BaseCluster, workload: Workload, options: argparse.Namespace) -> float:
    """Returns the seconds that schema.sql took."""
    primary = cluster.get_primary()
    load_start_time = time.monotonic()
    run_psql(primary, f"--set=scale={options.scale}", "-f", workload.directory / "schema.sql")
    load_seconds = time.monotonic() - load_start_time
    run_psql(primary, "-c", "CREATE TABLE stream_markers (marker text PRIMARY KEY)",
             "-c", "CREATE PUBLICATION all_tables FOR ALL TABLES")
    # Statistics of an empty table would make PostgreSQL keep plans with sequential scans.
    for (table,) in primary.execute("SELECT tablename FROM pg_tables WHERE schemaname = 'public'"):
        if primary.execute(f"SELECT 1 FROM {table} LIMIT 1"):
            primary.execute(f"VACUUM ANALYZE {table}")
    cluster.wait_for_replay()
    os.sync()
    return load_seconds


def measure_workload(cluster: BaseCluster, workload: Workload, session_count: int,
                     commit_counts: Counter[str], options: argparse.Namespace) -> Figures:
    """Adds to `commit_counts`, which has each script's commits since load_tables."""
    primary = cluster.get_primary()
    with (create_directory("schemas-", options.client_directory) as directory,
          contextlib.ExitStack() as stack):
        consumers = [Consumer(primary, f"consumer_{index}", "pgoutput", directory)
                     for index in range(options.consumers)]
        for consumer in consumers:
            stack.callback(consumer.stop)
            consumer.start()
        first, last = run_traffic(cluster, workload, session_count, directory, options)
        latencies, scripts, seconds, microseconds = np.concatenate([
            np.loadtxt(path, np.int64, usecols=(2, 3, 4, 5), ndmin=2)
            for path in directory.glob("log.*")]).T
        new_counts = {name: int((scripts == index).sum())
                      for index, name in enumerate(workload.weights)}
        commit_counts.update(new_counts)
        read_only_count = sum(new_counts[name] for name in workload.read_only_scripts)
        check_streams(primary, consumers, len(scripts) - read_only_count)
        check_tables(primary, workload, commit_counts)
    end_times = seconds + microseconds / 1e6
    latencies = latencies[(end_times >= first.wall_time) & (end_times < last.wall_time)]
    if (count := len(latencies)) == 0:
        raise CommandError(f"no transaction ended within the measured {options.seconds} s")
    # After slow logins, pgbench ends within the interval.
    return {RATE: count / (min(last.wall_time, float(end_times.max())) - first.wall_time),
            "primary CPU, µs": 1e6 * (last.primary_seconds - first.primary_seconds) / count,
            "all nodes' CPU, µs": 1e6 * (last.total_seconds - first.total_seconds) / count,
            "p99, ms": compute_percentile(latencies, 99) / 1000}


def main() -> None:
    options = parse_options()
    start_ticks = read_cpu_ticks()
    samples: dict[str, Samples] = {"Walshift": defaultdict(list), "PostgreSQL": defaultdict(list)}

    def measure_server(server_name: str, name: str, session_counts: set[int]) -> None:
        results = []
        for count in sorted(session_counts):
            with (start_walshift(options.binary, {"memory_budget": f"{options.memory_mb}MB"})
                  if server_name == "Walshift" else start_peer(options, count, {
                      "wal_level": "logical" if options.consumers else "replica"})) as cluster:
                load_seconds = load_tables(cluster, WORKLOADS[name], options)
                results.append(measure_workload(cluster, WORKLOADS[name], count, Counter(), options)
                               | {"load, s": load_seconds})
            print_progress(f"{name}, {server_name}, {count} sessions: "
                           + format_figures(results[-1]))
        for label, value in max(results, key=lambda figures: figures[RATE]).items():
            samples[server_name][f"{name}: {label}"].append(value)

    for name in options.workloads * options.repeats:
        session_count = options.sessions or WORKLOADS[name].session_count
        measure_server("Walshift", name, {session_count})
        if not options.no_postgres:
            measure_server("PostgreSQL", name,
                           {session_count, min(session_count, options.pooled_sessions)})
    print_stolen_time(start_ticks)
    print_summary(samples["Walshift"], samples["PostgreSQL"], "PostgreSQL")


if __name__ == "__main__":
    run_program(main)
