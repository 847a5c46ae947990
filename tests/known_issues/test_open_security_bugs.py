"""Open bugs that let a client in, lock one out, or send one too much."""

import contextlib
import socket

import psycopg
import pytest
from relay_support import find_last_token
from test_link_failures import move_sessions
from test_session_resumption import start_proxied_gateway

from tests.integration.slot_support import SUCCESS, capture_sql_state
from tests.known_issues.support import check_result, list_open_bugs, mark_open_bug

PUBLICATIONS = {
    "valid-slot-cannot-decode/failing-filter": ["WHERE (1 / id > 0)", "WHERE (id > 0)"],
    "valid-slot-cannot-decode/column-lists": ["(id)", "(id, note)"],
}


@pytest.mark.parametrize("first_clause, second_clause", list_open_bugs(PUBLICATIONS))
def test_row_that_postgresql_refuses_is_not_published(node, first_clause, second_clause):
    node.execute("CREATE TABLE items (id int, note text, price int);"
                 f" CREATE PUBLICATION a FOR TABLE items {first_clause};"
                 f" CREATE PUBLICATION b FOR TABLE items {second_clause}")
    node.execute("SELECT pg_create_logical_replication_slot('orders', 'pgoutput')")
    node.execute("INSERT INTO items VALUES (0, 'secret')")
    with contextlib.suppress(psycopg.errors.DivisionByZero, psycopg.errors.FeatureNotSupported):
        assert not node.execute("SELECT data FROM pg_logical_slot_peek_binary_changes('orders',"
                                " NULL, NULL, 'proto_version', '1', 'publication_names', 'a,b')")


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
