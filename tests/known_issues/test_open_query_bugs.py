"""Open bugs in the results of statements."""

import psycopg
import pytest

from tests.known_issues.support import list_open_bugs, mark_open_bug

CHANGES = "pg_logical_slot_get_changes('feed', NULL, NULL)"
ITEMS = ["CREATE TABLE items (id int PRIMARY KEY)", "INSERT INTO items VALUES (0), (1), (2)"]
BACKLOG = [ITEMS[0], "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')", ITEMS[1]]

# Maps a bug to its setup statements, a query, and the query's correct value.
CASES = {
    "volatile-filter-after-lateral-call": (
        [*BACKLOG, "SELECT 1 FROM pg_replication_slots s, pg_drop_replication_slot(s.slot_name)"
         " WHERE pg_wal_lsn_diff(pg_current_wal_lsn(), s.restart_lsn) > 1e12"],
        "SELECT count(*) FROM pg_replication_slots", 1),
    "correlated-subquery-consumes-changes": (
        BACKLOG, f"SELECT sum((SELECT count(*) FROM {CHANGES} WHERE data LIKE '%:' || id))"
        " FROM items", 3),
    "repeated-call-consumes-changes": (
        BACKLOG, f"SELECT count(data) FROM (SELECT ({CHANGES}).lsn, ({CHANGES}).data) c", 5),
    "condition-pushed-below-outer-join": (
        ITEMS, "SELECT count(*) FROM items a LEFT JOIN (items b JOIN"
        " (SELECT id, count(*) FROM items GROUP BY id) c ON b.id = c.id) ON a.id = c.id"
        " WHERE a.id <> coalesce(b.id, 9)", 0),
    "volatile-lateral-subquery-runs-once": (
        [*ITEMS, "CREATE SEQUENCE numbers"], "SELECT count(DISTINCT n) FROM items,"
        " LATERAL (SELECT id, nextval('numbers') AS n) s", 3),
    "window-calls-disagree-on-order": (
        [], "SELECT bool_and(a = b) FROM (SELECT row_number() OVER w AS a, rank() OVER w AS b"
        " FROM generate_series(1, 100) n WINDOW w AS (ORDER BY random(), n)) s", True),
    "input-values-stored-wrongly": (
        ["CREATE TABLE items (age interval day DEFAULT '7')",
         "ALTER TABLE items ALTER age TYPE interval", "INSERT INTO items DEFAULT VALUES"],
        "SELECT age::text FROM items", "7 days"),
    "repeated-subquery-rejected": (
        ITEMS, "SELECT DISTINCT (SELECT max(id) FROM items) ORDER BY (SELECT max(id) FROM items)",
        2),
    "condition-runs-before-guard": (
        ITEMS, "SELECT count(*) FROM items WHERE id <> 9 AND (2 / id > 1 AND id <> 0)", 1),
    "valid-queries-fail/constant-disjunct": (
        ITEMS, "SELECT count(*) FROM items WHERE 1 / id = 1 OR true", 3),
    "valid-queries-fail/unused-join": (
        ITEMS, "SELECT count(*) FROM items a LEFT JOIN items b ON b.id = 1 / a.id", 3),
    "valid-queries-fail/late-date": (
        [], "SELECT date '300000-01-01' > timestamp '2000-01-01'", True),
    "valid-queries-fail/zone-abbreviation": (
        [], "SELECT timestamptz '2024-01-01 12:00 NPT' = '2024-01-01 06:15 UTC'", True),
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


@mark_open_bug("copy-corrupts-byte-order-mark")
def test_copy_writes_byte_order_mark_as_utf8(connection):
    with connection.cursor().copy("COPY (SELECT chr(65279)) TO STDOUT") as copy:
        output = b"".join(copy)
    assert output.decode(errors="ignore").encode() == output
