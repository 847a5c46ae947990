"""Runs the order workload on Walshift and PostgreSQL in turn, checks it, and prints the ratios."""

import argparse
import os
import statistics
from collections import defaultdict
from pathlib import Path

from bench.cluster import start_walshift
from bench.experiment import Experiment
from bench.postgres import DEBIAN_BINARY_DIRECTORY, start_postgres
from bench.program import add_count_option, create_parser, print_progress, run_program
from bench.system import run_command
from bench.targets import TARGETS, Figures, Load, Target

# For standbys, base backups and the benchmark's own sessions.
SPARE_CONNECTION_COUNT = 20

# The value of each repetition, by row of the summary.
Samples = dict[str, list[float]]


def parse_options() -> argparse.Namespace:
    parser = create_parser("bench", __doc__, parcel_count=1_000_000)
    parser.add_argument("--postgres-binary-directory", type=Path, default=DEBIAN_BINARY_DIRECTORY,
                        metavar="DIRECTORY", help="the directory of postgres and initdb")
    parser.add_argument("--no-postgres", action="store_true", help="measure only Walshift")
    parser.add_argument("--targets", nargs="+", type=str.upper, default=["T1", "T2", "T3", "T7"],
                        choices=sorted({target.name for target in TARGETS}), metavar="TARGET",
                        help="T1 to T9; see docs/benchmarks.md")
    add_count_option(parser, "--repeats", 1, "repetitions of each measurement")
    add_count_option(parser, "--seconds", 60, "duration of each pgbench run")
    add_count_option(parser, "--sessions", 800, "pgbench sessions")
    add_count_option(parser, "--pooled-sessions", 64, "PostgreSQL's second session count")
    add_count_option(parser, "--memory-mb", 512, "memory_budget and shared_buffers of each node")
    add_count_option(parser, "--rate", 20_000, "transactions per second of T1")
    add_count_option(parser, "--equal-rate", 2000, "transactions per second of T4, T6 and T7")
    add_count_option(parser, "--consumers", 80, "consumers of T6")
    add_count_option(parser, "--max-sessions", 5000, "sessions of T9")
    return parser.parse_args()


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def run_measurement(server_name: str, target: Target, experiment: Experiment, session_count: int,
                    options: argparse.Namespace) -> Figures:
    # Writeback of the loaded data would otherwise delay the first WAL flushes.
    os.sync()
    figures = target.measure(experiment, Load(
        session_count, options.seconds, options.rate, options.equal_rate, options.consumers,
        options.max_sessions))
    counts = experiment.check_results()
    values = "; ".join(f"{label}: {format_number(value)}" for label, value in figures.items())
    print_progress(f"{target.name} {target.title}, {server_name}, {session_count} sessions\n"
                   f"    {values}\n    checked {counts}")
    return figures


def measure_walshift(target: Target, options: argparse.Namespace) -> Figures:
    with (start_walshift(options.binary, {"memory_budget": f"{options.memory_mb}MB"}) as cluster,
          Experiment(cluster, options.parcels) as experiment):
        return run_measurement("Walshift", target, experiment, options.sessions, options)


def measure_postgres(target: Target, session_count: int, options: argparse.Namespace) -> Figures:
    settings = {
        "wal_level": target.postgres_wal_level,
        "fsync": "on",
        "shared_buffers": f"{options.memory_mb}MB",
        "max_connections": session_count + SPARE_CONNECTION_COUNT,
        "max_wal_senders": options.consumers + SPARE_CONNECTION_COUNT,
        "max_replication_slots": options.consumers + SPARE_CONNECTION_COUNT,
        # No checkpoint follows the load, so PostgreSQL writes no full-page images.
        "max_wal_size": "64GB",
        "checkpoint_timeout": "1d",
    }
    with (start_postgres(options.postgres_binary_directory, 4, settings) as cluster,
          Experiment(cluster, options.parcels) as experiment):
        cluster.get_primary().execute("VACUUM ANALYZE inventory, parcels")
        return run_measurement("PostgreSQL", target, experiment, session_count, options)


def add_samples(samples: Samples, target: Target, figures: Figures) -> None:
    for label, value in figures.items():
        samples[f"{target.name} {target.title}: {label}"].append(value)


def format_samples(values: list[float]) -> str:
    if not values:
        return "-"
    spread = f" ({format_number(min(values))}-{format_number(max(values))})" if values[1:] else ""
    return format_number(statistics.median(values)) + spread


def print_summary(walshift: Samples, postgres: Samples, postgres_name: str) -> None:
    rows = [["", "Walshift", postgres_name, "ratio"]]
    for label, values in walshift.items():
        ratio = "-"
        if postgres[label]:
            ratio = f"{statistics.median(values) / statistics.median(postgres[label]):.3g}"
        rows.append([label, format_samples(values), format_samples(postgres[label]), ratio])
    label_width, *widths = (max(map(len, column)) for column in zip(*rows))
    print()
    for label, *cells in rows:
        print(label.ljust(label_width), *map(str.rjust, cells, widths), sep="  ")


def main() -> None:
    options = parse_options()
    postgres_name = "PostgreSQL"
    if not options.no_postgres:
        version = run_command(options.postgres_binary_directory / "postgres", "--version").stdout
        postgres_name += " " + version.split()[2]
    print_progress(f"{len(os.sched_getaffinity(0))} cores, {options.parcels:,} parcels, "
                   f"{options.seconds} s per run")
    walshift: Samples = defaultdict(list)
    postgres: Samples = defaultdict(list)
    for target in [each for each in TARGETS if each.name in options.targets] * options.repeats:
        add_samples(walshift, target, measure_walshift(target, options))
        if target.postgres_wal_level and not options.no_postgres:
            results = [measure_postgres(target, session_count, options)
                       for session_count in sorted({options.pooled_sessions, options.sessions})]
            results.sort(key=lambda figures: list(figures.values()))
            add_samples(postgres, target, results[-1 if target.is_higher_better else 0])
    print_summary(walshift, postgres, postgres_name)


if __name__ == "__main__":
    run_program(main)
