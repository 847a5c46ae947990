"""A node without disk space or threads keeps running, is reported, and is not chosen to lead."""

import contextlib
import errno
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.server import parse_lsn
from harness.system import is_process_running, run_command, wait_until
from tests.integration.slot_support import (CREATE_TABLE, both_scopes, create_slot, get_slot_column,
                                            hold_injection_point, insert_items, peek_item_ids)
from tests.integration.test_backup import format_create_command
from tests.integration.test_history_loss import replace_directory
from tests.known_issues.support import launch_on_small_disk, restart_on_small_disk


def list_problems(node):
    return [problem["code"] for problem in node.get_status()["problems"]]


def test_standby_with_a_full_disk_is_not_promoted(cluster, restart_with_faults):
    primary, full_standby, *_ = cluster.nodes
    faults = restart_with_faults(full_standby)
    with faults.fail_calls("write_errno", errno.ENOSPC, ".wal"):
        primary.execute("CREATE TABLE items (id int)")
        wait_until(lambda: list_problems(full_standby) == ["disk_full"], "the problem", 20)
        with pytest.raises(psycopg.errors.DiskFull):
            full_standby.execute("SELECT pg_promote()")
        assert "is full" in cluster.run_command("switchover", "--to=node2", check=False).stderr
        cluster.run_command("restart", "--node", primary.name)
        primary.pid = primary.get_status()["pid"]
        cluster.get_primary().execute("INSERT INTO items VALUES (1)")
    wait_until(lambda: not list_problems(full_standby), "the end of the problem")


def test_equally_full_disks_permit_maintenance(start_cluster):
    cluster = start_cluster(3)
    for node in cluster.nodes:
        node.execute("SELECT injection_points_attach('disk_full', 'hold')")
    wait_until(lambda: all(map(list_problems, cluster.nodes)), "full disks")
    successor = cluster.get_standbys()[0]
    # The standby learns of the primary's disk with the next heartbeat.
    wait_until(lambda: not cluster.run_command("switchover", "--to", successor.name,
                                               check=False).returncode, "the switchover", 10)
    cluster.remove_node(successor)


def test_very_slow_table_writes_move_the_primary(start_cluster, restart_with_faults):
    cluster = start_cluster(3, settings={"memory_budget": "256MB"})
    slow_node = cluster.get_standbys()[0]
    faults = restart_with_faults(slow_node)
    cluster.switch_primary(slow_node)
    slow_node.execute("CREATE TABLE items (data bytea)")

    def try_reach_transfer():
        with contextlib.suppress(psycopg.Error):
            slow_node.execute("INSERT INTO items VALUES (%s)", [os.urandom(1 << 20)])
        return cluster.get_primary() is not slow_node

    faults.table_write_delay_ms = 4000
    with ThreadPoolExecutor(1) as executor:
        try:
            executor.submit(wait_until, try_reach_transfer, "another primary", 90)
            wait_until(lambda: cluster.get_primary() is not slow_node, "another primary", 90)
        finally:
            faults.table_write_delay_ms = 0


def start_with_small_standby(start_cluster):
    """Returns the primary, and a standby with a disk of 100 MiB."""
    cluster = start_cluster(3)
    standby = cluster.get_standbys()[0]
    restart_on_small_disk(standby, 100)
    primary = cluster.get_primary()
    primary.execute(CREATE_TABLE)
    primary.execute("CREATE TABLE notes AS SELECT '' AS body")
    return primary, standby


def write_wal(primary, update_count):
    """Each update logs 1 MB, or 2 MB in rich mode."""
    for index in range(update_count):
        primary.execute(f"UPDATE notes SET body = repeat('{index % 10}', 1000000)")


def wait_for_applied_lsn(standby, lsn):
    wait_until(lambda: parse_lsn(standby.get_status()["applied_lsn"]) >= lsn, "replay", 40)


def test_standby_catches_up_with_a_backlog_larger_than_its_disk(start_cluster):
    primary, standby = start_with_small_standby(start_cluster)
    standby.pause()
    write_wal(primary, 200)
    standby.resume()
    wait_for_applied_lsn(standby, primary.cluster.get_wal_lsn())


def test_backlog_waits_for_a_slow_checkpoint(start_cluster):
    primary, standby = start_with_small_standby(start_cluster)
    with hold_injection_point(standby, "checkpoint_before_save") as wait_for_hits:
        standby.pause()
        write_wal(primary, 120)
        standby.resume()
        wait_for_hits()
        with pytest.raises(TimeoutError):
            wait_until(lambda: "disk_full" in list_problems(standby), "a full disk", 2)
    wait_for_applied_lsn(standby, primary.cluster.get_wal_lsn())


def test_backlog_does_not_fill_a_standby_that_commits_need(start_cluster):
    primary, standby = start_with_small_standby(start_cluster)
    cluster = primary.cluster
    standby.pause()
    write_wal(primary, 200)
    end_lsn = parse_lsn(primary.get_status()["applied_lsn"])
    primary.kill()
    standby.resume()
    wait_for_applied_lsn(standby, end_lsn)
    insert_items(cluster.get_primary(), 1)


@both_scopes
def test_backlog_invalidates_only_slots_that_still_lag(start_cluster, scope):
    primary, standby = start_with_small_standby(start_cluster)
    create_slot(standby, "orders")
    create_slot(standby, "abandoned", scope)
    standby.pause()
    write_wal(primary, 80)
    primary.execute("SELECT pg_replication_slot_advance('orders', pg_current_wal_lsn())")
    insert_items(primary, 1)
    write_wal(primary, 20)
    standby.resume()
    wait_for_applied_lsn(standby, primary.cluster.get_wal_lsn())
    wait_until(lambda: get_slot_column(standby, "abandoned", "wal_status") == "lost")
    assert peek_item_ids(standby, "orders") == [1]


def test_backlog_invalidates_no_slot_that_lags_little(start_cluster):
    cluster = start_cluster(3)
    primary, standby = cluster.get_primary(), cluster.get_standbys()[0]
    primary.execute("CREATE TABLE notes AS SELECT '' AS body")
    directory = restart_on_small_disk(standby, 400)  # The reserve is 40 MiB.
    write_wal(primary, 15)  # The slot starts late in the first segment.
    create_slot(standby, "orders")
    write_wal(primary, 11)
    cluster.wait_for_replay()
    with (directory / "filler").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - (33 << 20))
    standby.pause()
    write_wal(primary, 4)
    standby.resume()
    wait_for_applied_lsn(standby, cluster.get_wal_lsn())
    standby.execute("CHECKPOINT")
    assert get_slot_column(primary, "orders", "wal_status") != "lost"


def test_crash_during_a_backlog_causes_no_reseed(start_cluster, tmp_path):
    cluster = start_cluster(3)
    primary, standby = cluster.get_primary(), cluster.get_standbys()[0]
    primary.execute("CREATE TABLE notes AS SELECT '' AS body")
    create_slot(standby, "abandoned")
    standby.stop()
    [first_segment] = standby.directory.glob("wal/*.wal")
    write_wal(primary, 100)
    small_disk = launch_on_small_disk(standby, 100)
    wait_until(lambda: min((path.name for path in small_disk.glob("wal/*.wal")), default="")
               > first_segment.name, "the removal of the slot's WAL")
    standby.pause()
    shutil.copytree(small_disk, tmp_path / "copy")  # The small disk ends with the process.
    standby.kill()
    replace_directory(standby, tmp_path / "copy")
    standby.start()
    wait_until(lambda: get_slot_column(primary, "abandoned", "wal_status") == "lost", timeout=20)
    assert "reseeding" not in standby.read_log()


def test_reads_continue_while_a_commit_waits_for_space(cluster, restart_with_faults):
    def try_insert():
        faults.write_errno = errno.ENOSPC
        with contextlib.suppress(psycopg.errors.DiskFull):  # Another write has failed first.
            primary.execute("INSERT INTO items VALUES (1)")
            return True
        faults.write_errno = 0
        wait_until(lambda: not list_problems(primary), "free space")

    primary = cluster.nodes[1]
    faults = restart_with_faults(primary)
    cluster.switch_primary(primary)
    cluster.nodes[-1].stop()  # A transfer would now need the primary's vote, so there is none.
    primary.execute("CREATE TABLE items (id int)")
    with ThreadPoolExecutor() as executor, faults.fail_calls("write_errno", 0, ".wal"):
        executor.submit(wait_until, try_insert).result(timeout=20)
        assert primary.fetch_value("SELECT count(*) FROM items") == 1
        assert list_problems(primary) == ["disk_full"]
    cluster.kill()
    cluster.start()
    assert cluster.get_primary().fetch_value("SELECT count(*) FROM items") == 1


def test_vote_waits_for_space(cluster, restart_with_faults):
    standby = cluster.nodes[2]
    faults = restart_with_faults(standby)
    with faults.fail_calls("write_errno", errno.ENOSPC, "/vote"):
        cluster.switch_primary(cluster.nodes[1])
        wait_until(lambda: faults.failure_count > 1, "a retry", 20)
    cluster.get_primary().execute("CREATE TABLE items (id int)")
    cluster.wait_for_replay()


def test_node_that_waits_to_save_a_vote_terminates(cluster, restart_with_faults):
    standby = cluster.nodes[2]
    faults = restart_with_faults(standby)
    with faults.fail_calls("write_errno", errno.ENOSPC, "/vote"):
        cluster.switch_primary(cluster.nodes[1])
        wait_until(lambda: faults.failure_count > 1, "a retry", 20)
        os.kill(standby.pid, signal.SIGTERM)
        wait_until(lambda: not is_process_running(standby.pid), "the exit", 20)
    standby.wait_for_exit()
    standby.start()
    cluster.wait_for_replay()


def test_backup_commands_fail_on_a_full_volume(node, tmp_path, base_port, process_faults,
                                               fault_environment):
    def run_backup_command(path_substring, *arguments):
        with process_faults.fail_calls("write_errno", errno.ENOSPC, path_substring):
            result = run_command(node.cluster.binary, "backup", *arguments, check=False,
                                 timeout=30, env=fault_environment)
        assert result.returncode == 1 and "is full" in result.stderr

    creation = "create", "--dsn", node.dsn, "--output-directory", tmp_path / "backup"
    run_backup_command(".wal$", *creation)
    assert not (tmp_path / "backup").exists()
    run_command(node.cluster.binary, "backup", *creation)
    run_backup_command("terms.tmp", "restore", "--backup-directory", tmp_path / "backup",
                       "--data-directory", tmp_path / "data", "--base-port", base_port)


def test_first_client_needs_no_new_thread(node, restart_with_faults):
    restart_with_faults(node).thread_errno = errno.EAGAIN
    assert node.fetch_value("SELECT 1") == 1


def test_reads_of_absent_keys_need_no_new_thread(node, restart_with_faults):
    faults = restart_with_faults(node)
    node.execute("CREATE TABLE items (id int PRIMARY KEY)")
    faults.thread_errno = errno.EAGAIN
    with node.connect() as connection:
        for key in range(400):
            connection.execute("INSERT INTO items VALUES (%s)", [key * 7919 % 10007])
    assert node.fetch_value("SELECT count(*) FROM items") == 400


def test_node_survives_the_limit_on_threads(node, restart_with_faults, tmp_path):
    faults = restart_with_faults(node)
    node.execute("CREATE TABLE items AS SELECT md5(i::text) FROM generate_series(1, 1000) AS i")
    faults.thread_errno = errno.EAGAIN
    with ThreadPoolExecutor(8) as executor:
        assert set(executor.map(node.fetch_value, [
            "SELECT count(*) FROM generate_series(1, 300000)"] * 8)) == {300000}
    with pytest.raises(psycopg.errors.InsufficientResources):
        node.execute("SELECT repeat('ab', 5000000) ~ '(a|b)*a(a|b){100}c'")
    node.execute("TRUNCATE items")
    node.execute("INSERT INTO items SELECT repeat('x', 1000) FROM generate_series(1, 100000)")
    assert node.fetch_value("SELECT count(*) FROM items") == 100000
    node.execute("CHECKPOINT")
    run_command(*format_create_command(node, tmp_path / "backup"))
