"""Open bugs in which a node exceeds memory_budget. No case takes much more than 400 MiB."""

import pytest

from bench.memory import read_peak_memory
from tests.integration.slot_support import SUCCESS, capture_sql_state
from tests.known_issues.support import MIB, list_open_bugs

SETTINGS = {"memory_budget": "64MB"}
MEMORY_LIMIT = 96 * MIB  # 1.5 times the budget, here on top of what the idle node has.
CREATE_SLOT = "SELECT pg_create_logical_replication_slot('feed', 'wal2json')"
COUNT_CHANGES = ("SELECT count(*) FROM pg_logical_slot_peek_changes('feed', NULL, NULL,"
                 " 'format-version', '2')")


def format_list(template, count, separator=", "):
    return separator.join(template.format(index) for index in range(count))


# Maps a bug to its setup statements, and the statements that are measured after a restart.
CASES = {
    "wal2json-escaping-memory": (
        ["CREATE TABLE notes (id int, body text)", "ALTER TABLE notes REPLICA IDENTITY FULL",
         "INSERT INTO notes VALUES (1, repeat(chr(1), 9000000))", CREATE_SLOT,
         "UPDATE notes SET id = 2"], [COUNT_CHANGES]),
    "regexp-cache-and-cursor-memory": (
        ["CREATE TABLE notes AS SELECT repeat('x', 4000000) AS body FROM generate_series(1, 3) i"],
        ["BEGIN", format_list("DECLARE rows{0} CURSOR FOR SELECT length(body) FROM notes;"
                              " FETCH rows{0}", 40, ";")]),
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
