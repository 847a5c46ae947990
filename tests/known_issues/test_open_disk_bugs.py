"""Open bugs in the handling of full, failing and outdated disks."""

import shutil
from pathlib import Path

from tests.integration.archive_support import (change_setting, create_archive, get_oldest_lsn,
                                               read_metric, wait_for_archive)
from tests.integration.slot_support import CREATE_TABLE, hold_injection_point, insert_items
from tests.integration.test_exhausted_resources import start_with_small_standby, write_wal
from tests.known_issues.support import (HUNG_DELAY_MS, MIB, launch_node, mark_open_bug,
                                        poll_condition, poll_response)


@mark_open_bug("boot-state-misses-snapshot-rollback", is_race=True)
def test_node_from_a_memory_snapshot_loses_no_commit(start_cluster, tmp_path):
    """A snapshot of a machine's memory contains the boot-scoped state."""
    cluster = start_cluster(3)
    primary, (restored, lagging) = cluster.get_primary(), cluster.get_standbys()
    primary.execute(CREATE_TABLE)
    cluster.wait_for_replay()
    lagging.kill()
    restored.pause()
    shutil.copytree(restored.directory, tmp_path / "snapshot")
    boot_states = {path: path.read_bytes() for path in Path("/dev/shm").glob(
        f"walshift-*-{primary.system_identifier}-{cluster.nodes.index(restored) + 1}-*")}
    restored.resume()
    insert_items(cluster.get_primary(), 1)
    cluster.kill()
    shutil.rmtree(restored.directory)
    shutil.copytree(tmp_path / "snapshot", restored.directory)
    for path, contents in boot_states.items():
        path.write_bytes(contents)  # Trigger.
    for node in restored, lagging:
        launch_node(node)
    has_primary = poll_condition(lambda: any(
        status["role"] == "primary" for status in cluster.get_status().values()), 10)
    assert not has_primary or cluster.get_primary().execute("TABLE items") == [(1,)]


@mark_open_bug("degraded-primary-keeps-role")
def test_hung_read_is_cancelled(node, restart_with_faults, connect, stack):
    node.execute("CREATE TABLE items AS SELECT generate_series(1, 1000) AS id")
    node.execute("CHECKPOINT")
    faults = restart_with_faults(node)
    session = connect(node, options="-c statement_timeout=100ms")
    stack.callback(setattr, faults, "read_delay_ms", 0)
    faults.read_delay_ms = HUNG_DELAY_MS  # Trigger.
    session.pgconn.send_query(b"SELECT max(id) FROM items")
    assert poll_response(session, 1.5)


@mark_open_bug("archive-misses-wal")
def test_archive_is_not_written_below_its_unmounted_volume(node, tmp_path):
    mount_point = create_archive(tmp_path)
    change_setting(node, "wal_archive_directory", mount_point)
    wait_for_archive(node)
    mount_point.rename(tmp_path / "volume")
    mount_point.mkdir()  # Trigger: an unmounted volume leaves an empty directory.
    assert not poll_condition(lambda: any(mount_point.iterdir()), 30)


@mark_open_bug("archive-misses-wal", is_race=True)
def test_backlog_that_commits_need_leaves_no_gap(start_cluster, tmp_path):
    primary, standby = start_with_small_standby(start_cluster)
    change_setting(standby, "wal_archive_directory", create_archive(tmp_path))
    wait_for_archive(standby)
    with hold_injection_point(standby, "archive_before_access"):  # A slow volume.
        end_lsn = primary.cluster.get_wal_lsn()
        standby.pause()
        write_wal(primary, 120)
        [other_standby] = set(primary.cluster.nodes) - {primary, standby}
        standby.resume()
        other_standby.kill()  # Trigger.
        poll_condition(lambda: get_oldest_lsn(standby) > end_lsn + 32 * MIB, 5)
    primary.cluster.wait_for_replay()
    wait_for_archive(standby)
    assert read_metric(standby, "walshift_archive_gaps_total") == 0
