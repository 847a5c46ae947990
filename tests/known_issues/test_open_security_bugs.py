"""Open bugs in which a role or host keeps an access that it should not have."""

import contextlib

from relay_support import LinkProxy

from bench.gateway import start_gateway
from bench.system import wait_until
from tests.integration.slot_support import SUCCESS, capture_sql_state
from tests.known_issues.support import mark_open_bug


@mark_open_bug("token-reusable-on-other-nodes")
def test_terminated_session_does_not_resume_after_a_restart(node, stack, connect):
    proxy = stack.enter_context(contextlib.closing(LinkProxy(node)))
    session = connect(stack.enter_context(start_gateway(node.cluster, [proxy.address])))
    find_session = f"FROM pg_stat_activity WHERE pid = {session.info.backend_pid}"
    proxy.drops_output = True  # Trigger.
    node.execute(f"SELECT pg_terminate_backend(pid) {find_session}")
    wait_until(lambda: not node.execute(f"SELECT 1 {find_session}"), "the termination")
    node.kill()
    node.start()
    assert capture_sql_state(session, "SELECT 1") != SUCCESS
