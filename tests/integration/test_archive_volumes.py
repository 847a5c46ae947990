"""An archive counts only what is durable on its own volume, and works beside a small data disk."""

import errno
import time

import pytest

from harness.system import wait_until
from tests.integration.archive_support import (change_setting, create_archive, get_problem_codes,
                                               list_archive_files, read_metric, wait_for_archive)
from tests.integration.test_exhausted_resources import (start_with_small_standby,
                                                        wait_for_applied_lsn, write_wal)
from tests.known_issues.support import restart_on_small_disk


def read_archived_lsn(node):
    return read_metric(node, "walshift_archive_lsn_bytes")


def check_completeness(node, archive):
    """Kills `node`, so that no file is replaced during the listing."""
    end_lsn = node.cluster.get_wal_lsn()
    wait_for_archive(node)
    assert read_metric(node, "walshift_archive_gaps_total") == 0
    node.kill()
    files = list_archive_files(archive)
    archived_lsn = files[0][0]
    for start_lsn, file_end_lsn, _ in files:
        assert start_lsn <= archived_lsn
        archived_lsn = max(archived_lsn, file_end_lsn)
    assert archived_lsn >= end_lsn


@pytest.mark.parametrize("was_mounted", [False, True])
def test_unmounted_volume_is_not_recreated(node, tmp_path, was_mounted):
    volume, mount_point = tmp_path / "volume", tmp_path / "mount"
    volume.mkdir()
    create_archive(volume)
    if was_mounted:
        volume.rename(mount_point)
    change_setting(node, "wal_archive_directory", mount_point / "archive")
    if was_mounted:
        wait_for_archive(node)
        mount_point.rename(volume)
    wait_until(lambda: mount_point.exists() or "not an existing directory" in node.read_log(),
               "a round of the archiver")
    assert not mount_point.exists() and get_problem_codes(node) == ["archive_failed"]
    volume.rename(mount_point)
    wait_until(lambda: not get_problem_codes(node), "the end of the problem")
    check_completeness(node, mount_point)


@pytest.mark.parametrize("directory_kind", ["hour", "cluster", "archive"])
def test_file_is_not_archived_until_its_directories_are_synced(node, tmp_path, restart_with_faults,
                                                               directory_kind):
    faults = restart_with_faults(node)
    # The node's clock jumps to the start of an hour, which then names the directory.
    now = int(time.time())
    faults.clock_offset_seconds = 3600 - now % 3600
    name = {"hour": time.strftime("T%H", time.gmtime(now + 3600)),
            "cluster": node.system_identifier, "archive": "/archive"}[directory_kind]
    node.execute("CREATE TABLE items (id int)")
    end_lsn = node.cluster.get_wal_lsn()
    with faults.fail_calls("sync_errno", errno.EIO, f"{name}$"):
        change_setting(node, "wal_archive_directory", create_archive(tmp_path))
        wait_until(lambda: faults.failure_count >= 2 or read_archived_lsn(node) >= end_lsn,
                   "a second round")
        assert read_archived_lsn(node) < end_lsn
        assert get_problem_codes(node) == ["archive_failed"]
    wait_for_archive(node)


def test_failing_archive_does_not_fill_a_small_disk(node, tmp_path):
    restart_on_small_disk(node, 150)
    change_setting(node, "wal_archive_directory", tmp_path / "missing")
    node.execute("CREATE TABLE notes AS SELECT '' AS body")
    for _ in range(20):
        write_wal(node, 10)
        node.execute("CHECKPOINT")
    wait_until(lambda: get_problem_codes(node) == ["archive_failed"], "the problem")


def test_burst_larger_than_the_disk_leaves_no_gap(node, tmp_path):
    restart_on_small_disk(node, 150)
    node.execute("CREATE TABLE notes AS SELECT '' AS body")
    change_setting(node, "wal_archive_directory", create_archive(tmp_path))
    wait_for_archive(node)
    for _ in range(20):
        write_wal(node, 10)
        node.execute("CHECKPOINT")
    check_completeness(node, tmp_path / "archive")


def test_backlog_larger_than_the_disk_leaves_no_gap(start_cluster, tmp_path):
    primary, standby = start_with_small_standby(start_cluster)
    change_setting(standby, "wal_archive_directory", create_archive(tmp_path))
    wait_for_archive(standby)
    standby.pause()
    write_wal(primary, 200)
    end_lsn = primary.cluster.get_wal_lsn()
    standby.resume()
    wait_for_applied_lsn(standby, end_lsn)
    check_completeness(standby, tmp_path / "archive")
