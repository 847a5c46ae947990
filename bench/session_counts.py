"""Compares Walshift with PostgreSQL on three schemas, with few and many sessions, and with and
without prepared statements.

Both servers get the same runs in turn, on tables that keep growing. Each run's results are checked.
"""

import argparse
import contextlib
import itertools
from collections import Counter, defaultdict
from dataclasses import replace

from bench.comparison import add_comparison_options, start_clusters
from bench.schema_workloads import CHAT, WORKLOADS
from bench.schemas import RATE, add_traffic_options, load_tables, measure_workload
from harness.program import create_parser, print_progress, run_program
from harness.report import Samples, format_figures, print_summary

SCHEMAS = {"warehouse": WORKLOADS["warehouse"], "hotel": WORKLOADS["hotel"], "chat": CHAT}


def parse_options() -> argparse.Namespace:
    parser = create_parser("bench.session_counts", __doc__)
    add_comparison_options(parser)
    add_traffic_options(parser)
    parser.add_argument("--workloads", nargs="+", choices=SCHEMAS, default=list(SCHEMAS))
    parser.add_argument("--sessions", nargs="+", type=int, default=[1, 32, 800], metavar="N",
                        help="the session counts")
    parser.add_argument("--protocols", nargs="+", choices=["simple", "extended", "prepared"],
                        default=["simple", "prepared"], help="pgbench's query protocols")
    parser.set_defaults(consumers=0, seconds=5)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    samples: tuple[Samples, Samples] = defaultdict(list), defaultdict(list)
    for name in options.workloads:
        with contextlib.ExitStack() as stack:
            clusters = start_clusters(stack, options, max(options.sessions),
                                      {"wal_level": "replica"})
            commit_counts = [Counter[str]() for _ in clusters]
            for cluster in clusters:
                load_tables(cluster, SCHEMAS[name], options)
            for _, session_count, protocol in itertools.product(
                    range(options.repeats), options.sessions, options.protocols):
                label = f"{name}, {protocol}, sessions={session_count}"
                for cluster, counts, rates in zip(clusters, commit_counts, samples):
                    figures = measure_workload(cluster, replace(SCHEMAS[name], protocol=protocol),
                                               session_count, counts, options)
                    cluster.wait_for_replay()
                    rates[f"{label}: {RATE}"].append(figures[RATE])
                    print_progress(f"{type(cluster).__name__}, {label}: {format_figures(figures)}")
    print_summary(*samples, "PostgreSQL")


if __name__ == "__main__":
    run_program(main)
