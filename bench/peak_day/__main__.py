"""Runs orders at a fixed rate through mode switches, consumers and side loads, checks all results,
and reports where the time goes.

`run` uses one machine. On separate machines, run `prepare` once. Then run `monitor` on each node's
host and `clients` on each client machine, with the same schedule. Finally collect their output
directories under one, and run `report`.
"""

import argparse
import contextlib
import math
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from bench.ceiling import start_ceiling_server
from bench.drill.faults import sleep_until
from bench.drill.recording import check_recording, read_recordings
from bench.hardware import measure_fdatasync_ms, measure_round_trip_ms
from bench.peak_day.checkouts import check_checkouts
from bench.peak_day.clients import Clients, record_ceiling
from bench.peak_day.measurements import Measurements
from bench.peak_day.monitor import record_samples
from bench.peak_day.schedule import PHASE_LENGTHS, create_phases
from bench.peak_day.side_loads import IMPORT_SCHEMA
from bench.peak_day.summary import Summary
from harness.checker import Violation
from harness.checker.arrays import select_script
from harness.checker.deliveries import UNCHECKED_TABLES
from harness.checker.tables import COLUMNS
from harness.clock import read_clock
from harness.cluster import REPOSITORY, Cluster, FleetCluster, start_walshift
from harness.experiment import ParallelLoadExperiment
from harness.gateway import get_client_address
from harness.program import (MissedTarget, add_count_option, add_subcommand, create_parser,
                             print_progress, run_program)
from harness.server import Server
from harness.system import CommandError, create_directory
from harness.workload import CHECKOUT, SQL_DIRECTORY, run_psql

CEILING_SECONDS = 8
# On separate machines, how long before the logins the ceiling's run begins.
CEILING_LEAD_SECONDS = 12


def load_tables(cluster: Cluster, options: argparse.Namespace) -> None:
    ParallelLoadExperiment(cluster, options.parcels).load_tables()
    primary = cluster.get_primary()
    run_psql(primary, "-f", SQL_DIRECTORY / "checkout_schema.sql", "-c", IMPORT_SCHEMA)
    if not options.no_reservations:
        for table, column in ("inventory", "reserved"), ("products", "stock"):
            primary.execute(f"ALTER TABLE {table} ALTER COLUMN {column} SET (reservable = true)")
    cluster.wait_for_replay(cluster.nodes, timeout=600)
    print_progress("Loaded the tables")


def measure_commit_limit(cluster: Cluster) -> dict[str, float]:
    """The round trip is that to another machine's node, if there is one."""
    peer = next((node for node in cluster.nodes if node.pid is None), cluster.nodes[-1])
    return {"sync_ms": measure_fdatasync_ms(cluster.directory),
            "round_trip_ms": measure_round_trip_ms(peer)}


def check_side_loads(measurements: Measurements, server: Server) -> None:
    results = {name: result for client in measurements.clients
               for name, result in client["consumers"].items()}
    if len({(count, digest) for count, digest, _ in results.values()}) > 1:
        raise Violation(f"copies of one slot delivered different transactions: {results}")
    expected = sum(client["figures"].get("import", {}).get("imported rows", 0)
                   for client in measurements.clients)
    if (row_count := server.fetch_value("SELECT count(*) FROM imports")) != expected:
        raise Violation(f"imports has {row_count} rows, expected {expected}")
    print_progress(f"{len(results)} consumers agree, after "
                   f"{sum(count for _, _, count in results.values())} reconnections")


def report_run(cluster: Cluster, directory: Path, plot_directory: Path,
               clock_tolerance_seconds: float) -> list[str]:
    """Returns the missed targets."""
    measurements = Measurements(directory)
    summary = Summary(measurements)
    print("", *summary.format_tables(), "", sep="\n\n", flush=True)
    summary.write_plot(plot_directory)
    misses = list(summary.find_misses())
    del summary  # The checker needs the memory.
    recording = read_recordings(directory)
    description = check_recording(recording, cluster, clock_tolerance_seconds)
    checkouts = select_script(recording.attempts, CHECKOUT)
    with ProcessPoolExecutor() as pool:
        list(pool.map(partial(check_checkouts, attempts=checkouts),
                      [Server(node.name, node.dsn) for node in cluster.nodes]))
    check_side_loads(measurements, cluster.get_primary())
    print_progress(f"No violation ({description})")
    return misses


def run_locally(options: argparse.Namespace) -> None:
    """Starts a cluster on this machine, and runs all parts."""
    options.index, options.count = 0, 1
    settings = {name: value for name, _, value in (text.partition("=") for text in options.set)}
    with (start_walshift(options.binary, settings) as cluster,
          create_directory("walshift-clients-") as directory):
        commit_limit = measure_commit_limit(cluster)
        with start_ceiling_server(options.binary, "127.0.0.1:0",
                                  cluster.nodes[0].find_certificate_directory()) as server:
            record_ceiling(cluster, server, options, min(CEILING_SECONDS, options.phase_seconds),
                           directory)
        load_tables(cluster, options)
        with contextlib.ExitStack() as stack, ThreadPoolExecutor(1) as executor:
            clients = Clients(cluster, options, directory, stack)
            phases = create_phases(math.ceil(read_clock() + options.warmup), options.phases,
                                   options.phase_seconds)
            sampling = executor.submit(record_samples, phases, cluster.nodes, clients.pids,
                                       directory, "this machine", **commit_limit)
            clients.run_phases(phases)
            sampling.result()
        misses = report_run(cluster, directory, options.plot_directory, 0)
    if misses:
        raise MissedTarget("\n".join(misses))


def prepare_tables(options: argparse.Namespace) -> None:
    """Loads the schema into a running cluster. Each run needs new tables."""
    cluster = FleetCluster(options.binary, options.data_directory)
    if options.replace:
        tables = [*COLUMNS, *UNCHECKED_TABLES, "shoppers", "stream_markers"]
        cluster.get_primary().execute(
            f"DROP PUBLICATION IF EXISTS all_tables; DROP TABLE IF EXISTS {', '.join(tables)}")
    load_tables(cluster, options)


def run_monitor(options: argparse.Namespace) -> None:
    """Runs a ceiling_server on this node's host, and then samples the host and its nodes."""
    cluster = FleetCluster(options.binary, options.data_directory, options.host)
    options.output_directory.mkdir(parents=True)
    commit_limit = measure_commit_limit(cluster)
    with start_ceiling_server(options.binary, f"{options.host}:{options.ceiling_port}",
                              cluster.nodes[0].find_certificate_directory()):
        sleep_until(options.start_time - 1)
    record_samples(create_phases(options.start_time, options.phases, options.phase_seconds),
                   cluster.get_running_nodes(), {}, options.output_directory, options.host,
                   **commit_limit)


def run_clients(options: argparse.Namespace) -> None:
    """Runs this machine's share of the load. The machine with --index 0 adds the side loads."""
    if options.index >= options.count:
        raise CommandError(f"--index {options.index} must be below --count {options.count}")
    cluster = FleetCluster(options.binary, options.data_directory)
    directory = options.output_directory
    directory.mkdir(parents=True)
    login_time = options.start_time - options.warmup
    if read_clock() > login_time - CEILING_LEAD_SECONDS:
        raise CommandError(f"--start-time must be over {options.warmup + CEILING_LEAD_SECONDS} s "
                           "from now")
    sleep_until(login_time - CEILING_LEAD_SECONDS)
    host = get_client_address(cluster.get_primary()).rpartition(":")[0]
    record_ceiling(cluster, Server("ceiling", f"host={host} port={options.ceiling_port}"), options,
                   CEILING_SECONDS, directory)
    sleep_until(login_time)
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(1) as executor:
        clients = Clients(cluster, options, directory, stack)
        if read_clock() > options.start_time:
            raise CommandError(f"the logins took {read_clock() - login_time:.0f} s, which exceeds "
                               f"--warmup {options.warmup}")
        print_progress(f"Connected in {read_clock() - login_time:.1f} s")
        phases = create_phases(options.start_time, options.phases, options.phase_seconds)
        sampling = executor.submit(record_samples, phases, [], clients.pids, directory,
                                   f"client {options.index}")
        clients.run_phases(phases)
        sampling.result()


def run_report(options: argparse.Namespace) -> None:
    """Summarizes and checks the recordings of one run, at any depth below the output directory."""
    if misses := report_run(FleetCluster(options.binary, options.data_directory),
                            options.output_directory, options.plot_directory,
                            options.clock_tolerance_ms / 1000):
        raise MissedTarget("\n".join(misses))


def parse_options() -> argparse.Namespace:
    parser = create_parser("bench.peak_day", __doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    run = add_subcommand(commands, "run", run_locally)
    prepare = add_subcommand(commands, "prepare", prepare_tables)
    monitor = add_subcommand(commands, "monitor", run_monitor)
    clients = add_subcommand(commands, "clients", run_clients)
    report = add_subcommand(commands, "report", run_report)
    for command in prepare, monitor, clients, report:
        command.add_argument("--data-directory", type=Path, required=True, metavar="DIRECTORY",
                             help="this machine's copy of the cluster's directory")
    for command in monitor, clients, report:
        command.add_argument("--output-directory", type=Path, required=True, metavar="DIRECTORY",
                             help="for the recordings")
    for command in run, report:
        command.add_argument("--plot-directory", type=Path, default=REPOSITORY / "build/bench",
                             metavar="DIRECTORY", help="for peak-day.svg and its data")
    for command in run, prepare, clients:
        add_count_option(command, "--parcels", 1_000_000, "rows in the parcels table")
    for command in run, prepare:
        command.add_argument("--no-reservations", action="store_true",
                             help="lock the rows of inventory and products")
    for command in run, clients:
        command.add_argument("--workload", choices=["basket", "mix", "checkout"], default="basket",
                             help="the basket mix, the mix with one-line orders, or checkouts")
        add_count_option(command, "--rate", 60_000, "transactions/s in all; 0 is unthrottled", 0)
        add_count_option(command, "--sessions", 2400, "sessions that run them, on all machines")
        add_count_option(command, "--idle-sessions", 2600, "further sessions", 0)
        add_count_option(command, "--logins", 2000, "idle sessions that reconnect at once", 0)
        add_count_option(command, "--consumers", 10, "consumers that follow the standbys", 0)
        command.add_argument("--uniform-skus", action="store_true", help="avoid a hot row")
        command.add_argument("--direct", action="store_true", help="connect without a gateway")
        command.add_argument("--unix-socket", action="store_true",
                             help="connect to the gateway through a Unix-domain socket")
    for command in run, monitor, clients:
        command.add_argument("--phases", nargs="+", choices=PHASE_LENGTHS,
                             default=list(PHASE_LENGTHS), help="the phases to run")
        add_count_option(command, "--phase-seconds", 150, "the length of a phase; three times "
                         "that for switches, and twice for consumers")
    for command in monitor, clients:
        command.add_argument("--start-time", type=int, required=True, metavar="SECONDS",
                             help="the Unix time of the first phase, a minute from now")
        add_count_option(command, "--ceiling-port", 5999, "the port of each ceiling_server")
    add_count_option(run, "--warmup", 5, "seconds of load before the first phase", 0)
    add_count_option(clients, "--warmup", 30, "seconds of logins and load before the first phase")
    run.add_argument("--set", action="append", default=[], metavar="NAME=VALUE",
                     help="a setting of the nodes")
    prepare.add_argument("--replace", action="store_true", help="drop an earlier run's tables")
    monitor.add_argument("--host", required=True, help="this machine, as in the hosts file")
    add_count_option(clients, "--index", 0, "this client machine's number, from 0", 0)
    add_count_option(clients, "--count", 1, "the number of client machines")
    add_count_option(report, "--clock-tolerance-ms", 200, "how far the machines' clocks differ", 0)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    options.function(options)


if __name__ == "__main__":
    run_program(main)
