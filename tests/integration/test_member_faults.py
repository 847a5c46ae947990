"""Members that return from a removal or an older copy, or whose source of WAL fails."""

import errno
import shutil

import psycopg
import pytest

from harness.system import wait_until
from tests.integration.node_support import (disable_repair, flip_bit, suspend_statistics,
                                            write_stable_table_file)
from tests.integration.test_history_loss import (check_row_counts, create_orders, insert_orders,
                                                 launch_nodes, replace_directory, wait_for_problem)

WRITE_TWO_SEGMENTS = ("CREATE TABLE padding AS "
                      "SELECT repeat('x', 1000) FROM generate_series(1, 34000)")


def test_oldest_member_exits_after_a_removal_in_its_absence(cluster):
    oldest = cluster.nodes[0]
    oldest.kill()
    cluster.get_primary().execute("SELECT walshift_remove_node('node1')")
    launch_nodes(oldest)
    oldest.wait_for_exit()
    assert "has been removed" in oldest.read_log()


def test_copy_from_before_the_cluster_grew_waits_for_the_newer_members(node, tmp_path):
    cluster = node.cluster
    create_orders(cluster)
    node.stop()
    shutil.copytree(node.directory, tmp_path / "copy")
    node.start()
    others = [cluster.add_node(), cluster.add_node()]
    insert_orders(cluster)
    cluster.kill()
    for member in cluster.nodes:
        member.remove_boot_state()
    replace_directory(node, tmp_path / "copy")
    launch_nodes(node)
    assert "start node2 and node3" in wait_for_problem(node, "election_wait")
    launch_nodes(*others)
    wait_for_problem(node, "history_conflict")
    assert cluster.get_primary().fetch_value("SELECT count(*) FROM orders") == 100
    node.kill()
    shutil.rmtree(node.directory)
    node.start()
    check_row_counts(cluster, 100)


def test_copy_with_its_old_configuration_meets_running_members_before_it_leads(node, tmp_path):
    cluster, configuration_path = node.cluster, node.directory.with_suffix(".toml")
    node.stop()
    shutil.copytree(node.directory, tmp_path / "copy")
    old_configuration = configuration_path.read_text()
    node.start()
    others = [cluster.add_node(), cluster.add_node()]
    cluster.switch_primary(others[0])
    node.kill()
    node.remove_boot_state()
    replace_directory(node, tmp_path / "copy")
    configuration_path.write_text(old_configuration)
    election_count = node.read_log().count("elected primary")
    launch_nodes(node)
    wait_for_problem(node, "history_conflict")
    assert node.read_log().count("elected primary") == election_count


def test_standby_does_not_cascade_while_commits_depend_on_its_upstream(cluster):
    primary, direct_standby, upstream, cascading_standby = cluster.nodes

    def wait_for_upstream(expected):
        wait_until(lambda: cascading_standby.get_status()["upstream"] == expected.name,
                   f"a stream from {expected.name}", 20)

    if cluster.get_primary() is not primary:
        cluster.switch_primary(primary)
    wait_for_upstream(upstream)
    direct_standby.kill()
    wait_for_upstream(primary)
    direct_standby.start()
    wait_for_upstream(upstream)


def test_logs_that_differ_only_before_their_last_record_are_a_conflict(start_cluster, tmp_path):
    """All machines return to a snapshot, and later one of them gets its original disk back."""
    def try_start_term_2():
        cluster.kill()
        for node in cluster.nodes:
            replace_directory(node, tmp_path / node.name)
            node.remove_boot_state()
        cluster.start()
        return cluster.get_primary().get_status()["term"] == 2  # A split vote skips it.

    def run_from_snapshot(note):
        wait_until(try_start_term_2, "a primary of term 2")
        for row in (1, note), (2, "end"):
            cluster.get_primary().execute("INSERT INTO orders VALUES (%s, %s)", row)
        cluster.wait_for_replay()

    cluster = start_cluster(3)
    cluster.get_primary().execute("CREATE TABLE orders (id int PRIMARY KEY, note text)")
    cluster.wait_for_replay()
    cluster.kill()
    for node in cluster.nodes:
        shutil.copytree(node.directory, tmp_path / node.name)
    run_from_snapshot("old")
    cluster.kill()
    for node in cluster.nodes:
        shutil.copytree(node.directory, tmp_path / "original" / node.name)
    run_from_snapshot("new")
    standby = cluster.get_standbys()[0]
    standby.kill()
    replace_directory(standby, tmp_path / "original" / standby.name)
    launch_nodes(standby)
    wait_for_problem(standby, "history_conflict")


def test_reseed_needs_no_commit_of_the_new_primary(start_cluster):
    cluster = start_cluster(2)
    primary, standby = cluster.nodes
    create_orders(cluster)
    suspend_statistics(primary)
    primary.execute("CREATE TABLE items AS SELECT md5(i::text) FROM generate_series(1, 5000) i")
    insert_orders(cluster)
    cluster.wait_for_replay()
    path = write_stable_table_file(standby)
    disable_repair(standby)
    with standby.connect() as session:
        primary.kill()
        primary.remove_boot_state()
        (primary.directory / "committed").unlink(missing_ok=True)
        flip_bit(path)
        with pytest.raises(psycopg.errors.DataCorrupted):
            session.execute("SELECT max(md5) FROM items")
    wait_until(lambda: "will replace it" in standby.read_log(), "the request for a reseed")
    launch_nodes(primary)
    wait_until(lambda: "installed the seed" in standby.read_log(), "the reseed", 30)
    check_row_counts(cluster, 100)


def test_cascading_standby_returns_to_an_upstream_that_lacked_wal(cluster):
    def try_remove_segment():
        upstream.execute("CHECKPOINT")
        return not first_segment.exists()

    primary, _, upstream, standby = cluster.nodes
    [first_segment] = upstream.directory.glob("wal/*.wal")
    primary.execute(WRITE_TWO_SEGMENTS)
    cluster.wait_for_replay()
    wait_until(try_remove_segment, "the removal of WAL")
    standby.kill()
    shutil.rmtree(standby.directory)
    launch_nodes(standby)
    for expected in primary, upstream:
        wait_until(lambda: standby.get_status()["upstream"] == expected.name, expected.name, 30)
    assert "reseed" not in standby.read_log()


def test_standby_avoids_or_reports_a_source_that_cannot_read_its_wal(start_cluster, tmp_path):
    cluster = start_cluster(3)
    *sources, standby = cluster.nodes
    create_orders(cluster)
    standby.kill()
    sources[0].execute(WRITE_TWO_SEGMENTS)
    insert_orders(cluster)
    cluster.wait_for_replay()
    paths = [min(node.directory.glob("wal/*.wal")) for node in sources]
    for index, path in enumerate(paths):
        shutil.move(path, tmp_path / str(index))
        path.symlink_to(path)
    launch_nodes(standby)
    wait_for_problem(standby, "replication_stalled")
    paths[1].unlink()
    shutil.move(tmp_path / "1", paths[1])
    check_row_counts(cluster, 100)
    assert standby.get_status()["problems"] == [] and "reseed" not in standby.read_log()


def test_standby_catches_up_if_a_wal_segment_takes_seconds_to_read(
        start_cluster, monkeypatch, process_faults, fault_environment):
    """After a restart, neither end of the stream has the standby's last record in memory."""
    cluster = start_cluster(2)
    create_orders(cluster)
    cluster.get_primary().execute(WRITE_TWO_SEGMENTS.replace("34000", "7000"))
    cluster.wait_for_replay()
    for node in cluster.nodes:
        node.execute("CHECKPOINT")
    cluster.stop()
    process_faults.wal_read_delay_ms = 200
    with monkeypatch.context() as patch:
        for name in "LD_PRELOAD", "WALSHIFT_FAULT_FILE":
            patch.setenv(name, fault_environment[name])
        launch_nodes(*cluster.nodes)
    wait_until(lambda: all(node.get_status().get("role") for node in cluster.nodes), "the nodes")
    insert_orders(cluster)
    check_row_counts(cluster, 100)


def test_repair_continues_after_a_crash(start_cluster, restart_with_faults):
    cluster = start_cluster(3)
    standby = cluster.get_standbys()[0]
    suspend_statistics(cluster.get_primary())
    cluster.get_primary().execute(
        "CREATE TABLE items AS SELECT md5(i::text) FROM generate_series(1, 5000) i")
    cluster.wait_for_replay()
    path = write_stable_table_file(standby)
    faults = restart_with_faults(standby)
    disable_repair(standby)
    with (faults.fail_calls("write_errno", errno.ENOSPC, "seed.partial"),
          standby.connect() as session):
        flip_bit(path)
        with pytest.raises(psycopg.errors.DataCorrupted):
            session.execute("SELECT max(md5) FROM items")
        wait_until((standby.directory / "seed.partial").exists, "the download")
        standby.kill()
    launch_nodes(standby)
    wait_until(lambda: "installed the seed" in standby.read_log(), "the reseed", 30)
    cluster.wait_for_recovery()
    assert standby.fetch_value("SELECT count(md5) FROM items") == 5000
    wait_until(lambda: not (standby.directory / "seed.repair").exists(), "the marker's removal")


def test_standby_that_streams_removes_an_abandoned_download(start_cluster):
    standby = start_cluster(3).get_standbys()[0]
    standby.stop()
    shutil.copytree(standby.directory / "store", standby.directory / "seed.partial/store")
    standby.start()
    wait_until(lambda: not any((standby.directory / parent / "seed.partial").exists()
                               for parent in ("", "seed.export")), "the removal", 20)
    assert "reseeding" not in standby.read_log()
