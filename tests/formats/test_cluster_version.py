"""The cluster version outlives the WAL record that set it."""

import shutil

from harness.cluster import Cluster
from harness.system import run_command, wait_until
from tests.integration.test_backup import format_create_command


def has_version_record(node):
    summary = run_command(node.cluster.binary, "wal", "verify", node.directory).stdout
    return "cluster_version" in summary.split()


def test_version_survives_a_checkpoint_a_reseed_and_a_backup(cluster, tmp_path, base_port):
    primary, standby = cluster.get_primary(), cluster.get_cascading_standby()
    version = primary.get_status()["supported_version"]

    def remove_version_record():
        for node in cluster.nodes:
            node.execute("CHECKPOINT")
        return not any(map(has_version_record, cluster.nodes))

    def check_version(node):
        assert node.fetch_value("SELECT walshift_cluster_version()") == version
        assert not has_version_record(node)  # It was not raised again.

    assert has_version_record(primary)
    primary.execute("CREATE TABLE padding AS SELECT repeat('x', 1000000) "
                    "FROM generate_series(1, 20)")
    wait_until(remove_version_record, "the removal of the first segment")
    standby.kill()
    shutil.rmtree(standby.directory)
    standby.start()
    check_version(standby)

    run_command(*format_create_command(standby, tmp_path / "backup"))
    run_command(cluster.binary, "backup", "restore", "--backup-directory", tmp_path / "backup",
                "--data-directory", tmp_path / "data", "--base-port", base_port, "--nodes", 1)
    with Cluster(cluster.binary, tmp_path / "data", base_port, 1) as restored_cluster:
        check_version(restored_cluster.get_primary())
