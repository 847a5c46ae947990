"""`cluster init` and `cluster up --host`, with loopback addresses as the hosts."""

import collections
import json
import shutil
import stat
import subprocess
import tomllib

import psycopg
import pytest

from harness.server import Server
from harness.system import run_command, wait_until
from tests.http_client import HttpClient

HOSTS = [f"127.0.0.{number}" for number in range(2, 6)]


@pytest.fixture
def run_cluster_command(walshift_binary, tmp_path):
    def run_subcommand(command, *arguments, directory="fleet", check=True):
        return run_command(walshift_binary, "cluster", command, "--data-directory",
                           tmp_path / directory, *arguments, check=check)

    yield run_subcommand
    for directory in {path.parents[2] for path in tmp_path.glob("*/cluster1/node*/lock")}:
        run_subcommand("down", directory=directory)


@pytest.fixture
def initialize_fleet(run_cluster_command, tmp_path):
    def run_init(content, *arguments, check=True):
        (tmp_path / "hosts").write_bytes(content.encode() if isinstance(content, str) else content)
        return run_cluster_command("init", "--hosts", tmp_path / "hosts", *arguments, check=check)

    return run_init


def read_placement(directory):
    """Returns each cluster's hosts, in the order of its nodes."""
    return [[member["peer_address"].rpartition(":")[0]
             for member in tomllib.loads(path.read_text())["members"]]
            for path in directory.glob("fleet/*/node1.toml")]


@pytest.mark.parametrize("content", [
    "db-a\ndb-b.example\n10.0.0.3\n::1\n",
    "\ufeffdb-a\r\nDB-B.example\r\n\r\n10.0.0.3\r\n[::1]",
    "# rack 1\r  'db-a'\t# spare\r\"db-b.example\" \r10.0.0.3\u00a0\r::1#last",
])
def test_init_reads_hosts_file_variants(initialize_fleet, tmp_path, content):
    initialize_fleet(content)
    assert read_placement(tmp_path) == [["db-a", "db-b.example", "10.0.0.3", "[::1]"]]


@pytest.mark.parametrize("content, message", [
    ("# none\n", "has no host"),
    ("a\r\nb\r\nA", 'line 3: host "a" is already on line 1'),
    ("a\n10.0.0.1 b", 'line 2: invalid host "10.0.0.1 b": expected one host'),
    ("a:5432", "without a port"),
    ("0.0.0.0", "wildcard"),
    ("10.0.0.256", "expected a host name or an IP address"),
    ("'a", "expected a host name or an IP address"),
    ("a\nb".encode("utf-16"), "UTF-16"),
    pytest.param("\n".join(f"h{index}" for index in range(1001)), "line 1001", id="too many"),
])
def test_init_reports_invalid_hosts_file(initialize_fleet, tmp_path, content, message):
    result = initialize_fleet(content, check=False)
    assert result.returncode == 1 and message in result.stderr
    assert not (tmp_path / "fleet").exists()


@pytest.mark.parametrize("host_count, cluster_count", [(1, 2), (3, 3), (4, 8), (7, 5), (10, 15)])
def test_init_balances_nodes_and_primaries(initialize_fleet, tmp_path, host_count, cluster_count):
    hosts = [f"host{index}" for index in range(host_count)]
    result = initialize_fleet("\n".join(hosts), "--clusters", cluster_count)
    assert ("warning" in result.stderr) == (host_count < 4)
    placement = read_placement(tmp_path)
    assert [len(set(cluster)) for cluster in placement] == [min(4, host_count)] * cluster_count
    for node_count in 1, 4:
        counts = collections.Counter(host for cluster in placement for host in cluster[:node_count])
        assert max(counts.values()) - min(counts[host] for host in hosts) <= 1


def test_commands_refuse_ambiguous_requests(initialize_fleet, run_cluster_command):
    initialize_fleet("a.invalid\nb.invalid", "--nodes=2")
    assert "already has clusters" in initialize_fleet("c.invalid", check=False).stderr
    assert "--host a.invalid" in run_cluster_command("up", check=False).stderr
    assert "no node is on host" in run_cluster_command("up", "--host=c.invalid", check=False).stderr


def test_hosts_start_in_sequence_and_use_tls(initialize_fleet, run_cluster_command, tmp_path,
                                             base_port):
    initialize_fleet("\n".join(HOSTS), "--base-port", base_port)
    assert {stat.S_IMODE(path.stat().st_mode) for path in (tmp_path / "fleet").rglob("*")
            if path.is_file()} == {0o600}
    for host in HOSTS:
        shutil.copytree(tmp_path / "fleet", tmp_path / host)
        run_cluster_command("up", "--host", host, directory=host)
    run_cluster_command("switchover", "--to=node2")

    nodes = json.loads(run_cluster_command("status", "--json").stdout)["clusters"][0]["nodes"]
    assert "sslmode=verify-ca" in nodes[1]["dsn"]
    primary, standby = (Server(node["name"], node["dsn"]) for node in (nodes[1], nodes[3]))
    primary.execute("CREATE TABLE t (body text); INSERT INTO t VALUES (repeat('x', 5000000))")
    wait_until(lambda: standby.fetch_value("SELECT to_regclass('t')"))
    assert standby.fetch_value("SELECT length(body) FROM t") == 5000000
    with pytest.raises(psycopg.OperationalError, match="requires TLS"):
        psycopg.connect(primary.dsn, sslmode="disable")

    client = HttpClient(nodes[1]["http_address"], tmp_path / "fleet/cluster1", timeout=60)
    assert client.fetch_status()["role"] == "primary"


def test_status_puts_unhealthy_clusters_first(run_cluster_command, base_port):
    run_cluster_command("up", "--clusters=3", "--nodes=3", "--base-port", base_port)
    for name in "cluster2/node3", "cluster3/node3", "cluster3/node1":
        run_cluster_command("down", "--node", name)
    wait_until(lambda: [(cluster["name"], cluster["health"]) for cluster in json.loads(
        run_cluster_command("status", "--json").stdout)["clusters"]] == [
            ("cluster3", "unavailable"), ("cluster2", "degraded"), ("cluster1", "healthy")])
    summary, _, first_row, *_ = run_cluster_command("status").stdout.splitlines()
    assert summary == "Clusters: 1 unavailable, 1 degraded, 1 healthy"
    assert first_row.startswith("cluster3") and "Connection refused" in first_row


def test_watch_shows_the_slots_that_keep_rich_mode_on(walshift_binary, node):
    with subprocess.Popen([walshift_binary, "cluster", "status", "--watch", "--json",
                           "--data-directory", node.cluster.directory],
                          stdout=subprocess.PIPE) as process:
        try:
            entries = (json.loads(line)["clusters"][0]["nodes"][0] for line in process.stdout)
            assert next(entries)["slots"] == []
            for name in "abcde":
                node.execute("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [name])
            entry = next(entry for entry in entries if entry["slot_count"] == 5)
        finally:
            process.terminate()
    assert (entry["slots"], entry["lag_bytes"]) == (list("abcde"), 0)
    assert "slots: a, b, c, and 2 more" in node.cluster.run_command("status").stdout
