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


def test_failed_cursor_does_not_prevent_ddl(connection):
    with connection.transaction(force_rollback=True):
        connection.execute("CREATE TABLE items (id) AS VALUES (0);"
                           "DECLARE c CURSOR FOR SELECT 1 / id FROM items; SAVEPOINT s")
        sql_states = [capture_sql_state(connection, statement)
                      for statement in ("FETCH c", "ROLLBACK TO s; TRUNCATE items", "FETCH c")]
        assert sql_states == ["22012", SUCCESS, "55000"]


@pytest.mark.parametrize("statement, expected", [
    ("DECLARE c CURSOR FOR TABLE depot.items", "55006"),
    ("DECLARE c CURSOR FOR TABLE depot.items; CLOSE c", SUCCESS),
    ("INSERT INTO depot.items VALUES (1, 2)", "55006")])
def test_table_in_use_prevents_the_drop_of_its_schema(connection, postgres, statement, expected):
    with postgres.connect() as reference:
        for session in reference, connection:
            with session.transaction(force_rollback=True):
                session.execute(f"""CREATE SCHEMA depot; CREATE TABLE depot.items (
                    id int PRIMARY KEY, parent_id int REFERENCES depot.items INITIALLY DEFERRED);
                    {statement}""")
                assert capture_sql_state(session, "DROP SCHEMA depot CASCADE") == expected
