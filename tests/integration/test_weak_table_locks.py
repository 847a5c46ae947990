"""The table locks that ordinary statements keep in their sessions exclude strong requests."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.integration.sql_outcome import capture_outcome

# More than a session keeps outside the shared lock table.
TABLES = [f"locked_{index}" for index in range(70)]


@pytest.fixture(scope="module", autouse=True)
def create_tables(shared_node):
    shared_node.execute(";".join(
        f"CREATE TABLE {table} (id int PRIMARY KEY, total int)" for table in TABLES))


def can_lock(session, table, mode):
    outcome = capture_outcome(session, f"BEGIN; LOCK {table} IN {mode} MODE NOWAIT")
    session.execute("ROLLBACK")
    assert outcome in ("BEGIN", "55P03")
    return outcome == "BEGIN"


def test_locks_conflict_until_their_savepoint_is_rolled_back(shared_node, connection):
    with shared_node.connect() as other:
        connection.execute(f"BEGIN; SELECT FROM {TABLES[0]}; SAVEPOINT writes")
        for table in TABLES:
            connection.execute(f"DELETE FROM {table}")
        for table in TABLES:
            assert can_lock(other, table, "SHARE UPDATE EXCLUSIVE")
            assert not can_lock(other, table, "SHARE")
        connection.execute("ROLLBACK TO writes")
        assert [table for table in TABLES
                if not can_lock(other, table, "ACCESS EXCLUSIVE")] == TABLES[:1]
        connection.execute(f"LOCK {TABLES[0]} NOWAIT; COMMIT")
        assert can_lock(other, TABLES[0], "ACCESS EXCLUSIVE")


def test_two_upgrades_deadlock(shared_node, connection):
    with shared_node.connect() as other, ThreadPoolExecutor() as executor:
        for session in connection, other:
            session.execute(f"BEGIN; SELECT FROM {TABLES[0]}")
        outcomes = executor.map(lambda session: capture_outcome(session, f"LOCK {TABLES[0]}"),
                                [connection, other])
        assert sorted(outcomes) == ["40P01", "LOCK TABLE"]


def test_no_write_commits_under_a_share_lock(shared_node, connection):
    table = TABLES[1]
    connection.execute(f"INSERT INTO {table} SELECT i, 0 FROM generate_series(0, 3) AS i")
    stop_event = threading.Event()

    def write_row(key):
        with shared_node.connect() as session:
            while not stop_event.is_set():
                session.execute(f"UPDATE {table} SET total = total + 1 WHERE id = {key}")

    def read_total():
        return connection.execute(f"SELECT sum(total) FROM {table}").fetchone()

    with ThreadPoolExecutor() as executor:
        writers = executor.map(write_row, range(4))
        totals = set()
        try:
            while len(totals) < 100:
                with connection.transaction():
                    connection.execute(f"LOCK {table} IN SHARE MODE")
                    totals.add(total := read_total())
                    connection.execute("SELECT pg_sleep(0.002)")
                    assert read_total() == total
        finally:
            stop_event.set()
        list(writers)
