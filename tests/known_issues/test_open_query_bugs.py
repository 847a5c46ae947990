"""Open bugs in the results of statements."""

import psycopg
import pytest

from tests.integration.slot_support import hold_injection_point
from tests.known_issues.support import list_open_bugs, mark_open_bug, poll_response

CREATE_ORDERS = ("CREATE TABLE orders (id int PRIMARY KEY, state text);"
                 " INSERT INTO orders VALUES (1, 'open')")
ITEMS = ["CREATE TABLE items AS SELECT generate_series(1, 3) AS id", "CREATE SEQUENCE numbers"]
SLOTS = ["CREATE TABLE consumers (slot_name name)",
         "SELECT pg_create_logical_replication_slot(name, 'test_decoding')"
         " FROM (VALUES ('audit'), ('search')) v (name)", "INSERT INTO consumers VALUES ('audit')"]

# Maps a bug to its setup statements, a query, and the query's correct value.
CASES = {
    "oidvector-constructor-bound": ([], "SELECT ARRAY[25]::oidvector = '25'::oidvector", True),
    "empty-operator-classes": (
        [CREATE_ORDERS], "SELECT count(*) FROM pg_index JOIN pg_opclass c ON c.oid = indclass[0]"
        " WHERE indrelid = 'orders'::regclass", 1),
    "lateral-call-beside-left-join": (
        [*SLOTS, "SELECT x.data FROM pg_replication_slots s CROSS JOIN LATERAL"
         " pg_logical_slot_get_changes(s.slot_name, NULL, NULL) x"
         " LEFT JOIN consumers c ON c.slot_name <> s.slot_name WHERE c.slot_name IS NULL"],
        "SELECT count(*) FROM pg_logical_slot_peek_changes('search', NULL, NULL)", 3),
    "uncorrelated-subquery-runs-repeatedly": (
        [*ITEMS, "SELECT id FROM items a WHERE id IN (SELECT id FROM items b WHERE id IN"
         " (SELECT n FROM (SELECT nextval('numbers') AS n) s WHERE b.id = a.id))"],
        "SELECT nextval('numbers')", 4),
    "condition-runs-before-guard": (
        ITEMS, "SELECT count(*) FROM items a JOIN items b ON b.id = a.id AND a.id = 2"
        " WHERE 1 / (b.id - 1) > 0", 1),
    "input-values-stored-wrongly": (
        ["SET TimeZone = 'CST-8'",
         "CREATE TABLE events AS SELECT timestamptz '2020-07-01 12:00 CST' AS event_time"],
        "SELECT event_time = '2020-07-01 04:00 UTC' FROM events", True),
    "valid-queries-fail/late-date": (
        [], "SELECT date '300000-01-01' > timestamp '2000-01-01'", True),
}


@pytest.mark.parametrize("statements, query, expected", list_open_bugs(CASES))
def test_query_returns_expected_value(node, statements, query, expected):
    with node.connect() as connection:
        for statement in statements:
            connection.execute(statement)
    try:
        actual = node.fetch_value(query)
    except (psycopg.DataError, psycopg.ProgrammingError) as error:
        actual = error.sqlstate
    assert actual == expected


@mark_open_bug("unconfirmed-commit-revealed", is_race=True)
def test_update_does_not_reveal_an_unconfirmed_divisor(node, connect):
    node.execute("CREATE TABLE stock (id int PRIMARY KEY, amount int);"
                 " INSERT INTO stock VALUES (1, 0)")
    writer, observer = connect(node), connect(node)
    observer.execute("BEGIN; UPDATE stock SET amount = 0 WHERE id = 2")
    with hold_injection_point(node, "wal_before_sync") as wait_for_hits:
        writer.pgconn.send_query(b"UPDATE stock SET amount = 1 WHERE id = 1")
        wait_for_hits()
        observer.pgconn.send_query(b"UPDATE stock SET amount = 1 / amount WHERE id = 1")
        assert not poll_response(observer, 2) or not observer.pgconn.get_result().command_tuples
