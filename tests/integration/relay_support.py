"""A proxy that disturbs a gateway's link, and sessions that exchange raw messages."""

import contextlib
import os
import re
import select
import socket
import struct
import threading

from test_wire_protocol import RESPONSE_TIMEOUT_SECONDS, encode_query, read_responses

from harness.gateway import get_client_address


class LinkProxy:
    """Forwards one connection at a time to `node`, and hides the node's own address."""

    def __init__(self, node):
        self.node_output = b""
        self.drops_output = False
        self.drop_trigger = None  # The next output with these bytes sets drops_output.
        self.rewrite_input = lambda data: data
        self.before_output = lambda: None
        self.receive_buffer_size = None  # For the node's output. By default, the kernel grows it.
        self._node_address = get_client_address(node)
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = "{}:{}".format(*self._listener.getsockname())
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def cut_link(self):
        self._gateway_socket.shutdown(socket.SHUT_RDWR)

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept_connections(self):
        while self._listener.fileno() >= 0:
            with (contextlib.suppress(OSError), self._listener.accept()[0] as self._gateway_socket,
                  socket.create_connection(self._node_address.split(":")) as node_socket):
                self.drops_output = False
                if self.receive_buffer_size:
                    node_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF,
                                           self.receive_buffer_size)
                self._forward_data(node_socket)

    def _forward_data(self, node_socket):
        sockets = [self._gateway_socket, node_socket]
        for endpoint in sockets:
            endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while True:
            for source in select.select(sockets, [], [])[0]:
                if not (data := source.recv(1 << 20)):
                    return
                if source is self._gateway_socket:
                    node_socket.sendall(self.rewrite_input(data))
                elif self.drop_trigger and self.drop_trigger in data:
                    self.drop_trigger, self.drops_output = None, True
                elif not self.drops_output:
                    self.node_output += data
                    self.before_output()
                    self._gateway_socket.sendall(
                        data.replace(self._node_address.encode(), self.address.encode()))


def find_last_token(proxy):
    match = list(re.finditer(b"#(\0\0..).{32}\xff\0", proxy.node_output, re.DOTALL))[-1]
    return proxy.node_output[match.end(1):match.start(1) + struct.unpack("!i", match[1])[0]]


def read_sql_states(response):
    return [field[1:].decode() for message_type, fields in response if message_type == b"E"
            for field in fields if field.startswith(b"C")]


class RawSession:
    def __init__(self, stack, server, **options):
        self.connection = stack.enter_context(contextlib.closing(server.connect(**options)))
        self.socket = stack.enter_context(socket.socket(fileno=os.dup(self.connection.fileno())))
        self.socket.settimeout(3 * RESPONSE_TIMEOUT_SECONDS)
        self.stream = stack.enter_context(self.socket.makefile("rb"))

    def send_request(self, request):
        self.socket.sendall(encode_query(request) if isinstance(request, str) else request)

    def read_response(self):
        """Omits ParameterStatus, which a session repeats after it has moved."""
        return [message for message in read_responses(self.stream) if message[0] != b"S"]

    def exchange_messages(self, request):
        self.send_request(request)
        return self.read_response()
