"""Open bugs in which a role or host keeps an access that it should not have."""

import contextlib

from relay_support import LinkProxy

from bench.gateway import start_gateway
from bench.system import wait_until
from tests.integration.slot_support import SUCCESS, capture_sql_state
from tests.known_issues.support import mark_open_bug


@mark_open_bug("peer-secret-not-replaceable")
def test_removed_host_does_not_have_the_peer_secret(start_cluster):
    cluster = start_cluster(3)
    path = cluster.directory / "cluster1/peer_secret"
    old_secret = path.read_bytes()
    cluster.remove_node(cluster.get_standbys()[0])
    assert path.read_bytes() != old_secret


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
