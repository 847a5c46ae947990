"""The runbook's recovery procedures, on nodes that have removed WAL and compacted their stores."""

import shutil

import pytest

from bench.cluster import Cluster
from bench.system import run_command, wait_until
from tests.integration.node_support import flip_bit

ROW_COUNT = 20000
COUNT_ITEMS = "SELECT count(*) FROM items WHERE label = repeat(md5(id::text), 32)"


def fill_cluster(cluster):
    primary = cluster.get_primary()
    first_segment_name = min(primary.directory.glob("wal/*.wal")).name
    primary.execute("CREATE TABLE items (id int PRIMARY KEY, label text)")
    for start in range(1, 5):  # Four overlapping table files cause a compaction.
        primary.execute("INSERT INTO items SELECT i, repeat(md5(i::text), 32) "
                        f"FROM generate_series({start}, {ROW_COUNT}, 4) AS i")
        cluster.wait_for_replay()
        for node in cluster.nodes:
            node.execute("CHECKPOINT")

    def try_remove_segment(node):
        node.execute("CHECKPOINT")
        return not (node.directory / "wal" / first_segment_name).exists()

    for node in cluster.nodes:
        wait_until(lambda: try_remove_segment(node), "the removal of WAL")
        wait_until(lambda: len(list(node.directory.glob("store/*.sst"))) < 4, "a compaction")


def create_backup(node, output_directory):
    return run_command(node.cluster.binary, "backup", "create", "--dsn", node.dsn,
                       "--output-directory", output_directory, check=False)


def check_replication(cluster):
    cluster.get_primary().execute("INSERT INTO items VALUES (0, repeat(md5('0'), 32))")
    cluster.wait_for_recovery()
    cluster.wait_for_replay()
    assert {node.fetch_value(COUNT_ITEMS) for node in cluster.nodes} == {ROW_COUNT + 1}
    assert not cluster.find_aborts()


def get_largest_table_file(node):
    return max(node.directory.glob("store/*.sst"), key=lambda path: path.stat().st_size)


@pytest.mark.parametrize("node_count", [2, 4])
def test_restored_primary_seeds_its_quorum(start_cluster, tmp_path, base_port, node_count):
    source = start_cluster(1)
    fill_cluster(source)
    assert create_backup(source.nodes[0], tmp_path / "backup").returncode == 0
    run_command(source.binary, "backup", "restore", "--backup-directory", tmp_path / "backup",
                "--data-directory", tmp_path / "data", "--base-port", base_port,
                "--nodes", node_count)
    with Cluster(source.binary, tmp_path / "data", base_port, node_count) as restored:
        assert "installed the seed" in restored.add_node().read_log()
        restored.switch_primary(restored.nodes[1])
        check_replication(restored)


def test_forced_primary_seeds_its_quorum(start_cluster):
    cluster = start_cluster(3)
    fill_cluster(cluster)
    cluster.kill(cluster.nodes[:2])
    for node in cluster.nodes[:2]:
        shutil.rmtree(node.directory)
    cluster.run_command("force-primary", "--to", "node3", "--accept-data-loss")
    cluster.nodes[2].wait_for_exit()
    cluster.start()
    check_replication(cluster)


def test_standby_repairs_missing_table_file(start_cluster, tmp_path):
    cluster = start_cluster(3)
    fill_cluster(cluster)
    standby = cluster.nodes[1]
    standby.restart()  # Ends the deletion of the compaction's input files.
    get_largest_table_file(standby).unlink()
    assert create_backup(standby, tmp_path / "backup").returncode == 1
    wait_until(lambda: "installed the seed" in standby.read_log(), "the repair")
    check_replication(cluster)


def test_refused_force_has_no_later_effect(start_cluster):
    cluster = start_cluster(1)
    [node] = cluster.nodes
    node.execute("SELECT pg_create_logical_replication_slot('search', 'test_decoding')")
    node.execute("CREATE TABLE items (id int PRIMARY KEY)")
    node.execute("CHECKPOINT")
    node.stop()
    [segment] = node.directory.glob("wal/*.wal")
    flip_bit(segment, 8)
    assert cluster.run_command("force-primary", "--to", node.name, "--accept-data-loss",
                               check=False).returncode == 1
    flip_bit(segment, 8)
    node.start()
    assert node.fetch_value("SELECT invalidation_reason IS NULL FROM pg_replication_slots")


def test_empty_node_name_stops_no_node(start_cluster):
    cluster = start_cluster(1)
    assert "the name is empty" in cluster.run_command("down", "--node", "", check=False).stderr
    assert cluster.nodes[0].get_status()["role"] == "primary"


def test_wal_without_segments_fails_verification(start_cluster, tmp_path):
    [node] = start_cluster(1).nodes
    node.stop()
    shutil.copytree(node.directory, tmp_path / "copy", ignore=shutil.ignore_patterns("*.wal"))
    result = run_command(node.cluster.binary, "wal", "verify", tmp_path / "copy", check=False)
    assert result.returncode == 1 and "no WAL segment" in result.stderr
