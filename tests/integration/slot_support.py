"""Helpers for the tests of replication slots."""

import collections
import contextlib
import os
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import psycopg2
import pytest
from psycopg2.extras import LogicalReplicationConnection

from harness.system import wait_until

USE_FULL_COUNTS = "WALSHIFT_FULL_COUNTS" in os.environ
ZONES = "a", "a", "b", "c"
SUCCESS = "00000"
CREATE_TABLE = "CREATE TABLE items (id int PRIMARY KEY)"
CREATE_SLOT = "SELECT lsn FROM pg_create_logical_replication_slot(%s, 'test_decoding')"
DROP_SLOT = "SELECT pg_drop_replication_slot(%s)"
PEEK_CHANGES = "SELECT data FROM pg_logical_slot_peek_changes(%s, NULL, NULL, 'include-xids', '0')"

both_scopes = pytest.mark.parametrize("scope", ["cluster", "local"])


def connect_with_scope(node, scope):
    return node.connect(options=f"-c logical_slot_scope={scope}")


def create_slot(node, name, scope="cluster"):
    with connect_with_scope(node, scope) as connection:
        connection.execute(CREATE_SLOT, [name])


def insert_items(node, *ids):
    for item_id in ids:
        node.execute("INSERT INTO items VALUES (%s)", [item_id])


def parse_item_ids(rows):
    return [int(line.rpartition(":")[2]) for (line,) in rows
            if line.startswith("table public.items")]


def peek_item_ids(node, name):
    return parse_item_ids(node.execute(PEEK_CHANGES, [name]))


def capture_sql_state(target, statement, parameters=None):
    """Runs `statement` on a node or connection, and returns the SQLSTATE."""
    try:
        target.execute(statement, parameters)
    except psycopg.Error as error:
        return error.sqlstate
    return SUCCESS


def collect_notices(connection):
    """Returns a list that receives the message of each later notice."""
    messages = []
    connection.add_notice_handler(lambda notice: messages.append(notice.message_primary))
    return messages


def list_slots(node):
    return {name for (name,) in node.execute("SELECT slot_name FROM pg_replication_slots")}


def get_slot_column(node, name, column):
    return node.fetch_value(f"SELECT {column} FROM pg_replication_slots WHERE slot_name = %s",
                            [name])


@contextlib.contextmanager
def open_cursor(node, **options):
    connection = psycopg2.connect(node.dsn, connection_factory=LogicalReplicationConnection,
                                  **options)
    with contextlib.closing(connection):
        yield connection.cursor()


@contextlib.contextmanager
def open_stream(node, start_lsn=0, **options):
    with open_cursor(node, **options) as cursor:
        wait_until(lambda: not get_slot_column(node, "orders", "active"), "the slot's release")
        cursor.start_replication("orders", start_lsn=start_lsn, decode=True)
        yield cursor


def drop_all_slots(cluster):
    for node in cluster.get_running_nodes():
        cluster.wait_for_replay([node])
        node.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
    cluster.wait_for_wal_level("replica")


def check_lean_mode_and_wal_removal(cluster):
    """Checks that no slot keeps rich mode on or retains WAL on any node."""
    cluster.wait_for_wal_level("replica")
    segments = {node: min((node.directory / "wal").glob("0*")) for node in cluster.nodes}
    cluster.get_primary().execute("CREATE TABLE filler (body text); INSERT INTO filler"
                                  " VALUES (repeat('x', 17000000))")

    def is_segment_removed(node):
        node.execute("CHECKPOINT")
        return not segments[node].exists()

    for node in cluster.nodes:
        wait_until(lambda: is_segment_removed(node), f"WAL removal on {node.name}")


@contextlib.contextmanager
def hold_injection_point(node, name):
    """Yields a function that waits until the point was reached `hit_count` times."""
    def wait_for_hits(hit_count=1):
        wait_until(lambda: node.fetch_value("SELECT injection_points_hit_count(%s)", [name])
                   >= hit_count, f"{hit_count} hits of {name}")

    node.execute("SELECT injection_points_attach(%s, 'hold')", [name])
    try:
        yield wait_for_hits
    finally:
        if node.pid is not None:
            node.execute("SELECT injection_points_detach(%s)", [name])


class WriterThreads:
    """Runs a subclass's `_run_writer(index)` in each thread, which ends at `_is_stopping`."""

    WRITER_COUNT = 3

    def __init__(self):
        self._is_stopping = threading.Event()
        self._executor = ThreadPoolExecutor(self.WRITER_COUNT)

    def __enter__(self):
        self._futures = [self._executor.submit(self._run_writer, writer)
                         for writer in range(self.WRITER_COUNT)]
        return self

    def __exit__(self, *exception):
        self._is_stopping.set()
        self._executor.shutdown()
        for future in self._futures:
            future.result()


class Writers(WriterThreads):
    """Commits numbered two-row transactions in the background, across failovers."""

    def __init__(self, cluster):
        super().__init__()
        self._cluster = cluster
        self._started_numbers = [0] * self.WRITER_COUNT
        self._acknowledged = []

    def __enter__(self):
        self._cluster.get_primary().execute("CREATE TABLE events (writer int, number int)")
        return super().__enter__()

    def _run_writer(self, writer):
        while not self._is_stopping.is_set():
            with (contextlib.suppress(psycopg.OperationalError,
                                      psycopg.errors.ReadOnlySqlTransaction),
                  self._cluster.get_primary().connect() as connection):
                while not self._is_stopping.wait(0.01):
                    self._started_numbers[writer] += 1
                    row = (writer, self._started_numbers[writer])
                    connection.execute("INSERT INTO events VALUES (%s, %s), (%s, %s)", row * 2)
                    self._acknowledged.append(row)

    def get_position(self):
        return list(self._started_numbers)

    def _list_commits_after(self, position):
        return {row for row in list(self._acknowledged) if row[1] > position[row[0]]}

    def wait_for_commits(self):
        position = self.get_position()
        wait_until(lambda: len(self._list_commits_after(position)) >= 10, "10 more commits")

    def check_slot(self, target, name, position):
        """Checks that the slot has every commit begun after `position`, whole and in order."""
        expected = self._list_commits_after(position)
        lines = [line for (line,) in target.execute(PEEK_CHANGES, [name])]
        last_numbers = collections.Counter()
        for index in range(0, len(lines), 4):
            begin, first_row, second_row, commit = lines[index:index + 4]
            assert (begin, second_row, commit) == ("BEGIN", first_row, "COMMIT")
            writer, number = map(int, re.findall(r"\]:(\d+)", first_row))
            assert number > last_numbers[writer]
            last_numbers[writer] = number
            expected.discard((writer, number))
        assert not expected, f"slot {name} lacks acknowledged transactions"

    def check_backfill(self, target, consumer):
        """Checks that a StrictConsumer gets every acknowledged row, and none too often."""
        expected = {(str(writer), str(number)) for writer, number in list(self._acknowledged)}
        state_query = "SELECT backfill_state FROM walshift_slots WHERE slot_name = %s"
        while target.execute(state_query, [consumer.slot_name]).fetchone() != ("done",):
            consumer.poll(target)
        consumer.poll(target)
        row_counts = collections.Counter(consumer.list_rows("events", ["writer", "number"]))
        assert expected <= row_counts.keys() and set(row_counts.values()) == {2}
