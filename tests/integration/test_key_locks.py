"""A statement holds exactly the key locks that its writes need."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from slot_support import hold_injection_point

from harness.system import wait_until


@pytest.fixture
def other_session(shared_node, connection):
    connection.execute("""DROP TABLE IF EXISTS items;
                          CREATE TABLE items (id numeric PRIMARY KEY, code numeric UNIQUE);
                          INSERT INTO items VALUES (1, 1)""")
    with connection.transaction(), shared_node.connect() as session:
        session.execute("SET lock_timeout = '100ms'")
        yield session


def test_skipped_insert_keeps_no_key_lock(connection, other_session):
    connection.execute("INSERT INTO items VALUES (3, 3), (2, 1), (4, 4) ON CONFLICT DO NOTHING")
    other_session.execute("INSERT INTO items VALUES (2, 2)")
    assert connection.execute("SELECT count(*) FROM items WHERE id = code").fetchone() == (4,)


@pytest.mark.parametrize("column", ["id", "code"])
def test_equal_key_with_another_scale_waits_for_key_share(connection, other_session, column):
    connection.execute("SELECT FROM items FOR KEY SHARE")
    other_session.execute(f"UPDATE items SET {column} = 1")
    with pytest.raises(psycopg.errors.LockNotAvailable):
        other_session.execute(f"UPDATE items SET {column} = 1.00")


@pytest.mark.parametrize("policy", ["SKIP LOCKED", "NOWAIT"])
def test_index_build_hides_no_row(shared_node, connection, policy):
    connection.execute("""DROP TABLE IF EXISTS jobs; CREATE TABLE jobs (id int PRIMARY KEY);
                          INSERT INTO jobs SELECT generate_series(1, 500)""")

    def build_indexes():
        for _ in range(20):
            shared_node.execute("CREATE INDEX CONCURRENTLY ON jobs (id)")

    with ThreadPoolExecutor() as pool:
        builds = pool.submit(build_indexes)
        while not builds.done():
            assert connection.execute(
                f"SELECT id FROM jobs WHERE id = 1 FOR UPDATE {policy}").fetchall() == [(1,)]
        builds.result()


def test_index_build_holds_no_row_while_it_waits_for_a_key(shared_node, connection):
    connection.execute("CREATE TABLE tasks (id int PRIMARY KEY, code int); "
                       "INSERT INTO tasks VALUES (1, 1)")
    with ThreadPoolExecutor() as pool, connection.transaction(force_rollback=True):
        with hold_injection_point(shared_node, "index_build_before_step") as wait_for_hits:
            build = pool.submit(shared_node.execute,
                                "CREATE UNIQUE INDEX CONCURRENTLY ON tasks (code)")
            wait_for_hits()
            connection.execute("INSERT INTO tasks VALUES (2, 1)")
        wait_until(lambda: shared_node.execute(
            "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"))
        assert connection.execute("SELECT FROM tasks FOR UPDATE NOWAIT").rowcount == 2
    build.result()
