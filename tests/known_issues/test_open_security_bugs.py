"""Open bugs that let a client in, lock one out, or send one too much."""

import contextlib
import os
import socket
import threading

from relay_support import find_last_token
from test_link_failures import move_sessions
from test_session_resumption import start_proxied_gateway
from test_tls import create_certificate

from harness.gateway import Gateway, get_client_address
from harness.system import reserve_ports, wait_until
from tests.integration.slot_support import SUCCESS, capture_sql_state
from tests.known_issues.support import check_result, mark_open_bug, poll_condition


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


@mark_open_bug("clock-step-expires-token", is_race=True)
def test_token_from_a_stepped_clock_is_accepted(node, restart_with_faults, stack, connect):
    faults = restart_with_faults(node)
    proxy, gateway = start_proxied_gateway(stack, node)
    faults.clock_offset_seconds = -3600
    connection = connect(gateway)
    connection.execute("SELECT 1")
    faults.clock_offset_seconds = 0
    proxy.cut_link()
    assert capture_sql_state(connection, "SELECT 1") == SUCCESS


@mark_open_bug("gateway-blocks-on-named-pipe", is_race=True)
def test_gateway_with_its_key_in_a_pipe_stops(node, stack, tmp_path):
    certificate_path, key_path = create_certificate(tmp_path).values()
    os.mkfifo(pipe_path := tmp_path / "key.pipe", mode=0o600)
    threading.Thread(target=pipe_path.write_text, args=[key_path.read_text()], daemon=True).start()
    gateway = Gateway(node.cluster.binary, node, stack.enter_context(reserve_ports()),
                      [get_client_address(node)],
                      ["--cert-file", certificate_path, "--key-file", pipe_path])
    gateway.start()
    stack.callback(gateway.kill)
    wait_until(gateway.is_healthy, "the gateway to reach the node")
    with certificate_path.open("a") as certificate:
        certificate.write("\n")

    def open_pipe():
        """Succeeds only while the gateway reads the pipe. Its read then waits for this writer."""
        with contextlib.suppress(OSError):
            return stack.enter_context(open(os.open(pipe_path, os.O_WRONLY | os.O_NONBLOCK), "w"))

    poll_condition(open_pipe, timeout=2)
    gateway.process.terminate()
    assert poll_condition(lambda: gateway.process.poll() is not None, timeout=2)
