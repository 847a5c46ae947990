"""The workload on ceiling_server, which shows what the clients and the network allow."""

import argparse
import contextlib
import subprocess
from collections.abc import Iterator, Mapping
from pathlib import Path

from bench.load import Load
from harness.program import print_progress
from harness.report import Figures, format_figures
from harness.server import Server
from harness.system import create_directory
from harness.workload import PgbenchRun, compute_latency_ms, compute_throughput

PEAK_SECONDS = 3


@contextlib.contextmanager
def start_ceiling_server(walshift_binary: Path, address: str = "127.0.0.1:0",
                         certificate_directory: Path | None = None) -> Iterator[Server]:
    """Runs the ceiling_server that was built with `walshift_binary`."""
    with subprocess.Popen([walshift_binary.resolve().with_name("ceiling_server"), address,
                           certificate_directory or ""], stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout
            yield Server("ceiling", f"host={address.rpartition(':')[0]} "
                         f"port={int(process.stdout.readline())}")
        finally:
            process.kill()


def measure_traffic(server: Server, load: Load, rate: int | None,
                    weights: Mapping[str, int]) -> Figures:
    seconds = load.seconds if rate else min(load.seconds, load.warmup_seconds + PEAK_SECONDS)
    with create_directory("walshift-clients-", load.clients.directory) as directory:
        traffic = PgbenchRun(server, directory / "pgbench", load.parcel_count, load.session_count,
                             seconds, rate, weights, load.clients.thread_count)
        try:
            entries = load.wait_for_entries(traffic)
        finally:
            traffic.process.kill()
    latencies = {"p99.9, ms": compute_latency_ms(entries, 99.9),
                 "maximum, ms": compute_latency_ms(entries, 100),
                 "p50, ms": compute_latency_ms(entries, 50)} if rate else {}
    return {**latencies, "commits/s": compute_throughput(entries), **traffic.cpu_usage}


def measure_ceiling(options: argparse.Namespace, load: Load, rate: int | None,
                    weights: Mapping[str, int]) -> Figures:
    """Returns no figures if `options` name a running cluster and no ceiling_server beside it."""
    if options.walshift_dsn and not options.ceiling_dsn:
        return {}
    with (contextlib.nullcontext(Server("ceiling", options.ceiling_dsn)) if options.ceiling_dsn
          else start_ceiling_server(options.binary)) as server:
        figures = measure_traffic(server, load, rate, weights)
    print_progress(f"ceiling: {format_figures(figures)}")
    return figures
