"""Runs T1's traffic on Walshift for a long time, and samples the nodes' resources.

switches: a consumer attaches or detaches every second.
rich: a slot always exists. In each cycle, one consumer drains the backlog of the previous cycle
while another copies all tables from its slot's snapshot.
"""

import argparse
import contextlib
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from bench.ceiling import measure_ceiling
from bench.criteria import CEILING, WALSHIFT, report_criteria
from bench.hardware import describe_machine, describe_round_trip
from bench.load import Load, add_load_options, create_load
from bench.resources import record_resources, summarize_resources
from bench.targets import measure_latency, summarize_latency
from harness.checker.history import Interval
from harness.clock import read_clock
from harness.cluster import start_walshift
from harness.consumer import Consumer
from harness.experiment import Experiment
from harness.program import add_count_option, create_parser, print_progress, run_program
from harness.report import Figures, format_figures
from harness.server import AttachedCluster, BaseCluster
from harness.workload import MIX_WEIGHTS

MAX_CEILING_SECONDS = 30


def drain_backlog(consumer: Consumer, marker: str, commit_interval: Interval) -> Interval:
    consumer.start()
    consumer.stop_at_marker(marker, commit_interval)
    consumer.drop_slot()
    return commit_interval[1], read_clock()


def measure_rich_latency(experiment: Experiment, load: Load, cycle_count: int) -> Figures:
    primary = experiment.cluster.get_primary()
    consumer = experiment.create_consumer(primary)
    traffic = experiment.start_traffic(load.session_count, load.seconds, load.target_rate)
    drains, snapshots = [], []
    with ThreadPoolExecutor(1) as executor:
        for cycle_index in range(cycle_count):
            cycle_time = traffic.start_time + (cycle_index + 0.5) * load.seconds / cycle_count
            time.sleep(max(0, cycle_time - read_clock()))
            previous_consumer, consumer = consumer, experiment.create_consumer(primary)
            drain = executor.submit(drain_backlog, previous_consumer, *experiment.commit_marker())
            start_time = read_clock()
            experiment.take_snapshot(primary)
            snapshots.append((start_time, read_clock()))
            drains.append(drain.result())
    traffic.wait_for_process()
    drain_backlog(consumer, *experiment.commit_marker())
    return {**summarize_latency(traffic, load, drains + snapshots, "in snapshots and drains"),
            "longest snapshot, s": max(end - start for start, end in snapshots),
            "longest drain, s": max(end - start for start, end in drains)}


def parse_options() -> argparse.Namespace:
    parser = create_parser("bench.endurance", __doc__, parcel_count=1_000_000)
    parser.add_argument("scenario", choices=["switches", "rich"])
    add_load_options(parser, seconds=1800, warmup_seconds=15)
    add_count_option(parser, "--cycles", 6, "snapshots and backlog drains of the rich scenario")
    add_count_option(parser, "--memory-mb", 512, "memory_budget of each node")
    parser.add_argument("--metrics-url", nargs="+", default=[], metavar="URL",
                        help="the /metrics address of each of those nodes")
    parser.add_argument("--ca-file", type=Path, help="that cluster's certificates/ca.crt")
    parser.add_argument("--token-file", type=Path, help="that cluster's monitoring_token")
    options = parser.parse_args()
    if len(options.walshift_dsn) != len(options.metrics_url):
        parser.error("--walshift-dsn and --metrics-url need the same number of values")
    return options


@contextlib.contextmanager
def open_cluster(
        options: argparse.Namespace) -> Iterator[tuple[BaseCluster, list[str], Path | None]]:
    """Yields the cluster, the URLs of its metrics and their token's file."""
    if options.walshift_dsn:
        yield AttachedCluster(options.walshift_dsn), options.metrics_url, options.token_file
    else:
        with start_walshift(options.binary, {"memory_budget": f"{options.memory_mb}MB"}) as cluster:
            yield (cluster, [f"http://{node.http_address}/metrics" for node in cluster.nodes],
                   cluster.nodes[0].token_path)


def main() -> None:
    options = parse_options()
    name = f"endurance-{options.scenario}"
    load = create_load(options, name)
    resource_path = options.output_directory / f"{name}-resources.csv"
    print_progress(describe_machine())
    ceiling_load = replace(load, seconds=min(load.seconds, MAX_CEILING_SECONDS))
    figures = {CEILING: measure_ceiling(options, ceiling_load, load.target_rate, MIX_WEIGHTS)}
    with (open_cluster(options) as (cluster, metrics_urls, token_file),
          Experiment(cluster, load.parcel_count, load.clients) as experiment):
        print_progress(describe_round_trip(cluster.get_primary()))
        os.sync()
        with record_resources(metrics_urls, options.ca_file, token_file, resource_path):
            figures[WALSHIFT] = (measure_latency(experiment, load) if options.scenario == "switches"
                                 else measure_rich_latency(experiment, load, options.cycles))
        figures[WALSHIFT] |= experiment.runs[-1].cpu_usage
        print_progress(f"{WALSHIFT}: {format_figures(figures[WALSHIFT])}")
        for number, resources in enumerate(summarize_resources(resource_path), 1):
            print_progress(f"node{number}: {format_figures(resources)}")
        print_progress(f"checked {experiment.check_results()}")
    report_criteria({(server_name, f"T1 {name}", label): [value] for server_name in figures
                     for label, value in figures[server_name].items()})


if __name__ == "__main__":
    run_program(main)
