"""Open bugs in the results of statements."""

import psycopg
import pytest

from tests.integration.slot_support import hold_injection_point
from tests.known_issues.support import list_open_bugs, mark_open_bug, poll_response

ITEMS = ["CREATE TABLE items AS SELECT generate_series(1, 3) AS id", "CREATE SEQUENCE numbers"]

# Maps a bug to its setup statements, a query, and the query's correct value.
CASES = {
    "uncorrelated-subquery-runs-repeatedly": (
        [*ITEMS, "SELECT id FROM items a WHERE id IN (SELECT id FROM items b WHERE id IN"
         " (SELECT n FROM (SELECT nextval('numbers') AS n) s WHERE b.id = a.id))"],
        "SELECT nextval('numbers')", 4),
    "input-values-stored-wrongly": (
        [], "SELECT set_config('TimeZone', 'Asia/Jakarta', false) <> ''"
        " AND ('2020-07-01 12:00 ' || 'WIB')::timestamp = '2020-07-01 12:00'", True),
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
