"""Open bugs in the handling of full, failing and outdated disks."""

import shutil
from pathlib import Path

from tests.integration.slot_support import CREATE_TABLE, insert_items
from tests.known_issues.support import (HUNG_DELAY_MS, launch_node, mark_open_bug, poll_condition,
                                        poll_response)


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
