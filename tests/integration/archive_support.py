"""Backups, archives and metrics of a running cluster."""

import contextlib
import re
import shutil
import tempfile
from pathlib import Path

from harness.cluster import Cluster
from harness.server import parse_lsn
from harness.system import reserve_ports, run_command, wait_until


def create_archive(parent_directory, name="archive"):
    (parent_directory / name).mkdir()
    return parent_directory / name


def read_metric(node, name):
    return float(re.search(rf"^{name}{{.*}} (.*)", node.fetch_text("/metrics"), re.M)[1])


def change_setting(node, name, value):
    node.execute(f"ALTER SYSTEM SET {name} = '{value}'")
    node.execute("SELECT pg_reload_conf()")


def get_problem_codes(node):
    return [problem["code"] for problem in node.get_status().get("problems", [])]


def get_oldest_lsn(node):
    return parse_lsn(wait_until(lambda: node.get_status().get("oldest_lsn"), "the status"))


def write_wal(node, mebibyte_count):
    """Writes small transactions that leave the tables as they were."""
    with node.connect() as connection:
        connection.execute("CREATE TABLE padding (id int PRIMARY KEY, body text)")
        for index in range(mebibyte_count):
            connection.execute("INSERT INTO padding SELECT %s * 1024 + i, repeat(md5(i::text), 32) "
                               "FROM generate_series(1, 1024) AS i" % index)
        connection.execute("DROP TABLE padding")


def force_primary(node):
    """Also starts the other nodes."""
    node.restart()
    node.cluster.run_command("force-primary", "--to", node.name, "--accept-data-loss")
    node.pid = None  # The command has replaced the process.
    node.cluster.start()


def create_backup(node, output_directory, *arguments):
    run_command(node.cluster.binary, "backup", "create", "--dsn", node.dsn, "--output-directory",
                output_directory, *arguments)
    return output_directory


def wait_for_archive(*nodes):
    """Waits until the archives of `nodes` reach the present LSN and time."""
    cluster = nodes[0].cluster
    lsn = cluster.get_wal_lsn()
    wait_until(lambda: cluster.get_wal_lsn() > lsn, "a time record")
    lsn = parse_lsn(cluster.get_primary().get_status()["applied_lsn"])  # A WAL position.
    for node in nodes:
        wait_until(lambda: read_metric(node, "walshift_archive_lsn_bytes") >= lsn,
                   f"the archive of {node.name}")


def list_archive_files(directory):
    """Returns (start LSN, end LSN, path) in ascending order."""
    return sorted((int(path.name[:16], 16), int(path.name[17:33], 16), path)
                  for path in directory.rglob("*.walz"))


@contextlib.contextmanager
def restore_cluster(binary, backup_directory, *arguments, node_count=1):
    """Yields the running cluster."""
    directory = Path(tempfile.mkdtemp(prefix="walshift-restored-"))
    try:
        with reserve_ports() as port:
            run_command(binary, "backup", "restore", "--backup-directory", backup_directory,
                        "--data-directory", directory, "--base-port", port, "--nodes", node_count,
                        *arguments)
            with Cluster(binary, directory, port, node_count) as cluster:
                yield cluster
                assert not cluster.find_aborts()
    finally:
        shutil.rmtree(directory)
