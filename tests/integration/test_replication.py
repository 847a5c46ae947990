"""Failover, switchover, and the recovery of nodes with empty, older or corrupt disks."""

import contextlib
import itertools
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from bench.system import wait_until

PEEK_CHANGES = "SELECT lsn::text, data FROM pg_logical_slot_peek_changes('orders', NULL, NULL)"


@contextlib.contextmanager
def run_writers(cluster):
    """Inserts on whichever node is the primary, then checks every node for each acknowledged row.

    Yields a function that waits for further commits.
    """
    cluster.get_primary().execute("CREATE TABLE events (id bigint PRIMARY KEY)")
    ids = itertools.count()
    acknowledged_ids = set()
    is_stopping = threading.Event()

    def insert_rows(node):
        while not is_stopping.wait(0.02):
            with contextlib.suppress(psycopg.Error), node.connect() as connection:
                while not is_stopping.is_set():
                    row_id = next(ids)
                    connection.execute("INSERT INTO events VALUES (%s)", [row_id])
                    acknowledged_ids.add(row_id)

    def wait_for_commits():
        expected_count = len(acknowledged_ids) + 50
        wait_until(lambda: len(acknowledged_ids) >= expected_count, "50 commits")

    with ThreadPoolExecutor(len(cluster.nodes)) as executor:
        writers = executor.map(insert_rows, cluster.nodes)
        try:
            wait_for_commits()
            yield wait_for_commits
            wait_for_commits()
        finally:
            is_stopping.set()
            for node in cluster.get_running_nodes():
                node.resume()
        list(writers)
    cluster.wait_for_replay()
    expected_rows = cluster.get_primary().execute("SELECT id FROM events ORDER BY id")
    assert acknowledged_ids <= {row_id for row_id, in expected_rows}
    for node in cluster.get_running_nodes():
        assert node.execute("SELECT id FROM events ORDER BY id") == expected_rows


def remove_first_segment(cluster):
    primary = cluster.get_primary()
    primary.execute("CREATE TABLE padding (id int PRIMARY KEY, payload text)")
    for row_id in range(20):
        primary.execute("INSERT INTO padding VALUES (%s, repeat('x', 1000000))", [row_id])
    for node in cluster.nodes:
        def is_segment_removed():
            node.execute("CHECKPOINT")
            return not (node.directory / "wal/0000000001000000.wal").exists()

        wait_until(is_segment_removed, f"{node.name} to remove its first segment")


def flip_bit(path, offset):
    contents = bytearray(path.read_bytes())
    contents[offset] ^= 1
    path.write_bytes(contents)


def test_failovers_and_switchovers_lose_no_commit(cluster):
    with run_writers(cluster) as wait_for_commits:
        for _ in range(3):
            cluster.switch_primary(cluster.get_standbys()[-1])
            wait_for_commits()
            primary = cluster.get_primary()
            primary.kill()
            wait_for_commits()
            primary.start()
        cluster.kill()
        cluster.start()
    cluster.verify_wal()


def test_paused_primary_answers_no_stale_read(cluster):
    primary = cluster.get_primary()
    connection = primary.connect()
    with run_writers(cluster) as wait_for_commits, contextlib.closing(connection):
        connection.execute("SELECT count(*) FROM events")
        primary.pause()
        wait_for_commits()
        connection.pgconn.send_query(b"SELECT count(*) FROM events")
        primary.resume()
        assert connection.pgconn.get_result().status == psycopg.pq.ExecStatus.FATAL_ERROR
        wait_until(lambda: primary in cluster.get_standbys(), "the former primary to rejoin")


def test_cascading_standby_bypasses_a_paused_upstream(cluster):
    standby = cluster.get_cascading_standby()
    upstream_name = standby.get_status()["upstream"]
    other_standbys = set(cluster.get_standbys()) - {standby}
    with run_writers(cluster) as wait_for_commits:
        for node in other_standbys:
            node.pause()
        wait_for_commits()
    wait_until(lambda: standby.get_status()["upstream"] == upstream_name, "the configured upstream")


def test_wiped_node_reseeds_with_its_slots(cluster):
    primary = cluster.get_primary()
    standby = cluster.get_cascading_standby()
    remove_first_segment(cluster)
    primary.execute("SELECT pg_create_logical_replication_slot('orders', 'test_decoding')")
    with run_writers(cluster):
        for node in cluster.nodes:
            node.execute("CHECKPOINT")
        standby.kill()
        shutil.rmtree(standby.directory)
        standby.start()
        cluster.switch_primary(standby)
    assert "installed the seed" in standby.read_log()
    assert standby.fetch_value("SELECT sum(length(payload)) FROM padding") == 20_000_000
    assert standby.execute(PEEK_CHANGES) == primary.execute(PEEK_CHANGES) != []
    cluster.verify_wal()


def test_primary_with_an_older_disk_loses_no_commit(cluster, tmp_path):
    node = cluster.get_standbys()[0]
    with run_writers(cluster) as wait_for_commits:
        node.kill()
        shutil.copytree(node.directory, tmp_path / "older")
        node.start()
        cluster.switch_primary(node)
        wait_for_commits()
        node.kill()
        shutil.rmtree(node.directory)
        shutil.copytree(tmp_path / "older", node.directory)
        node.start()


@pytest.mark.parametrize("pattern, offset", [
    ("wal/0000000001000000.wal", 100), ("control", 20), ("vote", 15), ("store/MANIFEST-*", 20)])
def test_corrupt_node_recovers_from_its_peers(cluster, pattern, offset):
    node = cluster.get_primary()
    with run_writers(cluster):
        node.kill()
        for path in node.directory.glob(pattern):
            flip_bit(path, offset)
        node.start()
    assert "corrupt" in node.read_log()


def test_single_node_keeps_its_corrupt_files(node):
    node.stop()
    flip_bit(node.directory / "control", 20)
    assert node.cluster.run_command("up", check=False).returncode != 0
    assert not (node.directory / "corrupt").exists()
