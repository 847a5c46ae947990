"""examples/search_index.py keeps its index current through a failover and its own crash."""

import sqlite3
import subprocess
import sys
from contextlib import closing, contextmanager

from harness.cluster import REPOSITORY
from harness.system import wait_until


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


def test_example_leaves_a_node_that_falls_silent_during_its_copy(cluster, tmp_path):
    primary, index_path = cluster.get_primary(), tmp_path / "index.sqlite"
    primary.execute("CREATE TABLE orders (order_id int PRIMARY KEY, address text)")
    primary.execute("INSERT INTO orders VALUES (1, 'depot')")
    with closing(primary.connect()) as lock_holder:
        lock_holder.execute("BEGIN; LOCK orders")
        with run_example(cluster.make_primary_endpoint().dsn, index_path):
            wait_until(lambda: primary.execute(
                "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"), "the lock wait")
            primary.pause()
            with closing(sqlite3.connect(index_path)) as index:
                wait_until(lambda: index.execute("SELECT rowid FROM orders").fetchall(), "the row")
