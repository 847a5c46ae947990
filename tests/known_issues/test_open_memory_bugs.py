"""Open bugs in which a node exceeds memory_budget. No case takes much more than 400 MiB."""

import pytest

from bench.memory import read_peak_memory
from tests.integration.slot_support import SUCCESS, capture_sql_state, open_cursor
from tests.known_issues.support import MIB, list_open_bugs, mark_open_bug

SETTINGS = {"memory_budget": "64MB"}
MEMORY_LIMIT = 96 * MIB  # 1.5 times the budget, here on top of what the idle node has.
LONG_NAME = "x" * 63
CREATE_SLOT = "SELECT pg_create_logical_replication_slot('feed', 'wal2json')"
COUNT_CHANGES = ("SELECT count(*) FROM pg_logical_slot_peek_changes('feed', NULL, NULL,"
                 " 'format-version', '2')")


def format_list(template, count, separator=", "):
    return separator.join(template.format(index) for index in range(count))


# Maps a bug to its setup statements, and the statements that are measured after a restart.
CASES = {
    "catalog-history-memory": (
        [f"CREATE TYPE stage AS ENUM ({format_list(repr('{:060}'), 5000)})", CREATE_SLOT],
        [f"ALTER TYPE stage ADD VALUE '{index}'" for index in range(400)]),
    "cascading-delete-memory": (
        ["CREATE TABLE parents (id text PRIMARY KEY)",
         "INSERT INTO parents SELECT lpad(i::text, 2000) FROM generate_series(1, 1600) i",
         format_list("CREATE TABLE children{0} (id text PRIMARY KEY REFERENCES parents"
                     " ON DELETE CASCADE); INSERT INTO children{0} TABLE parents", 8, ";")],
        ["DELETE FROM parents"]),
    "long-index-key-memory": (
        ["CREATE TABLE notes (body text)", "CREATE INDEX ON notes (body)"],
        ["INSERT INTO notes SELECT repeat('x', 8000) FROM generate_series(1, 100)"] * 35
        + ["CHECKPOINT", "SELECT count(*) FROM notes WHERE body > 'a'"]),
    "wal2json-warning-memory": (
        [f"CREATE SCHEMA {LONG_NAME}",
         f"CREATE TABLE {LONG_NAME}.{LONG_NAME} AS SELECT generate_series(1, 800000) AS id",
         CREATE_SLOT, f"DELETE FROM {LONG_NAME}.{LONG_NAME}"], [COUNT_CHANGES]),
    "wal2json-escaping-memory": (
        ["CREATE TABLE notes (id int, body text)", "ALTER TABLE notes REPLICA IDENTITY FULL",
         "INSERT INTO notes VALUES (1, repeat(chr(1), 9000000))", CREATE_SLOT,
         "UPDATE notes SET id = 2"], [COUNT_CHANGES]),
    "window-array-agg-memory": (
        [], ["SELECT cardinality(array_agg(lpad(i::text, 5000)) OVER ())"
             " FROM generate_series(1, 40000) i LIMIT 1"]),
    "regexp-result-memory": (
        [], ["BEGIN", format_list("DECLARE rows{0} CURSOR FOR SELECT * FROM regexp_matches("
                                  "repeat('a', 100000), 'a', 'g'); FETCH rows{0}", 30, ";")]),
    "numeric-exponent-memory": (
        [], [f"SELECT cardinality('{{{format_list('1e60000', 4000)}}}'::numeric[])"]),
    "binder-memory": (
        ["CREATE TABLE codes (code character(10000000))"],
        ["INSERT INTO codes VALUES " + format_list("('a')", 25)]),
    "repeated-value-memory": (
        [], [f"SELECT DISTINCT {format_list('body', 100)}"
             " FROM (SELECT repeat('x', 2000000) AS body OFFSET 0) s OFFSET 1"]),
    "regexp-cache-and-cursor-memory": (
        [], ["SELECT count(*) FROM (SELECT string_agg(md5(i::text), '') AS body"
             " FROM generate_series(1, 1300) i) s, generate_series(1, 32) i"
             " WHERE body ~ ('[0-7][0-9a-f]{30}[xy]' || i || repeat('(x|yz)', 20000))"]),
}


@pytest.fixture
def node(start_cluster):
    return start_cluster(1, SETTINGS).nodes[0]


@pytest.mark.parametrize("setup_statements, statements", list_open_bugs(CASES))
def test_statements_stay_within_the_budget(node, connect, setup_statements, statements):
    if setup_statements:
        for statement in *setup_statements, "CHECKPOINT":
            node.execute(statement)
        node.restart()
    session, initial_peak = connect(node), read_peak_memory(node.pid)
    for statement in statements:
        if (sql_state := capture_sql_state(session, statement)) not in (SUCCESS, "53200", "54000"):
            pytest.fail(f"{statement[:80]} got {sql_state}")
    assert read_peak_memory(node.pid) - initial_peak < MEMORY_LIMIT


@mark_open_bug("slot-name-memory")
def test_oversized_slot_name_is_not_logged(node):
    initial_lsn = node.cluster.get_wal_lsn()
    with open_cursor(node) as cursor, pytest.raises(cursor.connection.Error):
        cursor.execute("DROP_REPLICATION_SLOT " + "x" * MIB)
    assert node.cluster.get_wal_lsn() - initial_lsn < MIB


@mark_open_bug("relayed-session-memory")
def test_former_primary_stays_within_the_budget(start_cluster, connect):
    cluster = start_cluster(2, SETTINGS)
    primary = cluster.get_primary()
    initial_peak = read_peak_memory(primary.pid)
    sessions = [connect(primary) for _ in range(40)]
    for session in sessions:
        for index in range(80):
            session.pgconn.prepare(b"query%d" % index, b"SELECT /* %s */ 1" % (b"x" * 50000))
    cluster.switch_primary(cluster.get_standbys()[0])  # Trigger.
    for session in sessions:
        capture_sql_state(session, "SELECT 1")
    assert read_peak_memory(primary.pid) - initial_peak < MEMORY_LIMIT + len(sessions) * MIB / 8
