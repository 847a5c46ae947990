"""`backup create --previous-backup`, `backup verify`, `backup prune` and `backup seed`."""

import itertools
import shutil

from harness.system import run_command, wait_until
from tests.integration.archive_support import (create_backup, get_oldest_lsn, list_archive_files,
                                               read_metric, restore_cluster, wait_for_archive,
                                               write_wal)
from tests.integration.node_support import flip_bit, suspend_statistics

READ_DIGEST = "SELECT count(*), md5(string_agg(label, '' ORDER BY id)) FROM items"


def insert_items(node, row_count):
    node.execute("CREATE TABLE IF NOT EXISTS items (id serial PRIMARY KEY, label text)")
    node.execute("INSERT INTO items (label) SELECT md5(random()::text) || md5(random()::text) "
                 f"FROM generate_series(1, {row_count})")


def list_table_files(backup):
    return {path.name: path.stat().st_ino for path in backup.rglob("*.sst")}


def find_largest_file(backup):
    return max(backup.rglob("*.sst"), key=lambda path: path.stat().st_size)


def run_backup_command(cluster, *arguments, check=True):
    return run_command(cluster.binary, "backup", *arguments, check=check)


def seed_node(node, backup, *arguments, check=True):
    return run_backup_command(node.cluster, "seed", "--backup-directory", backup, "--node",
                              node.name, "--data-directory", node.cluster.directory, *arguments,
                              check=check)


def test_incremental_backup_copies_only_new_files(node, tmp_path):
    suspend_statistics(node)
    with node.connect() as connection:
        # RocksDB rewrites a bottommost file once no snapshot is older than it.
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class")
        insert_items(node, 50_000)
        full = create_backup(node, tmp_path / "full")
        insert_items(node, 100)
        incremental = create_backup(node, tmp_path / "incremental", "--previous-backup", full)
    old_files, new_files = list_table_files(full), list_table_files(incremental)
    assert old_files.items() < new_files.items()
    copied_size = sum(path.stat().st_size for path in incremental.rglob("*")
                      if path.is_file() and path.stat().st_nlink == 1)
    assert copied_size < find_largest_file(full).stat().st_size / 5
    shutil.rmtree(full)
    assert "OK" in run_backup_command(node.cluster, "verify", "--backup-directory",
                                      incremental).stdout
    with restore_cluster(node.cluster.binary, incremental) as restored:
        assert restored.nodes[0].execute(READ_DIGEST) == node.execute(READ_DIGEST)


def test_damaged_or_unrelated_files_are_not_reused(start_cluster, tmp_path):
    [node], [other_node] = start_cluster(1).nodes, start_cluster(1).nodes
    for server in node, other_node:
        suspend_statistics(server)
        insert_items(server, 1000)
    damaged = create_backup(node, tmp_path / "damaged")
    unrelated = create_backup(other_node, tmp_path / "unrelated")
    path = find_largest_file(damaged)
    assert path.name in list_table_files(unrelated)
    flip_bit(path, 10)
    result = run_backup_command(node.cluster, "verify", "--backup-directory", damaged, check=False)
    assert result.returncode == 1 and path.name in result.stderr
    for previous in damaged, unrelated:
        backup = create_backup(node, previous.with_suffix(".next"), "--previous-backup", previous)
        assert find_largest_file(backup).stat().st_nlink == 1
        with restore_cluster(node.cluster.binary, backup) as restored:
            assert restored.nodes[0].execute(READ_DIGEST) == node.execute(READ_DIGEST)


def test_table_file_that_the_previous_backup_has_lost_is_copied_again(node, tmp_path):
    insert_items(node, 1000)
    backups = (create_backup(node, tmp_path / str(number)) for number in itertools.count())
    parity_path = wait_until(lambda: next(next(backups).glob("store/*.parity"), None),
                             "a backup with a parity file")
    parity_path.with_suffix("").unlink()
    backup = create_backup(node, tmp_path / "next", "--previous-backup", parity_path.parents[1])
    run_backup_command(node.cluster, "verify", "--backup-directory", backup)


def test_pruning_keeps_the_newest_backups_restorable(start_cluster, tmp_path):
    archive, parent = tmp_path / "archive", tmp_path / "backups"
    archive.mkdir()
    cluster = start_cluster(1, {"wal_archive_directory": archive})
    [node], backups = cluster.nodes, []
    for name in "c", "b", "a":
        insert_items(node, 100)
        wait_for_archive(node)
        backups.append(create_backup(node, parent / name,
                                     *(["--previous-backup", backups[-1]] if backups else [])))
    (parent / "latest").symlink_to(backups[-1])
    (parent / "notes").mkdir()
    command = ["prune", "--parent-directory", parent, "--keep", 2, "--archive-directory", archive]
    first_file = list_archive_files(archive)[0][2]

    flip_bit(find_largest_file(backups[1]))
    assert "is damaged" in run_backup_command(cluster, *command, check=False).stderr
    assert backups[0].exists() and first_file.exists()
    flip_bit(find_largest_file(backups[1]))

    run_backup_command(cluster, *command)
    assert {path.name for path in parent.iterdir()} == {"a", "b", "latest", "notes"}
    insert_items(node, 100)
    wait_for_archive(node)
    assert not first_file.exists() and read_metric(node, "walshift_archive_gaps_total") == 0
    with restore_cluster(cluster.binary, backups[1], "--archive-directory", archive) as restored:
        assert restored.nodes[0].execute(READ_DIGEST) == node.execute(READ_DIGEST)


def test_seeded_nodes_need_no_copy_from_a_peer(start_cluster, tmp_path):
    archive = tmp_path / "archive"
    archive.mkdir()
    cluster = start_cluster(3, {"wal_archive_directory": archive})
    primary, _, replaced_node = cluster.nodes
    insert_items(primary, 1000)
    backup = create_backup(primary, tmp_path / "backup")
    backup_lsn = cluster.get_wal_lsn()
    write_wal(primary, 20)
    primary.execute("SELECT pg_create_logical_replication_slot('search', 'test_decoding')")
    insert_items(primary, 10)
    for node in cluster.nodes:
        wait_until(lambda: node.execute("CHECKPOINT") or get_oldest_lsn(node) > backup_lsn,
                   "the removal of WAL")

    assert "is in use" in seed_node(replaced_node, backup, check=False).stderr
    replaced_node.stop()
    assert "already has data" in seed_node(replaced_node, backup, check=False).stderr
    shutil.rmtree(replaced_node.directory)
    other_backup = create_backup(start_cluster(1).nodes[0], tmp_path / "other")
    assert "another cluster" in seed_node(replaced_node, other_backup, check=False).stderr

    for get_node in lambda: replaced_node, lambda: cluster.add_node("--host", "127.0.0.1"):
        node = get_node()
        seed_node(node, backup, "--archive-directory", archive)
        node.start()
        wait_until(lambda: cluster.get_primary().fetch_value(
            "SELECT bool_and(state = 'voter') FROM walshift_members"), "the vote")
        cluster.switch_primary(node)
        assert node.execute(READ_DIGEST) == primary.execute(READ_DIGEST)
        assert node.fetch_value("SELECT count(*) FROM pg_logical_slot_peek_changes('search', NULL, "
                                "NULL) WHERE data LIKE '%INSERT%'") == 10
        assert "reseeding" not in node.read_log()
