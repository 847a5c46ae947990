"""examples/search_index.py keeps its index current through a failover and its own crash."""

import select
import socket
import sqlite3
import subprocess
import sys
from contextlib import closing, contextmanager

import pytest
from psycopg.conninfo import make_conninfo

from harness.cluster import REPOSITORY
from harness.system import wait_until
from tests.integration.slot_support import hold_injection_point


@contextmanager
def run_example(dsn, index_path):
    command = [sys.executable, REPOSITORY / "examples/search_index.py", dsn, index_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process.stdout
        finally:
            process.kill()


def test_index_equals_table_after_failover(cluster, order_load, make_cluster_dsn, tmp_path):
    primary = cluster.get_primary()
    dsn, index_path = make_cluster_dsn(primary), tmp_path / "index.sqlite"
    with run_example(dsn, index_path) as output:
        assert output.readline().startswith("copying")
        assert output.readline().startswith("streaming")
        order_load.wait_for_commits(50)
        primary.kill()
        assert output.readline().startswith("streaming")
        order_load.wait_for_commits(50)

    order_load.wait_for_commits(50)
    order_load.stop()
    expected_rows = cluster.get_primary().execute("SELECT order_id, address FROM orders ORDER BY 1")
    query = "SELECT rowid, address FROM orders WHERE orders MATCH 'harbour OR depot' ORDER BY 1"
    with run_example(dsn, index_path) as output, closing(sqlite3.connect(index_path)) as index:
        assert output.readline().startswith("streaming")
        wait_until(lambda: index.execute(query).fetchall() == expected_rows, "an equal index")


def test_example_leaves_a_silent_node(cluster, make_cluster_dsn, tmp_path):
    primary, standby = cluster.get_primary(), cluster.get_cascading_standby()
    primary.execute("CREATE TABLE orders (order_id int PRIMARY KEY, address text)")
    index_path = tmp_path / "index.sqlite"
    with run_example(make_cluster_dsn(standby), index_path) as output:
        assert output.readline().startswith("copying")
        assert output.readline().strip().endswith(f":{standby.port}")
        standby.pause()
        primary.execute(r"SELECT pg_logical_emit_message(true, 'binary', '\xff'::bytea)")
        primary.execute("INSERT INTO orders VALUES (1, 'depot')")
        with closing(sqlite3.connect(index_path)) as index:
            wait_until(lambda: index.execute("SELECT rowid FROM orders").fetchall(), "the row")


def read_index(index_path):
    with closing(sqlite3.connect(index_path)) as index:
        return index.execute("SELECT rowid, address FROM orders ORDER BY 1").fetchall()


def test_example_leaves_a_node_that_falls_silent_during_its_copy(cluster, tmp_path):
    primary, index_path = cluster.get_primary(), tmp_path / "index.sqlite"
    primary.execute("CREATE TABLE orders (order_id int PRIMARY KEY, address text)")
    primary.execute("INSERT INTO orders SELECT i, 'depot' FROM generate_series(1, 20000) AS i")
    expected_rows = primary.execute("SELECT * FROM orders ORDER BY 1")
    with (hold_injection_point(primary, "stream_after_flush") as wait_for_full_buffer,
          run_example(cluster.make_primary_endpoint().dsn, index_path) as output):
        assert output.readline().startswith("copying")
        assert output.readline().startswith("streaming")
        wait_for_full_buffer()
        primary.pause()
        assert len(read_index(index_path)) < len(expected_rows)
        assert output.readline().startswith("streaming")  # The copy does not start again.
        wait_until(lambda: read_index(index_path) == expected_rows, "an equal index")
        primary.kill()


def forward_until_command(client, node, command):
    with socket.create_connection(("127.0.0.1", node.port)) as server:
        while True:
            source = select.select([client, server], [], [])[0][0]
            data = source.recv(1 << 16)
            assert data, f"the connection ended before {command}"
            if command.encode() in data:
                return
            (server if source is client else client).sendall(data)


@pytest.mark.parametrize("command", ["CREATE_REPLICATION_SLOT", "START_REPLICATION"])
def test_example_leaves_a_node_that_does_not_answer(node, tmp_path, command):
    node.execute("CREATE TABLE orders (order_id int PRIMARY KEY, address text)")
    node.execute("INSERT INTO orders VALUES (1, 'depot')")
    index_path = tmp_path / "index.sqlite"
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        dsn = make_conninfo(node.dsn, host="127.0.0.1,127.0.0.1", password=node.password,
                            port=f"{proxy.getsockname()[1]},{node.port}", sslmode="disable")
        with run_example(dsn, index_path), proxy.accept()[0] as client:
            proxy.shutdown(socket.SHUT_RDWR)  # The next connection goes to the node.
            forward_until_command(client, node, command)
            wait_until(lambda: read_index(index_path) == [(1, "depot")], "the row")


def test_example_copies_again_after_its_slot_is_dropped(node, tmp_path):
    node.execute("CREATE TABLE orders (order_id int PRIMARY KEY, address text)")
    node.execute("INSERT INTO orders VALUES (1, 'depot'), (2, 'harbour')")
    index_path = tmp_path / "index.sqlite"
    with run_example(node.dsn, index_path) as output:
        assert output.readline().startswith("copying")
        wait_until(lambda: len(read_index(index_path)) == 2, "both rows")
    wait_until(lambda: node.fetch_value("SELECT NOT active FROM pg_replication_slots"))
    node.execute("SELECT pg_drop_replication_slot('search_index')")
    node.execute("DELETE FROM orders WHERE order_id = 1")
    with run_example(node.dsn, index_path):
        wait_until(lambda: read_index(index_path) == [(2, "harbour")], "the remaining row")
