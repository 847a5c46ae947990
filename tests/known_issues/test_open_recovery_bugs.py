"""Open bugs in the recovery from a fault."""

import errno
import shutil
import signal

from test_slot_recovery import fill_segments, list_segments

from harness.system import send_signal, wait_until
from tests.integration.slot_support import CREATE_TABLE, PEEK_CHANGES, SUCCESS, capture_sql_state
from tests.known_issues.support import (CREATE_FILLER, capture_abort, check_result, launch_node,
                                        mark_open_bug, poll_condition, try_remove_first_segment)


def capture_exit(node, timeout):
    """Like capture_abort, but kills a surviving node, whose later exit would fail the fixture."""
    if capture_abort(node, timeout):
        return True
    send_signal(node.pid, signal.SIGKILL)
    capture_abort(node, 60)
    return False


@mark_open_bug("one-node-invalidates-cluster-slots", is_race=True)
def test_slot_waits_over_30_seconds_for_the_node_with_its_segment(start_cluster, preload_faults):
    def try_peek_changes():
        sql_state = capture_sql_state(cluster.get_primary(), PEEK_CHANGES, ["orders"])
        return sql_state in (SUCCESS, "55000") and sql_state

    cluster = start_cluster(3)
    fill_segments(cluster)
    cluster.stop()
    *damaged_nodes, intact_node = cluster.nodes
    with preload_faults() as faults:
        for node in damaged_nodes:
            list_segments(node)[0].unlink()
            node.start()
    for node in damaged_nodes:
        wait_until(lambda: capture_sql_state(node, "SELECT 1") == SUCCESS)
    poll_condition(try_peek_changes, 1)  # The nodes notice the missing segment.
    faults.monotonic_offset_seconds = 31  # Trigger.
    poll_condition(try_peek_changes, 5)
    launch_node(intact_node)
    check_result(wait_until(try_peek_changes), SUCCESS, known_failure="55000")


@mark_open_bug("thread-limit-aborts-node", is_race=True)
def test_node_survives_a_failed_sync_at_the_limit_on_threads(node, restart_with_faults, connect):
    faults = restart_with_faults(node)
    session = connect(node)
    session.execute(CREATE_TABLE)
    faults.thread_errno = errno.EAGAIN  # Trigger.
    with faults.fail_calls("sync_errno", errno.ENOSPC, ".sst", 1):
        session.pgconn.send_query(b"CHECKPOINT")
        assert not capture_exit(node, 3)


@mark_open_bug("thread-limit-aborts-node", is_race=True)
def test_node_reopens_after_a_reseed_at_the_limit_on_threads(start_cluster, preload_faults):
    cluster = start_cluster(3)
    standby = cluster.get_standbys()[0]
    cluster.get_primary().execute(CREATE_FILLER)
    for node in cluster.nodes:
        wait_until(lambda: try_remove_first_segment(node), "the removal of WAL")
    standby.kill()
    shutil.rmtree(standby.directory)
    standby.log_path.unlink()
    with preload_faults() as faults:
        faults.sync_delay_ms = 50
        launch_node(standby)
    wait_until(lambda: (standby.directory / "seed").exists()
               or "installed the seed" in standby.read_log(), "the end of the download")
    faults.thread_errno, faults.sync_delay_ms = errno.EAGAIN, 0  # Trigger.
    assert not capture_exit(standby, 3)


@mark_open_bug("successor-has-replay-backlog", is_race=True)
def test_failover_does_not_wait_for_the_replay_backlog(start_cluster):
    """An injection point stands for a backlog whose replay outlasts the test."""
    cluster = start_cluster(3, {"transaction_spill_threshold": "64kB"})
    primary, standbys = cluster.get_primary(), cluster.get_standbys()
    for node in standbys:
        node.execute("SELECT injection_points_attach('replay_before_commit', 'hold')")  # Trigger.
    primary.execute("CREATE TABLE notes AS SELECT repeat('x', 1000) FROM generate_series(1, 100)")
    primary.kill()
    wait_until(lambda: any("elected primary" in node.read_log() for node in standbys))
    assert poll_condition(lambda: any(
        status["role"] == "primary" for status in cluster.get_status().values()), 2)
