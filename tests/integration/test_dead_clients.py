"""A dead client releases its locks and slots within 30 s, and a live one keeps them.

Each test runs all of its cases at once, because each case has to wait for the default timeout.
"""

import contextlib
import ctypes
import fcntl
import os
import signal
import socket
import struct
import subprocess
import sys
import termios
import time
from pathlib import Path

import pytest
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from harness.gateway import start_gateway
from harness.system import wait_until
from tests.integration.relay_support import RawSession, read_sql_states
from tests.integration.slot_support import create_slot
from tests.integration.test_tls import create_certificate

RELEASE_TIMEOUT_SECONDS = 30
SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27
LARGE_ROW_COUNT = 2000
LARGE_QUERY = f"SELECT repeat('x', 10000) FROM generate_series(1, {LARGE_ROW_COUNT})"
LONG_QUERY = "SELECT pg_sleep(600)"
KERNEL_VERSION = tuple(int(part) for part in os.uname().release.split(".")[:2])
LIMITS_WINDOW_PROBE_INTERVAL = KERNEL_VERSION >= (6, 15)
# Locks a row, and then copies more than the buffers hold.
LOADER_SCRIPT = """
import sys, psycopg
with psycopg.connect(sys.argv[1]) as connection:
    connection.execute("SELECT FROM locks WHERE name = %s FOR UPDATE", [sys.argv[2]])
    with connection.cursor().copy("COPY loaded_rows FROM STDIN") as copy:
        for row_id in range(int(sys.argv[3]), int(sys.argv[3]) + 5000):
            copy.write_row([row_id, "x" * 10000])
"""


def drop_incoming_packets(session):
    """Makes the client's kernel silent, as if its host had lost power."""
    wait_until(lambda: fcntl.ioctl(session.socket, termios.TIOCOUTQ, bytes(4)) == bytes(4),
               "the acknowledgment of the client's output")
    session.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)
    drop_instruction = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))  # ret #0
    session.socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER,
                              struct.pack("HP", 1, ctypes.addressof(drop_instruction)))


def wait_for_zero_window(session):
    sizes = [bytes(4)]

    def has_stopped_growing():
        sizes.append(fcntl.ioctl(session.socket, termios.FIONREAD, bytes(4)))
        return sizes[-1] != bytes(4) and sizes[-10:] == [sizes[-1]] * 10

    wait_until(has_stopped_growing, "a full receive buffer")


def wait_for_stalled_output(server, client_count):
    """Waits until `client_count` clients of `server` have probed its zero window repeatedly."""
    port_suffix = f":{int(conninfo_to_dict(server.dsn)['port']):04X}"

    def count_stalled_clients():
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
        # Timer 4 is that of the probes, and its interval in clock ticks doubles with each one.
        return sum(row[2].endswith(port_suffix) and row[5].startswith("04:")
                   and int(row[5][3:], 16) > os.sysconf("SC_CLK_TCK") for row in rows)

    wait_until(lambda: count_stalled_clients() == client_count, "full send buffers")


class Clients:
    """Sessions on one route, each of which holds the row or the slot that has its name."""

    def __init__(self, cluster, stack, route):
        self.cluster, self.stack, self.route = cluster, stack, route
        self.endpoint = cluster.get_primary()
        self.endpoint.execute("CREATE TABLE locks (name text PRIMARY KEY)")
        if route == "gateway":
            self.endpoint = stack.enter_context(start_gateway(cluster))

    def open_sessions(self, row_names, slot_names=(), stream_names=()):
        sessions = {name: RawSession(self.stack, self.endpoint)
                    for name in (*row_names, *slot_names)}
        if self.route == "relayed":
            self.cluster.switch_primary(self.cluster.get_standbys()[0])
        self.primary = self.cluster.get_primary()
        for name in *slot_names, *stream_names:
            create_slot(self.primary, name)
        self.cluster.wait_for_replay()
        for name in stream_names:  # On a former primary, it streams from that node.
            sessions[name] = RawSession(self.stack, self.endpoint, replication="database")
            sessions[name].send_request(f"START_REPLICATION SLOT {name} LOGICAL 0/0")
        for name in row_names:
            self.primary.execute("INSERT INTO locks VALUES (%s)", [name])
            assert read_sql_states(sessions[name].exchange_messages(
                f"BEGIN; SELECT FROM locks WHERE name = '{name}' FOR UPDATE")) == []
        wait_until(lambda: self.list_held_names() == {*row_names, *stream_names}, "the streams")
        return sessions

    def list_held_names(self):
        unlocked_rows = self.primary.execute("SELECT name FROM locks FOR UPDATE SKIP LOCKED")
        return {name for (name,) in self.primary.execute(
            "SELECT name FROM locks UNION SELECT slot_name FROM pg_replication_slots WHERE active")
            if (name,) not in unlocked_rows}

    def wait_for_release(self, start_time):
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not self.list_held_names(),
                       timeout=start_time + RELEASE_TIMEOUT_SECONDS - time.monotonic())
        assert self.list_held_names() == set()


@pytest.fixture(params=["direct", "relayed", "gateway"])
def clients(request, start_cluster):
    cluster = start_cluster(3 if request.param == "relayed" else 1)
    with contextlib.ExitStack() as stack:
        yield Clients(cluster, stack, request.param)


def test_dead_clients_release_their_locks_and_slots(clients):
    sessions = clients.open_sessions(
        ["idle", "unacknowledged", "running", "waiting", "copying", "closed", "reset",
         *["zero_window"] * LIMITS_WINDOW_PROBE_INTERVAL],
        ["polling"], ["stream"])
    gate = clients.stack.enter_context(clients.primary.connect())
    gate.execute("SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
    sessions["unacknowledged"].send_request("SELECT pg_advisory_lock_shared(1)")
    sessions["waiting"].send_request("SELECT pg_advisory_lock_shared(2)")
    sessions["copying"].send_request("COPY locks FROM STDIN")
    sessions["polling"].send_request(
        "SELECT pg_advisory_lock_shared(1);"
        " SELECT * FROM pg_logical_slot_get_changes('polling', NULL, NULL)")
    for name in "running", "closed", "reset":
        sessions[name].send_request(LONG_QUERY)
    if LIMITS_WINDOW_PROBE_INTERVAL:
        sessions["zero_window"].send_request(LARGE_QUERY)
        wait_for_zero_window(sessions["zero_window"])
    wait_until(lambda: clients.primary.fetch_value(
        "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query = %s",
        [LONG_QUERY]) == 3, "the long queries")

    start_time = time.monotonic()
    sessions.pop("closed").socket.shutdown(socket.SHUT_RDWR)
    reset_session = sessions.pop("reset")
    reset_session.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    with open(os.devnull) as null_file:  # Closes the socket without libpq's Terminate message.
        for descriptor in reset_session.socket.fileno(), reset_session.connection.fileno():
            os.dup2(null_file.fileno(), descriptor)
    for session in sessions.values():
        drop_incoming_packets(session)
    gate.execute("SELECT pg_advisory_unlock(1)")
    gate.execute("SELECT pg_logical_emit_message(true, 'test', repeat('x', 1000))")
    wait_until(lambda: "polling" in clients.list_held_names(), "the function's slot")
    clients.wait_for_release(start_time)


@pytest.mark.parametrize("route", ["direct", "tls", "gateway"])
def test_killed_client_with_unsent_input_releases_its_locks(start_cluster, tmp_path, route):
    """Its FIN waits behind the input. The live loader gets the same probes."""
    settings = create_certificate(tmp_path) if route == "tls" else {}
    first_ids = {"killed": 0, "live": 5000}
    with contextlib.ExitStack() as stack:
        clients = Clients(start_cluster(1, settings), stack, route)
        clients.open_sessions([])
        clients.primary.execute("CREATE TABLE loaded_rows (id int PRIMARY KEY, body text);"
                                "INSERT INTO locks VALUES ('killed'), ('live')")
        dsn = make_conninfo(clients.endpoint.dsn,
                            sslmode="require" if route == "tls" else "disable")
        gate = stack.enter_context(clients.primary.connect())
        gate.execute("BEGIN; INSERT INTO loaded_rows VALUES (0), (5000)")
        loaders = {}
        for name, first_id in first_ids.items():
            loaders[name] = stack.enter_context(subprocess.Popen(
                [sys.executable, "-c", LOADER_SCRIPT, dsn, name, str(first_id)]))
            stack.callback(loaders[name].kill)
        wait_until(lambda: clients.primary.fetch_value(
            "SELECT count(*) FROM pg_locks WHERE NOT granted") == 2, "the lock waits")
        wait_for_stalled_output(clients.endpoint, len(loaders))

        loaders["killed"].kill()
        wait_until(lambda: clients.list_held_names() == {"live"}, "the release of the lock",
                   RELEASE_TIMEOUT_SECONDS)
        gate.execute("ROLLBACK")
        assert loaders["live"].wait() == 0
        assert clients.primary.execute("SELECT min(id), count(*) FROM loaded_rows") == [
            (5000, 5000)]


@pytest.mark.parametrize("clients", ["gateway"], indirect=True)
@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_dead_gateway_releases_its_locks_and_slots(clients, signal_number):
    sessions = clients.open_sessions(["idle", "running", "zero_window"], stream_names=["stream"])
    sessions["running"].send_request(LONG_QUERY)
    sessions["zero_window"].send_request(LARGE_QUERY)
    wait_for_zero_window(sessions["zero_window"])
    clients.endpoint.process.send_signal(signal_number)
    try:
        clients.wait_for_release(time.monotonic())
    finally:  # start_gateway expects an orderly exit.
        clients.endpoint.kill()
        clients.endpoint.start()
        wait_until(clients.endpoint.is_healthy, "the new gateway")


def test_live_clients_keep_their_locks_and_slots(clients):
    row_names = ["idle", "running", "not_reading", "reading_slowly", "disconnected_briefly"]
    row_names += ["half_closed"] * (clients.route == "direct")
    sessions = clients.open_sessions(row_names, stream_names=["stream"])
    clients.primary.execute("SELECT pg_logical_emit_message(true, 'test', repeat('x', 10000))"
                            f" FROM generate_series(1, {LARGE_ROW_COUNT})")
    gate = clients.stack.enter_context(clients.primary.connect())
    gate.execute("SELECT pg_advisory_lock(1)")
    sessions["running"].send_request("SELECT pg_advisory_lock(1)")
    readers = {name: sessions[name] for name in row_names if "reading" in name or "closed" in name}
    for session in readers.values():
        session.send_request(LARGE_QUERY)
    if "half_closed" in sessions:
        sessions["half_closed"].socket.shutdown(socket.SHUT_WR)
    drop_incoming_packets(sessions["disconnected_briefly"])
    sessions["disconnected_briefly"].send_request("SELECT 1")

    slow_output = b""
    for second in range(RELEASE_TIMEOUT_SECONDS):
        slow_output += sessions["reading_slowly"].stream.read(1000)
        if second == 5:
            sessions["disconnected_briefly"].socket.setsockopt(
                socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        assert clients.list_held_names() == set(sessions)
        time.sleep(1)

    gate.execute("SELECT pg_advisory_unlock(1)")
    for name in "running", "disconnected_briefly":
        assert read_sql_states(sessions[name].read_response()) == []
    for name, session in readers.items():
        output = bytearray(slow_output if name == "reading_slowly" else b"")
        while b"Z\0\0\0\5T" not in output[-1000:]:
            assert (data := session.stream.read1()), f"{name} was disconnected"
            output += data
        assert output.count(b"x" * 10000) == LARGE_ROW_COUNT
