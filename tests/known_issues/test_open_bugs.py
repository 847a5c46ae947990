"""Open bugs. Each case asserts the correct result; its ID names a file journal/bug-ID.md."""

import contextlib

import psycopg
import pytest

from bench.gateway import start_gateway
from tests.integration.slot_support import capture_sql_state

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
    "drop-identity-drops-other-sequences": (
        ["CREATE TABLE items (id int GENERATED ALWAYS AS IDENTITY)",
         "CREATE SEQUENCE numbers OWNED BY items.id", "ALTER TABLE items ALTER id DROP IDENTITY"],
        "SELECT nextval('numbers')", 1),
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
    "sequence-repeats-after-rollback": (
        ["CREATE SEQUENCE numbers", "SELECT setval('numbers', 9)", "BEGIN",
         "ALTER SEQUENCE numbers MINVALUE 0", "SELECT setval('numbers', 0)", "ROLLBACK"],
        "SELECT nextval('numbers')", 10),
    "input-values-stored-wrongly": (
        ["CREATE TABLE items (age interval day DEFAULT '7')",
         "ALTER TABLE items ALTER age TYPE interval", "INSERT INTO items DEFAULT VALUES"],
        "SELECT age::text FROM items", "7 days"),
    "repeated-subquery-rejected": (
        ITEMS, "SELECT DISTINCT (SELECT max(id) FROM items) ORDER BY (SELECT max(id) FROM items)",
        2),
    "condition-runs-before-guard": (
        ITEMS, "SELECT count(*) FROM items WHERE id <> 9 AND (2 / id > 1 AND id <> 0)", 1),
    "valid-queries-fail": (ITEMS, "SELECT count(*) FROM items WHERE 1 / id = 1 OR true", 3),
}


def mark_open_bug(name):
    return pytest.mark.xfail(reason=f"journal/bug-{name}.md", raises=AssertionError, strict=True)


@pytest.mark.parametrize("statements, query, expected", [
    pytest.param(*case, id=name, marks=mark_open_bug(name)) for name, case in CASES.items()])
def test_query_returns_expected_value(node, statements, query, expected):
    with node.connect() as connection:
        for statement in statements:
            connection.execute(statement)
    try:
        actual = node.fetch_value(query)
    except (psycopg.DataError, psycopg.ProgrammingError) as error:
        actual = error.sqlstate
    assert actual == expected


@pytest.fixture
def lost_transaction(node):
    """A gateway session whose open transaction was lost in a restart of the node."""
    with start_gateway(node.cluster) as gateway, contextlib.closing(gateway.connect()) as session:
        session.execute(ITEMS[0])
        session.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {ITEMS[1]}; SAVEPOINT nested")
        node.kill()
        node.start()
        yield session


@mark_open_bug("savepoint-hides-lost-transaction")
def test_commit_of_lost_transaction_fails(lost_transaction):
    assert [capture_sql_state(lost_transaction, statement)
            for statement in ("ROLLBACK TO nested", "COMMIT")] == ["40001", "40001"]


@mark_open_bug("chained-rollback-drops-transaction-modes")
def test_chained_rollback_keeps_isolation_level(lost_transaction):
    lost_transaction.execute("ROLLBACK AND CHAIN")
    assert lost_transaction.execute("SHOW transaction_isolation").fetchone() == ("repeatable read",)


@mark_open_bug("copy-corrupts-byte-order-mark")
def test_copy_writes_byte_order_mark_as_utf8(connection):
    with connection.cursor().copy("COPY (SELECT chr(65279)) TO STDOUT") as copy:
        output = b"".join(copy)
    assert output.decode(errors="ignore").encode() == output
