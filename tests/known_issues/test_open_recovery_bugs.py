"""Open bugs of first starts, seeds and rolling restarts."""

import os
import shutil

from tests.integration.node_support import flip_bit
from tests.integration.slot_support import (CREATE_TABLE, PEEK_CHANGES, capture_sql_state,
                                            create_slot, insert_items)
from tests.known_issues.support import (CREATE_FILLER, MIB, fill_disk, launch_node, mark_open_bug,
                                        poll_condition, restart_on_small_disk)


def reseed_from_corrupt_wal(cluster, takes_checkpoint):
    """Corrupts the primary's WAL before the slot "orders", and returns the emptied standby."""
    primary, [standby] = cluster.get_primary(), cluster.get_standbys()
    primary.execute(CREATE_TABLE)
    primary.execute("CREATE TABLE notes AS SELECT 'marker' || repeat('x', 999999)")
    create_slot(primary, "orders")
    insert_items(primary, 1)
    primary.execute(CREATE_FILLER)
    primary.execute("INSERT INTO filler TABLE filler")  # Evicts the marker from the WAL's cache.
    if takes_checkpoint:
        primary.execute("CHECKPOINT")
    segment = min(primary.directory.glob("wal/*.wal"))
    flip_bit(segment, segment.read_bytes().index(b"markerx"))  # Trigger.
    standby.kill()
    shutil.rmtree(standby.directory)
    launch_node(standby)
    return standby


@mark_open_bug("corrupt-recent-wal-blocks-seeds", is_race=True)
def test_primary_with_corrupt_wal_after_its_redo_lsn_seeds_its_quorum(start_cluster):
    standby = reseed_from_corrupt_wal(start_cluster(2), takes_checkpoint=False)
    assert poll_condition(lambda: standby.get_status()["role"] in ("primary", "standby"), 6)


@mark_open_bug("seed-omits-wal-of-slots", is_race=True)
def test_slot_survives_corruption_before_its_position(start_cluster):
    standby = reseed_from_corrupt_wal(start_cluster(2), takes_checkpoint=True)
    standby.cluster.wait_for_recovery()

    def is_slot_lost():
        return capture_sql_state(standby, f"{PEEK_CHANGES} LIMIT 1", ["orders"]) == "55000"

    assert not poll_condition(is_slot_lost, 10)


@mark_open_bug("equally-full-disks-block-switchover")
def test_switchover_succeeds_between_equally_full_disks(start_cluster):
    cluster = start_cluster(2)
    for directory in [restart_on_small_disk(node, 200) for node in cluster.nodes]:
        filler_path = directory / "filler"
        fill_disk(directory)  # Trigger.
        os.truncate(filler_path, filler_path.stat().st_size - 3 * MIB)  # Trigger.
    [standby] = cluster.get_standbys()
    poll_condition(lambda: standby.get_status()["problems"], 10)
    assert cluster.run_command("switchover", "--to", standby.name, check=False).returncode == 0
