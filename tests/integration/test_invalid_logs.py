"""WAL with valid checksums that is not the cluster's: no node aborts, and status shows it."""

import shutil

import psycopg
import pytest

from harness.system import wait_until
from tests.formats.test_unknown_records import find_record, modify_record, replace_byte
from tests.integration.node_support import (flip_bit, remove_parity, suspend_statistics,
                                            write_stable_table_file)
from tests.integration.test_history_loss import launch_nodes, replace_directory, wait_for_problem


def insert_notes(cluster, note, row_count):
    with cluster.get_primary().connect() as connection:
        for index in range(row_count):
            connection.execute("INSERT INTO orders VALUES (%s, %s)", [index + 1, note])
    cluster.wait_for_replay()


@pytest.mark.parametrize("row_count", [5, 10, 15], ids=["shorter", "equal", "longer"])
def test_log_with_the_same_terms_and_record_sizes_is_a_conflict(start_cluster, tmp_path, row_count):
    """All machines return to a snapshot, and later one of them gets its original disk back."""
    cluster = start_cluster(3)
    cluster.get_primary().execute("CREATE TABLE orders (id int PRIMARY KEY, note text)")
    cluster.wait_for_replay()
    cluster.kill()
    for node in cluster.nodes:
        shutil.copytree(node.directory, tmp_path / "snapshot" / node.name)
    cluster.start()
    insert_notes(cluster, "old", row_count)
    cluster.kill()
    for node in cluster.nodes:
        shutil.copytree(node.directory, tmp_path / "original" / node.name)
        replace_directory(node, tmp_path / "snapshot" / node.name)
        node.remove_boot_state()
    cluster.start()
    insert_notes(cluster, "new", 10)

    standby = cluster.get_standbys()[0]
    standby.kill()
    replace_directory(standby, tmp_path / "original" / standby.name)
    launch_nodes(standby)
    wait_for_problem(standby, "history_conflict")
    cluster.get_primary().execute("INSERT INTO orders VALUES (0, 'new')")
    wait_for_problem(standby, "history_conflict")
    assert standby.read_log().count("reopening the node") <= 1
    assert cluster.get_primary().execute("SELECT note, count(*) FROM orders GROUP BY 1") == [
        ("new", 11)]


@pytest.mark.parametrize("type_name, modify_payload, message", [
    ("lean_transaction", lambda payload: replace_byte(payload, 0), "99"),
    ("slot", lambda payload: replace_byte(payload, 5), "99"),
    ("status", lambda payload: replace_byte(payload, 0), "99"),
    ("status", lambda _: b"\1", "repeats the mode")])
def test_standby_survives_a_record_that_it_cannot_replay(start_cluster, type_name, modify_payload,
                                                         message):
    cluster = start_cluster(3, {"checkpoint_timeout": "1s"})
    source, (standby, receiver) = cluster.get_primary(), cluster.get_standbys()
    source.execute("CREATE TABLE orders (id int PRIMARY KEY, note text)")
    receiver.kill()
    insert_notes(cluster, "lean", 1)
    source.execute("SELECT pg_create_logical_replication_slot('orders', 'test_decoding')")
    source.execute("SELECT pg_drop_replication_slot('orders')")
    cluster.wait_for_wal_level("replica")
    lsn, size = find_record(source, type_name)
    for node in source, standby:
        node.execute("CHECKPOINT")  # Their own recovery then does not read the record.
    cluster.kill()
    for node in source, standby:
        modify_record(node, lsn, size, lambda kind, payload: (kind, modify_payload(payload)))
    launch_nodes(*cluster.nodes)
    wait_until(lambda: "checkpoint failed" in receiver.read_log(), "a refused checkpoint", 30)
    receiver.kill()
    launch_nodes(receiver)
    assert message in wait_for_problem(receiver, "replay_failed")

    # Its disk and its vote still count.
    cluster.get_primary().kill()
    cluster.get_primary().execute("INSERT INTO orders VALUES (0, 'later')")


def test_read_error_on_the_upstream_causes_no_reseed(start_cluster, tmp_path):
    cluster = start_cluster(3)
    *sources, lagging = cluster.nodes
    lagging.kill()
    cluster.get_primary().execute("CREATE TABLE orders (id int PRIMARY KEY, note text)")
    cluster.kill()
    launch_nodes(*sources)  # The WAL is then only in their files.
    cluster.wait_for_recovery()
    primary = cluster.get_primary()
    [path] = primary.directory.glob("wal/*.wal")
    (tmp_path / "loop").symlink_to(path)
    (tmp_path / "segment").hardlink_to(path)
    (tmp_path / "loop").replace(path)
    launch_nodes(lagging)
    wait_until(lambda: "symbolic links" in primary.read_log(), "the failed read")
    (tmp_path / "segment").replace(path)
    cluster.wait_for_recovery()
    assert not any("reseed" in node.read_log() for node in cluster.nodes)


def test_single_node_with_a_corrupt_table_file_is_not_healthy(node):
    suspend_statistics(node)
    node.execute("CREATE TABLE orders AS SELECT md5(id::text) FROM generate_series(1, 20000) id")
    # A compaction that finds the damage stops replay, which ends a single node.
    path = write_stable_table_file(node)
    node.stop()
    remove_parity(node)
    flip_bit(path)
    node.start()
    with pytest.raises(psycopg.errors.DataCorrupted):
        node.execute("SELECT count(*) FROM orders")
    result = node.cluster.run_command("status", "--check", check=False)
    assert result.returncode != 0 and "corrupt_data" in result.stdout


@pytest.mark.parametrize("node_count, command", [(3, "force-election"), (4, "force-primary")])
def test_primary_whose_only_standby_cannot_vote_can_be_forced(start_cluster, node_count, command):
    cluster = start_cluster(node_count)
    primary, (standby, *absent_nodes) = cluster.get_primary(), cluster.get_standbys()
    primary.execute("CREATE TABLE orders (id int PRIMARY KEY, note text)")
    cluster.kill(absent_nodes)
    arguments = [command, "--accept-data-loss"]
    arguments += ["--to", primary.name] if command == "force-primary" else []
    assert "is the primary" in cluster.run_command(*arguments, check=False).stderr
    standby.kill()
    standby.remove_boot_state()
    launch_nodes(standby)
    wait_until(lambda: not primary.get_status()["has_lease"]
               and standby.get_status()["role"] != "down",
               "the standby to start and the lease to end")
    cluster.run_command(*arguments)
    primary.pid = primary.get_status()["pid"]
    cluster.wait_for_recovery()
    insert_notes(cluster, "forced", 1)
