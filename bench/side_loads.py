"""Measures the fixed rate with mode switches (T1) alone, and beside an outbox and a report."""

import argparse
import contextlib
import os
import re
import statistics
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from bench.ceiling import measure_ceiling
from bench.criteria import CEILING, WALSHIFT, Results, report_criteria
from bench.hardware import describe_machine
from bench.load import Load, add_load_options, create_load
from bench.targets import measure_latency
from harness.checker import Violation
from harness.checker.tables import COLUMNS
from harness.cluster import start_walshift
from harness.experiment import ParallelLoadExperiment
from harness.program import add_count_option, create_parser, print_progress, run_program
from harness.report import Figures, format_figures, format_samples
from harness.server import Server
from harness.system import run_command
from harness.workload import (CONNECTIONS_PER_SECOND, MIX_WEIGHTS, PGBENCH_THREAD_COUNT,
                              SQL_DIRECTORY)

OUTBOX_SESSION_COUNT = 32
# By how much the outbox's pgbench outlasts that of the orders.
OUTBOX_EXTRA_SECONDS = 2
# Reads all parcels, orders and order lines under one snapshot.
REPORT_QUERY = """
    SELECT (SELECT count(DISTINCT label) FROM parcels),
        (SELECT coalesce(sum(revenue), 0) FROM (
            SELECT sum(quantity * unit_price) AS revenue
            FROM orders JOIN order_lines USING (order_id) JOIN inventory USING (sku)
            GROUP BY customer_id) AS customers),
        (SELECT sum(reserved * unit_price) FROM inventory)"""


class OutboxExperiment(ParallelLoadExperiment):
    """The outbox is polled, so it is not published."""

    def load_tables(self) -> None:
        super().load_tables()
        self.cluster.get_primary().execute(f"""
            DROP PUBLICATION all_tables;
            CREATE PUBLICATION all_tables FOR TABLE {', '.join(COLUMNS)}, stream_markers;
            CREATE TABLE outbox (id bigserial PRIMARY KEY, payload jsonb NOT NULL)""")


def run_outbox(server: Server, seconds: int, job_rate: int) -> Figures:
    """A job is two commits: an insert, and the deletion of the oldest unlocked row."""
    output = run_command(
        "pgbench", server.dsn, "--no-vacuum", "--protocol=prepared", f"--time={seconds}",
        f"--rate={job_rate}", f"--client={OUTBOX_SESSION_COUNT}", f"--jobs={PGBENCH_THREAD_COUNT}",
        f"--file={SQL_DIRECTORY / 'run_outbox_job.sql'}", timeout=seconds + 900).stdout
    [inserted_count] = re.findall(r"transactions actually processed: (\d+)", output)
    [latency_ms] = re.findall(r"latency average = ([\d.]+)", output)
    job_count = int(inserted_count) - server.fetch_value("SELECT count(*) FROM outbox")
    return {"share of job rate": job_count / seconds / job_rate, "mean job, ms": float(latency_ms)}


def run_reports(server: Server, parcel_count: int, stop_event: threading.Event) -> Figures:
    """Repeats the report, so that one is always running."""
    durations: list[float] = []
    while not durations or not stop_event.is_set():
        start_time = time.monotonic()
        [(label_count, revenue, reserved_value)] = server.execute(REPORT_QUERY)
        durations.append(time.monotonic() - start_time)
        if (label_count, revenue) != (parcel_count, reserved_value):
            raise Violation(f"the report found {label_count} labels and a revenue of {revenue}, "
                            f"expected {parcel_count} and {reserved_value}")
    return {"mean report, s": statistics.mean(durations)}


@contextlib.contextmanager
def run_side_loads(server: Server, load: Load, job_rate: int) -> Iterator[Figures]:
    """Yields a dictionary that receives their figures when the block ends."""
    seconds = load.seconds + load.session_count // CONNECTIONS_PER_SECOND + OUTBOX_EXTRA_SECONDS
    figures: Figures = {}
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        outbox = executor.submit(run_outbox, server, seconds, job_rate)
        outbox.add_done_callback(lambda _: stop_event.set())
        reports = executor.submit(run_reports, server, load.parcel_count, stop_event)
        yield figures
    figures |= outbox.result() | reports.result()


def measure_orders(options: argparse.Namespace, load: Load,
                   has_side_loads: bool) -> tuple[Figures, Figures]:
    """Returns the figures of the orders and those of the side loads."""
    with (start_walshift(options.binary, {"memory_budget": f"{options.memory_mb}MB"}) as cluster,
          OutboxExperiment(cluster, load.parcel_count, load.clients) as experiment):
        os.sync()
        with contextlib.ExitStack() as stack:
            side_figures = stack.enter_context(run_side_loads(
                cluster.get_primary(), load, options.job_rate)) if has_side_loads else {}
            figures = measure_latency(experiment, load)
        figures |= experiment.runs[-1].cpu_usage
        print_progress(format_figures(figures | side_figures))
        print_progress(f"checked {experiment.check_results()}")
    return figures, side_figures


def parse_options() -> argparse.Namespace:
    parser = create_parser("bench.side_loads", __doc__, parcel_count=1_000_000)
    add_load_options(parser, seconds=15, warmup_seconds=4)
    add_count_option(parser, "--job-rate", 5000, "outbox jobs per second")
    add_count_option(parser, "--repeats", 3, "repetitions of each measurement")
    add_count_option(parser, "--memory-mb", 512, "memory_budget of each node")
    options = parser.parse_args()
    if options.walshift_dsn:
        parser.error("each measurement needs a new cluster, which excludes --walshift-dsn")
    return options


def main() -> None:
    options = parse_options()
    print_progress(describe_machine())
    results: Results = defaultdict(list)
    for repetition in range(1, options.repeats + 1):
        ceiling = measure_ceiling(options, create_load(options, CEILING), options.rate, MIX_WEIGHTS)
        for name, has_side_loads in ("alone", False), ("beside", True):
            load = create_load(options, f"side-loads-{name}-{repetition}")
            orders, side_loads = measure_orders(options, load, has_side_loads)
            for server_name, measurement, figures in [
                    (WALSHIFT, f"T1 {name}", orders), (CEILING, f"T1 {name}", ceiling),
                    (WALSHIFT, "Outbox and report", side_loads)]:
                for label, value in figures.items():
                    results[server_name, measurement, label].append(value)
    for (server_name, measurement, label), values in results.items():
        if server_name == WALSHIFT:
            print(f"{measurement}: {label}: {format_samples(values)}")
    report_criteria(results)


if __name__ == "__main__":
    run_program(main)
