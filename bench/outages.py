"""Measures how long each cluster of a fleet stops writing in faults that the operator causes, such
as the loss of a zone, and checks all results.

Run `prepare` once. Then run `clients` on each client machine, and cause the faults meanwhile.
Finally start all nodes, collect the output directories under one, and run `report`.
"""

import argparse
import contextlib
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeVar

import numpy as np

from bench.drill.faults import sleep_until
from bench.drill.load import COMMITTED, UNKNOWN, PoolOptions, start_load
from bench.drill.recording import Recording, check_recording, read_recordings, write_recording
from bench.peak_day.consumers import create_stream, end_stream, start_consumer, wait_for_consumer
from harness.checker.history import Records
from harness.cluster import FleetCluster
from harness.consumer import drop_slot
from harness.experiment import ParallelLoadExperiment
from harness.gateway import start_gateway
from harness.program import (MissedTarget, add_count_option, add_subcommand, create_parser,
                             print_progress, run_program)
from harness.system import create_directory
from harness.workload import compute_percentile, set_reservable

T = TypeVar("T")

SLOT_NAME = "outages"
MAX_LATENCY_SECONDS = 0.2
# A fault can take effect slightly before the time that the operator has noted.
TIME_TOLERANCE_SECONDS = 1


class Outage(NamedTuple):
    gap_seconds: float  # The longest time without a commit.
    backlog_seconds: float  # From its start to the last commit over MAX_LATENCY_SECONDS.
    disconnect_count: int
    unknown_count: int


def measure_outage(attempts: Records, start_time: float, end_time: float) -> Outage:
    window = attempts.compress((attempts["end_time"] >= start_time)
                               & (attempts["end_time"] < end_time))
    commits = window.compress(window["outcome"] == COMMITTED)
    times = np.sort(np.append(commits["end_time"], [start_time, end_time]))
    index = np.diff(times).argmax()
    is_late = commits["end_time"] - commits["scheduled_time"] > MAX_LATENCY_SECONDS
    return Outage(times[index + 1] - times[index],
                  commits["end_time"].max(where=is_late, initial=times[index]) - times[index],
                  int(window["is_disconnected"].sum()), int((window["outcome"] == UNKNOWN).sum()))


def run_on_cluster(function: Callable[[FleetCluster, str, argparse.Namespace], T],
                   options: argparse.Namespace, path: Path) -> T:
    """Hides the other clusters, so that no command waits for their nodes."""
    with create_directory("walshift-fleet-") as directory:
        (directory / path.name).symlink_to(path.resolve())
        return function(FleetCluster(options.binary, directory), path.name, options)


def map_clusters(function: Callable[[FleetCluster, str, argparse.Namespace], T],
                 options: argparse.Namespace, process_count: int | None = None) -> dict[str, T]:
    paths = sorted(options.data_directory.glob("cluster*/"))
    with ProcessPoolExecutor(process_count or len(paths)) as pool:
        results = pool.map(partial(run_on_cluster, function, options), paths)
        return dict(zip((path.name for path in paths), results))


def load_tables(cluster: FleetCluster, name: str, options: argparse.Namespace) -> None:
    experiment = ParallelLoadExperiment(cluster, options.parcels)
    if options.replace:
        experiment.drop_schema()
    experiment.load_tables()
    set_reservable(cluster.get_primary(), True)
    cluster.wait_for_replay(cluster.nodes, timeout=600)


def record_clients(cluster: FleetCluster, name: str, options: argparse.Namespace) -> None:
    directory = options.output_directory / name
    directory.mkdir(parents=True)
    recording = Recording()
    with contextlib.ExitStack() as stack:
        gateway = stack.enter_context(start_gateway(cluster))
        if not options.no_consumer:
            recording.streams = [create_stream(gateway, SLOT_NAME, directory)]
            consumer = stack.enter_context(start_consumer(
                cluster, gateway, SLOT_NAME, f"--marker={SLOT_NAME}",
                f"--output-file={directory / SLOT_NAME}"))
        with start_load(options.binary, gateway, PoolOptions(
                options.parcels, options.sessions, options.rate, workload=options.workload),
                directory) as load:
            sleep_until(options.end_time)
            recording.attempts = load.finish_attempts()
        for stream in recording.streams:
            end_stream(gateway, stream, SLOT_NAME)
            wait_for_consumer(consumer)
            drop_slot(gateway, SLOT_NAME)
    write_recording(recording, directory)


def check_cluster(cluster: FleetCluster, name: str, options: argparse.Namespace) -> list[Outage]:
    recording = read_recordings(options.output_directory, f"{name}/recording.json")
    outages = [measure_outage(recording.attempts, time - TIME_TOLERANCE_SECONDS,
                              time + options.fault_seconds) for time in options.fault_times]
    print_progress(f"{name}: no violation "
                   f"({check_recording(recording, cluster, options.clock_tolerance_ms / 1000)})")
    return outages


def prepare_tables(options: argparse.Namespace) -> None:
    """Loads the schema into each cluster. Each run needs new tables."""
    map_clusters(load_tables, options)


def run_clients(options: argparse.Namespace) -> None:
    """Runs a gateway, orders and a consumer for each cluster of this machine's directory."""
    map_clusters(record_clients, options)


def run_report(options: argparse.Namespace) -> None:
    """Checks each cluster's recordings, and prints the outages of each fault over the clusters."""
    outages = map_clusters(check_cluster, options, options.processes)
    print("FAULT  GAP S: HALF    90%   LAST  BACKLOG S  DISCONNECTS  UNKNOWN  LAST CLUSTERS")
    for index in range(len(options.fault_times)):
        names = sorted(outages, key=lambda name: outages[name][index], reverse=True)
        gaps, backlogs, disconnects, unknowns = zip(*(outages[name][index] for name in names))
        print(f"{index + 1:5}{compute_percentile(gaps, 50):13.2f}"
              f"{compute_percentile(gaps, 90):7.2f}{max(gaps):7.2f}{max(backlogs):11.2f}"
              f"{sum(disconnects):13}{sum(unknowns):9}  {' '.join(names[:3])}")
    gap_seconds = max(outage.gap_seconds for values in outages.values() for outage in values)
    if gap_seconds > options.max_gap_seconds:
        raise MissedTarget(f"no commit for {gap_seconds:.2f} s, "
                           f"expected at most {options.max_gap_seconds} s")


def parse_options() -> argparse.Namespace:
    parser = create_parser("bench.outages", __doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    prepare = add_subcommand(commands, "prepare", prepare_tables)
    clients = add_subcommand(commands, "clients", run_clients)
    report = add_subcommand(commands, "report", run_report)
    for command in prepare, clients, report:
        command.add_argument("--data-directory", type=Path, required=True, metavar="DIRECTORY",
                             help="a copy of the fleet's directory, or of some of its clusters")
    for command in prepare, clients:
        add_count_option(command, "--parcels", 1_000_000, "rows in each parcels table")
    for command in clients, report:
        command.add_argument("--output-directory", type=Path, required=True, metavar="DIRECTORY",
                             help="for the recordings")
    prepare.add_argument("--replace", action="store_true", help="drop an earlier run's tables")
    clients.add_argument("--workload", choices=["basket", "mix"], default="basket",
                         help="the reserved basket mix, or the reserved mix")
    add_count_option(clients, "--rate", 500, "transactions/s to each cluster from this machine")
    add_count_option(clients, "--sessions", 32, "sessions that run them")
    clients.add_argument("--end-time", type=int, required=True, metavar="SECONDS",
                         help="the Unix time at which the load ends")
    clients.add_argument("--no-consumer", action="store_true",
                         help="for all client machines of a cluster but one")
    report.add_argument("--fault-times", type=float, nargs="+", required=True, metavar="SECONDS",
                        help="the Unix time of each fault")
    add_count_option(report, "--fault-seconds", 10, "how long after each to look for its outage")
    add_count_option(report, "--max-gap-seconds", 2, "the longest permitted time without a commit")
    add_count_option(report, "--clock-tolerance-ms", 200, "how far the machines' clocks differ", 0)
    add_count_option(report, "--processes", 8, "clusters that are checked at once")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    options.function(options)


if __name__ == "__main__":
    run_program(main)
