"""Open bugs in the results of statements."""

import psycopg
import pytest

from bench.system import wait_until
from tests.known_issues.support import list_open_bugs, mark_open_bug

ITEMS = ["CREATE TABLE items AS SELECT generate_series(1, 3) AS id", "CREATE SEQUENCE numbers"]

# Maps a bug to its setup statements, a query, and the query's correct value.
CASES = {
    "volatile-condition-runs-before-join": (
        ITEMS, "SELECT sum(nextval('numbers')) BETWEEN 1 AND 6 FROM items", False),
    "valid-queries-fail/not-materialized": (
        ITEMS, "WITH a AS MATERIALIZED (TABLE items),"
        " b AS NOT MATERIALIZED (SELECT id, 1 / (id - 1) AS ratio FROM a)"
        " SELECT x.ratio + y.ratio FROM b x, b y WHERE x.id = 2 AND y.id = 2", 2),
    "valid-queries-fail/renamed-column": (
        [*ITEMS, "CREATE VIEW pairs AS SELECT * FROM items a JOIN items b USING (id)",
         "ALTER TABLE items RENAME id TO code"], "SELECT pg_get_viewdef('pairs') <> ''", True),
    "input-values-stored-wrongly/at-time-zone": (
        ["SET TimeZone = 'Asia/Shanghai'", "CREATE TABLE events AS SELECT"
         " timestamptz '2020-07-01 04:00 UTC' AT TIME ZONE 'CST' AS event_time"],
        "SELECT event_time::text FROM events", "2020-07-01 12:00:00"),
    "uncorrelated-subquery-runs-repeatedly": (
        [*ITEMS, "SELECT id FROM items a WHERE id IN (SELECT id FROM items b WHERE id IN"
         " (SELECT n FROM (SELECT nextval('numbers') AS n) s WHERE b.id = a.id))"],
        "SELECT nextval('numbers')", 4),
    "input-values-stored-wrongly": (
        [], "SELECT set_config('TimeZone', 'Asia/Jakarta', false) <> ''"
        " AND ('2020-07-01 12:00 ' || 'WIB')::timestamp = '2020-07-01 12:00'", True),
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


@mark_open_bug("for-update-stale-lateral-values")
def test_lock_wait_rechecks_a_union_that_is_not_lateral(node, connect):
    node.execute("CREATE TABLE orders (id int PRIMARY KEY, state text);"
                 " INSERT INTO orders VALUES (1, 'open')")
    writer, reader = connect(node), connect(node)
    with writer.transaction():
        writer.execute("UPDATE orders SET state = 'closed'")
        reader.pgconn.send_query(
            b"SELECT o.state FROM orders o, (SELECT 'open' AS state UNION ALL SELECT 'closed') s"
            b" WHERE s.state = o.state FOR UPDATE OF o")
        wait_until(lambda: node.execute(
            "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"), "the lock wait")
    assert reader.pgconn.get_result().ntuples == 1
