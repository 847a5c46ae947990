"""A failed creation leaves no slot, and a temporary slot lives as long as its session."""

import contextlib
import shutil
import socket
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from relay_support import RawSession, read_sql_states
from test_link_failures import read_final_sql_states
from test_session_resumption import start_proxied_gateway
from test_wire_protocol import encode_query

from harness.gateway import start_gateway
from harness.system import wait_until
from tests.conftest import run_cluster
from tests.integration.slot_support import (DROP_SLOT, PEEK_CHANGES, SUCCESS, capture_sql_state,
                                            create_slot, hold_injection_point, list_slots)
from tests.releases import get_release_binary

CREATE = "SELECT * FROM pg_create_logical_replication_slot('orders', 'test_decoding')"
CREATE_TEMPORARY = "SELECT pg_create_logical_replication_slot('scratch', 'test_decoding', true)"
SYNCHRONIZE = "SELECT pg_replication_slot_advance('source', pg_current_wal_lsn())"
# Maps each way to create the slot "orders" to its request.
CREATIONS = {
    "function": CREATE,
    "copy": "SELECT * FROM pg_copy_logical_replication_slot('source', 'orders')",
    "command": "CREATE_REPLICATION_SLOT orders LOGICAL test_decoding"}
each_creation = pytest.mark.parametrize("creation", CREATIONS.values(), ids=CREATIONS)


@pytest.fixture
def stack():
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


@pytest.fixture
def source_node(shared_node):
    create_slot(shared_node, "source")
    yield shared_node
    shared_node.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")


def list_settled_slots(node):
    """The node's earlier slot commands precede the advance."""
    node.execute(SYNCHRONIZE)
    return list_slots(node) - {"source"}


def list_markers(node):
    return list(node.directory.glob("slot_creation.*"))


@each_creation
def test_creation_is_undone_if_its_node_is_killed_before_the_result(source_node, stack, creation):
    with hold_injection_point(source_node, "creation_after_persist") as wait_for_hits:
        RawSession(stack, source_node, replication="database").send_request(creation)
        wait_for_hits()
        source_node.kill()
    source_node.start()
    assert list_settled_slots(source_node) == set()
    wait_until(lambda: not list_markers(source_node), "the removal of the marker")


SLEEP = "pg_sleep(600)"
CANCEL_SLEEP = "SELECT {}(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
# Maps each way to delay the result of a creation to its request.
DELAYED_CREATIONS = {
    "statement": f"{CREATE}; SELECT {SLEEP}",
    "expression": CREATE.replace("*", f"*, {SLEEP}"),
    "block": f"DO $$ BEGIN {CREATE.replace('SELECT', 'PERFORM')}; PERFORM {SLEEP}; END $$",
    "commit": f"{CREATE}; CREATE TABLE IF NOT EXISTS consumers (); COMMIT; SELECT {SLEEP}",
    "two-slots": f"{CREATE}; {CREATE.replace('orders', 'search')}; SELECT {SLEEP}"}


def start_sleeping_request(node, session, query):
    session.send_request(query)
    wait_until(lambda: node.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"),
               "pg_sleep")
    assert "orders" in list_slots(node)


@pytest.mark.parametrize("query", DELAYED_CREATIONS.values(), ids=DELAYED_CREATIONS)
def test_creation_is_undone_if_a_kill_interrupts_the_rest_of_its_request(source_node, stack, query):
    start_sleeping_request(source_node, RawSession(stack, source_node), query)
    source_node.kill()
    source_node.start()
    assert list_settled_slots(source_node) == set()


def test_creation_is_undone_if_its_gateway_is_killed_in_the_rest_of_its_request(source_node, stack):
    gateway = stack.enter_context(start_gateway(source_node.cluster))
    start_sleeping_request(source_node, RawSession(stack, gateway), DELAYED_CREATIONS["statement"])
    gateway.kill()
    gateway.start()
    wait_until(gateway.is_healthy, "the new gateway")
    wait_until(lambda: list_settled_slots(source_node) == set(), "the rollback")


def test_creation_is_undone_if_its_client_leaves_in_the_rest_of_its_request(source_node, stack):
    session = RawSession(stack, source_node)
    start_sleeping_request(source_node, session, DELAYED_CREATIONS["statement"])
    session.socket.shutdown(socket.SHUT_RDWR)
    source_node.execute(CANCEL_SLEEP.format("pg_cancel_backend"))
    wait_until(lambda: list_settled_slots(source_node) == set(), "the rollback")
    wait_until(lambda: not list_markers(source_node), "the removal of the marker")


@pytest.mark.parametrize("function", ["pg_cancel_backend", "pg_terminate_backend"])
def test_creation_whose_result_precedes_an_error_survives_a_kill(source_node, stack, function):
    session = RawSession(stack, source_node)
    start_sleeping_request(source_node, session, DELAYED_CREATIONS["statement"])
    source_node.execute(CANCEL_SLEEP.format(function))
    session.socket.recv(1)
    source_node.kill()
    source_node.start()
    assert list_settled_slots(source_node) == {"orders"}


def test_creation_whose_result_precedes_a_large_one_survives_a_kill(source_node, stack):
    session = RawSession(stack, source_node)
    start_sleeping_request(source_node, session,
                           f"{CREATE}; SELECT repeat('x', 70000); SELECT {SLEEP}")
    session.socket.recv(1)
    source_node.kill()
    source_node.start()
    assert list_settled_slots(source_node) == {"orders"}


@pytest.mark.parametrize("fault", ["node_kill", "disconnection"])
def test_copy_is_not_undone_after_its_request_has_dropped_the_source(source_node, stack, fault):
    create_slot(source_node, "old_orders")
    session = RawSession(stack, source_node)
    start_sleeping_request(source_node, session, f"""
        SELECT pg_copy_logical_replication_slot('old_orders', 'orders');
        SELECT pg_copy_logical_replication_slot('source', 'unrelated');
        SELECT pg_drop_replication_slot('old_orders'); SELECT {SLEEP}""")
    if fault == "node_kill":
        source_node.kill()
        source_node.start()
    else:
        session.socket.shutdown(socket.SHUT_RDWR)
        source_node.execute(CANCEL_SLEEP.format("pg_cancel_backend"))
    wait_until(lambda: not list_markers(source_node), "the removal of the markers")
    assert list_settled_slots(source_node) == {"orders"}


def test_copy_is_not_undone_after_its_request_has_advanced_the_source(source_node, stack):
    start_sleeping_request(source_node, RawSession(stack, source_node),
                           f"{CREATIONS['copy']}; {SYNCHRONIZE}; SELECT {SLEEP}")
    source_node.kill()
    source_node.start()
    assert list_settled_slots(source_node) == {"orders"}


def kill_during_creation(cluster, stack, injection_point):
    """Returns the killed standby."""
    primary, standby = cluster.get_primary(), cluster.get_standbys()[-1]
    create_slot(primary, "source")
    with hold_injection_point(standby, injection_point) as wait_for_hits:
        RawSession(stack, standby).send_request(CREATE)
        wait_for_hits()
        standby.kill()
    return standby


def test_slot_that_a_retry_has_found_is_not_undone(start_cluster, stack):
    cluster = start_cluster(3)
    standby = kill_during_creation(cluster, stack, "creation_after_persist")
    assert capture_sql_state(cluster.get_primary(), CREATE) == "42710"
    standby.start()
    wait_until(lambda: not list_markers(standby), "the removal of the marker")
    assert list_settled_slots(cluster.get_primary()) == {"orders"}


def test_retry_waits_for_the_removal_of_an_unfinished_slot(start_cluster, stack):
    cluster = start_cluster(3)
    primary = cluster.get_primary()
    session = stack.enter_context(primary.connect())
    kill_during_creation(cluster, stack, "creation_before_persist")
    wait_until(lambda: not all(member["is_reachable"]
                               for member in primary.get_status()["members"]), "the lost link")
    session.execute(CREATE)
    assert list_settled_slots(primary) == {"orders"}


def test_drop_without_a_quorum_gets_an_error(start_cluster):
    cluster = start_cluster(2)
    primary, [standby] = cluster.get_primary(), cluster.get_standbys()
    create_slot(primary, "orders")
    with contextlib.closing(primary.connect()) as session:
        standby.kill()
        with pytest.raises(psycopg.Error, match="is unknown"):
            session.execute(DROP_SLOT, ["orders"])


def test_answered_creation_survives_a_kill(source_node):
    source_node.execute(CREATE)
    source_node.kill()
    source_node.start()
    assert list_settled_slots(source_node) == {"orders"}


@pytest.mark.parametrize("has_boot_state", [True, False])
def test_answered_creation_survives_an_older_copy_of_its_node(
        start_cluster, tmp_path, has_boot_state):
    cluster = start_cluster(3)
    primary, node = cluster.get_primary(), cluster.get_standbys()[0]
    create_slot(primary, "source")
    with ThreadPoolExecutor() as executor:
        with hold_injection_point(node, "creation_after_persist") as wait_for_hits:
            creation = executor.submit(node.execute, CREATE)
            wait_for_hits()
            node.pause()
            shutil.copytree(node.directory, tmp_path / "copy")
            node.resume()
        creation.result()
    primary.execute("CREATE TABLE later ()")
    cluster.wait_for_replay()
    node.kill()
    shutil.rmtree(node.directory)
    shutil.move(tmp_path / "copy", node.directory)
    assert list_markers(node)
    if not has_boot_state:
        node.remove_boot_state()
    node.start()
    cluster.wait_for_recovery()
    wait_until(lambda: not list_markers(node), "the removal of the marker")
    assert list_settled_slots(primary) == {"orders"}


def test_creation_without_a_quorum_is_undone_after_a_restart(start_cluster, stack):
    cluster = start_cluster(2)
    primary, [standby] = cluster.get_primary(), cluster.get_standbys()
    create_slot(primary, "source")
    session = RawSession(stack, primary)
    with hold_injection_point(primary, "creation_before_persist") as wait_for_hits:
        session.send_request(CREATE)
        wait_for_hits()
        # Unlike a dead standby, this leaves the primary the lease that releasing its point needs.
        standby.execute("SELECT injection_points_attach('wal_before_sync', 'hold')")
        flush_lsn = primary.get_status()["flush_lsn"]
    wait_until(lambda: primary.get_status()["flush_lsn"] != flush_lsn, "the persist record")
    cluster.kill()
    cluster.start()
    cluster.wait_for_recovery()
    wait_until(lambda: list_settled_slots(cluster.get_primary()) == set(), "the rollback")


@pytest.mark.parametrize("scope", ["cluster", "local"])
def test_creation_is_undone_if_its_client_leaves_before_the_result(source_node, stack, scope):
    session = RawSession(stack, source_node, options=f"-c logical_slot_scope={scope}")
    with hold_injection_point(source_node, "creation_after_persist") as wait_for_hits:
        session.send_request(CREATE)
        wait_for_hits()
        session.socket.shutdown(socket.SHUT_WR)
    assert read_final_sql_states(session) == [b"08006"]
    assert list_settled_slots(source_node) == set()


def lose_result(node, proxy, session, creation):
    with hold_injection_point(node, "creation_after_persist") as wait_for_hits:
        session.send_request(creation)
        wait_for_hits()
        proxy.drop_trigger = b"orders"
    wait_until(lambda: proxy.drop_trigger is None, "the response")
    proxy.cut_link()
    assert read_final_sql_states(session) == [b"08007"]


@each_creation
def test_gateway_undoes_a_creation_whose_result_it_has_lost(source_node, stack, creation):
    proxy, gateway = start_proxied_gateway(stack, source_node)
    lose_result(source_node, proxy, RawSession(stack, gateway, replication="database"), creation)
    assert list_slots(source_node) == {"source"}


def test_gateway_keeps_a_creation_whose_result_its_client_has(source_node, stack):
    proxy, gateway = start_proxied_gateway(stack, source_node)
    session = RawSession(stack, gateway)
    with hold_injection_point(source_node, "creation_after_persist") as wait_for_hits:
        # The copy's announcement flushes the first result.
        session.send_request(encode_query(
            f"{CREATE}; SELECT pg_copy_logical_replication_slot('orders', 'copied'), pg_sleep(60)"))
        wait_for_hits()
    wait_until(lambda: "copied" in list_slots(source_node), "the second creation")
    proxy.cut_link()
    assert read_final_sql_states(session) == [b"08007"]
    assert list_slots(source_node) == {"source", "orders"}


def test_gateway_undoes_a_creation_of_a_paused_primary(start_cluster, stack):
    cluster = start_cluster(3)
    primary = cluster.get_primary()
    session = RawSession(stack, stack.enter_context(start_gateway(cluster)))
    primary.execute("SELECT injection_points_attach('creation_after_persist', 'hold')")
    session.send_request(CREATE)
    wait_until(lambda: list_slots(primary), "the persist record")
    primary.pause()
    stack.callback(primary.resume)
    assert read_final_sql_states(session) == [b"08007"]
    for node in cluster.nodes:
        if node is not primary:
            wait_until(lambda: not list_slots(node), "the rollback")


def test_node_refuses_a_rollback_request_that_it_has_not_signed(source_node, stack):
    proxy, gateway = start_proxied_gateway(stack, source_node)
    forged_names = []

    def change_first_name(data):
        if b"WU" in data and b"orders" in data and not forged_names:
            forged_names.append("source")
            return data.replace(b"orders", b"source")
        return data

    proxy.rewrite_input = change_first_name
    lose_result(source_node, proxy, RawSession(stack, gateway), CREATE)
    assert forged_names and list_slots(source_node) == {"source"}


def pause_until_revocation(cluster, stack):
    """Returns a session on a standby that has a temporary slot, after a pause of that standby."""
    primary, standby = cluster.get_primary(), cluster.get_standbys()[-1]
    create_slot(primary, "source")
    owner = RawSession(stack, standby)
    assert not read_sql_states(owner.exchange_messages(CREATE_TEMPORARY))
    RawSession(stack, standby, replication="database").send_request(
        "START_REPLICATION SLOT source LOGICAL 0/0")
    count_query = "SELECT count(*) FROM pg_replication_slots WHERE slot_name = 'source' AND active"
    wait_until(lambda: primary.fetch_value(count_query) == 1, "the acquisition")
    standby.pause()
    try:
        wait_until(lambda: primary.fetch_value(count_query) == 0, "the revocation")
    finally:
        standby.resume()
    cluster.wait_for_replay()
    return owner


def test_temporary_slot_survives_a_pause_of_its_node(start_cluster, stack):
    cluster = start_cluster(3)
    owner = pause_until_revocation(cluster, stack)
    assert capture_sql_state(owner.connection, PEEK_CHANGES, ["scratch"]) == SUCCESS
    assert "scratch" in list_slots(cluster.get_primary())


def test_session_ends_with_its_temporary_slot(walshift_binary, stack):
    """Before cluster version 4 any revocation drops the slot, as one after 25 s does later."""
    cluster = stack.enter_context(run_cluster(get_release_binary(), 3, None))
    cluster.binary = walshift_binary
    cluster.get_standbys()[-1].restart()
    cluster.wait_for_recovery()
    owner = pause_until_revocation(cluster, stack)
    assert read_final_sql_states(owner) == [b"57P01"]
