"""Older copies, clones and forced primaries: no commit is lost unless an operator accepts that."""

import re
import shutil
import subprocess
import threading

import psycopg
import pytest

from harness.cluster import Cluster, Node
from harness.system import reserve_ports, run_command, wait_until

COUNT_ROWS = "SELECT count(*) FROM orders"


def launch_nodes(*nodes):
    """Starts nodes without waiting for a primary, unlike `cluster up`."""
    for node in nodes:
        with node.log_path.open("a") as log:
            process = subprocess.Popen(
                [node.cluster.binary, "serve", "--config", node.directory.with_suffix(".toml")],
                stderr=log)
        threading.Thread(target=process.wait, daemon=True).start()
        node.pid = process.pid


def create_orders(cluster):
    cluster.get_primary().execute("CREATE TABLE orders (id serial PRIMARY KEY)")
    cluster.wait_for_replay()


def insert_orders(cluster):
    cluster.get_primary().execute("INSERT INTO orders SELECT generate_series(1, 100)")


def replace_directory(node, copy):
    shutil.rmtree(node.directory)
    shutil.copytree(copy, node.directory)


def wait_for_problem(node, code, timeout=30):
    """Returns the message. The cluster must not be healthy, and the node must answer no client."""
    def find_message():
        status = node.get_status()
        return next((problem["message"] for problem in status.get("problems", [])
                     if problem["code"] == code), None)

    message = wait_until(find_message, f"{code} on {node.name}", timeout)
    result = node.cluster.run_command("status", "--check", check=False)
    assert result.returncode != 0 and message[:40] in result.stdout
    with pytest.raises(psycopg.OperationalError):
        node.execute(COUNT_ROWS)
    return message


def check_row_counts(cluster, expected_count):
    cluster.wait_for_recovery()
    cluster.wait_for_replay()
    for node in cluster.get_running_nodes():
        assert node.fetch_value(COUNT_ROWS) == expected_count


def restore_backup(binary, directory, base_port, node_count, *source_arguments):
    """Returns a cluster that has not been started."""
    run_command(binary, "backup", "create", *source_arguments,
                "--output-directory", directory / "backup")
    run_command(binary, "backup", "restore", "--backup-directory", directory / "backup", "--nodes",
                node_count, "--data-directory", directory / "restored", "--base-port", base_port)
    return Cluster(binary, directory / "restored", base_port, node_count)


def stop_with_older_copy(cluster, copy):
    """Afterwards only the first of the returned nodes has the orders, and the second had them."""
    create_orders(cluster)
    primary = cluster.get_primary()
    older, *lagging = cluster.get_standbys()
    older.kill()
    shutil.copytree(older.directory, copy)
    older.start()
    cluster.kill(lagging)
    insert_orders(cluster)
    cluster.kill()
    replace_directory(older, copy)
    return primary, older, *lagging


@pytest.mark.parametrize("has_rebooted, code", [(False, "outdated_disk"), (True, "election_wait")])
def test_older_copy_waits_for_the_absent_primary(cluster, tmp_path, has_rebooted, code):
    primary, older, *lagging = stop_with_older_copy(cluster, tmp_path / "copy")
    if has_rebooted:
        older.remove_boot_state()
    launch_nodes(older, *lagging)
    assert f"start {primary.name}," in wait_for_problem(older, code)
    assert all(status["role"] != "primary" for status in cluster.get_status().values())
    launch_nodes(primary)
    check_row_counts(cluster, 100)


def test_crashed_processes_elect_a_primary_without_the_fourth(cluster):
    create_orders(cluster)
    insert_orders(cluster)
    standbys = cluster.get_standbys()
    cluster.kill()
    launch_nodes(*standbys)
    check_row_counts(cluster, 100)


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_node_keeps_commits_that_a_forced_primary_lacks(cluster, tmp_path, base_port, has_rebooted):
    primary, *others = stop_with_older_copy(cluster, tmp_path / "copy")
    for node in cluster.nodes if has_rebooted else []:
        node.remove_boot_state()
    launch_nodes(*others)
    wait_for_problem(others[0], "election_wait" if has_rebooted else "outdated_disk")
    assert cluster.run_command("force-election", check=False).returncode != 0
    cluster.run_command("force-election", "--accept-data-loss")
    check_row_counts(cluster, 0)

    for _ in range(2):
        launch_nodes(primary)
        assert "committed WAL from" in wait_for_problem(primary, "history_conflict")
        assert re.search(r'walshift_problem{.*code="history_conflict".*} 1',
                         primary.fetch_text("/metrics"))
        primary.kill()
        primary.remove_boot_state()

    if has_rebooted:  # The runbook's procedure that accepts the loss.
        shutil.move(primary.directory, tmp_path / "moved")
        primary.start()
        check_row_counts(cluster, 0)
        with restore_backup(cluster.binary, tmp_path, base_port, 1,
                            "--node-directory", tmp_path / "moved") as restored:
            check_row_counts(restored, 100)
    else:  # The one that returns to the kept history.
        cluster.kill()
        for node in others:
            shutil.rmtree(node.directory)
        launch_nodes(*cluster.nodes)
        wait_until(lambda: all(node_status["role"] != "down"
                               for node_status in cluster.get_status().values()),
                   "all nodes to answer")
        cluster.run_command("force-primary", "--to", primary.name, "--accept-data-loss")
        primary.pid = primary.get_status()["pid"]
        check_row_counts(cluster, 100)
    wait_until(lambda: cluster.run_command("status", "--check", check=False).returncode == 0,
               "a healthy cluster")


def test_single_node_reports_an_older_copy(node, tmp_path):
    create_orders(node.cluster)
    node.stop()
    shutil.copytree(node.directory, tmp_path / "copy")
    node.start()
    insert_orders(node.cluster)
    node.kill()
    replace_directory(node, tmp_path / "copy")
    launch_nodes(node)
    wait_for_problem(node, "outdated_disk")
    node.cluster.run_command("force-election", "--accept-data-loss")
    check_row_counts(node.cluster, 0)


def test_single_node_needs_no_vote_file(node):
    create_orders(node.cluster)
    node.restart()
    insert_orders(node.cluster)
    node.kill()
    (node.directory / "vote").unlink()
    node.start()
    check_row_counts(node.cluster, 100)


def test_copy_from_before_the_cluster_grew_disturbs_no_member(node, tmp_path):
    cluster, configuration_path = node.cluster, node.directory.with_suffix(".toml")
    create_orders(cluster)
    node.stop()
    shutil.copytree(node.directory, tmp_path / "copy")
    configuration = configuration_path.read_text()
    node.start()
    insert_orders(cluster)
    others = [cluster.add_node(), cluster.add_node()]
    cluster.switch_primary(others[0])

    # Alone, the copy starts the same term at the same LSN again, with other records.
    cluster.kill()
    node.remove_boot_state()
    replace_directory(node, tmp_path / "copy")
    configuration_path.write_text(configuration)
    launch_nodes(node)
    cluster.get_primary().execute("INSERT INTO orders VALUES (0)")
    launch_nodes(*others)
    # The node has no status while it reopens, which would separate wait_for_problem's two reads.
    wait_until(lambda: "reopening the node" in node.read_log(), "the copy to reopen", 15)
    for _ in range(2):
        assert "apart from the cluster" in wait_for_problem(node, "history_conflict", 15)
        node.kill()
        launch_nodes(node)
    node.kill()
    check_row_counts(cluster, 100)
    assert not any("corrupt" in other.read_log() for other in others)


@pytest.mark.parametrize("has_data", [True, False])
def test_clone_cannot_join(cluster, tmp_path, has_data):
    """The clone listens on other ports, and its file still has the other members' addresses."""
    create_orders(cluster)
    original = cluster.nodes[-1]
    original.stop()
    shutil.copytree(cluster.directory, tmp_path / "staging", ignore=shutil.ignore_patterns(
        "*.log", "node[1-3]*", *([] if has_data else [original.name])))
    original.start()
    expected_term = original.get_status()["term"]
    with reserve_ports() as port:
        path = tmp_path / "staging/cluster1" / f"{original.name}.toml"
        text = path.read_text()
        for address in (f"127.0.0.1:{original.port}", original.http_address, original.fetch_value(
                "SELECT peer_address FROM walshift_members WHERE name = %s", [original.name])):
            offset = int(address.rpartition(":")[2]) - cluster.base_port
            text = text.replace(address, f"127.0.0.1:{port + offset}")
        path.write_text(text)
        staging = Cluster(cluster.binary, tmp_path / "staging", port)
        clone = Node(staging, staging.get_status()[original.name])
        staging.nodes = [clone]
        launch_nodes(clone)
        try:
            if has_data:
                wait_for_problem(clone, "address_mismatch")
            else:
                wait_until(lambda: "refusing a copy of member" in cluster.nodes[0].read_log(),
                           "the refusal", 30)
            insert_orders(cluster)
            check_row_counts(cluster, 100)
            assert clone.get_status()["primary"] is None
        finally:
            clone.kill()
    assert {node_status["term"] for node_status in cluster.get_status().values()} == {expected_term}


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_restored_directory_that_is_copied_again_recovers(node, tmp_path, base_port, has_rebooted):
    create_orders(node.cluster)
    cluster = restore_backup(node.cluster.binary, tmp_path, base_port, 4, "--dsn", node.dsn)
    shutil.copytree(tmp_path / "restored/cluster1/node1", tmp_path / "copy")
    with cluster:
        first = cluster.nodes[0]
        insert_orders(cluster)
        cluster.wait_for_replay()
        cluster.kill()
        replace_directory(first, tmp_path / "copy")
        if has_rebooted:
            first.remove_boot_state()
        launch_nodes(*cluster.nodes)
        check_row_counts(cluster, 100)
        assert ("the restored cluster has already run" if has_rebooted
                else "since the machine booted") in first.read_log()
        assert not cluster.find_aborts()
