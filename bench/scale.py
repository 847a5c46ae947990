"""Measures T10 on a running Walshift or PostgreSQL cluster whose data exceeds its memory.

Run it on the primary's machine. The parcels table grows to --parcels and stays for later runs.
"""

import argparse
import signal
import statistics
import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import psycopg

from bench.targets import PEAK_CONSUMER_COUNT, measure_catch_up, switch_modes
from harness.checker import Violation
from harness.checker.deliveries import read_transactions
from harness.experiment import Experiment, wait_for_write
from harness.program import add_count_option, print_progress, run_program
from harness.report import Figures
from harness.server import AttachedCluster, Server
from harness.system import is_process_running, run_command, send_signal, wait_until
from harness.workload import (MIX_WEIGHTS, ORDER, SCAN, UNIFORM_SCAN, UNLIMITED_SECONDS,
                              compute_latency_ms, compute_throughput, count_scripts, extend_parcels)

UNIFORM_WEIGHTS = {UNIFORM_SCAN if name == SCAN else name: weight
                   for name, weight in MIX_WEIGHTS.items()}
LOAD_SESSION_COUNT = 4
SUM_SCAN_COUNTS = "SELECT sum(scan_count) FROM parcels"
# Each query's result grows by 1 with each commit of its scripts.
TOTAL_QUERIES = {
    SUM_SCAN_COUNTS: {SCAN, UNIFORM_SCAN},
    "SELECT count(*) FROM orders": {ORDER},
    "SELECT count(*) FROM order_lines": {ORDER},
    "SELECT (SELECT sum(reserved) FROM inventory) - coalesce(sum(quantity), 0) FROM order_lines":
        set[str](),
}
REPLAY_TIMEOUT = 3600


class ExternalCluster(AttachedCluster):
    """Nodes that the user has started. Only the first, local one is ever stopped or started."""

    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(options.dsn)
        self._options = options

    def start(self) -> None:
        def is_ready() -> bool:
            try:
                return bool(self.nodes[0].execute("SELECT 1"))
            except psycopg.OperationalError:
                return False

        run_command("sh", "-c", self._options.start_command)
        wait_until(is_ready, "the first node to recover", REPLAY_TIMEOUT)

    def stop(self) -> None:
        [pid] = self.get_pids()
        send_signal(pid, signal.SIGKILL)
        wait_until(lambda: not is_process_running(pid), "the first node to exit")

    def get_pids(self) -> list[int]:
        return [int(self._options.pid_file.read_text().split()[0])]


class ScaleExperiment(Experiment):
    """Checks totals instead of single rows, so that it needs neither new tables nor much memory."""

    def load_tables(self) -> None:
        primary = self.cluster.get_primary()
        if not primary.execute("SELECT 1 FROM pg_class WHERE relname = 'parcels'"):
            Experiment(self.cluster, 1).load_tables()
        if extend_parcels(primary, self.parcel_count, LOAD_SESSION_COUNT):
            print_progress(f"loaded {self.parcel_count:,} parcels")
            primary.execute("VACUUM ANALYZE")
            primary.execute("CHECKPOINT")

    def fetch_totals(self) -> list[int]:
        """Returns the results of TOTAL_QUERIES. Raises Violation unless all nodes agree."""
        self.cluster.wait_for_replay(timeout=REPLAY_TIMEOUT)
        with ThreadPoolExecutor() as executor:
            totals, *others = executor.map(self._fetch_node_totals, self.cluster.nodes)
        if any(other != totals for other in others):
            raise Violation(f"the primary's totals are {totals}, and the standbys' are {others}")
        return totals

    def check_totals(self, initial_totals: list[int]) -> None:
        unknown_count = sum(run.session_count for run in self.runs if run.was_interrupted)
        for (query, scripts), initial, final in zip(TOTAL_QUERIES.items(), initial_totals,
                                                    self.fetch_totals()):
            minimum = initial + sum(count_scripts(run.entries, *scripts) for run in self.runs)
            maximum = minimum + (unknown_count if scripts else 0)
            if not minimum <= final <= maximum:
                raise Violation(f"{query} returned {final}, expected {minimum} to {maximum}")
        commit_count = sum(len(run.entries) for run in self.runs)
        print_progress(f"checked the totals of {commit_count:,} commits on every node")

    def _fetch_node_totals(self, node: Server) -> list[int]:
        step = self.parcel_count // LOAD_SESSION_COUNT + 1
        parts = [f"{SUM_SCAN_COUNTS} WHERE parcel_id >= {first} AND parcel_id < {first + step}"
                 for first in range(1, self.parcel_count + 1, step)]
        with ThreadPoolExecutor() as executor:
            return [int(sum(executor.map(node.fetch_value,
                                         parts if query == SUM_SCAN_COUNTS else [query])))
                    for query in TOTAL_QUERIES]


def measure_latency(weights: Mapping[str, int], experiment: Experiment,
                    options: argparse.Namespace) -> Figures:
    """T1, with a mode switch every second, which PostgreSQL lacks."""
    traffic = experiment.start_traffic(options.sessions, options.warmup + options.seconds,
                                       options.rate, weights)
    creations = switch_modes(experiment, traffic)[::2]
    entries = traffic.wait_for_exit()
    entries = entries.compress(entries["scheduled_time"] >= traffic.start_time + options.warmup)
    creation_ms = [(end - start) * 1000 for start, end in creations]
    return {"commits/s": compute_throughput(entries),
            **{f"p{percent}, ms": compute_latency_ms(entries, percent)
               for percent in (50, 99, 99.9, 100)},
            "slot creation p50, ms": statistics.median(creation_ms),
            "slot creation maximum, ms": max(creation_ms)}


def measure_peak(weights: Mapping[str, int], experiment: Experiment,
                 options: argparse.Namespace) -> Figures:
    """T2."""
    consumers = [experiment.attach_consumer(experiment.cluster.get_primary())
                 for _ in range(PEAK_CONSUMER_COUNT)]
    traffic = experiment.start_traffic(options.sessions, options.warmup + options.seconds,
                                       weights=weights)
    catch_up_seconds = measure_catch_up(experiment, traffic, consumers)
    for consumer in consumers:
        consumer.drop_slot()
    entries = traffic.wait_for_exit()
    expected = count_scripts(entries, ORDER, SCAN, UNIFORM_SCAN)
    change_count = sum(change[0] in ("orders", "parcels")
                       for transaction in read_transactions(consumers[0].stream)
                       for change in transaction.changes)
    if change_count != expected:
        raise Violation(f"the stream has {change_count} orders and scans, expected {expected}")
    entries = entries.compress(entries["start_time"] >= traffic.start_time + options.warmup)
    return {"commits/s": compute_throughput(entries), "catch-up time, s": catch_up_seconds}


def measure_duration_ms(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return (time.monotonic() - start_time) * 1000


def measure_recovery(experiment: Experiment, options: argparse.Namespace) -> Figures:
    """Under T1's traffic: a checkpoint, and --seconds later a crash of Walshift's primary."""
    cluster = experiment.cluster
    primary, *standbys = cluster.nodes
    traffic = experiment.start_traffic(options.sessions, UNLIMITED_SECONDS, options.rate)
    time.sleep(options.warmup)
    figures = {"checkpoint, ms": measure_duration_ms(partial(primary.execute, "CHECKPOINT"))}
    time.sleep(options.seconds)
    figures["memory, MiB"] = cluster.measure_memory_kib() / 1024
    figures["open files"] = sum(
        path.is_file() for path in Path(f"/proc/{cluster.get_pids()[0]}/fd").iterdir())
    figures["failover, ms"] = (measure_duration_ms(cluster.stop)
                               + measure_duration_ms(partial(wait_for_write, standbys)))
    figures["crash recovery, ms"] = measure_duration_ms(cluster.start)
    figures["switchover, ms"] = (
        measure_duration_ms(partial(primary.execute, "SELECT pg_promote()"))
        + measure_duration_ms(partial(wait_for_write, [primary])))
    traffic.wait_for_exit(allow_disconnect=True)
    return figures


MEASUREMENTS: dict[str, Callable[[Experiment, argparse.Namespace], Figures]] = {
    "latency": partial(measure_latency, MIX_WEIGHTS),
    "uniform-latency": partial(measure_latency, UNIFORM_WEIGHTS),
    "peak": partial(measure_peak, MIX_WEIGHTS),
    "uniform-peak": partial(measure_peak, UNIFORM_WEIGHTS),
    "recovery": measure_recovery,
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python3 -m bench.scale", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--dsn", action="append", required=True,
                        help="the connection string of each node, the primary's first")
    parser.add_argument("--measure", nargs="*", choices=MEASUREMENTS, default=["peak"],
                        help="PostgreSQL supports the peaks; with no value, only loads the data")
    parser.add_argument("--pid-file", type=Path, help="for recovery: has the primary's process id")
    parser.add_argument("--start-command", help="for recovery: a shell command that starts the "
                        "primary in the background and writes --pid-file")
    add_count_option(parser, "--parcels", 67_000_000, "rows in the parcels table", minimum=2)
    add_count_option(parser, "--sessions", 800, "pgbench sessions")
    add_count_option(parser, "--rate", 20_000, "transactions per second, except at peak")
    add_count_option(parser, "--seconds", 60, "duration of each measurement")
    add_count_option(parser, "--warmup", 10, "seconds before each measurement", minimum=0)
    options = parser.parse_args()
    if "recovery" in options.measure and not (options.pid_file and options.start_command):
        parser.error("recovery needs --pid-file and --start-command")
    return options


def main() -> None:
    options = parse_options()
    experiment = ScaleExperiment(ExternalCluster(options), options.parcels)
    with experiment:
        if options.measure:
            initial_totals = experiment.fetch_totals()
            for name in options.measure:
                figures = MEASUREMENTS[name](experiment, options)
                print_progress(f"{name}: " + "; ".join(
                    f"{label}: {value:,.1f}" for label, value in figures.items()))
            experiment.check_totals(initial_totals)


if __name__ == "__main__":
    run_program(main)
