"""WAL archiving, and restores to a time or an LSN."""

import errno
import re
import shutil
import signal
from types import SimpleNamespace

import pytest

from harness.server import format_lsn, parse_lsn
from harness.system import run_command, send_signal, wait_until
from tests.integration.archive_support import (change_setting, create_archive, create_backup,
                                               force_primary, get_oldest_lsn, get_problem_codes,
                                               list_archive_files, read_metric, restore_cluster,
                                               wait_for_archive, write_wal)
from tests.integration.node_support import flip_bit
from tests.integration.slot_support import hold_injection_point

CREATE_ITEMS = "CREATE TABLE items (id int PRIMARY KEY, label text)"
READ_POSITION = "SELECT clock_timestamp()::text, pg_current_wal_lsn()::text"
READ_TOTALS = "SELECT count(*), sum(id) FROM items"
STATEMENTS = {
    "lean insert": "INSERT INTO items VALUES (1), (2), (3)",
    "lean delete": "DELETE FROM items WHERE id = 2",
    "lean chunks": "INSERT INTO items SELECT i, repeat('x', 200) FROM generate_series(10, 9999) i",
    "slot": "SELECT pg_create_logical_replication_slot('search', 'test_decoding')",
    "rich delete": "DELETE FROM items WHERE id = 3",
    "rich chunks": "DELETE FROM items WHERE id > 100",
}


def read_ids(cluster):
    return [row[0] for row in cluster.get_primary().execute("SELECT id FROM items ORDER BY id")]


@pytest.fixture(scope="module")
def history(start_shared_cluster, tmp_path_factory):
    """A backup and an archive, with the time, LSN and totals after each statement."""
    directory = tmp_path_factory.mktemp("history")
    cluster = start_shared_cluster(1, {"wal_archive_directory": create_archive(directory),
                                       "transaction_spill_threshold": "64kB"})
    [node], points = cluster.nodes, {}
    with node.connect() as connection:
        def record_point(name):
            points[name] = (*connection.execute(READ_POSITION).fetchone(),
                            connection.execute(READ_TOTALS).fetchall())

        connection.execute(CREATE_ITEMS)
        record_point("before the backup")
        create_backup(node, directory / "backup")
        record_point("backup")
        for name, statement in STATEMENTS.items():
            connection.execute(statement)
            record_point(name)
            if name in ("lean delete", "lean chunks", "rich chunks"):
                wait_for_archive(node)
        record_point("idle")
    wait_for_archive(node)
    node.stop()
    return SimpleNamespace(backup=directory / "backup", archive=directory / "archive",
                           points=points)


@pytest.fixture
def archive_copy(history, tmp_path):
    return shutil.copytree(history.archive, tmp_path / "copy")


@pytest.fixture
def get_restore_error(walshift_binary, tmp_path):
    """Returns the message of a restore that must fail, as `backup verify` must."""
    def run_restore(backup, archive, *arguments):
        arguments = ["--backup-directory", backup, "--archive-directory", archive, *arguments]
        directory = tmp_path / "refused"
        result = run_command(walshift_binary, "backup", "restore", "--data-directory", directory,
                             *arguments, check=False)
        assert result.returncode == 1
        assert list(directory.rglob("*")) == [directory / "restore.tmp"]
        verification = run_command(walshift_binary, "backup", "verify", *arguments, check=False)
        assert verification.returncode == 1
        return result.stderr

    return run_restore


def find_file(archive, lsn):
    [path] = [path for start, end, path in list_archive_files(archive)
              if start < parse_lsn(lsn) <= end]
    return path


@pytest.mark.parametrize("option", ["--target-time", "--target-lsn"])
@pytest.mark.parametrize("point", ["backup", *STATEMENTS, "idle"])
def test_target_separates_consecutive_commits(walshift_binary, history, point, option):
    time, lsn, expected_totals = history.points[point]
    with restore_cluster(walshift_binary, history.backup, "--archive-directory", history.archive,
                         option, time if option == "--target-time" else lsn) as restored:
        assert restored.nodes[0].execute(READ_TOTALS) == expected_totals


def test_target_inside_a_large_transaction_omits_it(walshift_binary, history):
    lsn = format_lsn(parse_lsn(history.points["lean chunks"][1]) - 100_001)
    with restore_cluster(walshift_binary, history.backup, "--archive-directory", history.archive,
                         "--target-lsn", lsn) as restored:
        assert restored.nodes[0].execute(READ_TOTALS) == history.points["lean delete"][2]
        restored.nodes[0].execute(STATEMENTS["lean chunks"])
        restored.verify_wal()


def test_archive_is_compressed(history):
    files = list_archive_files(history.archive)
    assert sum(path.stat().st_size for *_, path in files) < (files[-1][1] - files[0][0]) / 4


def test_restored_cluster_leaves_the_original_archive_alone(walshift_binary, history, archive_copy):
    [original_directory] = archive_copy.iterdir()
    expected_files = list_archive_files(original_directory)
    with restore_cluster(walshift_binary, history.backup, "--archive-directory", archive_copy,
                         f"--set=wal_archive_directory={archive_copy}", node_count=4) as restored:
        for node in restored.nodes:
            assert node.execute(READ_TOTALS) == history.points["idle"][2]
        restored.get_primary().execute("DELETE FROM items")
        wait_for_archive(restored.get_primary())
    assert list_archive_files(original_directory) == expected_files
    assert len(list(archive_copy.iterdir())) == 2


def test_unreachable_targets_are_refused(history, get_restore_error):
    time, lsn, _ = history.points["before the backup"]
    for option, value, message in [("--target-time", time, "before the end of the backup"),
                                   ("--target-lsn", lsn, "before the end of the backup"),
                                   ("--target-time", "2999-01-01T00:00Z", "beyond the archive"),
                                   ("--target-lsn", "ff/0", "beyond the archive")]:
        assert message in get_restore_error(history.backup, history.archive, option, value)


@pytest.mark.parametrize("arguments, message", [
    (["--target-time", "last week"], "last week"), (["--target-lsn", "17"], "expected an LSN"),
    (["--target-lsn", "0/1", "--target-time", "2027-01-01"], "excludes")])
def test_invalid_target_is_refused(walshift_binary, history, arguments, message):
    result = run_command(walshift_binary, "backup", "verify", "--backup-directory", history.backup,
                         "--archive-directory", history.archive, *arguments, check=False)
    assert result.returncode in (1, 2) and message in result.stderr


@pytest.mark.parametrize("damage_file, message", [
    (lambda path: path.unlink(), "has a gap"), (flip_bit, "is damaged"),
    (lambda path: flip_bit(path, 20), "is damaged"),
    (lambda path: path.write_bytes(b""), "is damaged"),
    (lambda path: path.write_bytes(path.read_bytes()[:-1]), "is damaged")],
    ids=["missing", "flipped", "flipped header", "empty", "truncated"])
def test_damage_fails_only_the_restores_that_need_the_file(
        walshift_binary, history, archive_copy, get_restore_error, damage_file, message):
    damage_file(find_file(archive_copy, history.points["lean chunks"][1]))
    assert message in get_restore_error(history.backup, archive_copy)
    assert message in get_restore_error(history.backup, archive_copy, "--target-time",
                                        history.points["idle"][0])
    for arguments in (["--target-lsn", history.points["lean insert"][1]],
                      ["--archive-directory", history.archive]):
        run_command(walshift_binary, "backup", "verify", "--backup-directory", history.backup,
                    "--archive-directory", archive_copy, *arguments)


def test_damaged_last_file_is_not_taken_for_the_end(history, archive_copy, get_restore_error):
    flip_bit(list_archive_files(archive_copy)[-1][2], 20)
    assert "is damaged" in get_restore_error(history.backup, archive_copy)


def test_files_of_another_cluster_are_refused(node, archive_copy, tmp_path, get_restore_error):
    backup = create_backup(node, tmp_path / "backup")
    assert "another cluster" in get_restore_error(backup, archive_copy)
    [directory] = archive_copy.iterdir()
    directory.rename(archive_copy / node.system_identifier)
    assert "another cluster" in get_restore_error(backup, archive_copy)


def test_commits_from_before_archiving_have_no_time(node, tmp_path, get_restore_error):
    node.execute(CREATE_ITEMS)
    backup, archive = create_backup(node, tmp_path / "backup"), create_archive(tmp_path)
    node.execute("INSERT INTO items VALUES (1)")
    [(time, lsn)] = node.execute(READ_POSITION)
    node.execute("INSERT INTO items VALUES (2)")
    change_setting(node, "wal_archive_directory", archive)
    wait_for_archive(node)
    assert "have no time" in get_restore_error(backup, archive, "--target-time", time)
    with restore_cluster(node.cluster.binary, backup, "--archive-directory", archive,
                         "--target-lsn", lsn) as restored:
        assert read_ids(restored) == [1]


def test_commit_time_takes_three_bytes(node, tmp_path):
    def measure_insert():
        """Returns None for a commit that also stores its time for standbys."""
        node.execute("DELETE FROM items; COMMIT; INSERT INTO items VALUES (1)")
        dump = run_command(node.cluster.binary, "wal", "dump", node.directory).stdout
        size, entry_count = re.findall(r"lean_transaction size=(\d+).* entries=(\d+)", dump)[-1]
        return int(size) if entry_count == "1" else None

    node.execute(CREATE_ITEMS)
    untimed_size = wait_until(measure_insert)
    change_setting(node, "wal_archive_directory", tmp_path)
    assert measure_insert() == untimed_size + 3


def test_one_standby_can_archive_for_the_cluster(start_cluster, tmp_path):
    primary, standby = start_cluster(2).nodes
    primary.execute(CREATE_ITEMS)
    change_setting(standby, "wal_archive_directory", create_archive(tmp_path))
    wait_for_archive(standby)
    backup = create_backup(standby, tmp_path / "backup")
    primary.execute("INSERT INTO items VALUES (1)")
    [(time, _)] = primary.execute(READ_POSITION)
    primary.execute("DELETE FROM items")
    wait_for_archive(standby)
    with restore_cluster(primary.cluster.binary, backup, "--archive-directory",
                         tmp_path / "archive", "--target-time", time) as restored:
        assert read_ids(restored) == [1]


def test_stopping_node_archives_its_last_commits(start_cluster, tmp_path):
    [node] = start_cluster(1, {"wal_archive_directory": tmp_path}).nodes
    node.execute(CREATE_ITEMS)
    lsn = node.cluster.get_wal_lsn()
    node.stop()
    assert list_archive_files(tmp_path)[-1][1] >= lsn


def test_forced_primary_starts_another_history(start_cluster, tmp_path, get_restore_error):
    archive = create_archive(tmp_path)
    cluster = start_cluster(3, {"wal_archive_directory": archive})
    primary, standby, survivor = cluster.nodes
    primary.execute(CREATE_ITEMS + "; INSERT INTO items VALUES (1)")
    common_backup = create_backup(primary, tmp_path / "common")
    cluster.wait_for_replay()
    survivor.stop()
    primary.execute("INSERT INTO items VALUES (2)")
    lost_backup = create_backup(primary, tmp_path / "lost")
    primary.execute("INSERT INTO items VALUES (3)")
    wait_for_archive(primary)
    cluster.kill([primary, standby])
    old_files = list_archive_files(archive)
    for lost_node in primary, standby:
        shutil.rmtree(lost_node.directory)
    force_primary(survivor)
    survivor.execute("INSERT INTO items VALUES (4)")
    wait_for_archive(survivor)
    cluster.stop()
    for backup, expected_ids in (common_backup, [1, 4]), (lost_backup, [1, 2, 3]):
        with restore_cluster(cluster.binary, backup, "--archive-directory", archive) as restored:
            assert read_ids(restored) == expected_ids
    for *_, path in old_files:
        path.unlink()
    assert "another history" in get_restore_error(lost_backup, archive)


def test_older_copy_of_the_directory_does_not_write_to_the_archive(start_cluster, tmp_path):
    [node] = start_cluster(1, {"wal_archive_directory": create_archive(tmp_path)}).nodes
    node.stop()
    shutil.copytree(node.directory, tmp_path / "older")
    node.start()
    node.execute(CREATE_ITEMS)
    wait_for_archive(node)
    node.stop()
    expected_files = list_archive_files(tmp_path / "archive")
    shutil.rmtree(node.directory)
    shutil.copytree(tmp_path / "older", node.directory)
    node.remove_boot_state()
    node.start()
    write_wal(node, 1)
    wait_until(lambda: "another history" in node.read_log(), "the problem")
    assert list_archive_files(tmp_path / "archive") == expected_files


def test_failing_archive_stops_no_commit_and_loses_no_wal(start_cluster, tmp_path,
                                                          restart_with_faults):
    archive = tmp_path / "archive"
    archive.write_text("not a directory")
    [node] = start_cluster(1, {"wal_archive_directory": archive}).nodes
    node.execute(CREATE_ITEMS)
    backup = create_backup(node, tmp_path / "backup")
    node.execute("INSERT INTO items VALUES (1)")
    write_wal(node, 40)
    wait_until(lambda: get_problem_codes(node) == ["archive_failed"], "the problem")
    assert node.fetch_value("SELECT failed_count FROM pg_stat_archiver") > 0
    faults = restart_with_faults(node)
    node.execute("CHECKPOINT")
    with faults.fail_calls("sync_errno", errno.EIO, ".walz"):
        archive.unlink()
        archive.mkdir()
        wait_until(lambda: faults.failure_count, "a failed sync")
        node.execute("INSERT INTO items VALUES (2)")
    oldest_lsn = get_oldest_lsn(node)
    wait_for_archive(node)
    wait_until(lambda: not get_problem_codes(node), "the end of the problem")
    wait_until(lambda: node.execute("CHECKPOINT") or get_oldest_lsn(node) > oldest_lsn,
               "the removal of archived WAL")
    assert read_metric(node, "walshift_archive_gaps_total") == 0
    assert node.fetch_value("SELECT archived_count > 2 AND last_archived_time > last_failed_time "
                            "FROM pg_stat_archiver")
    with restore_cluster(node.cluster.binary, backup, "--archive-directory", archive) as restored:
        assert read_ids(restored) == [1, 2]


def test_hung_archive_yields_to_a_full_disk_and_to_a_stop(start_cluster, tmp_path,
                                                          get_restore_error):
    archive = create_archive(tmp_path)
    [node] = start_cluster(1, {"wal_archive_directory": archive}).nodes
    backup = create_backup(node, tmp_path / "backup")
    wait_for_archive(node)
    with hold_injection_point(node, "archive_before_access") as wait_for_hits:
        wait_for_hits()
        write_wal(node, 60)
        node.execute("CHECKPOINT")
        wait_until(lambda: get_problem_codes(node) == ["archive_failed"], "the problem")
        assert read_metric(node, "walshift_archive_lag_seconds") >= 10
        archived_lsn = read_metric(node, "walshift_archive_lsn_bytes")
        assert get_oldest_lsn(node) < archived_lsn
        with hold_injection_point(node, "disk_full"):
            wait_until(lambda: get_oldest_lsn(node) > archived_lsn, "the removal of WAL")
    wait_until(lambda: read_metric(node, "walshift_archive_gaps_total") == 1, "the gap")
    assert "has a gap" in get_restore_error(backup, archive)
    with hold_injection_point(node, "archive_before_access") as wait_for_hits:
        wait_for_hits()
        send_signal(node.pid, signal.SIGTERM)
        node.wait_for_exit()
