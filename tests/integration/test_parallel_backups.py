"""A backup uses several connections, and a restore fills all local nodes."""

import contextlib
import subprocess

import psycopg
import pytest
from relay_support import LinkProxy

from harness.cluster import Cluster
from harness.gateway import start_gateway
from harness.system import run_command, wait_until
from tests.integration.archive_support import create_backup, restore_cluster
from tests.integration.slot_support import hold_injection_point
from tests.integration.test_backup import format_create_command
from tests.integration.test_reseed import CHECK_ROWS, ROWS_PER_FILE, create_notes
from tests.known_issues.support import launch_node

FILE_COUNT = 3
WARNING = "continuing with fewer than 8 connections"


@pytest.fixture(scope="module")
def source(start_shared_cluster):
    cluster = start_shared_cluster(1)
    create_notes(cluster, FILE_COUNT)
    return cluster.nodes[0]


def check_backup(source, directory):
    with restore_cluster(source.cluster.binary, directory) as restored:
        assert restored.nodes[0].fetch_value(CHECK_ROWS) == FILE_COUNT * ROWS_PER_FILE


def test_files_travel_on_several_connections(source, tmp_path):
    with hold_injection_point(source, "seed_before_file") as wait_for_hits:
        process = subprocess.Popen(format_create_command(source, tmp_path), stderr=subprocess.PIPE,
                                   text=True)
        wait_for_hits(7)  # Each backup has that many files.
    assert WARNING not in process.communicate()[1] and process.returncode == 0
    check_backup(source, tmp_path)
    wait_until(lambda: not any(source.directory.glob("seed.export/*")), "the export's removal")


def test_backup_needs_only_one_connection(source, tmp_path):
    source.execute("CREATE ROLE archiver LOGIN SUPERUSER PASSWORD 'secret'")
    with hold_injection_point(source, "seed_before_export") as wait_for_hits:
        process = subprocess.Popen(
            format_create_command(source, tmp_path, " user=archiver password=secret"),
            stderr=subprocess.PIPE, text=True)
        wait_for_hits()
        source.execute("ALTER ROLE archiver NOLOGIN")
    assert WARNING in process.communicate()[1] and process.returncode == 0
    source.execute("DROP ROLE archiver")
    check_backup(source, tmp_path)


def test_gateway_relays_all_connections(source, tmp_path):
    with start_gateway(source.cluster) as gateway:
        result = run_command(source.cluster.binary, "backup", "create", "--dsn", gateway.dsn,
                             "--output-directory", tmp_path)
    assert WARNING not in result.stderr
    check_backup(source, tmp_path)


def test_unknown_export_is_refused(source):
    with source.connect(replication="database") as connection:
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="another node"):
            connection.execute("WALSHIFT_BACKUP (export '1')")
        with pytest.raises(psycopg.errors.SyntaxError):
            connection.execute("WALSHIFT_BACKUP (export 'first')")


def test_damaged_request_yields_no_backup(shared_node, tmp_path):
    with contextlib.closing(LinkProxy(shared_node)) as proxy:
        proxy.rewrite_input = lambda data: data.replace(b"CURRENT", b"CURRANT")
        port = proxy.address.partition(":")[2]
        result = run_command(*format_create_command(
            shared_node, tmp_path, f" port={port} password={shared_node.password}"), check=False)
    assert result.returncode == 1 and "corrupted in transit" in result.stderr
    assert not list(tmp_path.iterdir())


def test_restore_fills_all_nodes(source, tmp_path, base_port):
    binary, directory = source.cluster.binary, tmp_path / "data"
    run_command(binary, "backup", "restore", "--backup-directory",
                create_backup(source, tmp_path / "backup"), "--data-directory", directory,
                "--base-port", base_port, "--nodes", 3)
    paths = list(directory.glob("*/node*/store/*.sst"))
    assert len({path.parent for path in paths}) == 3
    assert all(path.stat().st_nlink == 1 for path in paths)  # A bad block must hit only one copy.
    with Cluster(binary, directory, base_port, 3) as restored:
        restored.wait_for_recovery()
        first = restored.get_primary()
        first.kill()
        restored.get_primary().execute("DELETE FROM notes WHERE id = 0")
        launch_node(first)
        restored.wait_for_recovery()
        restored.wait_for_replay()
        for node in restored.nodes:
            assert node.fetch_value(CHECK_ROWS) == FILE_COUNT * ROWS_PER_FILE - 1
            assert "reseeding" not in node.read_log()
        assert not restored.find_aborts()
    restored.verify_wal()
