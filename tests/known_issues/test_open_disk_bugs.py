"""Open bugs in the handling of full, failing and outdated disks."""

import errno
import os
import shutil
import time
from pathlib import Path

from bench.server import parse_lsn
from bench.system import run_command
from tests.integration.slot_support import CREATE_TABLE, SUCCESS, capture_sql_state, insert_items
from tests.known_issues.support import (CREATE_FILLER, HUNG_DELAY_MS, MIB, capture_abort,
                                        fill_disk, launch_node, mark_open_bug, poll_condition,
                                        poll_response, restart_on_small_disk)


@mark_open_bug("full-btrfs-aborts-node")
def test_node_survives_a_vote_without_space(start_cluster, restart_with_faults):
    """With copy-on-write, overwriting the file `vote` needs space."""
    cluster = start_cluster(3)
    successor, standby = cluster.get_standbys()
    faults = restart_with_faults(standby)
    with faults.fail_calls("write_errno", errno.ENOSPC, "/vote"):
        cluster.switch_primary(successor)  # Trigger.
        assert not capture_abort(standby, 10)


@mark_open_bug("full-disk-commit-blocks-reads", is_race=True)
def test_read_does_not_wait_for_disk_space(start_cluster, restart_with_faults, connect):
    primary = start_cluster(3).get_primary()
    faults = restart_with_faults(primary)
    primary.execute(f"{CREATE_TABLE}; CREATE TABLE others (id int)")
    writer, reader = connect(primary), connect(primary)
    with faults.fail_calls("write_errno", errno.ENOSPC, ".wal"):
        writer.pgconn.send_query(b"INSERT INTO items VALUES (1)")  # Trigger.
        poll_response(writer, 0.5)
        reader.pgconn.send_query(b"TABLE others")
        assert poll_response(reader, 2)


@mark_open_bug("restart-promotes-full-standby")
def test_standby_with_a_full_disk_is_not_promoted(start_cluster):
    cluster = start_cluster(3)
    standby = cluster.get_standbys()[0]
    directory = restart_on_small_disk(standby, 200)
    fill_disk(directory)  # Trigger.
    os.truncate(directory / "filler", (directory / "filler").stat().st_size - 3 * MIB)  # Trigger.
    time.sleep(0.5)  # The node checks its free space every 100 ms.
    cluster.run_command("switchover", "--to", standby.name, check=False)
    assert capture_sql_state(cluster.get_primary(), CREATE_TABLE) == SUCCESS


@mark_open_bug("removal-relies-on-full-voter")
def test_removal_does_not_stop_commits(start_cluster, restart_with_faults, connect):
    cluster = start_cluster(3)
    healthy, full = cluster.get_standbys()
    faults = restart_with_faults(full)
    primary = cluster.get_primary()
    writer, operator = connect(primary), connect(primary)
    with faults.fail_calls("write_errno", errno.ENOSPC, ".wal"):
        writer.execute(CREATE_TABLE)
        time.sleep(1.5)  # A voter counts as lagging after 0.9 s.
        operator.pgconn.send_query(f"SELECT walshift_remove_node('{healthy.name}')".encode())
        poll_condition(lambda: poll_response(operator, 0) or any(
            member["state"] == "leaving" for member in primary.get_status()["members"]), 60)
        writer.pgconn.send_query(b"INSERT INTO items VALUES (1)")
        has_committed = poll_response(writer, 2)
        cluster.kill()  # The removed node would exit once there is space.
    assert has_committed


@mark_open_bug("restart-leaks-dropped-table", is_race=True)
def test_dropped_table_is_reclaimed_after_a_restart(node, connect):
    def is_space_reclaimed():
        return not run_command("find", node.directory / "store", "-name", "*.sst", "-size", "+8M",
                               check=False).stdout

    node.execute("CREATE TABLE events (id int); CREATE TABLE archive (body text)")
    for _ in range(10):
        node.execute("INSERT INTO archive SELECT (SELECT string_agg(md5(i::text), '')"
                     " FROM generate_series(1, 3000) i) FROM generate_series(1, 30)")
    node.execute("CHECKPOINT")
    reader = connect(node)
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE events")
    node.execute("DROP TABLE archive")
    node.execute("CHECKPOINT")
    node.kill()
    node.start()
    assert poll_condition(is_space_reclaimed, 2)


@mark_open_bug("witness-misses-snapshot-rollback", is_race=True)
def test_node_from_a_memory_snapshot_loses_no_commit(start_cluster, tmp_path):
    """A snapshot of a machine's memory contains the witness."""
    cluster = start_cluster(3)
    primary, (restored, lagging) = cluster.get_primary(), cluster.get_standbys()
    primary.execute(CREATE_TABLE)
    cluster.wait_for_replay()
    lagging.kill()
    restored.pause()
    shutil.copytree(restored.directory, tmp_path / "snapshot")
    witnesses = {path: path.read_bytes() for path in Path("/dev/shm").glob(
        f"walshift-*-{primary.system_identifier}-{cluster.nodes.index(restored) + 1}-*")}
    restored.resume()
    insert_items(cluster.get_primary(), 1)
    cluster.kill()
    shutil.rmtree(restored.directory)
    shutil.copytree(tmp_path / "snapshot", restored.directory)
    for path, contents in witnesses.items():
        path.write_bytes(contents)  # Trigger.
    for node in restored, lagging:
        launch_node(node)
    has_primary = poll_condition(lambda: any(
        status["role"] == "primary" for status in cluster.get_status().values()), 10)
    assert not has_primary or cluster.get_primary().execute("TABLE items") == [(1,)]


@mark_open_bug("upstream-read-error-stalls-standby")
def test_standby_avoids_an_upstream_with_a_read_error(cluster):
    primary, standby = cluster.get_primary(), cluster.get_cascading_standby()
    upstream = next(node for node in cluster.nodes if node.name == standby.get_status()["upstream"])
    standby.kill()
    primary.execute(CREATE_FILLER)
    cluster.wait_for_replay()
    lsn = cluster.get_wal_lsn()
    segment = min(upstream.directory.glob("wal/*.wal"))
    segment.unlink()  # Trigger.
    segment.symlink_to(segment.name)  # Trigger. Opening it fails with ELOOP.
    launch_node(standby)
    assert poll_condition(
        lambda: parse_lsn(standby.get_status().get("applied_lsn", "0/0")) >= lsn, 4)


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
