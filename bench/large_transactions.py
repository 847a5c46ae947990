"""Runs a large UPDATE, DELETE and COPY beside the order traffic, and checks what a slot delivers.

Each statement begins in lean mode. A slot that is created before its commit must deliver it to a
slow consumer whole and once. A slot that is requested during its commit must have it in the
snapshot instead. If the commit fails, as after --event failover or when you kill the primary
meanwhile, every node must have all of it or nothing.
"""

import argparse
import base64
import contextlib
import os
import re
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from harness.checker import Violation
from harness.clock import read_clock
from harness.cluster import start_walshift
from harness.program import add_count_option, create_parser, print_progress, run_program
from harness.server import Connection, Server, parse_lsn
from harness.system import create_directory, wait_until
from harness.workload import (MIX_WEIGHTS, UNLIMITED_SECONDS, PgbenchRun, compute_latency_ms,
                              exclude_warmup, load_schema)

SLOT_NAME = "large"
SESSION_COUNT = 100
TIMEOUT = 900
# The large statements skip the multiples of this id, which a small writer updates meanwhile.
ID_STRIDE = 1000
COPY_ROW_SIZE = 500
BLOCK_SIZE = 1 << 20
STATEMENTS = {"update": f"UPDATE bulk SET amount = amount + 1 WHERE id % {ID_STRIDE} <> 0",
              "delete": f"DELETE FROM bulk WHERE id % {ID_STRIDE} <> 0"}
DDL_STATEMENTS = ["CREATE INDEX CONCURRENTLY parcels_depot ON parcels (depot_id)",
                  "CREATE INDEX CONCURRENTLY bulk_amount ON bulk (amount)",
                  "ALTER TABLE parcels ADD COLUMN IF NOT EXISTS priority int NOT NULL DEFAULT 1",
                  "DROP INDEX CONCURRENTLY parcels_depot", "DROP INDEX CONCURRENTLY bulk_amount"]
READ_TOTALS = f"SELECT count(*), coalesce(sum(amount), 0) FROM bulk WHERE id % {ID_STRIDE} <> 0"
LINE_PATTERN = re.compile(rb"^(?:COMMIT|table public\.bulk: \w+: id\[bigint\]:(\d+))", re.M)

phases: list[tuple[str, float, float]] = []  # Description, start time and end time.


def generate_ids(row_count: int) -> Iterator[int]:
    return (index + index // (ID_STRIDE - 1) + 1 for index in range(row_count))


def copy_rows(connection: Connection, row_count: int, row_size: int) -> None:
    """Loads poorly compressible rows."""
    with connection.cursor().copy("COPY bulk FROM STDIN") as copy:
        lines = []
        for row_id in generate_ids(row_count):
            lines.append(b"%d\t1\t%s\n" % (row_id, base64.b64encode(os.urandom(row_size * 3 // 4))))
            if len(lines) * row_size >= BLOCK_SIZE:
                copy.write(b"".join(lines))
                lines.clear()
                while connection.pgconn.flush():  # libpq would buffer the whole input.
                    time.sleep(0.001)
        copy.write(b"".join(lines))


@contextlib.contextmanager
def report_duration(description: str) -> Iterator[None]:
    start_time = read_clock()
    yield
    phases.append((description, start_time, read_clock()))
    print_progress(f"{description}: {read_clock() - start_time:.2f} s")


@contextlib.contextmanager
def run_traffic(primary: Server, options: argparse.Namespace, output_directory: Path
                ) -> Iterator[None]:
    """Runs the order mix and the small writer, and prints their latencies at the end."""
    is_stopping = threading.Event()

    def measure_small_writes() -> float:
        max_latency, row_id = 0.0, 0
        with contextlib.suppress(psycopg.Error), primary.connect() as connection:
            while not is_stopping.wait(0.02):
                row_id = (row_id + 7919 * ID_STRIDE) % (options.rows // ID_STRIDE * ID_STRIDE)
                start_time = time.monotonic()
                connection.execute("UPDATE bulk SET amount = amount + 1 WHERE id = %s",
                                   [row_id + ID_STRIDE])
                max_latency = max(max_latency, time.monotonic() - start_time)
        return max_latency

    orders = PgbenchRun(primary, output_directory, options.parcels, SESSION_COUNT,
                        UNLIMITED_SECONDS, options.rate, MIX_WEIGHTS)
    with ThreadPoolExecutor(1) as executor:
        small_writer = executor.submit(measure_small_writes)
        try:
            orders.wait_for_commits()
            with report_duration("baseline"):
                time.sleep(10)
            yield
        finally:
            is_stopping.set()
            orders.process.send_signal(signal.SIGALRM)  # Ends pgbench as its --time does.
    entries = exclude_warmup(orders.wait_for_exit(allow_disconnect=True, allow_errors=True))
    for description, start_time, end_time in [*phases, ("all", 0, read_clock())]:
        selected = entries[(start_time <= entries["end_time"]) & (entries["end_time"] <= end_time)]
        if selected.size:
            print_progress(f"{len(selected)} orders during {description}: " + ", ".join(
                f"p{percent} {compute_latency_ms(selected, percent):.1f} ms"
                for percent in (50, 99, 100)))
    print_progress(f"{len(orders.attempts) - len(orders.entries)} orders failed"
                   f"{', and pgbench was disconnected' if orders.was_interrupted else ''}; slowest "
                   f"write to another row of the table: {1000 * small_writer.result():.1f} ms")


def consume_slot(server: Server, expected_ids: Iterator[int], megabytes_per_second: int) -> None:
    """Checks that the slot has `expected_ids` in one transaction, before a change to the id 0."""
    with subprocess.Popen(["pg_recvlogical", f"--dbname={server.dsn}", f"--slot={SLOT_NAME}",
                           "--start", "--no-loop", "--status-interval=1", "--file=-"],
                          stdout=subprocess.PIPE) as process, contextlib.ExitStack() as stack:
        stack.callback(process.kill)
        assert process.stdout
        first_id = expected_id = next(expected_ids, None)
        partial_line = b""
        while block := os.read(process.stdout.fileno(), BLOCK_SIZE):
            time.sleep(len(block) / megabytes_per_second / 1e6)
            lines, _, partial_line = (partial_line + block).rpartition(b"\n")
            for text in LINE_PATTERN.findall(lines):
                if text == b"0" and expected_id is None:
                    return
                if text and int(text) == expected_id:
                    expected_id = next(expected_ids, None)
                elif text == b"0" or int(text or 0) % ID_STRIDE or expected_id not in (
                        first_id, None):
                    raise Violation(f"expected id {expected_id}, found {text or 'COMMIT'}")
        raise Violation(f"the stream ended before id {expected_id}")


def read_totals(server: Server) -> tuple[int, ...] | None:
    with contextlib.suppress(psycopg.OperationalError):
        return server.execute(READ_TOTALS)[0]
    return None


def find_primary(servers: list[Server]) -> Server | None:
    for server in servers:
        with contextlib.suppress(psycopg.OperationalError):
            if not server.fetch_value("SELECT pg_is_in_recovery()"):
                return server
    return None


def check_nodes(servers: list[Server], allowed_totals: list[tuple[int, int]]) -> None:
    totals = read_totals(wait_until(lambda: find_primary(servers), "a primary"))
    if totals not in allowed_totals:
        raise Violation(f"expected a row count and sum in {allowed_totals}, found {totals}")
    for server in servers:
        wait_until(lambda: read_totals(server) == totals, f"{totals} on {server}", TIMEOUT)
    print_progress(f"every node has the row count and sum {totals}")


def commit_with_event(primary: Server, connection: Connection, row_count: int,
                      run_event: Callable[[], object]) -> bool:
    """Calls `run_event` while the commit writes its chunks. Returns whether it was acknowledged."""
    def get_lsn() -> int:
        return parse_lsn(primary.fetch_value("SELECT pg_current_wal_lsn()"))

    event_lsn = get_lsn() + 2 * row_count  # Even a deletion takes more than two bytes.
    with ThreadPoolExecutor(1) as executor, report_duration("commit"):
        commit = executor.submit(connection.commit)
        wait_until(lambda: commit.done() or get_lsn() > event_lsn, "the first chunks", TIMEOUT)
        run_event()
        if error := commit.exception():
            print_progress(f"the commit failed: {error}")
    return error is None


def run_case(servers: list[Server], primary: Server, case: str,
             options: argparse.Namespace) -> None:
    row_count = options.copy_megabytes * 10**6 // COPY_ROW_SIZE if case == "copy" else (
        options.rows)
    old_totals = (0, 0) if case == "copy" else (row_count, row_count)
    new_totals = {"update": (row_count, 2 * row_count), "delete": (0, 0),
                  "copy": (row_count, row_count)}[case]

    def create_slot(expected_totals: tuple[int, int]) -> None:
        with primary.connect(replication="database") as creator, primary.connect() as reader:
            with report_duration("slot creation"):
                [(_, _, snapshot_name, _)] = creator.execute(
                    f"CREATE_REPLICATION_SLOT {SLOT_NAME} LOGICAL test_decoding EXPORT_SNAPSHOT")
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            reader.execute(f"SET TRANSACTION SNAPSHOT '{snapshot_name}'")
            if (totals := reader.execute(READ_TOTALS).fetchone()) != expected_totals:
                raise Violation(f"expected {expected_totals} in the snapshot, found {totals}")

    def run_event() -> None:
        if options.event == "slot-during-commit":
            create_slot(new_totals)
        elif options.event == "failover":
            next(server for server in servers if server != primary).execute("SELECT pg_promote()")

    with contextlib.closing(primary.connect(autocommit=False)) as connection:
        with report_duration(f"{case} of {row_count} rows"):
            if case == "copy":
                copy_rows(connection, row_count, COPY_ROW_SIZE)
            else:
                connection.execute(STATEMENTS[case])
        if options.event == "slot-before-commit":
            create_slot(old_totals)
        is_acknowledged = commit_with_event(primary, connection, row_count, run_event)
    with report_duration("drain and check"):
        check_nodes(servers, [new_totals] if is_acknowledged else [old_totals, new_totals])
    if is_acknowledged and options.event != "failover":
        primary.execute("UPDATE bulk SET amount = amount + 1 WHERE id = 0")
        delivered_count = row_count if options.event == "slot-before-commit" else 0
        with report_duration(f"delivery of {delivered_count} changes"):
            consume_slot(primary, generate_ids(delivered_count), options.consumer_rate)


def reset_database(primary: Server, case: str, options: argparse.Namespace) -> None:
    wait_until(lambda: not primary.execute("SELECT 1 FROM pg_replication_slots WHERE active"))
    primary.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
                    " WHERE slot_name = %s", [SLOT_NAME])
    wait_until(lambda: primary.execute("SHOW effective_wal_level") == [("replica",)], "lean mode")
    if primary.fetch_value("SELECT to_regclass('parcels')") is None:
        load_schema(primary, options.parcels)
    with primary.connect(autocommit=False) as connection:
        connection.execute("DROP TABLE IF EXISTS bulk;"
                           "CREATE TABLE bulk (id bigint PRIMARY KEY, amount int, body text);"
                           "INSERT INTO bulk SELECT id, 0, ''"
                           f" FROM generate_series(0, {options.rows}, {ID_STRIDE}) AS id")
        if case != "copy":
            copy_rows(connection, options.rows, 100)


def main() -> None:
    parser = create_parser("bench.large_transactions", __doc__, parcel_count=1_000_000)
    parser.add_argument("--dsn", action="append", help="a node of a running cluster, in which "
                        "the table bulk is replaced; repeat it for each node. Without it, four "
                        "local nodes are started")
    cases = [*STATEMENTS, "copy", "ddl"]
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases, help="what to run")
    parser.add_argument("--event", default="slot-before-commit", help="what happens meanwhile",
                        choices=["slot-before-commit", "slot-during-commit", "failover"])
    add_count_option(parser, "--rows", 10_000_000, "rows to update, delete or index", ID_STRIDE)
    add_count_option(parser, "--copy-megabytes", 5000, "size of the COPY")
    add_count_option(parser, "--rate", 1000, "order transactions per second")
    add_count_option(parser, "--consumer-rate", 50, "megabytes per second that the consumer reads")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        output_directory = stack.enter_context(create_directory("walshift-large-"))
        servers = [Server(f"node {index}", dsn) for index, dsn in enumerate(options.dsn or [])]
        servers = servers or [*stack.enter_context(start_walshift(options.binary)).nodes]
        for case in options.cases:
            primary = wait_until(lambda: find_primary(servers), "a primary")
            with report_duration(f"preparation for {case}"):
                reset_database(primary, case, options)
            with run_traffic(primary, options, output_directory / case):
                if case != "ddl":
                    run_case(servers, primary, case, options)
                    continue
                for statement in DDL_STATEMENTS:
                    with report_duration(statement):
                        primary.execute(statement)


if __name__ == "__main__":
    run_program(main)
