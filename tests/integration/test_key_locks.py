"""A statement holds exactly the key locks that its writes need."""

import psycopg
import pytest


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
