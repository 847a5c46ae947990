"""The work that runs beside the orders. Each function ends by its deadline."""

import contextlib
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import psycopg

from bench.side_loads import REPORT_QUERY
from harness.checker import Violation
from harness.clock import read_clock
from harness.cluster import Cluster
from harness.report import Figures
from harness.server import Row, Server
from harness.system import CommandError, run_command

IMPORT_SESSION_COUNT = 8
IMPORT_BATCH_ROW_COUNT = 1000
IMPORT_COLUMNS = [f"key{index}" for index in range(8)]
IMPORT_SCHEMA = (
    f"CREATE TABLE imports ({', '.join(f'{name} uuid NOT NULL' for name in IMPORT_COLUMNS)});"
    + "".join(f"CREATE INDEX ON imports ({name});" for name in IMPORT_COLUMNS))
IMPORT_STATEMENT = (
    f"INSERT INTO imports SELECT {', '.join(['gen_random_uuid()'] * len(IMPORT_COLUMNS))} "
    f"FROM generate_series(1, {IMPORT_BATCH_ROW_COUNT})")


def format_timeout_option(deadline: float) -> str:
    return f"-c statement_timeout={max(1, round((deadline - read_clock()) * 1000))}"


def execute_until(server: Server, statement: str, deadline: float) -> list[Row] | None:
    """Returns None if the statement was canceled at `deadline`."""
    with (server.connect(options=format_timeout_option(deadline)) as connection,
          contextlib.suppress(psycopg.errors.QueryCanceled)):
        cursor = connection.execute(statement)
        return cursor.fetchall() if cursor.description else []
    return None


def fetch_parcel_count(server: Server) -> int:
    return int(server.fetch_value("SELECT max(parcel_id) FROM parcels"))


def copy_table(cluster: Cluster, deadline: float) -> Figures:
    """Copies parcels from a standby again and again, as a new consumer's initial copy does."""
    server = (cluster.get_standbys() or cluster.nodes)[0]
    expected, copy_count = f"COPY {fetch_parcel_count(server)}\n", 0
    while read_clock() < deadline:
        result = run_command("psql", server.dsn, "-X", "--command=\\copy parcels to /dev/null",
                             env={**os.environ, "PGOPTIONS": format_timeout_option(deadline)},
                             check=False)
        if "statement timeout" in result.stderr:
            break
        if result.returncode != 0:
            raise CommandError(f"the copy of parcels failed: {result.stderr}")
        if result.stdout != expected:
            raise Violation(f"the copy of parcels printed {result.stdout!r}, expected {expected!r}")
        copy_count += 1
    return {"finished copies": copy_count}


def import_batches(cluster: Cluster, deadline: float) -> Figures:
    primary, start_time = cluster.make_primary_endpoint(), read_clock()

    def insert_batches(_: int) -> int:
        row_count = 0
        with primary.connect() as connection:
            while read_clock() < deadline:
                row_count += connection.execute(IMPORT_STATEMENT).rowcount
        return row_count

    with ThreadPoolExecutor(IMPORT_SESSION_COUNT) as executor:
        row_count = sum(executor.map(insert_batches, range(IMPORT_SESSION_COUNT)))
    return {"imported rows": row_count, "imported rows/s": row_count / (read_clock() - start_time)}


def run_reports(cluster: Cluster, deadline: float) -> Figures:
    primary = cluster.make_primary_endpoint()
    parcel_count, report_count = fetch_parcel_count(primary), 0
    while read_clock() < deadline and (rows := execute_until(primary, REPORT_QUERY, deadline)):
        [(label_count, revenue, reserved_value)] = rows
        if (label_count, revenue) != (parcel_count, reserved_value):
            raise Violation(f"the report found {label_count} labels and a revenue of {revenue}, "
                            f"expected {parcel_count} and {reserved_value}")
        report_count += 1
    return {"finished reports": report_count}


def build_index(cluster: Cluster, deadline: float) -> Figures:
    primary, start_time = cluster.make_primary_endpoint(), read_clock()
    rows = execute_until(primary, "CREATE INDEX CONCURRENTLY labels ON parcels (label)", deadline)
    seconds = read_clock() - start_time
    primary.execute("DROP INDEX CONCURRENTLY IF EXISTS labels")
    return {"finished index builds": int(rows is not None), "index build, s": seconds}


def switch_primary(cluster: Cluster, _deadline: float) -> Figures:
    successor, start_time = cluster.get_standbys()[0], read_clock()
    cluster.switch_primary(successor)
    return {"switchover, s": read_clock() - start_time}


# By phase.
SIDE_LOADS: dict[str, Callable[[Cluster, float], Figures]] = {
    "copy": copy_table, "import": import_batches, "reports": run_reports, "index": build_index,
    "switchover": switch_primary}
