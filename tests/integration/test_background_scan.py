"""The background scan finds corruption that no query reads."""

import time

import pytest

from harness.system import wait_until
from tests.integration.archive_support import change_setting, read_metric, write_wal
from tests.integration.node_support import (disable_repair, flip_bit, suspend_statistics,
                                            write_stable_table_file)

CREATE_ITEMS = """
    CREATE TABLE items (id int PRIMARY KEY, label text);
    INSERT INTO items SELECT i, md5(i::text) FROM generate_series(1, 20000) AS i"""
SETTINGS = {"background_scan_rate": 0}


@pytest.mark.parametrize("node_index, pattern, damage_file", [
    (0, "store/*.sst", flip_bit), (1, "store/*.sst", lambda path: path.unlink()),
    (1, "wal/*.wal", flip_bit)], ids=["flipped table", "missing table", "flipped WAL"])
def test_node_repairs_what_the_scan_finds(start_cluster, node_index, pattern, damage_file):
    cluster = start_cluster(3, SETTINGS)
    node = cluster.nodes[node_index]
    # Otherwise the analysis of the new rows can find the damage first, or cause a compaction.
    suspend_statistics(cluster.get_primary())
    cluster.get_primary().execute(CREATE_ITEMS)
    cluster.wait_for_replay()
    write_stable_table_file(node)
    disable_repair(node)
    damage_file(max(node.directory.glob(pattern), key=lambda path: path.stat().st_size))
    change_setting(node, "background_scan_rate", "8MB")
    wait_until(lambda: "installed the seed" in node.read_log(), "the repair")
    cluster.wait_for_recovery()
    # The check of the file names, which runs every second, can find a missing file first.
    assert (read_metric(node, "walshift_scan_corruptions_total") == 1
            or "cannot use the row store: Corruption: missing file" in node.read_log())
    assert node.fetch_value("SELECT count(*) FROM items WHERE label = md5(id::text)") == 20000


def test_scan_does_not_exceed_its_rate(start_cluster):
    [node] = start_cluster(1, SETTINGS).nodes
    node.execute(CREATE_ITEMS)
    node.execute("CHECKPOINT")
    start_time = time.monotonic()
    change_setting(node, "background_scan_rate", "1MB")
    wait_until(lambda: read_metric(node, "walshift_scan_passes_total"), "a pass")
    stored_size = read_metric(node, "walshift_wal_retained_bytes") + sum(
        path.stat().st_size for path in node.directory.glob("store/*.sst"))
    assert (0.9 * stored_size <= read_metric(node, "walshift_scan_bytes_total")
            <= (time.monotonic() - start_time) * (1 << 20))


def test_files_removed_during_the_scan_are_not_corrupt(start_cluster):
    [node] = start_cluster(1, SETTINGS).nodes
    node.execute(CREATE_ITEMS)
    for index in range(16):
        change_setting(node, "background_scan_rate", f"{20 + index}MB")
        node.execute("UPDATE items SET label = md5(label)")
        write_wal(node, 5)
        node.execute("CHECKPOINT")
    wait_until(lambda: read_metric(node, "walshift_scan_passes_total"), "a pass")
    assert read_metric(node, "walshift_compactions_total") > 0
    assert "background scan has failed" not in node.read_log()
