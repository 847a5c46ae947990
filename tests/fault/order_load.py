"""The order mix from sessions that reconnect through a multi-host connection string."""

import contextlib
import random
import signal
import subprocess
import threading
import time

from psycopg2.extensions import make_dsn, parse_dsn

from harness.system import wait_until
from harness.workload import MIX_WEIGHTS, SQL_DIRECTORY

PARCEL_COUNT = 50_000
RECONNECT_INTERVAL = 0.05


def format_multi_host_dsn(dsns):
    """Lists the hosts in random order, as libpq's load_balance_hosts does from version 16."""
    nodes = [parse_dsn(dsn) for dsn in random.sample(dsns, len(dsns))]
    return make_dsn(dsns[0], host=",".join(node["host"] for node in nodes),
                    port=",".join(node["port"] for node in nodes), gssencmode="disable",
                    target_session_attrs="read-write", connect_timeout=10, tcp_user_timeout=1000,
                    keepalives_idle=1, keepalives_interval=1)


class OrderLoad:
    """A context manager. `rate` is the total in transactions/s, or 0 for no limit.

    pgbench cannot reconnect, so a process is restarted when all its sessions have failed.
    """

    def __init__(self, dsns, output_directory, session_count, rate, sessions_per_process=1):
        process_count = session_count // sessions_per_process
        self._dsns = dsns
        self._directory = output_directory / "orders"
        self._options = [f"--rate={rate / process_count}"] if rate and process_count else []
        self._options.append(f"--client={sessions_per_process}")
        self._is_stopping = threading.Event()
        self._processes = {}
        self._threads = [threading.Thread(target=self._run_session) for _ in range(process_count)]
        self._clock_offset = time.monotonic() - time.time()

    def __enter__(self):
        self._directory.mkdir()
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, exception_type, *_):
        self._is_stopping.set()
        while threads := [thread for thread in self._threads if thread.is_alive()]:
            # SIGALRM ends pgbench's run in order, so that it flushes its log.
            for process in list(self._processes.values()):
                process.send_signal(signal.SIGKILL if exception_type else signal.SIGALRM)
            threads[0].join(1)

    def wait_for_commits(self):
        """Waits until each process has connected its sessions and filled its log buffer once."""
        wait_until(lambda: sum(path.stat().st_size > 0 for path in self._directory.glob("log.*"))
                   >= len(self._threads), "pgbench's first commits", 180)

    def read_commits(self, includes_queueing=True):
        """Returns the (end time, scheduled time) of each acknowledged transaction, in order.

        Without `includes_queueing`, the second time is when the client began the transaction.
        """
        commits = []
        for path in self._directory.glob("log.*"):
            for line in path.read_text().splitlines():
                with contextlib.suppress(ValueError):  # The latency of a failure is "failed".
                    _, _, latency, _, seconds, microseconds, *lag = map(int, line.split())
                    latency -= 0 if includes_queueing else sum(lag)
                    end_time = seconds + microseconds / 1e6 + self._clock_offset
                    commits.append((end_time, end_time - latency / 1e6))
        return sorted(commits)

    def _run_session(self):
        while not self._is_stopping.wait(random.uniform(0, 2 * RECONNECT_INTERVAL)):
            with (self._directory / "errors").open("a") as errors:
                # The lower priority stands in for the separate machines that clients would have.
                process = self._processes[threading.get_ident()] = subprocess.Popen(
                    ["nice", "pgbench", format_multi_host_dsn(self._dsns), "--no-vacuum", "--log",
                     "--protocol=prepared", "--time=86400", *self._options,
                     f"--log-prefix={self._directory}/log.{time.monotonic_ns()}",
                     f"--define=parcel_count={PARCEL_COUNT}", "--random-seed=rand",
                     *(f"--file={SQL_DIRECTORY / name}.sql@{weight}"
                       for name, weight in MIX_WEIGHTS.items())],
                    stdout=subprocess.DEVNULL, stderr=errors)
            process.wait()
