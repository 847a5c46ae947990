"""The measurements of bench.interfaces. Each generator yields the same labels on every server."""

import argparse
import contextlib
import hashlib
import io
import itertools
import random
import re
import time
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import psycopg2  # type: ignore[import]

from harness.checker import Violation
from harness.consumer import PLUGIN_OPTIONS
from harness.server import BaseCluster, Connection, format_lsn
from harness.system import run_command, wait_until
from harness.workload import PGBENCH_THREAD_COUNT

PIPELINE_LENGTH = 20
SMALL_ROW_COUNT = 10
KEY = "\\set key 1 + permute(random_exponential(0, :key_count - 1, 10), :key_count, 1)\n"
POINT_READ = KEY + "SELECT * FROM parcels WHERE parcel_id = :key;\n"
# The division aborts pgbench.
CHECKED_POINT_READ = POINT_READ.removesuffix(";\n") + """ \\gset
\\if :parcel_id <> :key OR :depot_id <> :key % 400
\\set wrong_row 1 / 0
\\endif
"""
UPDATE = KEY + "UPDATE parcels SET scan_count = scan_count + 1 WHERE parcel_id = :key;\n"
UPDATE_CHECK = "SELECT sum(parcel_id * scan_count) FROM parcels"
RANGE_SCAN = ("SELECT parcel_id, depot_id, label FROM parcels "
              "WHERE parcel_id >= {key} AND parcel_id < {key} + {row_count} ORDER BY parcel_id;")
QUERIES = {
    "count": "SELECT count(*) FROM parcels",
    "filter and group": """SELECT depot_id, count(*) FROM parcels WHERE label < 'c'
        GROUP BY 1 ORDER BY 1""",
    "numeric arithmetic": """SELECT sum(unit_price * (sku % 7)), avg(round(unit_price * 1.19, 2))
        FROM inventory WHERE unit_price <> 5.25""",
    "sort with LIMIT": "SELECT parcel_id FROM parcels ORDER BY label LIMIT 10",
    "sort": "SELECT sku, unit_price FROM inventory ORDER BY description",
    "hash join": """SELECT count(*), sum(b.sku) FROM inventory AS a
        JOIN inventory AS b USING (description)""",
    "secondary index range": """SELECT count(*), max(description) FROM inventory
        WHERE unit_price BETWEEN 40 AND 42""",
    "index join": """SELECT count(*), max(description) FROM parcels JOIN inventory
        ON sku = parcel_id * 37 WHERE parcel_id <= 1000""",
    "join on a key": """SELECT count(*), sum(unit_price) FROM parcels JOIN inventory
        ON sku = parcel_id * 7 % 100000""",
}
CREATE_EVENTS = """DROP TABLE IF EXISTS events; CREATE TABLE events (
    id bigint PRIMARY KEY, depot_id integer, price numeric(10, 2), note text,
    created timestamptz)"""
INSERT_EVENTS = """INSERT INTO events SELECT i, i % 400, i % 9000 / 100.0, repeat(md5(i::text), 3),
    to_timestamp(1700000000 + i) FROM generate_series(1, {row_count}) AS i"""
EVENTS_CHECK = "SELECT count(*), sum(price), max(note), max(created) FROM events"


class Result(NamedTuple):
    label: str
    operation_count: int
    wall_seconds: float
    cpu_seconds: float
    # A summary of the answers, which must be equal on both servers.
    answer: object


def run_pgbench(dsn: str, script: str, protocol: str, session_count: int, script_count: int,
                key_count: int) -> float:
    """Runs `script` `script_count` times per session. Returns the seconds without connecting."""
    output = run_command(
        "pgbench", dsn, "--no-vacuum", "--file=-", "--random-seed=1", f"--protocol={protocol}",
        f"--client={session_count}", f"--jobs={PGBENCH_THREAD_COUNT}",
        f"--transactions={script_count}", f"--define=key_count={key_count}", input=script).stdout
    [rate] = re.findall(r"^tps = ([\d.]+)", output, re.M)
    return session_count * script_count / float(rate)


class Subject:
    """A loaded cluster, with a session on its primary."""

    def __init__(self, cluster: BaseCluster, connection: Connection, output_directory: Path,
                 options: argparse.Namespace) -> None:
        self.cluster = cluster
        self.connection = connection
        self.output_directory = output_directory
        self.options = options
        self.dsn = cluster.get_primary().dsn

    def fetch_rows(self, query: str, *parameters: object) -> object:
        return self.connection.execute(query, parameters or None).fetchall()

    def wait_until_idle(self) -> None:
        def is_idle() -> bool:
            cpu_seconds = self.cluster.measure_cpu_seconds()
            time.sleep(0.2)
            return self.cluster.measure_cpu_seconds() - cpu_seconds < 0.05

        self.cluster.wait_for_replay()
        wait_until(is_idle, "the background work of earlier writes to end")

    def measure_call(self, label: str, operation_count: int, function: Callable[[], object],
                     is_write: bool = False) -> Result:
        """The CPU time of a write includes its replay on the standbys."""
        start_cpu_seconds, start_time = self.cluster.measure_cpu_seconds(), time.monotonic()
        answer = function()
        wall_seconds = time.monotonic() - start_time
        if is_write:
            self.cluster.wait_for_replay()
        return Result(label, operation_count, wall_seconds,
                      self.cluster.measure_cpu_seconds() - start_cpu_seconds, answer)

    def measure_script(self, label: str, script: str, mode: str, session_count: int,
                       statement_count: int, check_query: str | None = None) -> Result:
        """Subtracts the CPU time of a run that only connects and runs `script` once per session."""
        protocol, batch_size = mode, session_count
        if mode == "pipelined":
            protocol, batch_size = "prepared", session_count * PIPELINE_LENGTH
            script = "\\startpipeline\n" + script * PIPELINE_LENGTH + "\\endpipeline\n"
        script_count = max(1, statement_count // batch_size)
        durations: list[float] = []

        def measure_run(count: int) -> float:
            return self.measure_call(label, count, lambda: durations.append(run_pgbench(
                self.dsn, script, protocol, session_count, count, self.options.parcels)),
                is_write=True).cpu_seconds

        startup_cpu_seconds, cpu_seconds = measure_run(1), measure_run(script_count + 1)
        return Result(f"{label}, {mode}, sessions={session_count}", script_count * batch_size,
                      durations[-1] * script_count / (script_count + 1),
                      cpu_seconds - startup_cpu_seconds,
                      check_query and self.fetch_rows(check_query))


def measure_point_reads(subject: Subject) -> Iterator[Result]:
    for session_count, mode in itertools.product(
            (1, 64), ("simple", "extended", "prepared", "pipelined")):
        # pgbench cannot read a result inside a pipeline.
        script = POINT_READ if mode == "pipelined" else CHECKED_POINT_READ
        yield subject.measure_script("point read", script, mode, session_count,
                                     subject.options.statements)


def measure_updates(subject: Subject) -> Iterator[Result]:
    for session_count, mode in itertools.product((1, 64), ("simple", "extended", "prepared")):
        # A single session waits for the disk at each statement.
        statement_count = subject.options.statements // (20 if session_count == 1 else 2)
        yield subject.measure_script("update", UPDATE, mode, session_count, statement_count,
                                     UPDATE_CHECK)
    # A pipeline is one transaction, so concurrent ones would deadlock.
    yield subject.measure_script("update", UPDATE, "pipelined", 1, subject.options.statements // 2,
                                 UPDATE_CHECK)


def measure_scans(subject: Subject) -> Iterator[Result]:
    for session_count, (row_count, divisor) in itertools.product(
            (1, 64), ((SMALL_ROW_COUNT, 1), (5000, 100))):
        yield subject.measure_script(
            f"range of {row_count} rows", KEY + RANGE_SCAN.format(key=":key", row_count=row_count),
            "prepared", session_count, subject.options.statements // divisor,
            RANGE_SCAN.format(key=7, row_count=row_count))


def measure_queries(subject: Subject) -> Iterator[Result]:
    for name, query in QUERIES.items():
        yield subject.measure_script(name, query, "simple", 1, subject.options.statements // 2000,
                                     query)


def measure_copy(subject: Subject) -> Iterator[Result]:
    def copy_out() -> int:
        for _ in range(call_count):
            data.seek(0)
            output_cursor.copy_expert(f"COPY events TO STDOUT (FORMAT {copy_format})", data)
        return zlib.crc32(data.getbuffer())

    def copy_in() -> None:
        for call_index in range(call_count):
            # Only the last call commits, because all calls have the same keys.
            with (subject.connection.transaction(force_rollback=call_index + 1 < call_count),
                  cursor.copy(f"COPY events FROM STDIN (FORMAT {copy_format})") as copy):
                copy.write(data.getvalue())

    cursor = subject.connection.cursor()
    sizes = (SMALL_ROW_COUNT, subject.options.statements // 10), (subject.options.rows, 1)
    for row_count, call_count in sizes:
        cursor.execute(CREATE_EVENTS).execute(INSERT_EVENTS.format(row_count=row_count))
        subject.cluster.wait_for_replay()
        for copy_format in "text", "csv", "binary":
            data = io.BytesIO()
            suffix = f"{row_count} rows, {copy_format}, per row"
            # psycopg 3 handles each received row in Python, and would be slower than the servers.
            with contextlib.closing(psycopg2.connect(subject.dsn)) as output_connection:
                output_connection.autocommit = True
                output_cursor = output_connection.cursor()
                yield subject.measure_call(f"COPY out {suffix}", row_count * call_count, copy_out)
            cursor.execute(CREATE_EVENTS)
            result = subject.measure_call(f"COPY in {suffix}", row_count * call_count, copy_in,
                                          is_write=True)
            yield result._replace(answer=subject.fetch_rows(EVENTS_CHECK))


def measure_unordered_copy(subject: Subject) -> Iterator[Result]:
    def copy_in() -> None:
        with cursor.copy("COPY events FROM STDIN") as copy:
            copy.write(data)

    cursor = subject.connection.cursor()
    row_count = subject.options.rows
    lines = [f"{key}\t{key % 400}\t{key % 9000 / 100:.2f}\t"
             f"{hashlib.md5(b'%d' % key).hexdigest() * 3}\t2023-11-14 22:13:{key % 60:02}+00\n"
             for key in range(row_count)]
    shuffled_lines = random.Random(1).sample(lines, row_count)
    for name, case_lines, schema in (
            ("random keys", shuffled_lines, CREATE_EVENTS),
            ("secondary index", lines, CREATE_EVENTS + "; CREATE INDEX ON events (price)"),
            ("no primary key", lines, CREATE_EVENTS.replace(" PRIMARY KEY", ""))):
        data = "".join(case_lines).encode()
        cursor.execute(schema)
        subject.wait_until_idle()
        result = subject.measure_call(f"COPY in {row_count} rows, {name}, per row", row_count,
                                      copy_in, is_write=True)
        subject.wait_until_idle()
        yield result._replace(answer=subject.fetch_rows(EVENTS_CHECK))


def measure_plugin(subject: Subject, plugin: str, suffix: str, row_count: int) -> Iterator[Result]:
    """Decodes the `row_count` inserted rows of the slot named `plugin`, then drops the slot."""
    def check_output(data: bytes) -> None:
        if (count := len(re.findall(rb"([0-9a-f]{32})\1\1", data))) != row_count:
            raise Violation(f"{plugin} delivered {count} rows, expected {row_count}")

    options = PLUGIN_OPTIONS.get(plugin, [])
    cursor = subject.connection.cursor(binary=True)
    arguments = "".join(f", '{part}'" for option in options for part in option.split("="))
    query = f"SELECT data FROM pg_logical_slot_peek_binary_changes(%s, NULL, NULL{arguments})"
    result = subject.measure_call(f"{plugin} SQL function, {suffix}", row_count,
                                  lambda: cursor.execute(query, [plugin]))
    check_output(b"\n".join(data for (data,) in cursor))
    yield result._replace(answer=None)

    path = subject.output_directory / "stream"
    end_lsn = format_lsn(subject.cluster.get_wal_lsn())
    result = subject.measure_call(f"{plugin} stream, {suffix}", row_count, lambda: run_command(
        "pg_recvlogical", f"--dbname={subject.dsn}", f"--slot={plugin}", "--start", "--no-loop",
        "--fsync-interval=0", f"--endpos={end_lsn}", f"--file={path}",
        *(f"--option={option}" for option in options)))
    check_output(path.read_bytes())
    path.unlink()
    with subject.cluster.get_primary().connect(replication="database") as connection:
        connection.execute(f"DROP_REPLICATION_SLOT {plugin} WAIT")
    yield result._replace(answer=None)


def measure_decoding(subject: Subject) -> Iterator[Result]:
    session_count = 50
    script_count = subject.options.statements // session_count
    for transaction_size in 1, subject.options.rows:
        subject.connection.execute(CREATE_EVENTS)
        for plugin in subject.options.plugins:
            subject.fetch_rows("SELECT pg_create_logical_replication_slot(%s, %s)", plugin, plugin)
        if transaction_size == 1:
            row_count = session_count * script_count
            run_pgbench(subject.dsn, "\\set key random(1, :key_count)\nINSERT INTO events "
                        "VALUES (:key, 1, 12.50, repeat(md5(now()::text), 3), now())",
                        "prepared", session_count, script_count, key_count=2**62)
        else:
            row_count = transaction_size
            subject.connection.execute(INSERT_EVENTS.format(row_count=row_count))
        subject.wait_until_idle()
        for plugin in subject.options.plugins:
            yield from measure_plugin(subject, plugin,
                                      f"{transaction_size}-row commits, per row", row_count)


GROUPS: dict[str, Callable[[Subject], Iterator[Result]]] = {
    "reads": measure_point_reads, "updates": measure_updates, "scans": measure_scans,
    "queries": measure_queries, "copy": measure_copy, "unordered-copy": measure_unordered_copy,
    "decoding": measure_decoding}
