"""The walshift command."""

import json
import re
import socket
import stat
import subprocess

import pytest

from harness.server import Server
from harness.system import run_command, wait_until


@pytest.fixture
def run_walshift(walshift_binary):
    return lambda *arguments: run_command(walshift_binary, *arguments, check=False)


@pytest.fixture
def run_cluster_command(run_walshift, tmp_path):
    """The directory's name needs quoting in a connection string."""
    def run_subcommand(command, *arguments):
        return run_walshift("cluster", command, "--data-directory", tmp_path / "it's data",
                            *arguments)

    yield run_subcommand
    run_subcommand("down")


def assert_failure(result, message, status=1):
    assert result.returncode == status, result.stdout + result.stderr
    assert message in result.stderr


def write_lean_and_rich_transactions(node):
    with node.connect() as connection:
        connection.execute("CREATE TABLE items (id integer PRIMARY KEY, name text)")
        connection.execute("INSERT INTO items VALUES (1, 'first name')")
        connection.execute("UPDATE items SET name = 'second name'")
        connection.execute("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
        connection.execute("UPDATE items SET name = 'third name'")
        connection.execute("SELECT pg_drop_replication_slot('s')")
    node.cluster.wait_for_wal_level("replica")


def test_prints_version(run_walshift):
    assert re.fullmatch(r"walshift \d+\.\d+\.\d+\n", run_walshift("--version").stdout)


@pytest.mark.parametrize("arguments, message", [
    ([], "subcommand"),
    (["cluster", "stat"], "switchover"),
    (["serve"], "--config"),
    (["cluster", "up"], "--data-directory"),
    (["wal", "verify", "/nonexistent"], "/nonexistent"),
])
def test_reports_usage_error(run_walshift, arguments, message):
    assert_failure(run_walshift(*arguments), message, status=2)


@pytest.mark.parametrize("argument, message, status", [
    ("--nodes=0", "--nodes", 2),
    ("--set=max_connections", "NAME=VALUE", 2),
    ("--set=no_such_setting=1", '"no_such_setting"\nSHOW ALL', 1),
    ("--set=max_connections=many", "max_connections", 1),
])
def test_up_creates_nothing_on_invalid_option(run_cluster_command, tmp_path, base_port, argument,
                                              message, status):
    assert_failure(run_cluster_command("up", "--base-port", base_port, argument), message, status)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("arguments", [["status"], ["down"], ["switchover", "--to=node1"]])
def test_reports_missing_cluster(run_cluster_command, arguments):
    assert_failure(run_cluster_command(*arguments), "no cluster found")


def test_up_reports_port_in_use(run_cluster_command, base_port):
    with socket.create_server(("127.0.0.1", base_port)):
        result = run_cluster_command("up", "--nodes=1", "--base-port", base_port)
    assert_failure(result, "Address already in use\nStop the program that uses the port")


def test_up_starts_independent_clusters(run_cluster_command, base_port):
    result = run_cluster_command("up", "--clusters=2", "--nodes=1", "--base-port", base_port)
    assert result.returncode == 0, result.stderr
    clusters = json.loads(run_cluster_command("status", "--json").stdout)["clusters"]
    assert [cluster["name"] for cluster in clusters] == ["cluster1", "cluster2"]
    for cluster in clusters:
        Server(cluster["name"], cluster["nodes"][0]["dsn"]).execute("CREATE TABLE t (id integer)")
    assert_failure(run_cluster_command("switchover", "--to=node1"), "cluster1/node1")


def test_default_cluster_has_cascading_standby(shared_cluster):
    shared_cluster.get_cascading_standby()
    nodes = shared_cluster.get_status().values()
    assert sorted(node["role"] for node in nodes) == ["primary"] + ["standby"] * 3
    assert {node["effective_wal_level"] for node in nodes} == {"replica"}


def test_credentials_are_private(shared_cluster):
    for name in "password", "pgpass", "peer_secret", "monitoring_token":
        assert stat.S_IMODE((shared_cluster.directory / "cluster1" / name).stat().st_mode) == 0o600


@pytest.mark.parametrize("arguments",
                         [["up", "--node"], ["down", "--node"], ["switchover", "--to"]])
def test_reports_unknown_node(shared_cluster, arguments):
    assert_failure(shared_cluster.run_command(*arguments, "node9", check=False),
                   'node "node9" does not exist')


def test_up_starts_only_stopped_nodes(cluster):
    standby = cluster.get_standbys()[0]
    other_pids = set(cluster.get_pids()) - {standby.pid}
    standby.stop()
    status = standby.get_status()
    assert (status["role"], status["pid"]) == ("down", None)
    assert_failure(cluster.run_command("switchover", "--to", standby.name, check=False), "down")
    assert cluster.run_command("status", "--check", check=False).returncode == 3
    cluster.start()
    wait_until(lambda: cluster.run_command("status", "--check", check=False).returncode == 0)
    assert set(cluster.get_pids()) == other_pids | {standby.pid}
    assert standby.get_status()["role"] == "standby"


def test_status_and_down_handle_paused_node(node):
    node.pause()
    status = node.get_status()
    assert (status["role"], status["pid"]) == ("down", node.pid)
    node.stop()
    assert node.get_status()["pid"] is None


def test_switchover_reaches_every_node(cluster):
    cluster.get_primary().execute("CREATE TABLE primaries (name text PRIMARY KEY)")
    for row_count, node in enumerate(reversed(cluster.nodes), 1):
        cluster.switch_primary(node)
        node.execute("INSERT INTO primaries VALUES (%s)", [node.name])
        assert node.fetch_value("SELECT count(*) FROM primaries") == row_count


def test_down_keeps_data_and_up_applies_settings(cluster):
    cluster.get_primary().execute("CREATE TABLE t (id integer); INSERT INTO t VALUES (7)")
    cluster.stop()
    cluster.start(settings={"max_connections": 77})
    for node in cluster.nodes:
        assert node.fetch_value("SELECT id FROM t") == 7
        assert node.fetch_value("SHOW max_connections") == "77"


def test_serve_runs_until_sigterm(walshift_binary, node):
    command = [walshift_binary, "serve", "--config", node.directory.with_suffix(".toml")]
    assert_failure(run_command(*command, check=False), str(node.directory))
    node.stop()
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: node.get_status()["role"] == "primary")
            assert node.get_status()["pid"] == process.pid
        finally:
            process.terminate()
    assert process.returncode == 0


@pytest.mark.parametrize("content", [None, "not toml", 'unknown_key = "value"'])
def test_serve_names_invalid_configuration_file(run_walshift, tmp_path, content):
    path = tmp_path / "node.toml"
    if content is not None:
        path.write_text(content)
    assert_failure(run_walshift("serve", "--config", path), str(path))


def test_wal_dump_shows_old_rows_only_in_rich_mode(run_walshift, node):
    write_lean_and_rich_transactions(node)
    events = re.findall(r"old_rows=[1-9]|\bon\b|\boff\b",
                        run_walshift("wal", "dump", node.directory).stdout)
    assert events == ["on", "old_rows=1", "off"]


def test_wal_verify_detects_corruption(run_walshift, node):
    write_lean_and_rich_transactions(node)
    node.kill()
    assert "OK" in run_walshift("wal", "verify", node.directory).stdout
    [segment] = [path for path in (node.directory / "wal").iterdir()
                 if b"first name" in path.read_bytes()]
    segment.write_bytes(segment.read_bytes().replace(b"first name", b"other name"))
    assert_failure(run_walshift("wal", "verify", node.directory), "WAL")


def test_wal_commands_reject_other_directory(run_walshift, tmp_path):
    assert_failure(run_walshift("wal", "dump", tmp_path), "is not a node directory")
