"""Open bugs that let a client in, lock one out, or send one too much."""

import contextlib
import socket

from relay_support import find_last_token
from test_link_failures import move_sessions
from test_session_resumption import start_proxied_gateway

from tests.integration.slot_support import SUCCESS, capture_sql_state
from tests.known_issues.support import check_result, mark_open_bug


@mark_open_bug("token-reusable-on-other-nodes", is_race=True)
def test_used_token_is_refused_after_a_kill(node, stack, connect):
    proxy, gateway = start_proxied_gateway(stack, node)
    connection = connect(gateway)
    used_token = find_last_token(proxy)
    move_sessions(proxy, gateway)
    connection.execute("SELECT 1")
    current_token = find_last_token(proxy)
    proxy.rewrite_input = lambda data: data.replace(current_token, used_token)
    node.kill()  # Trigger.
    node.start()
    assert capture_sql_state(connection, "SELECT 1") != SUCCESS


@mark_open_bug("idle-sockets-exhaust-handshakes")
def test_flood_from_its_own_address_does_not_end_a_health_check(node, stack):
    client, *_ = [stack.enter_context(socket.create_connection(node.http_address.split(":"), 60))
                  for _ in range(300)]  # Trigger.
    node.fetch_text("/health")  # The node has now accepted the earlier sockets.
    response = b""
    with contextlib.suppress(ConnectionError):
        client.sendall(b"GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n")
        response = client.recv(12)
    check_result(response, b"HTTP/1.1 200", known_failure=b"")
