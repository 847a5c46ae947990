"""A session cannot change the definition of a table that one of its cursors reads."""

import pytest

from tests.integration.slot_support import SUCCESS, capture_sql_state


@pytest.mark.parametrize("statement", [
    "TRUNCATE items", "ALTER TABLE items ALTER id TYPE numeric", "DROP TABLE items CASCADE",
    "CREATE INDEX ON items (id)"])
def test_open_cursor_prevents_ddl_on_its_table(connection, postgres, statement):
    setup = """CREATE TABLE items AS SELECT generate_series(1, 3) AS id;
        CREATE TABLE jobs (id int); CREATE VIEW item_counts AS SELECT count(*) FROM items"""
    with postgres.connect() as reference:
        for query, expected in [("TABLE items FOR UPDATE; FETCH c", "55006"),
                                ("TABLE item_counts", "55006"), ("TABLE jobs", SUCCESS),
                                ("TABLE items; CLOSE c", SUCCESS)]:
            for session in reference, connection:
                with session.transaction(force_rollback=True):
                    session.execute(f"{setup}; DECLARE c CURSOR FOR {query}")
                    session.execute("SELECT FROM items WHERE id > %s", [0])  # The unnamed portal.
                    assert capture_sql_state(session, statement) == expected, query
