"""Open bugs in which clients or limits exhaust a node's threads, sockets or memory pools."""

import time

from bench.system import read_cpu_seconds
from tests.integration.slot_support import SUCCESS, capture_sql_state
from tests.known_issues.support import mark_open_bug, poll_condition


@mark_open_bug("row-lock-memory-pool-deadlock", is_race=True)
def test_lock_holder_gets_row_memory_before_its_waiters(start_cluster, connect):
    [node] = start_cluster(1, {"memory_budget": "64MB"}).nodes
    node.execute("CREATE TABLE notes AS SELECT 1 AS id, repeat('x', 1000000) AS body")
    holder, lock_row = connect(node), "SELECT * FROM notes FOR UPDATE"
    holder.execute("BEGIN; SET LOCAL statement_timeout = '2s'")
    holder.execute(lock_row)
    for _ in range(30):
        connect(node).pgconn.send_query(f"BEGIN; {lock_row}".encode())  # Trigger.
    assert capture_sql_state(holder, lock_row) == SUCCESS


@mark_open_bug("cancellation-ignored", is_race=True)
def test_cancelled_regular_expression_search_ends(node, connect):
    session = connect(node, options="-c statement_timeout=500ms")
    query = "SELECT repeat('ab', 2000000) ~ (repeat('[ab]{200}', 200) || 'c')"
    capture_sql_state(session, query)  # Trigger.

    def is_idle():
        initial_seconds = read_cpu_seconds(node.pid)
        time.sleep(0.5)
        return read_cpu_seconds(node.pid) - initial_seconds < 0.03

    assert poll_condition(is_idle, 1)
