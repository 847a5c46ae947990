"""Order traffic that continues through failovers, for the change-capture clients to consume."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from harness.system import wait_until

SCHEMA = """
    CREATE TABLE orders (order_id bigint PRIMARY KEY, address text, revision integer DEFAULT 0);
    CREATE TABLE events (event_id bigserial PRIMARY KEY, order_id bigint);
    INSERT INTO orders SELECT i, 'Harbour Road ' || i FROM generate_series(1, 200) AS i
"""
WRITER_COUNT = 4
WRITE_INTERVAL_SECONDS = 0.005


class OrderLoad:
    """Each transaction inserts, updates or deletes an order, and inserts two events."""

    def __init__(self, dsn):
        self._dsn = dsn
        self._commit_count = 0
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(WRITER_COUNT)
        self._writers = [self._executor.submit(self._run_writer, random.Random(seed))
                         for seed in range(WRITER_COUNT)]

    def wait_for_commits(self, commit_count):
        target_count = self._commit_count + commit_count
        wait_until(lambda: self._commit_count >= target_count, f"{commit_count} commits")

    def stop(self):
        self._stop_event.set()
        self._executor.shutdown()
        for writer in self._writers:
            writer.result()

    def _run_writer(self, generator):
        while not self._stop_event.wait(WRITE_INTERVAL_SECONDS):
            try:
                with psycopg.connect(self._dsn, target_session_attrs="read-write") as connection:
                    while not self._stop_event.wait(WRITE_INTERVAL_SECONDS):
                        self._change_order(connection, generator)
            except (psycopg.OperationalError, psycopg.errors.ReadOnlySqlTransaction):
                pass  # The primary has changed.

    def _change_order(self, connection, generator):
        order_id = generator.randint(1, 300)
        if generator.random() < 0.2:
            connection.execute("DELETE FROM orders WHERE order_id = %s", [order_id])
        else:
            connection.execute("INSERT INTO orders VALUES (%s, %s) ON CONFLICT (order_id) DO UPDATE"
                               " SET address = excluded.address, revision = orders.revision + 1",
                               [order_id, f"Depot Street {generator.randint(1, 999)}"])
        connection.execute("INSERT INTO events (order_id) VALUES (%s), (%s)", [order_id] * 2)
        connection.commit()
        self._commit_count += 1


@pytest.fixture
def make_cluster_dsn(cluster):
    """make_cluster_dsn(node) returns a connection string that tries `node`, then the others."""
    def make_dsn(first_node):
        nodes = sorted(cluster.nodes, key=lambda node: node is not first_node)
        return make_conninfo(host=",".join("127.0.0.1" for _ in nodes),
                             port=",".join(str(node.port) for node in nodes),
                             user="postgres", dbname="postgres", password=first_node.password)

    return make_dsn


@pytest.fixture
def order_load(cluster, make_cluster_dsn):
    primary = cluster.get_primary()
    primary.execute(SCHEMA)
    cluster.wait_for_replay()
    load = OrderLoad(make_cluster_dsn(primary))
    yield load
    load.stop()
