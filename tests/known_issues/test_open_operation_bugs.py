"""Open bugs of the commands, the topology and the upgrade."""

import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from bench.system import pause_process, run_command, wait_until
from tests.formats.test_formats import restore_archive
from tests.formats.test_unicode_migration import get_problem
from tests.integration.slot_support import (CREATE_TABLE, SUCCESS, capture_sql_state, create_slot,
                                            insert_items)
from tests.known_issues.support import (CREATE_FILLER, HUNG_DELAY_MS, UNSHARE, mark_open_bug,
                                        poll_condition, restore_primary, try_remove_first_segment)


@pytest.fixture
def start_command(walshift_binary, stack):
    """start_command(*arguments) returns a walshift process that is killed at the test's end."""
    def start_process(*arguments):
        process = stack.enter_context(subprocess.Popen([walshift_binary, *map(str, arguments)]))
        stack.callback(process.kill)
        return process

    return start_process


def poll_exit(process, timeout):
    return poll_condition(lambda: process.poll() is not None, timeout)


@mark_open_bug("backup-hangs-on-full-volume")
def test_backup_fails_on_a_full_volume(node, tmp_path):
    """The row store fits on the volume, and the slot's WAL does not."""
    create_slot(node, "orders")
    for _ in range(12):
        node.execute("SELECT pg_logical_emit_message(true, 'filler', repeat('x', 1000000))")
    result = run_command(
        *UNSHARE, "--mount", "sh", "-c", 'mount -t tmpfs -o size=6m tmpfs "$0" && exec "$@"',
        tmp_path, "timeout", "--signal=KILL", "--foreground", 4, node.cluster.binary, "backup",
        "create", "--dsn", node.dsn, "--output-directory", tmp_path / "backup", check=False)
    assert result.returncode == 1


@mark_open_bug("down-terminates-offline-backup")
def test_down_leaves_an_offline_backup_running(node, preload_faults, start_command, tmp_path):
    node.stop()
    with preload_faults() as faults:
        faults.sync_delay_ms = HUNG_DELAY_MS
        backup = start_command("backup", "create", "--node-directory", node.directory,
                               "--output-directory", tmp_path / "backup")
    wait_until(lambda: f" {backup.pid} " in Path("/proc/locks").read_text(), "the backup's lock")
    arguments = "cluster", "down", "--data-directory", node.cluster.directory
    poll_exit(start_command(*arguments), 10)  # Trigger.
    faults.sync_delay_ms = 0
    assert backup.wait(60) == 0


@mark_open_bug("down-races-restart", is_race=True)
def test_down_and_restart_take_turns(start_cluster, start_command):
    cluster = start_cluster(3)
    for node in cluster.nodes:
        node.pid = None  # The commands end the processes.
    restart = start_command("cluster", "restart", "--data-directory", cluster.directory)
    while restart.poll() is None and not any("shutting down" in node.read_log()
                                             for node in cluster.nodes):
        pass  # Polling with a sleep would miss the interval before the node's start.
    pause_process(restart.pid)  # Trigger.
    down = start_command("cluster", "down", "--data-directory", cluster.directory)
    poll_exit(down, 2)
    restart.send_signal(signal.SIGCONT)
    down.wait(60)
    poll_exit(restart, 2)
    assert not any(status["pid"] for status in cluster.get_status().values())


@mark_open_bug("forced-second-primary", is_race=True)
def test_forced_primary_behind_a_partition_does_not_commit(cluster):
    """node3 and node4 run in namespaces without the other nodes' ports and directories."""
    restore_primary(cluster.nodes[0])
    cluster.nodes[0].execute(CREATE_TABLE)
    cluster.wait_for_replay()
    cluster.kill(cluster.nodes[2:])
    script = """ip link set lo up
        for name in node1 node2; do mount -t tmpfs tmpfs "$1/cluster1/$name"; done
        for name in node3 node4; do "$0" serve --config "$1/cluster1/$name.toml" & done
        until "$0" cluster status --data-directory "$1" | grep 'node3 *recovering'; do :; done
        "$0" cluster force-primary --data-directory "$1" --to node3 --accept-data-loss || exit
        for attempt in $(seq 100); do
            psql "$2" -c 'INSERT INTO items VALUES (1)' && exit
            sleep 0.1
        done"""
    result = run_command(*UNSHARE, "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c",
                         script, cluster.binary, cluster.directory, cluster.nodes[2].dsn,
                         check=False, timeout=60)
    assert ("INSERT 0 1" not in result.stdout
            or capture_sql_state(cluster.nodes[0], "INSERT INTO items VALUES (1)") != SUCCESS)


@mark_open_bug("paused-standby-stalls-commits", is_race=True)
def test_paused_standby_stalls_no_commit_after_a_removal(cluster, connect):
    primary, removed, paused, _ = cluster.nodes
    restore_primary(primary)
    cluster.remove_node(removed)  # Trigger.
    session = connect(primary)
    session.execute(CREATE_TABLE)
    cluster.wait_for_replay()
    paused.pause()
    start_time = time.monotonic()
    insert_items(session, 1)
    assert time.monotonic() - start_time < 0.2


def measure_received_size(node, source):
    """Returns the bytes that `node` has received on its open connections to `source`."""
    peer_port = source.port + 6
    output = run_command("ss", "-tnipOH", f"dst 127.0.0.1:{peer_port}").stdout
    return sum(map(int, re.findall(rf"pid={node.pid},.*bytes_received:(\d+)", output)))


@mark_open_bug("cascading-standby-keeps-fallback")
def test_cascading_standby_returns_to_its_upstream(cluster):
    primary, _, upstream, standby = cluster.nodes
    restore_primary(primary)
    primary.execute(CREATE_FILLER)

    def is_cascading():
        primary.execute("INSERT INTO filler VALUES (repeat('x', 100000))")
        return measure_received_size(standby, upstream) > 500_000

    wait_until(lambda: try_remove_first_segment(upstream), "the removal of WAL")  # Trigger.
    standby.kill()
    shutil.rmtree(standby.directory)
    standby.start()
    assert poll_condition(is_cascading, 3)


@mark_open_bug("blocked-migration-admits-conflicts", is_race=True)
def test_blocked_migration_refuses_a_new_conflict(node, tmp_path):
    restore_archive("ascii_rules.tar.xz", node, tmp_path)
    wait_until(lambda: get_problem(node), "migration_blocked")
    assert capture_sql_state(node, "INSERT INTO names VALUES (7, 'łódź')") == "23505"
