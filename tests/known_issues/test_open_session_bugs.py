"""Open bugs of sessions that are relayed, or that outlive their primary."""

import contextlib
import time

import pytest
from relay_support import LinkProxy, RawSession
from test_wire_protocol import SYNC, encode_message, encode_parse, encode_statement

from bench.gateway import get_client_address, start_gateway
from bench.system import wait_until
from tests.integration.slot_support import CREATE_TABLE, SUCCESS, capture_sql_state
from tests.known_issues.support import CREATE_FILLER, mark_open_bug

INSERT_ITEM = "INSERT INTO items VALUES (1)"
WAIT_FOR_LOCK = "SELECT pg_advisory_xact_lock(1)"


def start_proxied_gateway(stack, node):
    proxy = stack.enter_context(contextlib.closing(LinkProxy(node)))
    return proxy, stack.enter_context(start_gateway(node.cluster, [proxy.address]))


def read_sql_state(session):
    """Reads the rest of a response. Returns its SQLSTATE, or "closed" if it ends without one."""
    sql_state = None
    with contextlib.suppress(ConnectionError):
        while header := session.stream.read(5):
            body = session.stream.read(int.from_bytes(header[1:], "big") - 4)
            if header.startswith(b"E"):
                sql_state = body.partition(b"\0C")[2][:5].decode()
            if header.startswith(b"Z"):
                return sql_state or SUCCESS
    return sql_state or "closed"


def wait_for_sleep(node):
    wait_until(lambda: node.execute(
        "SELECT 1 FROM pg_stat_activity WHERE state = 'active' AND query LIKE '%pg_sleep%'"
        " AND pid <> pg_backend_pid()"), "the call of pg_sleep")


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(3)
    cluster.get_primary().execute(CREATE_TABLE)
    return cluster


@pytest.fixture
def lost_transaction(node, stack, connect):
    """A gateway session whose open transaction was lost in a restart of the node."""
    session = connect(stack.enter_context(start_gateway(node.cluster)))
    session.execute(CREATE_TABLE)
    session.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {INSERT_ITEM}; SAVEPOINT nested")
    node.kill()
    node.start()
    return session


@mark_open_bug("savepoint-hides-lost-transaction")
def test_commit_of_lost_transaction_fails(lost_transaction):
    assert [capture_sql_state(lost_transaction, statement)
            for statement in ("ROLLBACK TO nested", "COMMIT")] == ["40001", "40001"]


@mark_open_bug("chained-rollback-drops-transaction-modes")
def test_chained_rollback_keeps_isolation_level(lost_transaction):
    lost_transaction.execute("ROLLBACK AND CHAIN")
    assert lost_transaction.execute("SHOW transaction_isolation").fetchone() == ("repeatable read",)


@mark_open_bug("switchover-closes-waiting-sessions")
def test_switchover_keeps_session_that_waits_for_its_client(cluster, stack):
    session = RawSession(stack, cluster.get_primary())
    session.exchange_messages("BEGIN")
    session.send_request(encode_parse("SELECT 1") + encode_message("H"))  # Trigger.
    cluster.switch_primary(cluster.get_standbys()[0])
    time.sleep(7)  # The former primary ends active sessions after 6 s.
    session.send_request(SYNC)
    assert read_sql_state(session) in (SUCCESS, "40001")


@mark_open_bug("select-reports-unknown-outcome")
def test_interrupted_select_has_a_known_outcome(node, stack):
    proxy, gateway = start_proxied_gateway(stack, node)
    session = RawSession(stack, gateway)
    session.send_request(encode_statement(
        "SELECT repeat('x', 1000), pg_sleep(i / 100 * 3) FROM generate_series(1, 100) i") + SYNC)
    session.stream.peek()
    proxy.cut_link()
    assert read_sql_state(session) in (SUCCESS, "40001")


@mark_open_bug("long-request-reports-unknown-outcome")
def test_request_that_outlasts_a_checkpoint_has_a_known_outcome(node, stack, connect):
    proxy, gateway = start_proxied_gateway(stack, node)
    session, blocker = RawSession(stack, gateway), connect(node)
    blocker.execute(f"BEGIN; {WAIT_FOR_LOCK}")
    session.send_request(WAIT_FOR_LOCK)
    wait_until(lambda: node.execute(
        "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"), "the lock wait")
    node.execute(CREATE_FILLER)
    node.execute("CHECKPOINT")  # Trigger.
    proxy.cut_link()
    wait_until(lambda: gateway.fetch_metric("session_moves_total") or b"08007" in proxy.node_output)
    blocker.execute("COMMIT")
    assert read_sql_state(session) in (SUCCESS, "40001")


@mark_open_bug("gateway-discards-committed-responses", is_race=True)
def test_switchover_delivers_the_response_of_a_commit(cluster, stack):
    session = RawSession(stack, stack.enter_context(start_gateway(cluster)))
    session.send_request(f"BEGIN; {INSERT_ITEM}; COMMIT; SELECT pg_sleep(4.5)")
    wait_for_sleep(cluster.get_primary())
    cluster.switch_primary(cluster.get_standbys()[0])  # Trigger.
    assert read_sql_state(session) in (SUCCESS, "40001")


@mark_open_bug("committed-request-parsed-again")
def test_recovery_of_a_commit_needs_no_local_setting(node, stack):
    node.execute("CREATE SCHEMA tenant; CREATE TABLE tenant.items (id int)")
    proxy, gateway = start_proxied_gateway(stack, node)
    session = RawSession(stack, gateway)
    proxy.drops_output = True
    session.send_request(encode_statement("SELECT set_config('search_path', 'tenant', true)")
                         + encode_statement(INSERT_ITEM) + SYNC)
    wait_until(lambda: node.execute("TABLE tenant.items"), "the commit")
    proxy.cut_link()
    assert read_sql_state(session) == SUCCESS


@mark_open_bug("gateway-reports-hot-standby")
def test_first_login_through_a_standby_reports_a_primary(cluster, stack, connect):
    address = get_client_address(cluster.get_standbys()[0])
    session = connect(stack.enter_context(start_gateway(cluster, [address])))
    assert session.info.parameter_status("in_hot_standby") == "off"


@mark_open_bug("link-failure-ends-resumption")
def test_idle_session_survives_the_loss_of_a_resumption_reply(node, stack, connect):
    proxy, gateway = start_proxied_gateway(stack, node)
    session = connect(gateway, application_name="resumed_session")
    old_process_id, forward_input = session.info.backend_pid, proxy.rewrite_input

    def drop_reply(data):
        proxy.drops_output |= b"resumed_session" in data  # Trigger.
        return data

    proxy.rewrite_input = drop_reply
    proxy.cut_link()
    wait_until(lambda: node.execute(
        "SELECT 1 FROM pg_stat_activity WHERE application_name = 'resumed_session'"
        " AND state = 'idle' AND pid <> %s", [old_process_id]), "the resumption")
    time.sleep(0.2)  # Nothing shows when the node has written its reply.
    proxy.rewrite_input = forward_input
    proxy.cut_link()
    assert capture_sql_state(session, "SELECT 1") == SUCCESS


@mark_open_bug("token-reusable-on-other-nodes")
def test_terminated_session_does_not_resume_after_a_restart(node, stack, connect):
    proxy, gateway = start_proxied_gateway(stack, node)
    session = connect(gateway)
    find_session = f"FROM pg_stat_activity WHERE pid = {session.info.backend_pid}"
    proxy.drops_output = True  # Trigger.
    node.execute(f"SELECT pg_terminate_backend(pid) {find_session}")
    wait_until(lambda: not node.execute(f"SELECT 1 {find_session}"), "the termination")
    node.kill()  # Like any other node, the next process has not seen the termination.
    node.start()
    assert capture_sql_state(session, "SELECT 1") != SUCCESS
