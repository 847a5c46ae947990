"""A standby that receives WAL later than the heartbeats which announce its commits."""

import contextlib
import select
import socket
import socketserver
import threading
import time
from collections import deque

import psycopg

from harness.system import wait_until

ROW_MARKER = "delayed row"
STREAM_DELAY_SECONDS = 0.15  # Exceeds the heartbeat interval.


class StreamDelayHandler(socketserver.BaseRequestHandler):
    """Forwards a peer connection, and delays the output of the first one that has ROW_MARKER."""

    def handle(self):
        delay, pending_output = 0, deque()
        with (contextlib.suppress(OSError),
              socket.create_connection(self.server.node_address) as node_socket):
            sockets = [self.request, node_socket]
            for endpoint in sockets:
                endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                for source in select.select(sockets, [], [], 0.005)[0]:
                    if not (data := source.recv(1 << 20)):
                        return
                    if source is self.request:
                        node_socket.sendall(data)
                        continue
                    if ROW_MARKER.encode() in data and not self.server.has_delayed_stream:
                        delay, self.server.has_delayed_stream = STREAM_DELAY_SECONDS, True
                    pending_output.append((time.monotonic() + delay, data))
                while pending_output and pending_output[0][0] <= time.monotonic():
                    self.request.sendall(pending_output.popleft()[1])


@contextlib.contextmanager
def restart_behind_proxy(node, port):
    address = node.fetch_value("SELECT peer_address FROM walshift_members WHERE name = %s",
                               [node.name])
    host, member_port = address.split(":")
    node.stop()
    path = node.directory.with_suffix(".toml")
    path.write_text(path.read_text().replace(address, f"{host}:{port}"))
    with socketserver.ThreadingTCPServer((host, int(member_port)), StreamDelayHandler,
                                         bind_and_activate=False) as proxy:
        proxy.allow_reuse_address = proxy.daemon_threads = True
        proxy.node_address, proxy.has_delayed_stream = (host, port), False
        proxy.server_bind()
        proxy.server_activate()
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            node.start()
            yield
        finally:
            proxy.shutdown()


def test_standby_with_a_delayed_stream_is_promoted_under_load(start_cluster, base_port):
    def write_rows():
        with contextlib.suppress(psycopg.Error), primary.connect() as session:
            while not is_finished.wait(0.005):
                session.execute("INSERT INTO items VALUES ('')")

    cluster, is_finished = start_cluster(3), threading.Event()
    primary, standby, other_standby = cluster.nodes
    with restart_behind_proxy(primary, base_port):
        cluster.wait_for_recovery()
        cluster.switch_primary(primary)
        other_standby.stop()
        primary.execute(f"CREATE TABLE items AS SELECT '{ROW_MARKER}'::text")
        other_standby.start()
        cluster.wait_for_recovery()
        threading.Thread(target=write_rows, daemon=True).start()
        try:
            wait_until(lambda: standby.fetch_value("SELECT count(*) FROM items") > 10, "rows")
            assert standby.fetch_value("SELECT pg_promote(wait_seconds => 10)")
        finally:
            is_finished.set()
