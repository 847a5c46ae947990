"""Runs the order workload on Walshift and PostgreSQL in turn, checks it, and judges each target.

It starts the servers on this machine, or with --walshift-dsn uses running ones.
"""

import argparse
import contextlib
import os
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace

from bench.ceiling import measure_ceiling
from bench.comparison import SPARE_CONNECTION_COUNT, add_comparison_options, start_peer
from bench.criteria import CEILING, POSTGRES, WALSHIFT, Results, report_criteria
from bench.hardware import describe_machine, describe_round_trip
from bench.load import Load, add_load_options, create_load
from bench.targets import TARGETS, Sessions, Target
from harness.cluster import start_walshift
from harness.experiment import ParallelLoadExperiment
from harness.program import add_count_option, create_parser, print_progress, run_program
from harness.report import Figures, Samples, format_figures, format_samples, print_summary
from harness.server import AttachedCluster, BaseCluster, Server
from harness.system import run_command


def parse_options() -> argparse.Namespace:
    parser = create_parser("bench", __doc__, parcel_count=1_000_000)
    add_comparison_options(parser)
    parser.set_defaults(repeats=1)
    parser.add_argument("--targets", nargs="+", type=str.upper, metavar="TARGET",
                        choices=sorted({target.name for target in TARGETS}),
                        help="some of T1 to T9, T15 and COST; see docs/benchmarks.md")
    add_load_options(parser, seconds=15, warmup_seconds=4)
    add_count_option(parser, "--pooled-sessions", 64, "PostgreSQL's second session count")
    add_count_option(parser, "--equal-rate", Load.equal_rate, "transactions/s of T6 and T7")
    add_count_option(parser, "--consumers", Load.consumer_count, "consumers of T6")
    add_count_option(parser, "--max-sessions", Load.max_session_count, "sessions of T9")
    parser.add_argument("--postgres-dsn", nargs="+", metavar="DSN", help="like --walshift-dsn")
    options = parser.parse_args()
    available = {target.name for target in TARGETS
                 if not (options.walshift_dsn and target.needs_processes)}
    options.targets = set(options.targets or available - {"COST"})
    if unavailable := options.targets - available:
        parser.error(f"{min(unavailable)} needs local servers, and excludes --walshift-dsn")
    if options.walshift_dsn:
        options.no_postgres |= not options.postgres_dsn
    elif options.postgres_dsn or options.ceiling_dsn:
        parser.error("--postgres-dsn and --ceiling-dsn need --walshift-dsn")
    return options


@contextlib.contextmanager
def open_cluster(server_name: str, target: Target, load: Load,
                 options: argparse.Namespace) -> Iterator[BaseCluster]:
    if options.walshift_dsn:
        yield AttachedCluster(options.walshift_dsn if server_name == WALSHIFT
                              else options.postgres_dsn)
    elif server_name == WALSHIFT:
        with start_walshift(options.binary, {"memory_budget": f"{options.memory_mb}MB"}) as cluster:
            yield cluster
    else:
        slot_count = load.consumer_count + SPARE_CONNECTION_COUNT
        with start_peer(options, load.session_count, {
                "wal_level": target.postgres_wal_level, "max_wal_senders": slot_count,
                "max_replication_slots": slot_count}) as peer:
            yield peer


class Benchmark:
    def __init__(self, options: argparse.Namespace) -> None:
        self.results: Results = {}
        self.round_trip = ""
        self.steal_percents: list[float] = []
        self._options = options

    def measure_target(self, target: Target, repetition: int) -> None:
        options = self._options
        self._add_figures(WALSHIFT, target,
                          self._measure_server(WALSHIFT, target, options.sessions, repetition))
        if target.ceiling_weights:
            rate = None if target.is_higher_better else options.rate
            self._add_figures(CEILING, target, measure_ceiling(
                options, create_load(options, CEILING), rate, target.ceiling_weights))
        if target.postgres_sessions and self._has_postgres(target.postgres_wal_level):
            counts = {Sessions.POOLED: options.pooled_sessions, Sessions.ALL: options.sessions}
            results = [self._measure_server(POSTGRES, target, count, repetition)
                       for count in sorted({counts[session_count]
                                            for session_count in target.postgres_sessions})]
            # The first figure decides which session count is the better.
            results.sort(key=lambda figures: list(figures.values()))
            self._add_figures(POSTGRES, target, results[-1 if target.is_higher_better else 0])

    def _has_postgres(self, wal_level: str) -> bool:
        options = self._options
        return not options.no_postgres and (not options.postgres_dsn or wal_level == Server(
            POSTGRES, options.postgres_dsn[0]).fetch_value("SHOW wal_level"))

    def _measure_server(self, server_name: str, target: Target, session_count: int,
                        repetition: int) -> Figures:
        options = self._options
        load = replace(
            create_load(options, f"{target.name}-{server_name}-{session_count}-{repetition}"),
            session_count=session_count, equal_rate=options.equal_rate,
            consumer_count=options.consumers, max_session_count=options.max_sessions)
        print_progress(f"{target.name} {target.title}, {server_name}, {session_count} sessions")
        with (open_cluster(server_name, target, load, options) as cluster,
              ParallelLoadExperiment(cluster, load.parcel_count, load.clients) as experiment):
            primary = cluster.get_primary()
            if server_name == POSTGRES:
                primary.execute("VACUUM ANALYZE inventory, parcels")
            # Writeback of the loaded data would otherwise delay the first WAL flushes.
            os.sync()
            self.round_trip = self.round_trip or describe_round_trip(primary)
            print_progress("  loaded")
            figures = target.measure(experiment, load)
            if figures:  # A build without the measured feature has none.
                cpu_usage = experiment.runs[-1].cpu_usage
                self.steal_percents.append(cpu_usage["CPU steal, %"])
                print_progress(f"  {format_figures(figures | cpu_usage)}")
                print_progress(f"  checked {experiment.check_results()}")
            if options.walshift_dsn:
                experiment.drop_schema()
        return figures

    def _add_figures(self, server_name: str, target: Target, figures: Figures) -> None:
        for label, value in figures.items():
            key = server_name, f"{target.name} {target.title}", label
            self.results.setdefault(key, []).append(value)


def print_table(results: Results, postgres_name: str) -> None:
    walshift: Samples = {}
    postgres: Samples = defaultdict(list)
    for (server_name, measurement, label), values in results.items():
        prefix = f"{CEILING}'s " if server_name == CEILING else ""
        column = postgres if server_name == POSTGRES else walshift
        column[f"{measurement}: {prefix}{label}"] = values
    print_summary(walshift, postgres, postgres_name)


def main() -> None:
    options = parse_options()
    postgres_name = POSTGRES
    if not options.no_postgres and not options.postgres_dsn:
        version = run_command(options.postgres_binary_directory / "postgres", "--version").stdout
        postgres_name += " " + version.split()[2]
    machine = describe_machine()
    benchmark = Benchmark(options)
    for repetition in range(1, options.repeats + 1):
        for target in TARGETS:
            if target.name in options.targets:
                benchmark.measure_target(target, repetition)
    print_table(benchmark.results, postgres_name)
    print(f"\n{machine}, {benchmark.round_trip}, steal {format_samples(benchmark.steal_percents)}%")
    report_criteria(benchmark.results)


if __name__ == "__main__":
    run_program(main)
