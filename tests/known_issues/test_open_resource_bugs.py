"""Open bugs in which clients or limits exhaust a node's threads, sockets or memory pools."""

import time

from harness.system import read_cpu_seconds
from tests.integration.slot_support import capture_sql_state
from tests.known_issues.support import mark_open_bug, poll_condition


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


@mark_open_bug("cancellation-ignored", is_race=True)
def test_parsing_obeys_statement_timeout(node, connect):
    """Measures CPU time, because the load of the machine lengthens the elapsed time."""
    session = connect(node, options="-c statement_timeout=100ms")
    initial_seconds = read_cpu_seconds(node.pid)
    capture_sql_state(session, f"SELECT 1 IN ({'1,' * 300000} 1)")
    assert read_cpu_seconds(node.pid) - initial_seconds < 0.2
