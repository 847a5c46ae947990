"""The replacement of a gateway process by another one on the same port."""

import contextlib
import itertools
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict

from harness.gateway import Gateway, get_client_address, start_gateway
from harness.system import reserve_ports, wait_until


@pytest.fixture
def gateway(shared_node):
    shared_node.execute("DROP TABLE IF EXISTS items; CREATE TABLE items (id int PRIMARY KEY)")
    with start_gateway(shared_node.cluster) as first_gateway:
        yield first_gateway


@contextlib.contextmanager
def start_successor(node, gateway, options):
    successor = Gateway(node.cluster.binary, node, int(conninfo_to_dict(gateway.dsn)["port"]),
                        [get_client_address(node)], options)
    successor.log_path = gateway.log_path.with_suffix(".successor")
    successor.log_path.write_text("")
    successor.start()
    try:
        yield successor
    finally:
        successor.kill()


def wait_for_listener(gateway):
    wait_until(lambda: "the gateway listens" in gateway.log_path.read_text(), "the listener")


def test_port_is_shared_only_on_request(shared_node, gateway):
    with start_successor(shared_node, gateway, []) as successor:
        assert successor.process.wait(30) != 0
        assert "in use" in successor.log_path.read_text()


def test_open_transaction_finishes_and_idle_session_ends(shared_node, gateway):
    with (contextlib.closing(gateway.connect()) as idle_session,
          contextlib.closing(gateway.connect()) as busy_session,
          start_successor(shared_node, gateway, ["--share-port"]) as successor):
        wait_for_listener(successor)
        busy_session.execute("BEGIN; INSERT INTO items VALUES (1)")
        gateway.process.terminate()
        wait_until(lambda: shared_node.fetch_value(
            "SELECT count(*) FROM pg_stat_activity WHERE pid = %s",
            [idle_session.info.backend_pid]) == 0, "the end of the idle session")
        with pytest.raises(psycopg.OperationalError, match="the gateway is stopping"):
            idle_session.execute("INSERT INTO items VALUES (2)")
        rows = busy_session.execute(
            "COMMIT; SELECT repeat('x', 1000) FROM generate_series(1, 9000)")
        assert rows.nextset() and len(rows.fetchall()) == 9000
        assert gateway.process.wait(30) == 0
        assert successor.execute("SELECT id FROM items") == [(1,)]
    assert "have not drained" not in gateway.log_path.read_text()


def test_replacement_under_load_leaves_no_commit_unanswered(shared_node, gateway):
    def insert_rows():
        while not is_finished.is_set():
            with contextlib.suppress(psycopg.OperationalError), gateway.connect() as session:
                while not is_finished.is_set():
                    session.execute("INSERT INTO items VALUES (%s)", [row_id := next(row_ids)])
                    acknowledged_ids.append(row_id)

    def wait_for_commits():
        count = len(acknowledged_ids) + 200
        wait_until(lambda: len(acknowledged_ids) >= count, "200 commits")

    is_finished, row_ids, acknowledged_ids = threading.Event(), itertools.count(), []
    with ThreadPoolExecutor(8) as executor, contextlib.ExitStack() as stack:
        futures = [executor.submit(insert_rows) for _ in range(8)]
        try:
            wait_for_commits()
            wait_for_listener(stack.enter_context(
                start_successor(shared_node, gateway, ["--share-port"])))
            gateway.process.terminate()
            assert gateway.process.wait(30) == 0
            wait_for_commits()
        finally:
            is_finished.set()
        for future in futures:
            future.result()
    assert [row[0] for row in shared_node.execute("SELECT id FROM items ORDER BY id")] == sorted(
        acknowledged_ids)


def test_unix_socket_passes_to_the_successor(shared_node, tmp_path_factory):
    directory = tmp_path_factory.mktemp("s")  # The path of a socket has at most 107 bytes.
    with start_gateway(shared_node.cluster, socket_directory=directory) as gateway:
        assert conninfo_to_dict(gateway.dsn)["host"] == str(directory)
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            gateway.connect(password="wrong")
        assert gateway.fetch_value("SELECT repeat('x', 9000000)") == "x" * 9_000_000
        options = ["--socket-directory", directory]
        with start_successor(shared_node, gateway, [*options, "--share-port"]) as successor:
            wait_for_listener(successor)
            gateway.process.terminate()
            assert gateway.process.wait(30) == 0
            assert gateway.fetch_value("SELECT 1") == 1
        with start_successor(shared_node, gateway, options) as successor:  # The file is stale.
            wait_for_listener(successor)
            assert gateway.fetch_value("SELECT 2") == 2


@pytest.mark.parametrize("kind", ["socket", "file"])
def test_unix_socket_replaces_nothing_in_use(shared_node, tmp_path_factory, kind):
    directory = tmp_path_factory.mktemp("s")
    with reserve_ports() as port, socket.socket(socket.AF_UNIX) as listener:
        path = directory / f".s.PGSQL.{port}"
        if kind == "file":
            path.touch()
        else:
            listener.bind(str(path))
            listener.listen()
        inode = path.stat().st_ino
        gateway = Gateway(shared_node.cluster.binary, shared_node, port,
                          [get_client_address(shared_node)], socket_directory=directory)
        gateway.start()
        try:
            assert gateway.process.wait(30) != 0
        finally:
            gateway.kill()
    assert "in use" in gateway.log_path.read_text() and path.stat().st_ino == inode
