"""Runs memory-intensive clients beside order traffic, and checks each node's peak resident memory.

The limit is 1.5 times memory_budget plus 128 KiB per session. Each scenario has a new cluster.
"""

import contextlib
import itertools
import multiprocessing
import os
import re
import select
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import psycopg

from bench import stalled_consumers
from harness.checker import Violation
from harness.cluster import Cluster, start_walshift
from harness.program import add_count_option, create_parser, print_progress, run_program
from harness.server import Connection, Server

MIB = 1 << 20
SESSION_ALLOWANCE = 128 << 10
ORDER_SESSION_COUNT = 2

Scenario = Callable[[Cluster, int], None]
scenarios: dict[str, tuple[Scenario, int]] = {}


def add_scenario(session_count: int) -> Callable[[Scenario], Scenario]:
    """Registers run_NAME(cluster, session_count) as the scenario NAME."""
    def register_function(function: Scenario) -> Scenario:
        scenarios[function.__name__.removeprefix("run_")] = function, session_count
        return function

    return register_function


def run_sessions(cluster: Cluster, session_count: int,
                 run_session: Callable[[Connection, int], object]) -> None:
    """Calls run_session(connection, index) concurrently. All sessions stay open until the end."""
    primary = cluster.get_primary()
    barrier = threading.Barrier(session_count)

    def start_session(connection: Connection, index: int) -> None:
        barrier.wait()
        run_session(connection, index)

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(session_count) as executor:
        connections = [stack.enter_context(contextlib.closing(primary.connect()))
                       for _ in range(session_count)]
        list(executor.map(start_session, connections, range(session_count)))


def create_scans_table(cluster: Cluster) -> None:
    cluster.get_primary().execute(
        "CREATE TABLE scans (parcel_id int, depot_id int, state text, note text, weight int)")


def format_insert(row_count: int) -> str:
    """The differing E strings prevent a row template, so the statement has a large plan."""
    return "INSERT INTO scans VALUES " + ",".join(
        f"({index}, 7, 'sorted', E'belt {index}', 250)" for index in range(row_count))


def prepare_wide_queries(cluster: Cluster, session_count: int, are_shared: bool) -> None:
    names = [f"shipment_property_{index}" for index in range(80)]
    cluster.get_primary().execute(
        f"CREATE TABLE shipments (id int PRIMARY KEY, {' text, '.join(names)} text)")
    columns = ", ".join(f"shipments.{name} AS selected_{name}" for name in names)

    def run_queries(connection: Connection, index: int) -> None:
        for limit in range(50):
            connection.execute(f"SELECT {columns} FROM shipments WHERE id = %s LIMIT {limit} "
                               f"OFFSET {0 if are_shared else index}", [1], prepare=True)

    run_sessions(cluster, session_count, run_queries)


@add_scenario(session_count=800)
def run_shared_statements(cluster: Cluster, session_count: int) -> None:
    prepare_wide_queries(cluster, session_count, are_shared=True)


@add_scenario(session_count=400)
def run_distinct_statements(cluster: Cluster, session_count: int) -> None:
    prepare_wide_queries(cluster, session_count, are_shared=False)


@add_scenario(session_count=1)
def run_prepared_inserts(cluster: Cluster, session_count: int) -> None:
    def prepare_inserts(connection: Connection, _: int) -> None:
        for index in range(3000):
            connection.execute(f"PREPARE insert{index} AS {format_insert(100 + index // 10)}")
        connection.execute("EXECUTE insert0; EXECUTE insert2999")

    create_scans_table(cluster)
    run_sessions(cluster, session_count, prepare_inserts)


@add_scenario(session_count=300)
def run_concurrent_inserts(cluster: Cluster, session_count: int) -> None:
    create_scans_table(cluster)
    statement = f"BEGIN; {format_insert(2000)}; ROLLBACK"
    run_sessions(cluster, session_count, lambda connection, _: connection.execute(statement))


@add_scenario(session_count=300)
def run_blocked_inserts(cluster: Cluster, session_count: int) -> None:
    create_scans_table(cluster)
    statement = format_insert(2000)
    with cluster.get_primary().connect(autocommit=False) as blocker:
        def run_insert(connection: Connection, index: int) -> None:
            if index == 0:
                blocker.execute("SELECT pg_sleep(3)")
                blocker.execute(statement)
                blocker.commit()
            connection.execute(statement)

        blocker.execute("LOCK scans")
        run_sessions(cluster, session_count, run_insert)


@add_scenario(session_count=800)
def run_open_transactions(cluster: Cluster, session_count: int) -> None:
    def write_rows(connection: Connection, _: int) -> None:
        connection.execute("BEGIN")
        connection.execute("INSERT INTO scans (parcel_id, note) "
                           "SELECT i, repeat('x', 500) FROM generate_series(1, 1500) AS i")
        connection.execute("SELECT count(DISTINCT i) FROM generate_series(1, 5000) AS i")

    create_scans_table(cluster)
    run_sessions(cluster, session_count, write_rows)


@add_scenario(session_count=100)
def run_large_parameters(cluster: Cluster, session_count: int) -> None:
    document = b"x" * 8 * MIB
    run_sessions(cluster, session_count, lambda connection, _: connection.execute(
        "SELECT length(%b), pg_sleep(0.05)", [document]))


@add_scenario(session_count=100)
def run_large_rows(cluster: Cluster, session_count: int) -> None:
    document = os.urandom(4 * MIB)

    def write_and_read(connection: Connection, index: int) -> None:
        connection.execute("INSERT INTO documents VALUES (%s, %b)", [index, document])
        connection.execute("BEGIN")
        connection.execute("SELECT body FROM documents WHERE id = %s", [index])
        # A client that reads late.
        connection.pgconn.send_query(b"SELECT body FROM documents WHERE id = %d" % index)
        time.sleep(3)
        while connection.pgconn.is_busy():
            select.select([connection], [], [])
            connection.pgconn.consume_input()

    cluster.get_primary().execute("CREATE TABLE documents (id int PRIMARY KEY, body bytea)")
    run_sessions(cluster, session_count, write_and_read)


@add_scenario(session_count=100)
def run_concurrent_casts(cluster: Cluster, session_count: int) -> None:
    query = "SELECT jsonb_array_length(('[' || repeat('1,', 500000) || '1]')::jsonb)"
    run_sessions(cluster, session_count, lambda connection, _: connection.execute(query))


@add_scenario(session_count=800)
def run_idle_buffers(cluster: Cluster, session_count: int) -> None:
    def fill_buffers(connection: Connection, _: int) -> None:
        connection.execute("SELECT %b", [b"x" * 250_000])
        connection.execute("SELECT 1" + " + 1" * 400)

    run_sessions(cluster, session_count, fill_buffers)


@add_scenario(session_count=1)
def run_large_values(cluster: Cluster, _: int) -> None:
    array = "('[' || repeat('1,', 15000000) || '1]')"
    for query in [f"SELECT jsonb_array_length({array}::jsonb)",
                  f"SELECT count(*) FROM json_array_elements({array}::json)",
                  f"SELECT {array}::jsonb - 0 IS NULL",
                  "SELECT split_part(repeat(',', 50000000), ',', -1)",
                  "SELECT cardinality(('{' || repeat('1,', 30000000) || '1}')::int[])",
                  "SELECT count(*) FROM regexp_split_to_table(repeat('a', 6000000), '')"]:
        with contextlib.suppress(psycopg.errors.OutOfMemory):
            cluster.get_primary().execute(query)


def create_documents(connection: Connection, row_count: int, row_size: int,
                     rows_per_commit: int) -> None:
    connection.execute("CREATE TABLE documents (id int PRIMARY KEY, step int, body text)")
    for first_id in range(0, row_count, rows_per_commit):
        connection.execute(
            f"INSERT INTO documents SELECT id, 0, repeat(md5(id::text), {row_size // 32}) "
            f"FROM generate_series({first_id}, {first_id + rows_per_commit - 1}) AS id")


def replay_small_updates(cluster: Cluster, step_count: int, rewrites_rows: bool) -> None:
    """A standby catches up on small updates of 6,000 rows of 100 kB."""
    standby = cluster.get_cascading_standby()
    with cluster.get_primary().connect() as connection:
        create_documents(connection, 6000, 100_000, rows_per_commit=10)
        cluster.wait_for_replay()
        standby.stop()
        if rewrites_rows:
            connection.execute("UPDATE documents SET body = body || 'x'")
        for step, first_id in itertools.product(range(step_count), range(0, 6000, 10)):
            connection.execute(f"UPDATE documents SET step = {step + 1} "
                               f"WHERE id BETWEEN {first_id} AND {first_id + 9}")
    standby.start()


@add_scenario(session_count=1)
def run_wide_row_replay(cluster: Cluster, _: int) -> None:
    replay_small_updates(cluster, step_count=9, rewrites_rows=False)


@add_scenario(session_count=1)
def run_overlay_replay(cluster: Cluster, _: int) -> None:
    replay_small_updates(cluster, step_count=1, rewrites_rows=True)


@add_scenario(session_count=1)
def run_wide_row_updates(cluster: Cluster, _: int) -> None:
    with cluster.get_primary().connect() as connection:
        create_documents(connection, 320, 2 * MIB, rows_per_commit=1)
        for step in range(9):
            connection.execute(f"UPDATE documents SET step = {step + 1}")


@add_scenario(session_count=2)
def run_key_updates(cluster: Cluster, _: int) -> None:
    primary = cluster.get_primary()
    with primary.connect() as writer, primary.connect() as reader:
        writer.execute("CREATE TABLE parcels (id uuid, depot_id int, PRIMARY KEY (id, depot_id))")
        writer.execute("INSERT INTO parcels SELECT gen_random_uuid(), 0 "
                       "FROM generate_series(1, 2000)")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM parcels")
        for _ in range(1000):
            writer.execute("UPDATE parcels SET depot_id = depot_id + 1")


def stall_consumers(cluster: Cluster, session_count: int,
                    consumer_type: type[stalled_consumers.Consumer]) -> None:
    """Only the last consumer reads at first, and then the first one too."""
    primary = cluster.get_primary()
    stalled_consumers.create_documents_table(primary)
    options = {"format-version": "2", "add-tables": "*.documents", "include-transaction": "off"}
    with stalled_consumers.open_consumers(primary, consumer_type, session_count, "wal2json",
                                          options) as consumers:
        stalled_consumers.insert_documents(primary, 30, 4 * MIB)
        stalled_consumers.insert_end_marker(primary)
        for consumer in consumers:
            consumer.request_changes()
        if len({stalled_consumers.read_to_end_marker(consumers[index]) for index in (-1, 0)}) != 1:
            raise Violation("a consumer that had stalled received other changes")


@add_scenario(session_count=100)
def run_stalled_streams(cluster: Cluster, session_count: int) -> None:
    stall_consumers(cluster, session_count, stalled_consumers.StreamConsumer)


@add_scenario(session_count=100)
def run_stalled_decoding_functions(cluster: Cluster, session_count: int) -> None:
    stall_consumers(cluster, session_count, stalled_consumers.FunctionConsumer)


def commit_orders(dsn: str, is_stopping: threading.Event) -> list[float]:
    durations = []
    with psycopg.connect(dsn, autocommit=True) as connection:
        while not is_stopping.wait(0.005):
            start_time = time.monotonic()
            connection.execute("INSERT INTO memory_orders DEFAULT VALUES")
            durations.append(time.monotonic() - start_time)
    return durations


@contextlib.contextmanager
def run_orders(primary: Server) -> Iterator[list[float]]:
    """Commits orders until the block ends. Then the list has their durations in seconds."""
    durations: list[float] = []
    primary.execute("CREATE TABLE memory_orders (id bigserial PRIMARY KEY)")
    # Threads would wait for the interpreter's lock behind those of the scenario.
    with multiprocessing.Manager() as manager, ProcessPoolExecutor(ORDER_SESSION_COUNT) as executor:
        is_stopping = manager.Event()
        futures = [executor.submit(commit_orders, primary.dsn, is_stopping)
                   for _ in range(ORDER_SESSION_COUNT)]
        try:
            yield durations
        finally:
            is_stopping.set()
        for future in futures:
            durations += future.result()


def read_peak_memory(pid: int) -> int:
    [size_kib] = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(size_kib) << 10


def measure_scenario(name: str, binary: Path, budget_mib: int, order_timeout: int) -> bool:
    """Prints the scenario's figures, and returns whether they are within the limits."""
    function, session_count = scenarios[name]
    limit = 1.5 * budget_mib * MIB + (session_count + ORDER_SESSION_COUNT) * SESSION_ALLOWANCE
    failures = []
    with start_walshift(binary, {"memory_budget": f"{budget_mib}MB"}) as cluster:
        with run_orders(cluster.get_primary()) as durations:
            try:
                function(cluster, session_count)
            except psycopg.Error as error:
                failures.append(f"error {error.sqlstate}: {error}")
            cluster.wait_for_replay()
        peaks = [read_peak_memory(pid) for pid in cluster.get_pids()]
    longest_duration = max(durations, default=float("inf"))
    if max(peaks) > limit:
        failures.append("memory exceeds the limit")
    if longest_duration > order_timeout:
        failures.append("orders stalled")
    print_progress(f"{name}: peaks of {', '.join(str(peak // MIB) for peak in peaks)} MiB "
                   f"(limit {limit / MIB:.0f}); {len(durations)} orders, the slowest in "
                   f"{longest_duration * 1000:.0f} ms; {'; '.join(failures) or 'ok'}")
    return not failures


def main() -> None:
    parser = create_parser("bench.memory", __doc__)
    add_count_option(parser, "--budget", 256, "each node's memory_budget in MiB")
    add_count_option(parser, "--order-timeout", 5, "seconds that an order may take")
    parser.add_argument("--scenarios", nargs="+", choices=scenarios, default=list(scenarios),
                        metavar="NAME", help="the scenarios to run")
    options = parser.parse_args()
    failed_names = [name for name in options.scenarios if not measure_scenario(
        name, options.binary, options.budget, options.order_timeout)]
    if failed_names:
        raise Violation(f"scenarios missed a limit: {', '.join(failed_names)}")


if __name__ == "__main__":
    run_program(main)
