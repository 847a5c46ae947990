"""The workload on ceiling_server, which shows what the clients and the network allow."""

import contextlib
import subprocess
from collections.abc import Iterator, Mapping
from pathlib import Path

from bench.load import Load
from bench.report import Figures
from bench.server import Server
from bench.system import create_directory
from bench.workload import PgbenchRun, compute_latency_ms, compute_throughput, exclude_warmup

MAX_PEAK_SECONDS = 2


@contextlib.contextmanager
def start_ceiling_server(walshift_binary: Path) -> Iterator[Server]:
    """Runs the ceiling_server that was built with `walshift_binary`."""
    with subprocess.Popen([walshift_binary.resolve().with_name("ceiling_server")],
                          stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout
            yield Server("ceiling", f"host=127.0.0.1 port={int(process.stdout.readline())}")
        finally:
            process.kill()


def measure_ceiling(server: Server, load: Load, rate: int | None,
                    weights: Mapping[str, int]) -> Figures:
    seconds = load.seconds if rate else min(load.seconds, MAX_PEAK_SECONDS)
    with create_directory("walshift-clients-", load.clients.directory) as directory:
        traffic = PgbenchRun(server, directory / "pgbench", load.parcel_count, load.session_count,
                             seconds, rate, weights, load.clients.thread_count)
        try:
            entries = exclude_warmup(traffic.wait_for_exit())
        finally:
            traffic.process.kill()
    latencies = {"p99.9, ms": compute_latency_ms(entries, 99.9),
                 "maximum, ms": compute_latency_ms(entries, 100),
                 "p50, ms": compute_latency_ms(entries, 50)} if rate else {}
    return {**latencies, "commits/s": compute_throughput(entries), **traffic.cpu_usage}
