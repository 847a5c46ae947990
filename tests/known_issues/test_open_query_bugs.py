"""Open bugs in the results of statements."""

import psycopg
import pytest

from tests.known_issues.support import list_open_bugs

ITEMS = ["CREATE TABLE items AS SELECT generate_series(1, 3) AS id"]

# Maps a bug to its setup statements, a query, and the query's correct value.
CASES = {
    "valid-queries-fail/renamed-column": (
        [*ITEMS, "CREATE VIEW pairs AS SELECT id FROM items WHERE (id, id) < (1, 2)",
         "ALTER TABLE items RENAME id TO code"], "SELECT pg_get_viewdef('pairs') <> ''", True),
    "outer-guard-follows-row-function": (
        ITEMS, "SELECT count(*) FROM (SELECT id::text, generate_series(1, 1, id - 1) FROM items) s"
        " WHERE id LIKE '2%'", 1),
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
