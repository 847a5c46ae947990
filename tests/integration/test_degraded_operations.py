"""Commands and health checks that are slow, are interrupted, or meet a degraded cluster."""

import contextlib
import http.client
import os
import re
import shutil
import signal
import subprocess
import threading

import psycopg
import pytest
from relay_support import LinkProxy

from harness.server import parse_lsn
from harness.system import wait_until
from tests.integration.node_support import flip_bit
from tests.integration.slot_support import create_slot
from tests.integration.test_history_loss import restore_backup
from tests.known_issues.support import FIRST_LSN, MIB, fill_disk, launch_node, restart_on_small_disk


def fetch_status_code(node, path):
    with contextlib.closing(http.client.HTTPConnection(node.http_address, timeout=30)) as client:
        client.request("GET", path)
        return client.getresponse().status


def list_problem_codes(node):
    return [problem["code"] for problem in node.get_status()["problems"]]


def write_wal(node, size_mb):
    with node.connect() as session:
        session.execute("CREATE TABLE IF NOT EXISTS notes AS SELECT '' AS body")
        for index in range(size_mb):
            session.execute(f"UPDATE notes SET body = repeat('{index % 10}', 1000000)")


def test_primary_whose_standby_cannot_vote_refuses_queries(cluster):
    def try_lose_quorum():
        """Returns None if the primary has stepped down before its standby was running again."""
        cluster.start()
        primary, standbys = cluster.get_primary(), cluster.get_standbys()
        cluster.kill(standbys)
        launch_node(standbys[0])
        wait_until(lambda: fetch_status_code(primary, "/primary") == 503, "the end of the lease")
        return (primary, *standbys) if primary.get_status()["role"] == "primary" else None

    cluster.get_primary().execute("CREATE TABLE orders (id int)")
    primary, restarted, *stopped = wait_until(try_lose_quorum, "a primary without a quorum")
    assert list_problem_codes(primary) == ["no_quorum"]
    assert fetch_status_code(primary, "/read-only") == 503
    assert fetch_status_code(primary, "/health") == 503
    with pytest.raises(psycopg.OperationalError, match="too few of its standbys can vote"):
        primary.execute("INSERT INTO orders VALUES (1)")
    assert "has no primary" in cluster.run_command("up", "--node", restarted.name).stdout

    stopped[0].start()
    wait_until(lambda: not list_problem_codes(primary), "a quorum")
    assert fetch_status_code(primary, "/health") == 200
    assert primary.fetch_value("SELECT count(*) FROM orders") == 0


def test_restart_does_not_rely_on_a_standby_with_a_full_disk(start_cluster):
    cluster = start_cluster(3)
    full = cluster.get_standbys()[1]
    fill_disk(restart_on_small_disk(full, 64))
    cluster.get_primary().execute("CREATE TABLE notes AS SELECT repeat('x', 4000000)")
    wait_until(lambda: "disk_full" in list_problem_codes(full), "disk_full")
    [other] = set(cluster.get_standbys()) - {full}
    result = cluster.run_command("restart", "--node", other.name, check=False)
    full.kill()
    assert "fewer than 2 other nodes can store commits" in result.stderr
    assert other.get_status()["pid"] == other.pid


def test_restart_restores_a_missing_memory_budget(start_cluster):
    cluster = start_cluster(3)
    standby = cluster.get_standbys()[0]
    path = standby.directory.with_suffix(".toml")
    budgets = []
    for command in "up", "restart":
        path.write_text(re.sub("(?m)^memory_budget.*", "", path.read_text()))
        cluster.run_command(command, "--node", standby.name)
        budgets.append(re.findall("(?m)^memory_budget.*", path.read_text()))
    standby.pid = standby.get_status()["pid"]
    assert budgets[0] == budgets[1] != []


def test_addition_that_has_finished_unobserved_can_be_repeated(node):
    cluster = node.cluster
    with subprocess.Popen([cluster.binary, "cluster", "add-node", "--data-directory",
                           cluster.directory]) as command:
        # The new node cannot vote within an election timeout of its start.
        wait_until(node.directory.with_name("node2").exists, "the start of node2")
        command.kill()
    count_voters = "SELECT count(*) FROM walshift_members WHERE state = 'voter'"
    wait_until(lambda: node.fetch_value(count_voters) == 2, "the vote of node2")
    if command.returncode == -signal.SIGKILL:
        assert cluster.add_node().name == "node2"
    assert cluster.add_node().name == "node3"


def test_backup_fails_if_its_unsent_wal_fills_the_disk(node, tmp_path):
    directory = restart_on_small_disk(node, 256)
    create_slot(node, "orders")
    write_wal(node, 60)  # A backup may retain 32 MiB on any disk.
    is_resumed = threading.Event()
    with contextlib.closing(LinkProxy(node)) as proxy:
        proxy.before_output = lambda: len(proxy.node_output) < 2 * MIB or is_resumed.wait(60)
        with subprocess.Popen(
                [node.cluster.binary, "backup", "create", "--output-directory", tmp_path / "backup",
                 "--dsn", f"{node.dsn} port={proxy.address.partition(':')[2]}"],
                env={**os.environ, "PGPASSWORD": node.password}, stderr=subprocess.PIPE,
                text=True) as backup:
            wait_until(lambda: len(proxy.node_output) >= 2 * MIB, "the backup's WAL")
            write_wal(node, 15)
            fill_disk(directory)
            wait_until(lambda: "backups or seeds lose" in node.read_log(), "the revocation", 20)
            wait_until(lambda: shutil.disk_usage(directory).free > 8 * MIB, "the WAL's removal")
            is_resumed.set()
            assert "was removed to free disk space" in backup.communicate()[1]
    (directory / "filler").unlink()


def test_offline_backup_with_damage_before_its_checkpoint_is_restored(node, tmp_path, base_port):
    node.execute("CREATE TABLE notes AS SELECT repeat('x', 1000) FROM generate_series(1, 1000)")
    node.execute("CHECKPOINT")
    node.stop()
    copy = shutil.copytree(node.directory, tmp_path / "copy")
    flip_bit(min((copy / "wal").glob("*.wal")), 500_000)
    with restore_backup(node.cluster.binary, tmp_path, base_port, 1,
                        "--node-directory", copy) as restored:
        assert restored.get_primary().fetch_value("SELECT count(*) FROM notes") == 1000


def test_running_standby_fails_its_health_checks_during_a_reseed(start_cluster):
    cluster = start_cluster(3)
    primary, standby = cluster.get_primary(), cluster.get_standbys()[1]
    directory = restart_on_small_disk(primary, 128)
    # A link to itself makes each download fail, so that the reseed lasts.
    blocker = standby.directory / "seed.partial"
    blocker.symlink_to(blocker)
    standby.pause()
    write_wal(primary, 60)
    primary.execute("CHECKPOINT")
    fill_disk(directory)  # The primary then gives up the standby's WAL.
    wait_until(lambda: parse_lsn(primary.get_status()["oldest_lsn"]) > FIRST_LSN + 30 * MIB)
    (directory / "filler").unlink()
    standby.resume()
    wait_until(lambda: "reseeding failed" in standby.read_log(), "the reseed")
    wait_until(lambda: fetch_status_code(standby, "/health") == 503, "a failed health check", 10)
    assert fetch_status_code(standby, "/replica") == 503
    blocker.unlink()
    cluster.wait_for_recovery()
