"""Open bugs in the results of statements."""

import psycopg
import pytest

from tests.known_issues.support import list_open_bugs

ITEMS = ["CREATE TABLE items AS SELECT generate_series(1, 3) AS id", "CREATE SEQUENCE numbers"]

# Maps a bug to its setup statements, a query, and the query's correct value.
CASES = {
    "lateral-call-beside-left-join": (
        ["CREATE TABLE consumers (slot_name name)",
         "CREATE VIEW changes AS SELECT slot_name, data"
         " FROM pg_replication_slots, pg_logical_slot_get_changes(slot_name, NULL, NULL)",
         "SELECT pg_create_logical_replication_slot(name, 'test_decoding')"
         " FROM (VALUES ('audit'), ('search')) v (name)", "INSERT INTO consumers VALUES ('audit')",
         "SELECT data FROM changes v, LATERAL (SELECT FROM consumers"
         " WHERE slot_name = v.slot_name OR random() > 1) c"],
        "SELECT count(*) FROM pg_logical_slot_peek_changes('search', NULL, NULL)", 3),
    "valid-queries-fail/renamed-column": (
        [*ITEMS, "CREATE VIEW pairs AS SELECT id FROM items WHERE (id, id) < (1, 2)",
         "ALTER TABLE items RENAME id TO code"], "SELECT pg_get_viewdef('pairs') <> ''", True),
    "outer-guard-follows-row-function": (
        ITEMS, "SELECT count(*) FROM (SELECT id::text, generate_series(1, 1, id - 1) FROM items) s"
        " WHERE id LIKE '2%'", 1),
    "uncorrelated-subquery-runs-repeatedly": (
        [*ITEMS, "SELECT id FROM items a WHERE id IN (SELECT id FROM items b WHERE id IN"
         " (SELECT n FROM (SELECT nextval('numbers') AS n) s WHERE b.id = a.id))"],
        "SELECT nextval('numbers')", 4),
}


@pytest.mark.parametrize("statements, query, expected", list_open_bugs(CASES))
def test_query_returns_expected_value(node, statements, query, expected):
    with node.connect() as connection:
        for statement in statements:
            connection.execute(statement)
    try:
        actual = node.fetch_value(query)
    except (psycopg.DataError, psycopg.NotSupportedError, psycopg.ProgrammingError) as error:
        actual = error.sqlstate
    assert actual == expected
