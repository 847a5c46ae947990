"""The work that runs beside the orders. Each function ends by its deadline."""

import contextlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import psycopg

from bench.drill.faults import sleep_until
from bench.peak_day.consumers import start_consumer, wait_for_consumer
from bench.side_loads import REPORT_QUERY
from harness.checker import Violation
from harness.clock import read_clock
from harness.cluster import Cluster
from harness.consumer import drop_slot
from harness.report import Figures
from harness.server import Row, Server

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


def backfill_table(cluster: Cluster, deadline: float) -> Figures:
    """Attaches a new consumer of parcels to a standby."""
    primary, name = cluster.make_primary_endpoint(), "backfill"
    with primary.connect(options="-c logical_slot_backfill=on") as connection:
        connection.execute("CREATE PUBLICATION parcels FOR TABLE parcels")
        connection.execute("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [name])
    with start_consumer(cluster, (cluster.get_standbys() or cluster.nodes)[0], name,
                        f"--backfill-seconds={max(0.1, deadline - read_clock())}") as process:
        sleep_until(deadline)
        [row_count] = wait_for_consumer(process)
    state = primary.fetch_value("SELECT backfill_state FROM walshift_slots "
                                f"WHERE slot_name = '{name}'")
    if state == "done" and row_count != (parcel_count := fetch_parcel_count(primary)):
        raise Violation(f"the backfill ended after {row_count} of {parcel_count} parcels")
    drop_slot(primary, name)
    primary.execute("DROP PUBLICATION parcels")
    return {"backfilled rows": row_count}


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
    # Whole labels would double the size of the data.
    rows = execute_until(primary, "CREATE INDEX CONCURRENTLY labels ON parcels (left(label, 16))",
                         deadline)
    seconds = read_clock() - start_time
    primary.execute("DROP INDEX CONCURRENTLY IF EXISTS labels")
    return {"finished index builds": int(rows is not None), "index build, s": seconds}


def switch_primary(cluster: Cluster, _deadline: float) -> Figures:
    successor, start_time = cluster.get_standbys()[0], read_clock()
    cluster.switch_primary(successor)
    return {"switchover, s": read_clock() - start_time}


# By phase.
SIDE_LOADS: dict[str, Callable[[Cluster, float], Figures]] = {
    "backfill": backfill_table, "import": import_batches, "reports": run_reports,
    "index": build_index, "switchover": switch_primary}
