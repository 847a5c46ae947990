"""Stored generated columns in COPY, decoding and reservations, with PostgreSQL 18's behavior.

sql_cases/generated_columns.sql has the statements on which PostgreSQL 15 agrees.
"""

import re

import pytest

from tests.integration.slot_support import capture_sql_state

PEEK_MESSAGES = """SELECT data FROM pg_logical_slot_peek_binary_changes(
    'changes', NULL, NULL, 'proto_version', '1', 'publication_names', %s)"""


@pytest.fixture(autouse=True)
def create_table(connection):
    connection.execute("CREATE TABLE stock (id int PRIMARY KEY,"
                       " doubled int GENERATED ALWAYS AS (quantity * 2) STORED, quantity int)")
    yield
    connection.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
    connection.execute("DROP TABLE stock; DROP PUBLICATION IF EXISTS first, second")


def read_copy(connection, source):
    with connection.cursor().copy(f"COPY {source} TO STDOUT (HEADER)") as copy:
        return b"".join(copy)


def test_copy_omits_generated_columns(connection):
    with connection.cursor().copy("COPY stock FROM STDIN") as copy:
        copy.write("1\t4\n")
    assert read_copy(connection, "stock") == b"id\tquantity\n1\t4\n"
    assert read_copy(connection, "(SELECT doubled FROM stock)") == b"doubled\n8\n"
    for direction in "FROM STDIN", "TO STDOUT":
        assert capture_sql_state(connection, f"COPY stock (id, doubled) {direction}") == "42P10"


@pytest.mark.parametrize("definition, is_published", [
    ("ALL TABLES", False), ("TABLE stock", False), ("TABLE stock (id, doubled, quantity)", True),
    ("ALL TABLES WITH (publish_generated_columns = stored)", True),
    ("TABLE stock (id, quantity) WITH (publish_generated_columns = stored)", False)])
def test_pgoutput_sends_generated_columns_on_request(connection, definition, is_published):
    connection.execute(f"CREATE PUBLICATION first FOR {definition}")
    connection.execute("SELECT pg_create_logical_replication_slot('changes', 'pgoutput')")
    connection.execute("INSERT INTO stock VALUES (1, DEFAULT, 3); UPDATE stock SET quantity = 4")
    rows = [b"".join(re.findall(rb"t\0\0\0\x01(\d)", data))
            for (data,) in connection.execute(PEEK_MESSAGES, ["first"]) if data[0] in b"IU"]
    assert rows == ([b"163", b"184"] if is_published else [b"13", b"14"])
    assert connection.execute(
        "SELECT 'doubled' = ANY(attnames), pubgencols FROM pg_publication_tables, pg_publication"
    ).fetchall() == [(is_published, "s" if "stored" in definition else "n")]


def test_test_decoding_sends_generated_columns(connection):
    connection.execute("SELECT pg_create_logical_replication_slot('changes', 'test_decoding')")
    connection.execute("INSERT INTO stock VALUES (1, DEFAULT, 3)")
    assert connection.execute(
        "SELECT data FROM pg_logical_slot_peek_changes('changes', NULL, NULL) OFFSET 1"
    ).fetchone()[0].endswith("id[integer]:1 doubled[integer]:6 quantity[integer]:3")


def test_publications_of_a_stream_must_agree(connection):
    connection.execute("CREATE PUBLICATION first FOR ALL TABLES; CREATE PUBLICATION second"
                       " FOR ALL TABLES WITH (publish_generated_columns = stored)")
    connection.execute("SELECT pg_create_logical_replication_slot('changes', 'pgoutput')")
    connection.execute("INSERT INTO stock VALUES (1)")
    assert capture_sql_state(connection, PEEK_MESSAGES, ["first,second"]) == "0A000"


def test_replica_identity_must_be_published(connection):
    connection.execute("ALTER TABLE stock REPLICA IDENTITY FULL; INSERT INTO stock VALUES (1);"
                       "CREATE PUBLICATION first FOR TABLE stock")
    assert capture_sql_state(connection, "DELETE FROM stock") == "42P10"
    connection.execute("ALTER PUBLICATION first SET (publish_generated_columns = stored)")
    assert connection.execute("DELETE FROM stock").rowcount == 1


def test_update_of_a_reservable_source_locks_the_row(connection, shared_node):
    connection.execute("ALTER TABLE stock ALTER quantity SET (reservable = true);"
                       "INSERT INTO stock VALUES (1, DEFAULT, 10)")
    decrement = "UPDATE stock SET quantity = quantity - 1 WHERE id = 1"
    with connection.transaction():
        connection.execute(decrement)
        assert capture_sql_state(shared_node, f"SET lock_timeout = 10; {decrement}") == "55P03"
    assert shared_node.execute("TABLE stock") == [(1, 18, 9)]
    assert capture_sql_state(
        connection, "ALTER TABLE stock ALTER doubled SET (reservable = true)") == "42P16"
