"""The runbook's recovery procedures, on nodes that have removed WAL and compacted their stores."""

import contextlib
import fcntl
import os
import shutil
import socket
import subprocess
import time

import pytest

from harness.cluster import Cluster
from harness.system import run_command, wait_until
from tests.integration.archive_support import wait_for_archive
from tests.integration.node_support import (flip_bit, remove_parity, suspend_statistics,
                                            write_stable_table_file)
from tests.integration.test_history_loss import (check_row_counts, create_orders, insert_orders,
                                                 launch_nodes, wait_for_problem)

ROW_COUNT = 20000
COUNT_ITEMS = "SELECT count(*) FROM items WHERE label = repeat(md5(id::text), 32)"


def fill_cluster(cluster):
    primary = cluster.get_primary()
    suspend_statistics(primary)  # Otherwise the last checkpoints could add table files.
    first_segment_name = min(primary.directory.glob("wal/*.wal")).name
    primary.execute("CREATE TABLE items (id int PRIMARY KEY, label text)")
    for start in range(1, 9):  # Eight overlapping table files cause a compaction.
        primary.execute("INSERT INTO items SELECT i, repeat(md5(i::text), 32) "
                        f"FROM generate_series({start}, {ROW_COUNT}, 8) AS i")
        cluster.wait_for_replay()
        for node in cluster.nodes:
            node.execute("CHECKPOINT")

    def try_remove_segment(node):
        node.execute("CHECKPOINT")
        return not (node.directory / "wal" / first_segment_name).exists()

    for node in cluster.nodes:
        wait_until(lambda: try_remove_segment(node), "the removal of WAL")
        wait_until(lambda: len(list(node.directory.glob("store/*.sst"))) < 4, "a compaction")


def create_backup(node, output_directory):
    return run_command(node.cluster.binary, "backup", "create", "--dsn", node.dsn,
                       "--output-directory", output_directory, check=False)


def check_replication(cluster):
    cluster.get_primary().execute("INSERT INTO items VALUES (0, repeat(md5('0'), 32))")
    cluster.wait_for_recovery()
    cluster.wait_for_replay()
    assert {node.fetch_value(COUNT_ITEMS) for node in cluster.nodes} == {ROW_COUNT + 1}
    assert not cluster.find_aborts()


@pytest.mark.parametrize("node_count", [2, 4])
def test_restored_primary_seeds_its_quorum(start_cluster, tmp_path, base_port, node_count):
    source = start_cluster(1)
    fill_cluster(source)
    assert create_backup(source.nodes[0], tmp_path / "backup").returncode == 0
    run_command(source.binary, "backup", "restore", "--backup-directory", tmp_path / "backup",
                "--data-directory", tmp_path / "data", "--base-port", base_port,
                "--nodes", node_count)
    with Cluster(source.binary, tmp_path / "data", base_port, node_count) as restored:
        assert "installed the seed" in restored.add_node().read_log()
        restored.switch_primary(restored.nodes[1])
        check_replication(restored)


def test_forced_primary_seeds_its_quorum(start_cluster):
    cluster = start_cluster(3)
    fill_cluster(cluster)
    cluster.kill(cluster.nodes[:2])
    for node in cluster.nodes[:2]:
        shutil.rmtree(node.directory)
    cluster.run_command("force-primary", "--to", "node3", "--accept-data-loss")
    cluster.nodes[2].wait_for_exit()
    cluster.start()
    check_replication(cluster)


def test_forced_election_seeds_an_empty_node(start_cluster):
    cluster = start_cluster(3)
    fill_cluster(cluster)
    cluster.kill()
    lost_node, empty_node, survivor = cluster.nodes
    shutil.rmtree(empty_node.directory)
    launch_nodes(empty_node, survivor)
    wait_until(lambda: cluster.run_command("force-election", "--accept-data-loss",
                                           check=False).returncode == 0, "the forced election")
    cluster.wait_for_recovery()
    cluster.remove_node(lost_node)
    assert "installed the seed" in cluster.add_node().read_log()
    check_replication(cluster)


def test_backup_refuses_corrupt_filter_partition(node, tmp_path):
    suspend_statistics(node)
    node.execute("CREATE TABLE items (id int PRIMARY KEY)")
    for start in range(0, 50000, 1000):  # A large transaction would reach the store only later.
        node.execute(f"INSERT INTO items SELECT generate_series({start}, {start + 999})")
    path = write_stable_table_file(node)
    # The filter has 10 bits per key, and only a few kB of index and properties follow it.
    remove_parity(node)
    flip_bit(path, path.stat().st_size - 40000)
    result = create_backup(node, tmp_path / "backup")
    assert result.returncode == 1 and "checksum mismatch" in result.stderr


@pytest.mark.parametrize("pattern", ["*.sst", "MANIFEST-*"])
def test_standby_repairs_missing_file(start_cluster, pattern):
    cluster = start_cluster(3)
    standby = cluster.nodes[1]
    create_orders(cluster)
    insert_orders(cluster)
    write_stable_table_file(standby)
    max(standby.directory.glob(f"store/{pattern}")).unlink()
    wait_until(lambda: "installed the seed" in standby.read_log(), "the repair", 30)
    check_row_counts(cluster, 100)


def test_refused_force_has_no_later_effect(start_cluster):
    cluster = start_cluster(1)
    [node] = cluster.nodes
    node.execute("SELECT pg_create_logical_replication_slot('search', 'test_decoding')")
    node.execute("CREATE TABLE items (id int PRIMARY KEY)")
    node.execute("CHECKPOINT")
    node.stop()
    [segment] = node.directory.glob("wal/*.wal")
    flip_bit(segment, 8)
    vote_time = (node.directory / "vote").stat().st_mtime_ns
    assert cluster.run_command("force-primary", "--to", node.name, "--accept-data-loss",
                               check=False).returncode == 1
    assert (node.directory / "vote").stat().st_mtime_ns == vote_time  # Not even temporarily.
    flip_bit(segment, 8)
    node.start()
    assert node.fetch_value("SELECT invalidation_reason IS NULL FROM pg_replication_slots")


def test_empty_node_name_stops_no_node(start_cluster):
    cluster = start_cluster(1)
    assert "the name is empty" in cluster.run_command("down", "--node", "", check=False).stderr
    assert cluster.nodes[0].get_status()["role"] == "primary"


def test_wal_without_segments_fails_verification(start_cluster, tmp_path):
    [node] = start_cluster(1).nodes
    node.stop()
    shutil.copytree(node.directory, tmp_path / "copy", ignore=shutil.ignore_patterns("*.wal"))
    result = run_command(node.cluster.binary, "wal", "verify", tmp_path / "copy", check=False)
    assert result.returncode == 1 and "no WAL segment" in result.stderr


def test_restart_starts_no_node_that_another_command_has_stopped(start_cluster):
    cluster = start_cluster(3)
    lock = os.open(cluster.directory, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)  # As `cluster down` does.
    with subprocess.Popen([cluster.binary, "cluster", "restart", "--data-directory",
                           cluster.directory], stderr=subprocess.PIPE, text=True) as restart:
        try:
            assert any("another walshift command" in line for line in restart.stderr)
            assert [entry["pid"] for entry in cluster.get_status().values()] == cluster.get_pids()
            cluster.kill()
            fcntl.flock(lock, fcntl.LOCK_UN)
            assert restart.wait(30) == 1
        finally:
            restart.kill()
            os.close(lock)
    assert all(entry["pid"] is None for entry in cluster.get_status().values())


def test_down_leaves_an_offline_backup_running(node, tmp_path, process_faults, fault_environment):
    node.stop()
    process_faults.sync_delay_ms = 10**9
    with subprocess.Popen([node.cluster.binary, "backup", "create", "--node-directory",
                           node.directory, "--output-directory", tmp_path / "backup"],
                          env={**fault_environment, "WALSHIFT_TRACE_SYNCS": "1"},
                          stderr=subprocess.PIPE, text=True) as backup:
        try:
            assert f"sync {node.directory}\n" in backup.stderr  # It has locked the directory.
            node.cluster.run_command("down")
            assert "in use by process" in node.cluster.run_command("up", check=False).stderr
        finally:
            process_faults.sync_delay_ms = 0
        backup.communicate()
    assert backup.returncode == 0


def test_down_leaves_a_seed_from_a_backup_running(start_cluster, tmp_path, process_faults,
                                                  fault_environment):
    cluster = start_cluster(3)
    node = cluster.get_standbys()[0]
    assert create_backup(cluster.get_primary(), tmp_path / "backup").returncode == 0
    node.stop()
    shutil.rmtree(node.directory)
    node.directory.mkdir()
    process_faults.sync_delay_ms = 10**9
    with subprocess.Popen([cluster.binary, "backup", "seed", "--data-directory", cluster.directory,
                           "--node", node.name, "--backup-directory", tmp_path / "backup"],
                          env={**fault_environment, "WALSHIFT_TRACE_SYNCS": "1"},
                          stderr=subprocess.PIPE, text=True) as seed:
        try:
            assert f"sync {node.directory}\n" in seed.stderr  # It has locked the directory.
            node.stop()
        finally:
            process_faults.sync_delay_ms = 0
        seed.communicate()
    assert seed.returncode == 0


def test_dropped_table_frees_its_space_after_a_restart(node):
    def get_store_size():
        return int(run_command("du", "--summarize", "--bytes", node.directory / "store",
                               check=False).stdout.split()[0])

    node.execute("CREATE TABLE items (id int PRIMARY KEY, data text)")
    for start in range(0, 30000, 5000):
        node.execute(f"INSERT INTO items SELECT i, {' || '.join(['md5(random()::text)'] * 32)} "
                     f"FROM generate_series({start}, {start + 4999}) AS i")
    node.execute("CHECKPOINT")
    with contextlib.closing(node.connect()) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class")
        node.execute("DROP TABLE items")
        node.execute("CHECKPOINT")
        assert get_store_size() > 2**24
        node.kill()
    node.start()
    wait_until(lambda: get_store_size() < 2**22, "the table's space", 30)


@pytest.mark.parametrize("is_generated", [True, False])
def test_old_configuration_without_data_starts_no_cluster(node, is_generated):
    node.stop()
    shutil.rmtree(node.directory)
    node.directory.with_suffix(".initialized").unlink()
    configuration_path, old_time = node.directory.with_suffix(".toml"), int(time.time()) - 90000
    if is_generated:
        node.directory.with_name("created_at").write_text(f"{old_time}\n")
        assert "Mount the volume" in node.cluster.run_command("up", check=False).stderr
    else:
        node.directory.with_name("created_at").unlink(missing_ok=True)
        os.utime(configuration_path, (old_time, old_time))
    command = [node.cluster.binary, "serve", "--config", configuration_path]
    assert "Mount the volume" in run_command(*command, check=False, timeout=20).stderr
    with subprocess.Popen([*command, "--create-cluster"]) as process:
        try:
            node.cluster.get_primary()
        finally:
            process.terminate()


def test_new_configuration_of_an_archived_cluster_starts_no_cluster(start_cluster, tmp_path):
    [node] = start_cluster(1, {"wal_archive_directory": str(tmp_path)}).nodes
    wait_for_archive(node)
    node.stop()
    shutil.rmtree(node.directory)
    node.remove_boot_state()
    node.directory.with_suffix(".initialized").unlink()
    node.directory.with_name("created_at").write_text(f"{int(time.time())}\n")
    command = [node.cluster.binary, "serve", "--config", node.directory.with_suffix(".toml")]
    assert "Mount the volume" in run_command(*command, check=False, timeout=20).stderr


def reset_to_unused_configuration(cluster):
    create_orders(cluster)
    cluster.stop()
    for node in cluster.nodes:
        shutil.rmtree(node.directory)
        node.directory.with_suffix(".initialized").unlink()
        node.directory.with_name("created_at").write_text(f"{int(time.time())}\n")


def test_unused_configuration_starts_no_cluster_before_a_reboot(node):
    reset_to_unused_configuration(node.cluster)
    for _ in range(2):  # A refused start keeps the boot state.
        assert "Mount the volume" in node.cluster.run_command("up", check=False).stderr


def test_unused_configuration_starts_no_cluster_while_one_host_has_not_rebooted(start_cluster):
    cluster = start_cluster(3)
    reset_to_unused_configuration(cluster)
    for node in cluster.nodes[1:]:
        node.remove_boot_state()
    launch_nodes(*cluster.nodes)
    wait_for_problem(cluster.nodes[0], "no_data")


def reset_to_old_configuration(cluster):
    cluster.stop()
    for node in cluster.nodes:
        shutil.rmtree(node.directory)
        node.remove_boot_state()
        node.directory.with_suffix(".initialized").unlink()
        node.directory.with_name("created_at").write_text(f"{int(time.time()) - 90000}\n")


def test_nodes_get_create_cluster_one_at_a_time(start_cluster):
    cluster = start_cluster(2)
    reset_to_old_configuration(cluster)
    with contextlib.ExitStack() as stack:
        def start_node(node, *arguments):
            process = stack.enter_context(subprocess.Popen(
                [cluster.binary, "serve", "--config", f"{node.directory}.toml", *arguments]))
            stack.callback(process.terminate)
            return process

        def are_connected():
            return all(sum(member["is_reachable"] for member in status.get("members") or []) == 2
                       for status in cluster.get_status().values())

        for node, process in [(node, start_node(node)) for node in cluster.nodes]:
            wait_until(are_connected, "the connection", 20)
            process.terminate()
            process.wait()
            start_node(node, "--create-cluster")
        wait_until(lambda: any(status.get("role") == "primary"
                               for status in cluster.get_status().values()), "a primary", 20)


def test_create_cluster_works_after_a_start_without_it(start_cluster):
    cluster = start_cluster(2)
    reset_to_old_configuration(cluster)
    for arguments, is_ready in [
            ([], lambda: all((node.directory / "vote").exists() for node in cluster.nodes)),
            (["--create-cluster"], lambda: any(status.get("role") == "primary"
                                               for status in cluster.get_status().values()))]:
        with contextlib.ExitStack() as stack:
            for node in cluster.nodes:
                process = stack.enter_context(subprocess.Popen(
                    [cluster.binary, "serve", "--config", node.directory.with_suffix(".toml"),
                     *arguments]))
                stack.callback(process.terminate)
            wait_until(is_ready, timeout=20)


def test_force_stays_in_effect_after_a_failed_start(node):
    node.execute("SELECT pg_create_logical_replication_slot('search', 'test_decoding')")
    node.execute("CREATE TABLE items (label text)")
    node.execute("CHECKPOINT")
    node.execute("INSERT INTO items VALUES ('damaged')")
    node.kill()
    node.remove_boot_state()
    [segment] = node.directory.glob("wal/*.wal")
    flip_bit(segment, segment.read_bytes().index(b"damaged"))
    with socket.create_server(("127.0.0.1", node.port)):
        assert node.cluster.run_command("force-primary", "--to", node.name, "--accept-data-loss",
                                        check=False).returncode == 1
    node.start()
    assert node.fetch_value("SELECT invalidation_reason FROM pg_replication_slots") == (
        "history_lost")


def test_force_keeps_the_data_of_a_survivor_with_corrupt_wal(start_cluster):
    def force_survivor():
        return cluster.run_command("force-primary", "--to", survivor.name, "--accept-data-loss",
                                   check=False)

    cluster = start_cluster(3)
    survivor, *lost_nodes = cluster.nodes
    create_orders(cluster)
    insert_orders(cluster)
    cluster.kill(lost_nodes)
    wait_until(lambda: survivor.get_status()["role"] == "standby", "the loss of the quorum")
    [segment] = survivor.directory.glob("wal/*.wal")
    flip_bit(segment, segment.read_bytes().index(b"orders"))
    assert "Run CHECKPOINT" in force_survivor().stderr
    survivor.execute("CHECKPOINT")
    assert force_survivor().returncode == 0
    survivor.wait_for_exit()
    for node in lost_nodes:
        shutil.rmtree(node.directory)
    cluster.start()  # Their seeds must start after the corrupt record.
    wait_until(lambda: "installed the seed" in survivor.read_log(), "the survivor's repair")
    check_row_counts(cluster, 100)


def test_backup_refuses_a_manifest_whose_record_has_a_damaged_length(node, tmp_path):
    create_orders(node.cluster)
    write_stable_table_file(node)
    [path] = node.directory.glob("store/MANIFEST-*")
    offset = path.stat().st_size
    insert_orders(node.cluster)
    node.execute("CHECKPOINT")
    with path.open("r+b") as file:
        file.seek(offset + 5)  # The high byte of the length, after a checksum of 4 bytes.
        file.write(b"\x40")
    assert create_backup(node, tmp_path / "backup").returncode == 1
    assert [problem["code"] for problem in node.get_status()["problems"]] == ["corrupt_data"]


def test_wal_without_its_redo_segment_fails_verification(node):
    node.execute("CREATE TABLE items AS SELECT repeat('x', 1000) FROM generate_series(1, 30000)")
    node.kill()
    min(node.directory.glob("wal/*.wal")).unlink()
    result = run_command(node.cluster.binary, "wal", "verify", node.directory, check=False)
    assert result.returncode == 1 and "missing from redo_lsn" in result.stderr
