"""Runs failover drills under the order mix and mode switches, and reports what the application saw.

`run` uses one machine. On separate machines, run `prepare` once. Then run `clients` on each client
machine and `faults` on each node's host, with the same schedule. Finally collect their output
directories under one, and run `report`.
"""

import argparse
import contextlib
from collections.abc import Iterator
from pathlib import Path

from bench.drill.consumers import switch_modes
from bench.drill.faults import FAULTS, Schedule, inject_faults, sleep_until
from bench.drill.load import PoolOptions, start_load
from bench.drill.recording import Recording, check_recording, read_recordings, write_recording
from bench.drill.summary import find_misses, format_observations, observe_events, plot_latency
from bench.hardware import describe_machine, describe_round_trip
from harness.clock import read_clock
from harness.cluster import REPOSITORY, Cluster, FleetCluster, start_walshift
from harness.experiment import Experiment
from harness.gateway import start_gateway
from harness.program import (MissedTarget, add_count_option, add_subcommand, create_parser,
                             print_progress, run_program)
from harness.system import CommandError, create_directory, read_cpu_seconds
from harness.workload import set_reservable


def create_schedule(options: argparse.Namespace, start_time: float) -> Schedule:
    return Schedule(start_time, options.faults * options.repeats, options.interval)


def load_tables(cluster: Cluster, options: argparse.Namespace) -> None:
    print_progress(f"{describe_machine()}, {describe_round_trip(cluster.get_primary())}")
    Experiment(cluster, options.parcels).load_tables()
    is_reserved = not options.no_reservations and set_reservable(cluster.get_primary(), True)
    print_progress(f"Loaded the tables of the {'reserved mix' if is_reserved else 'mix'}")
    cluster.wait_for_replay(cluster.nodes, timeout=600)


@contextlib.contextmanager
def record_clients(cluster: Cluster, options: argparse.Namespace,
                   output_directory: Path) -> Iterator[Recording]:
    """Runs the clients during the block, and fills the recording when it ends."""
    recording = Recording()
    with contextlib.ExitStack() as stack:
        server, pids = cluster.make_primary_endpoint(), {}
        if not options.direct:
            server = gateway = stack.enter_context(start_gateway(cluster))
            pids["gateway"] = gateway.process.pid
        load = stack.enter_context(start_load(options.binary, server, PoolOptions(
            options.parcels, options.sessions, options.rate, options.uniform_skus,
            options.response_timeout, options.hot_parcels), output_directory))
        pids["load generator"] = load.process.pid
        initial_seconds = {name: read_cpu_seconds(pid) for name, pid in pids.items()}
        if not options.no_consumers:
            recording.streams = stack.enter_context(switch_modes(cluster, output_directory))
        yield recording
        seconds = {name: read_cpu_seconds(pids[name]) - initial_seconds[name] for name in pids}
        recording.attempts = load.finish_attempts()
    print_progress("CPU per attempt: " + ", ".join(
        f"{name} {seconds[name] * 1e6 / max(1, len(recording.attempts)):.0f} us" for name in pids))


def report_recording(recording: Recording, cluster: Cluster, options: argparse.Namespace,
                     clock_tolerance_seconds: float) -> None:
    observations = list(observe_events(recording.attempts, recording.events))
    print(format_observations(observations))
    plot_latency(options.output_directory / "drill.csv", recording.attempts, recording.events)
    print_progress(f"No violation ({check_recording(recording, cluster, clock_tolerance_seconds)})")
    if misses := list(find_misses(observations, has_gateway=not options.direct)):
        raise MissedTarget("\n".join(misses))


def run_locally(options: argparse.Namespace) -> None:
    """Starts a cluster on this machine, and runs all parts."""
    options.output_directory.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(start_walshift(options.binary))
        directory = stack.enter_context(create_directory("walshift-clients-"))
        load_tables(cluster, options)
        with record_clients(cluster, options, directory) as recording:
            schedule = create_schedule(options, read_clock() + options.interval)
            recording.events += inject_faults(cluster, schedule)
        try:
            report_recording(recording, cluster, options, 0)
        except MissedTarget:
            stack.close()  # The directories are kept only after an error.
            raise


def prepare_tables(options: argparse.Namespace) -> None:
    """Loads the schema into a running cluster."""
    load_tables(FleetCluster(options.binary, options.data_directory), options)


def run_clients(options: argparse.Namespace) -> None:
    """Runs this machine's share of the sessions and the rate, from now until the schedule ends."""
    cluster = FleetCluster(options.binary, options.data_directory)
    options.output_directory.mkdir(parents=True)
    with record_clients(cluster, options, options.output_directory) as recording:
        if read_clock() > options.start_time:
            raise CommandError(f"the sessions connected after --start-time {options.start_time}")
        sleep_until(create_schedule(options, options.start_time).get_end_time())
    write_recording(recording, options.output_directory)


def run_faults(options: argparse.Namespace) -> None:
    """Injects the scheduled faults into the nodes of this machine."""
    cluster = FleetCluster(options.binary, options.data_directory, options.host)
    options.output_directory.mkdir(parents=True)
    events = list(inject_faults(cluster, create_schedule(options, options.start_time)))
    write_recording(Recording(events=events), options.output_directory)


def run_report(options: argparse.Namespace) -> None:
    """Checks and summarizes all recordings since `prepare`, below the output directory."""
    recording = read_recordings(options.output_directory)
    expected = options.faults * options.repeats
    if (names := [event.fault_name for event in recording.events]) != expected:
        raise CommandError(f"{options.output_directory} has the faults {names}, "
                           f"expected {expected}")
    report_recording(recording, FleetCluster(options.binary, options.data_directory), options,
                     options.clock_tolerance_ms / 1000)


def parse_options() -> argparse.Namespace:
    parser = create_parser("bench.drill", __doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    run = add_subcommand(commands, "run", run_locally)
    prepare = add_subcommand(commands, "prepare", prepare_tables)
    clients = add_subcommand(commands, "clients", run_clients)
    faults = add_subcommand(commands, "faults", run_faults)
    report = add_subcommand(commands, "report", run_report)
    for command in prepare, clients, faults, report:
        command.add_argument("--data-directory", type=Path, required=True, metavar="DIRECTORY",
                             help="this machine's copy of the cluster's directory")
    for command in run, prepare, clients:
        add_count_option(command, "--parcels", 1_000_000, "rows in the parcels table")
    for command in run, prepare:
        command.add_argument("--no-reservations", action="store_true",
                             help="lock inventory rows, as a build without reservable columns does")
    for command in run, clients:
        add_count_option(command, "--sessions", 800, "connections of the pool")
        add_count_option(command, "--rate", 20_000, "transactions per second; 0 is unthrottled", 0)
        add_count_option(command, "--response-timeout", 5,
                         "seconds without a response after which a session reconnects")
        add_count_option(command, "--hot-parcels", 0, "scan only this many scattered parcels, "
                         "each after reading one of as many others", 0)
        command.add_argument("--uniform-skus", action="store_true", help="avoid a hot row")
        command.add_argument("--no-consumers", action="store_true",
                             help="do not switch the mode; for all client machines but one")
    for command in run, clients, report:
        command.add_argument("--direct", action="store_true", help="connect without a gateway")
    for command in run, clients, faults, report:
        command.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS),
                             help="the sequence of drills")
        add_count_option(command, "--repeats", 1, "repetitions of that sequence")
        add_count_option(command, "--interval", 6, "seconds from one drill to the next; "
                         "twice that after kill and pause, and ten times after restart")
        command.add_argument("--output-directory", type=Path, default=REPOSITORY / "build/drill",
                             metavar="DIRECTORY", help="for the recordings and the plot")
    for command in clients, faults:
        command.add_argument("--start-time", type=int, required=True, metavar="SECONDS",
                             help="the Unix time of the first drill")
    faults.add_argument("--host", required=True, help="this machine, as in the hosts file")
    add_count_option(report, "--clock-tolerance-ms", 200, "how far the machines' clocks differ", 0)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    options.function(options)


if __name__ == "__main__":
    run_program(main)
