"""Failover, switchover, and the recovery of nodes with empty, older or corrupt disks."""

import contextlib
import itertools
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.system import wait_until
from tests.integration.node_support import disable_repair, flip_bit, suspend_statistics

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
        current_count = max(node.fetch_value("SELECT count(*) FROM events")
                            for node in cluster.nodes if node is not primary)
        connection.pgconn.send_query(b"SELECT count(*) FROM events")
        primary.resume()
        # The node can also relay the session before it reads the query. The answer is then current.
        result = connection.pgconn.get_result()
        assert (result.status == psycopg.pq.ExecStatus.FATAL_ERROR
                or int(result.get_value(0, 0)) >= current_count)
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
    ("wal/0000000001000000.wal", 100), ("control", 20), ("vote", 15),
    ("store/MANIFEST-*", 20), ("store/CURRENT", 0), ("store/CURRENT", 12)])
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


def corrupt_table_file(node):
    node.execute("CHECKPOINT")
    path = max(node.directory.glob("store/*.sst"), key=lambda path: path.stat().st_size)
    disable_repair(node)
    flip_bit(path)


def create_numbers(cluster):
    primary = cluster.get_primary()
    # An analysis could cache the damaged rows, or find the damage first.
    suspend_statistics(primary)
    primary.execute("CREATE TABLE numbers (id int PRIMARY KEY)")
    primary.execute("INSERT INTO numbers SELECT id FROM generate_series(1, 50000) id")
    cluster.wait_for_replay()


def wait_for_repair(node):
    wait_until(lambda: "installed the seed" in node.read_log(), f"the repair of {node.name}")
    wait_until(lambda: node in node.cluster.get_standbys(), f"{node.name} to catch up")


def test_corrupt_primary_keeps_its_vote_and_is_repaired(cluster):
    create_numbers(cluster)
    node = cluster.get_primary()
    cluster.get_standbys()[0].kill()
    corrupt_table_file(node)
    with pytest.raises(psycopg.Error):
        node.execute("SELECT count(*) FROM numbers")
    wait_for_repair(node)
    assert node.fetch_value("SELECT count(*) FROM numbers") == 50000


def test_corrupt_table_file_is_not_used_as_a_seed(cluster):
    remove_first_segment(cluster)
    create_numbers(cluster)
    *sources, recipient = cluster.get_standbys()
    corrupt_table_file(sources[0])
    recipient.kill()
    shutil.rmtree(recipient.directory)
    recipient.start()
    assert recipient.fetch_value("SELECT count(*) FROM numbers") == 50000
    wait_for_repair(sources[0])


def test_corrupt_wal_of_a_slot_is_repaired(cluster):
    primary = cluster.get_primary()
    node = cluster.get_standbys()[0]
    primary.execute("SELECT pg_create_logical_replication_slot('orders', 'test_decoding')")
    create_numbers(cluster)
    node.execute("CHECKPOINT")
    node.restart()
    flip_bit(node.directory / "wal/0000000001000000.wal", 10000)
    with pytest.raises(psycopg.Error):
        node.execute(PEEK_CHANGES)
    wait_for_repair(node)
    assert node.execute(PEEK_CHANGES + " OFFSET 49990") == primary.execute(
        PEEK_CHANGES + " OFFSET 49990") != []


def test_full_disk_refuses_writes_until_there_is_space(cluster):
    primary = cluster.get_primary()
    primary.execute("CREATE TABLE counter (value int)")
    primary.execute("INSERT INTO counter VALUES (0)")
    primary.execute("SELECT pg_create_logical_replication_slot('orders', 'test_decoding')")
    outcomes = []

    def try_increment():
        try:
            primary.execute("UPDATE counter SET value = value + 1")
            outcomes.append(True)
        except psycopg.errors.DiskFull:
            outcomes.append(False)
        return outcomes[-1]

    primary.execute("SELECT injection_points_attach('disk_full', 'hold')")
    wait_until(lambda: not try_increment(), "a refused write")
    primary.execute("SELECT pg_drop_replication_slot('orders')")
    primary.execute("SELECT injection_points_detach('disk_full')")
    wait_until(try_increment, "an accepted write")
    assert primary.fetch_value("SELECT value FROM counter") == sum(outcomes)


def test_forced_primary_restores_a_lost_quorum(cluster):
    def force_primary(node, *arguments):
        return cluster.run_command("force-primary", "--to", node.name, *arguments, check=False)

    primary = cluster.get_primary()
    older_survivor, survivor, lost_standby = cluster.get_standbys()
    assert "is the primary" in force_primary(survivor, "--accept-data-loss").stderr
    older_survivor.kill()
    create_numbers(cluster)
    cluster.kill([primary, lost_standby])
    older_survivor.start()
    assert "has newer WAL" in force_primary(older_survivor, "--accept-data-loss").stderr
    result = force_primary(survivor)
    assert "will be lost" in result.stdout and "nothing was changed" in result.stderr

    assert force_primary(survivor, "--accept-data-loss").returncode == 0
    survivor.pid = survivor.get_status()["pid"]
    assert cluster.get_primary() == survivor
    with run_writers(cluster):
        for node in (primary, lost_standby):
            shutil.rmtree(node.directory)
        cluster.start()
        survivor.kill()
    assert primary.fetch_value("SELECT count(*) FROM numbers") == 50000
