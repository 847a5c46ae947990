"""Open bugs of the commands, the topology and the upgrade."""

import os
import shutil

from harness.cluster import Cluster
from harness.system import CommandError, run_command
from tests.integration.slot_support import CREATE_TABLE, SUCCESS, capture_sql_state
from tests.known_issues.support import (UNSHARE, launch_node, mark_open_bug,
                                        poll_condition, restore_primary)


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


@mark_open_bug("single-node-copy-elects-itself")
def test_copy_from_before_the_cluster_grew_does_not_lead(node, tmp_path):
    configuration_path = node.directory.with_suffix(".toml")
    node.stop()
    shutil.copytree(node.directory, tmp_path / "copy")
    old_configuration = configuration_path.read_text()
    node.start()
    node.cluster.add_node()
    node.cluster.kill()
    node.remove_boot_state()
    shutil.rmtree(node.directory)
    shutil.copytree(tmp_path / "copy", node.directory)
    configuration_path.write_text(old_configuration)  # Trigger.
    launch_node(node)
    assert not poll_condition(lambda: node.get_status()["role"] == "primary", 20)


@mark_open_bug("new-configuration-starts-empty-cluster")
def test_unused_configuration_starts_no_empty_cluster_after_a_reboot(walshift_binary, tmp_path,
                                                                     base_port):
    cluster = Cluster(walshift_binary, tmp_path / "data", base_port, 1)
    (tmp_path / "hosts").write_text("127.0.0.1")
    cluster.run_command("init", "--hosts", tmp_path / "hosts", "--base-port", base_port,
                        "--nodes", 1)
    shutil.copytree(cluster.directory, tmp_path / "copy")  # Trigger.
    with cluster:
        cluster.get_primary().execute(CREATE_TABLE)
    cluster.nodes[0].remove_boot_state()
    shutil.rmtree(cluster.directory)
    shutil.copytree(tmp_path / "copy", cluster.directory)
    try:
        with cluster:
            assert capture_sql_state(cluster.get_primary(), "TABLE items") != "42P01"
    except CommandError as error:
        if "Mount the volume" not in str(error):
            raise


@mark_open_bug("copied-configuration-loses-memory-budget")
def test_added_node_gets_a_budget_for_its_own_machine(start_cluster, preload_faults):
    with preload_faults() as faults:
        faults.physical_page_count = (2 << 30) // os.sysconf("SC_PAGESIZE")
        cluster = start_cluster(1)
        faults.physical_page_count //= 4  # Trigger.
        cluster.add_node()
    first_budget, added_budget = [node.fetch_value("SHOW memory_budget") for node in cluster.nodes]
    assert added_budget != first_budget
