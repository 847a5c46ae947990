"""A session that moves more than once, and the attachment that it leaves behind."""

import contextlib
import threading

import pytest
from psycopg.pq import DiagnosticField
from relay_support import LinkProxy, RawSession
from test_wire_protocol import join_message_types

from bench.gateway import get_client_address, start_gateway
from bench.system import wait_until

READ_SETTINGS = "SELECT current_user, current_setting('lock_timeout')"


@pytest.fixture
def stack():
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


def start_proxied_gateway(stack, primary, standbys=()):
    proxy = stack.enter_context(contextlib.closing(LinkProxy(primary)))
    return proxy, stack.enter_context(
        start_gateway(primary.cluster, [proxy.address, *map(get_client_address, standbys)]))


@pytest.mark.parametrize("request_groups", [
    [["SET ROLE auditors"], ["RESET ROLE"]],
    [["SET ROLE auditors", "SET lock_timeout = '9s'"], ["DISCARD ALL"]],
    [["SET lock_timeout = '9s'"], ["RESET ALL"]],
    [["BEGIN", "SET lock_timeout = '9s'", "COMMIT"], ["BEGIN", "RESET ALL", "ROLLBACK"]]],
    ids=["reset_role", "discard_all", "reset_all", "transactions"])
def test_first_change_after_a_move_survives_the_next_move(shared_node, stack, request_groups):
    shared_node.execute("DROP ROLE IF EXISTS auditors; CREATE ROLE auditors")
    proxy, gateway = start_proxied_gateway(stack, shared_node)
    relayed, direct = RawSession(stack, gateway), RawSession(stack, shared_node)
    for move_count, requests in enumerate(request_groups):
        for request in requests:
            assert relayed.exchange_messages(request) == direct.exchange_messages(request)
        proxy.cut_link()
        wait_until(lambda: gateway.fetch_metric("session_moves_total") > move_count, "the move")
    assert relayed.exchange_messages(READ_SETTINGS) == direct.exchange_messages(READ_SETTINGS)


def test_reelected_primary_does_not_execute_a_delayed_request(cluster, stack):
    primary, standbys = cluster.get_primary(), cluster.get_standbys()
    primary.execute("CREATE TABLE items (id integer)")
    proxy, gateway = start_proxied_gateway(stack, primary, standbys)
    is_reelected = threading.Event()
    stack.callback(is_reelected.set)

    def delay_request(data):
        if b"INSERT" in data:
            is_reelected.wait()
            proxy.rewrite_input = lambda _: b""  # The node must not see the stream's end first.
        return data

    with contextlib.ExitStack() as session_stack:
        session = RawSession(session_stack, gateway)
        process_id = session.connection.info.backend_pid
        proxy.rewrite_input = delay_request
        session.send_request("INSERT INTO items VALUES (1)")
        cluster.switch_primary(standbys[0])
        assert join_message_types(session.read_response()) == b"CZ"
    cluster.switch_primary(primary)
    is_reelected.set()
    wait_until(lambda: not primary.execute(
        "SELECT 1 FROM pg_stat_activity WHERE pid = %s", [process_id]), "the old attachment's end")
    primary.execute("INSERT INTO items VALUES (2)")  # Earlier commits are then visible.
    assert primary.execute("SELECT id FROM items ORDER BY id") == [(1,), (2,)]


@pytest.mark.parametrize("cause", ["not permitted to log in", "used or revoked"])
def test_refused_resumption_does_not_report_a_commit_as_failed(node, stack, cause):
    node.execute("CREATE TABLE items (id integer); CREATE ROLE clerk SUPERUSER LOGIN PASSWORD 'a'")
    proxy, gateway = start_proxied_gateway(stack, node)
    connection = stack.enter_context(
        contextlib.closing(gateway.connect(user="clerk", password="a")))
    process_id = connection.info.backend_pid
    proxy.drops_output = True
    connection.pgconn.send_query(b"INSERT INTO items VALUES (1)")
    wait_until(lambda: node.execute("TABLE items"), "the commit")
    if cause == "used or revoked":
        read_state = f"SELECT state FROM pg_stat_activity WHERE pid = {process_id}"
        wait_until(lambda: node.execute(read_state) == [("idle",)], "the response")
        node.execute(f"SELECT pg_terminate_backend({process_id})")
        wait_until(lambda: not node.execute(read_state), "the termination")
    else:
        node.execute("ALTER ROLE clerk NOLOGIN")
    proxy.cut_link()
    result = connection.pgconn.get_result()
    assert result.error_field(DiagnosticField.SQLSTATE) == b"08007"
    assert cause in result.error_field(DiagnosticField.MESSAGE_DETAIL).decode()
