"""After a loss of history or of files, a slot either decodes or is invalidated."""

import itertools
import shutil
from concurrent.futures import ThreadPoolExecutor

import psycopg
import psycopg2
import pytest

from harness.system import wait_until
from tests.integration.slot_support import (CREATE_SLOT, CREATE_TABLE, DROP_SLOT, PEEK_CHANGES,
                                            SUCCESS, both_scopes, capture_sql_state, create_slot,
                                            get_slot_column, insert_items, open_stream,
                                            peek_item_ids)


def check_invalidation(node, name, reason):
    assert capture_sql_state(node, PEEK_CHANGES, [name]) == "55000"
    assert get_slot_column(node, name, "invalidation_reason") == reason


def fill_segments(cluster, scope="cluster"):
    """Leaves the slot "orders" with items 0 and 1, in segments that recovery does not need."""
    primary = cluster.get_primary()
    primary.execute(CREATE_TABLE)
    create_slot(primary, "orders", scope)
    for item_id in range(2):
        insert_items(primary, item_id)
        primary.execute("SELECT pg_logical_emit_message(true, 'filler', repeat('x', 17000000))")
        cluster.wait_for_replay()
    create_slot(primary, "recent", scope)
    cluster.wait_for_replay()
    for node in cluster.nodes:
        node.execute("CHECKPOINT")


def list_segments(node):
    return sorted((node.directory / "wal").glob("*.wal"))


@pytest.mark.parametrize("crashes", [False, True])
def test_forced_primary_invalidates_every_slot(cluster, crashes):
    primary = cluster.get_primary()
    primary.execute(CREATE_TABLE)
    create_slot(primary, "cluster")
    cluster.wait_for_replay()
    forced, survivor, _ = cluster.get_standbys()
    for node in forced, survivor:
        create_slot(node, "local", "local")
    cluster.kill()
    shutil.rmtree(primary.directory)
    forced.start()
    cluster.run_command("force-primary", "--to", forced.name, "--accept-data-loss")
    forced.pid = forced.get_status()["pid"]
    if crashes:
        forced.kill()  # It has committed nothing, and an ordinary election follows.
    cluster.start()
    for scope in "cluster", "local":
        create_slot(survivor, "new_" + scope, scope)
    cluster.kill()
    cluster.start()
    insert_items(cluster.get_primary(), 2)
    for node in cluster.nodes:
        check_invalidation(node, "cluster", "history_lost")
        assert peek_item_ids(node, "new_cluster") == [2]
    for node in forced, survivor:
        check_invalidation(node, "local", "history_lost")
    assert peek_item_ids(survivor, "new_local") == [2]


def test_start_position_from_another_history_is_refused(node):
    node.execute(CREATE_TABLE)
    create_slot(node, "orders")
    with pytest.raises(psycopg2.Error, match="ahead of the end of the WAL") as failure:
        with open_stream(node, node.cluster.get_wal_lsn() + 100_000):
            pass
    assert failure.value.pgcode == "55000"
    insert_items(node, 1)
    assert peek_item_ids(node, "orders") == [1]


def test_standby_restores_a_missing_segment_from_a_peer(start_cluster):
    cluster = start_cluster(3)
    fill_segments(cluster)
    standby = cluster.get_standbys()[0]
    standby.stop()
    list_segments(standby)[0].unlink()
    standby.start()
    cluster.wait_for_recovery()
    assert peek_item_ids(standby, "orders") == [0, 1]


def test_standbys_that_lack_a_segment_do_not_seed_each_other(start_cluster):
    cluster = start_cluster(3)
    fill_segments(cluster)
    standbys = cluster.get_standbys()
    for standby in standbys:
        standby.stop()
        list_segments(standby)[0].unlink()
    cluster.start()
    cluster.wait_for_recovery()
    for node in cluster.nodes:
        assert peek_item_ids(node, "orders") == [0, 1]


def test_slot_survives_a_segment_that_only_the_primary_lacks(start_cluster):
    cluster = start_cluster(3)
    fill_segments(cluster)
    primary, [standby, other_standby] = cluster.get_primary(), cluster.get_standbys()
    standby.stop()
    insert_items(primary, 2)  # The longer log wins the next election.
    cluster.kill([primary, other_standby])
    list_segments(primary)[0].unlink()
    primary.start()
    standby.start()
    for node in standby, primary:
        wait_until(lambda: capture_sql_state(node, PEEK_CHANGES, ["orders"]) in (SUCCESS, "55000"))
        assert peek_item_ids(node, "orders") == [0, 1, 2]


@pytest.mark.parametrize("does_node_return", [False, True])
def test_slot_waits_for_the_only_node_with_its_segment(start_cluster, does_node_return):
    cluster = start_cluster(3)
    fill_segments(cluster)
    cluster.stop()
    *damaged_nodes, intact_node = cluster.nodes
    for node in damaged_nodes:
        list_segments(node)[0].unlink()
        node.start()
    insert_items(cluster.get_primary(), 2)
    for node in damaged_nodes:
        wait_until(lambda: capture_sql_state(node, "SELECT 1") == SUCCESS)
        with pytest.raises(psycopg.OperationalError, match="lacks WAL"):
            peek_item_ids(node, "orders")
    if not does_node_return:
        primary = cluster.get_primary()
        wait_until(lambda: get_slot_column(primary, "orders", "wal_status") == "lost", timeout=60)
        return
    intact_node.start()
    for node in cluster.nodes:
        wait_until(lambda: capture_sql_state(node, PEEK_CHANGES, ["orders"]) in (SUCCESS, "55000"))
    cluster.wait_for_recovery()
    for node in cluster.nodes:
        assert peek_item_ids(node, "orders") == [0, 1, 2]


def test_segment_that_every_node_lacks_invalidates_its_slot(start_cluster):
    cluster = start_cluster(3)
    fill_segments(cluster)
    cluster.stop()
    for node in cluster.nodes:
        list_segments(node)[0].unlink()
    cluster.start()
    for node in cluster.nodes:
        wait_until(lambda: get_slot_column(node, "orders", "wal_status") == "lost")
        check_invalidation(node, "orders", "wal_removed")
        assert peek_item_ids(node, "recent") == []


@both_scopes
@pytest.mark.parametrize("is_missing", [False, True])
def test_unreadable_segment_of_a_single_node_invalidates_its_slot(node, scope, is_missing):
    fill_segments(node.cluster, scope)
    node.restart()
    path = list_segments(node)[1]
    if is_missing:
        path.unlink()
    else:
        path.write_bytes(path.read_bytes().replace(b"x" * 100, b"y" * 100, 1))
    check_invalidation(node, "orders", "wal_removed")
    assert peek_item_ids(node, "recent") == []


@pytest.mark.parametrize("damage", ["missing", "empty", "replaced", "flipped_bit"])
def test_lost_file_of_local_slots_leaves_them_invalidated(node, damage):
    for name in "dropped", "orders":
        create_slot(node, name, "local")
    node.execute(DROP_SLOT, ["dropped"])
    node.stop()
    path = node.directory / "local_slots"
    if damage == "missing":
        path.unlink()
    else:
        path.write_bytes({"empty": b"", "replaced": b"not a state file",
                          "flipped_bit": path.read_bytes().replace(b"orders", b"orderr")}[damage])
    for _ in range(2):
        node.start()
        check_invalidation(node, "orders", "state_corrupted")
        assert capture_sql_state(node, PEEK_CHANGES, ["dropped"]) == "42704"
        node.stop()


@pytest.mark.parametrize("names", itertools.permutations(["local_slots", "local_slot_names"]))
def test_corrupt_file_of_local_slots_is_repaired_from_the_other(node, names):
    create_slot(node, "orders", "local")
    for name in names:
        node.stop()
        (node.directory / name).write_bytes(b"")
        node.start()
        node.execute("CHECKPOINT")
    check_invalidation(node, "orders", "state_corrupted")


def test_node_does_not_start_without_any_record_of_its_local_slots(node):
    create_slot(node, "orders", "local")
    node.stop()
    paths = list(node.directory.glob("local_slot*"))
    for path in paths:
        path.write_bytes(b"")
    assert node.cluster.run_command("up", check=False).returncode != 0
    assert "cannot restore the local replication slots" in node.read_log()
    for path in paths:
        path.unlink()
    node.start()


def test_every_slot_operation_times_out_without_a_quorum(start_cluster):
    cluster = start_cluster(3)
    standby, other_standby = cluster.get_standbys()
    create_slot(standby, "orders")
    statements = [CREATE_SLOT.replace("%s", "%s || '_new'"), DROP_SLOT, PEEK_CHANGES,
                  "SELECT pg_replication_slot_advance(%s, 'FF/0')",
                  "SELECT pg_copy_logical_replication_slot(%s, 'duplicate')",
                  "SELECT pg_sync_replication_slots(), %s"]

    def run_statement(statement):
        with standby.connect(options="-c statement_timeout=30s") as connection:
            with pytest.raises(psycopg.Error) as failure:
                connection.execute(statement, ["orders"])
        return str(failure.value)

    cluster.kill([cluster.get_primary(), other_standby])
    with ThreadPoolExecutor(len(statements)) as executor:
        for message in executor.map(run_statement, statements):
            assert "no quorum confirmed" in message.lower()
