"""A session that moves more than once, and the attachment that it leaves behind."""

import contextlib
import threading

import psycopg
import pytest
from psycopg.pq import DiagnosticField
from relay_support import LinkProxy, RawSession
from slot_support import create_slot, hold_injection_point
from test_tls import create_certificate
from test_wire_protocol import join_message_types

from harness.gateway import get_client_address, start_gateway
from harness.system import wait_until
from tests.fault.testbed import ProcessFaults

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


def check_refused_resumption(node, stack, has_commit, prevent_resumption, cause):
    """With `has_commit`, the link loses the response of a request that has committed."""
    node.execute("CREATE TABLE items (id integer)")
    proxy, gateway = start_proxied_gateway(stack, node)
    session = RawSession(stack, gateway)
    if has_commit:
        proxy.drops_output = True
        session.send_request("INSERT INTO items VALUES (1)")
        wait_until(lambda: node.execute("TABLE items"), "the commit")
    prevent_resumption()
    proxy.cut_link()
    output = session.stream.read()
    assert output.startswith(b"E") and cause in output
    assert (b"C08007\0" if has_commit else b"C28000\0") in output


@pytest.mark.parametrize("has_commit", [False, True], ids=["idle", "committed"])
def test_resumption_obeys_require_ssl(start_cluster, stack, tmp_path, has_commit):
    node = start_cluster(1, create_certificate(tmp_path)).nodes[0]

    def require_ssl():
        node.execute("ALTER SYSTEM SET require_ssl = on")
        node.execute("SELECT pg_reload_conf()")
        wait_until(lambda: node.fetch_value("SHOW require_ssl") == "on", "the reload")

    check_refused_resumption(node, stack, has_commit, require_ssl, b"requires TLS")


@pytest.mark.parametrize("has_commit", [False, True], ids=["idle", "committed"])
def test_expired_token_is_refused(start_cluster, stack, walshift_binary, tmp_path, monkeypatch,
                                  has_commit):
    fault_path = tmp_path / "faults"
    fault_path.write_bytes(bytes(ProcessFaults()))
    monkeypatch.setenv("WALSHIFT_FAULT_FILE", str(fault_path))
    monkeypatch.setenv("LD_PRELOAD", str(walshift_binary.with_name("libfault_preload.so")))

    def expire_token():
        with fault_path.open("r+b") as file:
            file.write(bytes(ProcessFaults(clock_offset_seconds=600)))

    check_refused_resumption(start_cluster(1).nodes[0], stack, has_commit, expire_token,
                             b"has expired")


def test_primary_checks_the_password_of_a_login_on_a_standby(cluster, stack):
    primary, standby = cluster.get_primary(), cluster.get_standbys()[0]
    primary.execute("CREATE ROLE clerk LOGIN PASSWORD 'a'; CREATE ROLE keeper LOGIN PASSWORD 'a'")
    cluster.wait_for_replay()

    def fetch_session_role(user):
        # Only a gateway's first login is on the standby, because it then learns of the primary.
        with (start_gateway(cluster, [get_client_address(standby)]) as gateway,
              gateway.connect(user=user, password="a") as connection):
            return connection.execute("SELECT current_user, pg_is_in_recovery()").fetchone()

    wait_for_hits = stack.enter_context(hold_injection_point(standby, "replay_before_slot"))
    create_slot(primary, "orders")
    wait_for_hits()
    primary.execute("ALTER ROLE clerk PASSWORD 'b'")
    standby.connect(user="clerk", password="a").close()
    with pytest.raises(psycopg.Error, match='the password of role "clerk" has changed'):
        fetch_session_role("clerk")
    assert fetch_session_role("keeper") == ("keeper", False)


def test_session_of_the_primary_outlives_its_password(node, stack):
    node.execute("CREATE ROLE clerk LOGIN PASSWORD 'a'")
    proxy, gateway = start_proxied_gateway(stack, node)
    connection = stack.enter_context(gateway.connect(user="clerk", password="a"))
    node.execute("ALTER ROLE clerk PASSWORD 'b'")
    proxy.cut_link()
    assert connection.execute("SELECT current_user").fetchone() == ("clerk",)
