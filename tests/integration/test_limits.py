"""Input past a limit is refused in bounded memory, while another session carries on."""

import contextlib
import os
import re
import resource
import select
import socket
import struct
from pathlib import Path

import psycopg
import pytest

from harness.system import wait_until
from tests.integration.node_support import open_socket, read_until_closed
from tests.integration.sql_outcome import read_outcome

MIB = 1 << 20
# Without its limit, each large input below needs more than this.
MAX_RESIDENT_SIZE = 200 * MIB
HANDSHAKE_MARGIN = 1000


@contextlib.contextmanager
def run_node(start_cluster, **settings):
    """Yields a node, on which one transaction stays open and must be able to commit."""
    cluster = start_cluster(1, {"memory_budget": "64MB", **settings})
    with cluster.nodes[0].connect(autocommit=False) as other_session:
        other_session.execute("CREATE TABLE orders (id int)")
        yield cluster.nodes[0], other_session
        other_session.execute("INSERT INTO orders VALUES (1)")
    if "ASAN_OPTIONS" not in os.environ:  # Under tests/run_sanitizer, shadow memory would count.
        status = Path(f"/proc/{cluster.get_pids()[0]}/status").read_text()
        assert int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024 < MAX_RESIDENT_SIZE


def repeat_text(template, count):
    return ",".join(map(template.format, range(count)))


def test_statements_past_a_limit_are_refused(start_cluster):
    cases = [
        ("53200", f"SELECT 1 IN ({repeat_text('1', 500_000)})"),
        ("53200", "SELECT;" * 500_000),
        ("53200", f"INSERT INTO wide VALUES {repeat_text('(+{})', 5000)}"),
        ("53200", "SELECT repeat('x', 1000000000)"),
        ("53200", "SELECT array_fill(1, ARRAY[50000000])"),
        ("53200", "SELECT " + repeat_text("repeat('x', 10000000 + {})", 100)),
        ("53200", "SELECT " + repeat_text("array_fill({}, ARRAY[500000])", 100)),
        ("53200", f"SELECT {repeat_text('body || {}', 1000)} FROM repeat('x', 1000000) body"),
        ("54000", "SELECT repeat('x', 2000000000)"),
        ("54000", f"SELECT concat({repeat_text('{}', 101)})"),
        ("54000", "CREATE TYPE state AS ENUM (" + repeat_text("'{}'", 10_001) + ")"),
        ("54001", "SELECT " + "abs(" * 10_000 + "1" + ")" * 10_000),
        ("54001", "SELECT 1" + "+1" * 10_000),
        ("54001", "SELECT (repeat('[', 100000) || repeat(']', 100000))::jsonb"),
        ("54001", f"SELECT FROM {repeat_text('generate_series(1, 1) s{}', 300)}"),
        ("54011", f"SELECT {repeat_text('{}', 1665)}"),
        ("54011", f"CREATE TABLE wider ({repeat_text('c{} int', 1601)})"),
        ("54011", f"CREATE INDEX ON wide ({repeat_text('c{}', 33)})"),
    ]
    with run_node(start_cluster) as (node, _), node.connect() as connection:
        connection.execute(f"CREATE TABLE wide ({repeat_text('c{} int', 1600)})")
        for expected_state, statement in cases:
            outcome = read_outcome(connection, statement.encode())
            assert outcome == {"sql_state": expected_state.encode()}, statement[:80]


def test_groups_with_long_values_stay_within_the_budget(start_cluster):
    with run_node(start_cluster) as (node, _), node.connect() as connection:
        for function, value in [("max", "repeat('x', 10000) || i"),
                                ("min", "ARRAY[repeat('x', 10000) || i]"),
                                ("sum", "(repeat('1', 2000) || i)::numeric")]:
            cursor = connection.execute(f"""
                SELECT count(*), count(*) FILTER (WHERE result = {value}), sum(i)
                FROM (SELECT i, {function}({value}) AS result
                    FROM generate_series(1, 30000) AS i GROUP BY i) AS groups""")
            assert cursor.fetchone() == (30000, 30000, sum(range(1, 30001)))


def test_large_copy_line_is_refused(start_cluster):
    with run_node(start_cluster) as (node, _), node.connect() as connection:
        connection.execute("CREATE TABLE notes (body text)")
        with (pytest.raises(psycopg.errors.OutOfMemory),
              connection.cursor().copy("COPY notes FROM STDIN") as copy):
            for _ in range(100):
                copy.write(b"x" * MIB)


def test_large_message_ends_its_session(start_cluster):
    with run_node(start_cluster) as (node, _), node.connect() as connection:
        assert connection.execute("SELECT length(%b)", [b"x" * 15 * MIB]).fetchone() == (15 * MIB,)
        with pytest.raises(psycopg.OperationalError):
            connection.execute("SELECT length(%b)", [b"x" * 130 * MIB])
        assert connection.broken


def test_large_and_stalled_handshakes_are_closed(start_cluster):
    with run_node(start_cluster, authentication_timeout="3s") as (node, _):
        for length, message in [(10_005, b"invalid message length"), (100, b"due to timeout")]:
            with open_socket(node) as client:
                client.sendall(struct.pack("!I", length))
                assert message in read_until_closed(client)


def test_excess_connections_are_closed(start_cluster):
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with (run_node(start_cluster, max_connections=5, authentication_timeout="10min")
          as (node, other_session), contextlib.ExitStack() as stack):
        clients = [stack.enter_context(open_socket(node)) for _ in range(HANDSHAKE_MARGIN + 10)]
        poller = select.poll()
        for client in clients:
            poller.register(client, select.POLLRDHUP)
        # These are the newest, or the oldest if they have been idle for a second.
        wait_until(lambda: len(poller.poll(0)) >= 6, "the excess connections to be closed")
        assert other_session.execute("SELECT 1").fetchone() == (1,)


@pytest.mark.parametrize("port_name, socket_count", [
    ("listen_address", HANDSHAKE_MARGIN + 10), ("http_address", 300)])
def test_idle_sockets_do_not_lock_others_out(start_cluster, port_name, socket_count):
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with (run_node(start_cluster, max_connections=5, authentication_timeout="10min") as (node, _),
          contextlib.ExitStack() as stack):
        host, port = node.get_status()[port_name].split(":")
        for _ in range(socket_count):
            stack.enter_context(socket.create_connection((host, port)))
        assert node.fetch_text("/health")

        def try_login():
            with contextlib.suppress(psycopg.OperationalError):
                node.connect().close()
                return True
            return False

        wait_until(try_login, "a login", timeout=10)


@pytest.mark.parametrize("port_name, socket_count", [
    ("listen_address", HANDSHAKE_MARGIN + 50), ("http_address", 300)])
def test_one_host_does_not_displace_the_handshakes_of_another(start_cluster, port_name,
                                                              socket_count):
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with run_node(start_cluster, max_connections=5) as (node, _), contextlib.ExitStack() as stack:
        address = node.get_status()[port_name].split(":")

        def open_sockets(source_host, count):
            poller = select.poll()
            for _ in range(count):
                poller.register(stack.enter_context(socket.create_connection(
                    address, source_address=(source_host, 0))), select.POLLIN)
            return poller

        earlier_socket = open_sockets("127.0.0.1", 1)
        flood_sockets = open_sockets("127.0.0.2", socket_count)
        later_socket = open_sockets("127.0.0.1", 1)
        last_sockets = open_sockets("127.0.0.2", 1)
        wait_until(lambda: flood_sockets.poll(0), "the limit")
        last_sockets.poll(50)
        assert not earlier_socket.poll(0) and not later_socket.poll(0)


def test_clients_leave_descriptors_for_the_files(start_cluster):
    descriptor_limit = 128
    with run_node(start_cluster) as (node, other_session), contextlib.ExitStack() as stack:
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
        with pytest.raises(psycopg.OperationalError, match="too many clients"):
            for _ in range(descriptor_limit // 2):
                stack.enter_context(node.connect())
        sockets = [stack.enter_context(open_socket(node)) for _ in range(descriptor_limit)]
        assert read_until_closed(sockets[-1]) == b""
        other_session.execute("CHECKPOINT")


def test_spill_files_leave_descriptors_for_the_other_files(start_cluster):
    descriptor_limit = 64
    with (run_node(start_cluster) as (node, other_session),
          node.connect(autocommit=False) as connection):
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
        query = "SELECT repeat('x', 10000) || i FROM generate_series(1, 1000) AS i ORDER BY -i"
        with pytest.raises(psycopg.errors.ConfigurationLimitExceeded):
            for index in range(descriptor_limit):
                connection.execute(f"DECLARE sort{index} CURSOR FOR {query}; FETCH sort{index}")
        connection.rollback()
        wait_until(lambda: "rows" in read_outcome(connection, query.encode()), "a closed file")
        other_session.execute("CHECKPOINT")
