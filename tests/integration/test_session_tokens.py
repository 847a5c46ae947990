"""Which logins and tokens a node accepts when a session moves."""

import contextlib

import psycopg
import pytest
from relay_support import RawSession, find_last_token, read_sql_states
from test_link_failures import INSERT, move_sessions, read_final_sql_states
from test_session_resumption import start_proxied_gateway
from test_tls import create_certificate
from test_wire_protocol import encode_copy

from harness.cluster import Cluster
from harness.system import wait_until
from tests.fault.testbed import ProcessFaults
from tests.releases import get_release_binary

TOKEN_LIFETIME_SECONDS = 300
RENEWAL_INTERVAL_SECONDS = 60


@pytest.fixture
def stack():
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


def open_connection(stack, server, **options):
    return stack.enter_context(contextlib.closing(server.connect(**options)))


def create_login(node, user):
    """Returns the connection options of `user`."""
    if user == "postgres":
        return {}
    node.execute(f"CREATE ROLE {user} LOGIN PASSWORD 'old'")
    return {"user": user, "password": "old"}


def change_password(node, user):
    with node.connect() as administrator:
        if user == "postgres":
            (node.directory.parent / "password").write_text("new")
            administrator.execute("SELECT pg_reload_conf()")
        else:
            administrator.execute(f"ALTER ROLE {user} PASSWORD 'new'")


@pytest.mark.parametrize("user", ["clerk", "postgres"])
def test_confirmed_login_outlasts_a_password_change(start_cluster, stack, user):
    cluster = start_cluster(2)
    first_node, [second_node] = cluster.get_primary(), cluster.get_standbys()
    options = create_login(first_node, user)
    wait_until(lambda: second_node.execute("SELECT 1 FROM pg_roles WHERE rolname = %s", [user]))
    connections = [open_connection(stack, second_node, **options)]
    cluster.switch_primary(second_node)
    for server in second_node, *(start_proxied_gateway(stack, node)[1] for node in cluster.nodes):
        connections.append(open_connection(stack, server, **options))
    for connection in connections:
        connection.execute("SELECT 1")
    administrator = open_connection(stack, first_node)
    change_password(second_node, user)
    administrator.execute("SELECT pg_reload_conf()")
    assert administrator.execute("SELECT pg_promote()").fetchone() == (True,)
    for connection in connections:
        assert connection.execute("SELECT pg_is_in_recovery()").fetchone() == (False,)


@pytest.mark.parametrize("user", ["clerk", "postgres"])
def test_login_on_a_standby_needs_the_current_password(start_cluster, stack, user):
    cluster = start_cluster(2)
    primary, [standby] = cluster.get_primary(), cluster.get_standbys()
    options = create_login(primary, user)
    wait_until(lambda: standby.execute("SELECT 1 FROM pg_roles WHERE rolname = %s", [user]))
    proxy, gateway = start_proxied_gateway(stack, standby)

    def change_password_before_proof(data):
        if b",p=" in data:
            change_password(primary, user)
        return data

    proxy.rewrite_input = change_password_before_proof
    with pytest.raises(psycopg.Error, match="password .* has changed"):
        open_connection(stack, gateway, **options).execute("SELECT 1")


def test_tls_session_survives_the_switchover_of_an_upgrade(walshift_binary, tmp_path, base_port,
                                                           stack):
    settings = {**create_certificate(tmp_path), "require_ssl": "on"}
    with Cluster(get_release_binary(), tmp_path / "data", base_port, 2, settings) as cluster:
        primary, [standby] = cluster.get_primary(), cluster.get_standbys()
        cluster.binary = walshift_binary
        standby.restart()
        cluster.wait_for_recovery()
        if cluster.get_primary() is not primary:
            cluster.switch_primary(primary)
        connection = open_connection(stack, primary)
        cluster.switch_primary(standby)
        assert connection.execute("SELECT pg_is_in_recovery()").fetchone() == (False,)


def test_expired_token_ends_its_session_without_denying_a_commit(node, restart_with_faults, stack):
    faults = restart_with_faults(node)
    node.execute("CREATE TABLE items (id int)")
    proxy, gateway = start_proxied_gateway(stack, node)
    idle_session, writer = RawSession(stack, gateway), RawSession(stack, gateway)
    proxy.drops_output = True
    writer.send_request(INSERT)
    wait_until(lambda: node.execute("TABLE items"), "the commit")
    faults.clock_offset_seconds = TOKEN_LIFETIME_SECONDS + 1
    proxy.cut_link()
    assert read_final_sql_states(idle_session) == [b"28000"]
    assert read_final_sql_states(writer) == [b"08007"]


def test_tokens_of_idle_sessions_are_renewed(node, restart_with_faults, fault_environment,
                                             monkeypatch, tmp_path, stack):
    node_faults = restart_with_faults(node)
    node.execute("CREATE TABLE items (id int)")
    gateway_faults = ProcessFaults.create_file(tmp_path / "gateway_faults")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", fault_environment["LD_PRELOAD"])
        patch.setenv("WALSHIFT_FAULT_FILE", str(tmp_path / "gateway_faults"))
        proxy, gateway = start_proxied_gateway(stack, node)
    sessions = [RawSession(stack, gateway) for _ in range(3)]
    for session, request in zip(sessions, ["SELECT", "BEGIN", encode_copy("FROM STDIN", b"x\n")]):
        session.exchange_messages(request)
    node_faults.clock_offset_seconds = RENEWAL_INTERVAL_SECONDS * 3
    while gateway_faults.monotonic_offset_seconds < RENEWAL_INTERVAL_SECONDS * 3:
        gateway_faults.monotonic_offset_seconds += 4  # A link fails after 10 s of silence.
        gateway.execute("SELECT 1")
    assert gateway.fetch_metric("session_moves_total") == 0
    node_faults.clock_offset_seconds = TOKEN_LIFETIME_SECONDS + 1
    proxy.cut_link()
    assert [read_sql_states(session.exchange_messages("SELECT")) for session in sessions] == [
        [], ["40001"], []]


def test_terminated_session_does_not_resume_after_a_restart(node, stack):
    proxy, gateway = start_proxied_gateway(stack, node)
    connection = open_connection(stack, gateway)
    find_session = f"FROM pg_stat_activity WHERE pid = {connection.info.backend_pid}"
    proxy.drops_output = True
    node.execute(f"SELECT pg_terminate_backend(pid) {find_session}")
    wait_until(lambda: not node.execute(f"SELECT 1 {find_session}"), "the termination")
    node.kill()
    node.start()
    with pytest.raises(psycopg.Error, match="revoked"):
        connection.execute("SELECT 1")


def test_used_token_is_refused_after_a_restart(node, stack):
    proxy, gateway = start_proxied_gateway(stack, node)
    connection = open_connection(stack, gateway)
    used_token = find_last_token(proxy)
    move_sessions(proxy, gateway)
    connection.execute("SELECT 1")
    current_token = find_last_token(proxy)
    proxy.rewrite_input = lambda data: data.replace(current_token, used_token)
    node.restart()
    with pytest.raises(psycopg.Error, match="used or revoked"):
        connection.execute("SELECT 1")
