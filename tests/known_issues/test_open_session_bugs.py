"""Open bugs of sessions that move while a request is in flight."""

import contextlib
import os
import signal
import time
from pathlib import Path

import pytest
from relay_support import LinkProxy, RawSession
from test_wire_protocol import encode_query, encode_statement

from bench.cluster import Cluster
from bench.gateway import start_gateway
from tests.fault.test_faults import PREVIOUS_RELEASE_BINARY
from tests.integration.slot_support import PEEK_CHANGES, SUCCESS, capture_sql_state, create_slot
from tests.integration.test_tls import create_certificate
from tests.known_issues.support import capture_abort, mark_open_bug, restore_primary

SLOW_QUERY = "SELECT repeat('x', 1000), pg_sleep(i / 100 * 60) FROM generate_series(1, 100) i"


@pytest.fixture
def proxy(node, stack):
    return stack.enter_context(contextlib.closing(LinkProxy(node)))


@pytest.fixture
def session(node, proxy, stack):
    return RawSession(stack, stack.enter_context(start_gateway(node.cluster, [proxy.address])))


def is_response_complete(session):
    """Reads up to ReadyForQuery or the connection's end, and returns False after a silence."""
    session.socket.settimeout(4)
    try:
        while header := session.stream.read(5):
            session.stream.read(int.from_bytes(header[1:], "big") - 4)
            if header.startswith(b"Z"):
                break
    except TimeoutError:
        return False
    return True


@mark_open_bug("partial-pipeline-hangs", is_race=True)
def test_partly_answered_query_after_extended_messages_ends(proxy, session):
    session.send_request(encode_statement("BEGIN") + encode_query(SLOW_QUERY))
    session.stream.peek()
    proxy.cut_link()
    assert is_response_complete(session)


@mark_open_bug("rollback-fails-after-abort", is_race=True)
def test_rollback_succeeds_after_an_abort_of_the_primary(start_cluster, stack):
    cluster = start_cluster(3)
    primary = cluster.get_primary()
    session = RawSession(stack, stack.enter_context(start_gateway(cluster)))
    session.exchange_messages("BEGIN")
    primary.pause()
    session.send_request("ROLLBACK")
    time.sleep(0.1)  # Nothing shows when the gateway has sent the request.
    os.kill(primary.pid, signal.SIGABRT)
    primary.resume()
    capture_abort(primary, 60)
    assert session.read_response()[-1] == (b"Z", b"I")


@mark_open_bug("same-password-ends-session")
def test_session_moves_after_its_password_is_set_again(node, proxy, stack, connect):
    node.execute("CREATE ROLE clerk LOGIN PASSWORD 'example'")
    gateway = stack.enter_context(start_gateway(node.cluster, [proxy.address]))
    connection = connect(gateway, user="clerk", password="example")
    node.execute("ALTER ROLE clerk PASSWORD 'example'")  # Trigger.
    proxy.cut_link()
    assert capture_sql_state(connection, "SELECT 1") == SUCCESS


@mark_open_bug("relayed-session-misses-local-slot")
def test_relayed_session_is_not_told_that_its_local_slot_is_missing(start_cluster, connect):
    cluster = start_cluster(2)
    primary, [standby] = cluster.get_primary(), cluster.get_standbys()
    create_slot(primary, "activation")
    create_slot(primary, "orders", "local")
    connection = connect(primary)
    cluster.switch_primary(standby)  # Trigger.
    assert capture_sql_state(connection, PEEK_CHANGES, ["orders"]) != "42704"


@mark_open_bug("partial-response-loses-currval", is_race=True)
def test_currval_is_not_stale_after_a_partly_answered_request(node, proxy, session):
    node.execute("CREATE SEQUENCE numbers; CREATE TABLE results (number bigint)")
    session.exchange_messages("SELECT nextval('numbers')")
    session.send_request(f"SELECT nextval('numbers'); {SLOW_QUERY}")
    session.stream.peek()
    proxy.cut_link()
    is_response_complete(session)
    with contextlib.suppress(OSError):
        session.send_request("INSERT INTO results VALUES (currval('numbers'))")
        is_response_complete(session)
    assert node.execute("TABLE results") in ([], [(2,)])


@mark_open_bug("upgrade-ends-tls-sessions")
def test_tls_session_survives_the_switchover_of_an_upgrade(walshift_binary, tmp_path, base_port,
                                                           connect):
    old_binary = Path(os.environ.get("WALSHIFT_OLD_BINARY", PREVIOUS_RELEASE_BINARY))
    if not old_binary.exists():
        pytest.skip(f"{old_binary} does not exist; `./run test` builds it")
    settings = {**create_certificate(tmp_path), "require_ssl": "on"}
    with Cluster(old_binary, tmp_path / "data", base_port, 2, settings) as cluster:
        primary, [standby] = cluster.get_primary(), cluster.get_standbys()
        cluster.binary = walshift_binary  # Trigger.
        standby.restart()
        restore_primary(primary)
        connection = connect(primary)
        cluster.switch_primary(standby)
        assert capture_sql_state(connection, "SELECT 1") == SUCCESS
