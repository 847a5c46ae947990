"""Commands with the wrong directory, host, copy or user, and commands that run at once."""

import json
import os
import re
import shutil
import signal
import subprocess
from concurrent import futures

import pytest

from harness.server import Server
from harness.system import create_directory, is_process_running, run_command, wait_until
from tests.integration.node_support import flip_bit, remove_parity

NOBODY_ID = 65534
CREATE_ORDERS = "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1), (2)"
COUNT_ORDERS = "SELECT count(*) FROM orders"


class Machines:
    """Runs commands on the data directories in `directory`. That of host 127.0.0.N is named N."""

    def __init__(self, binary, directory, base_port):
        self.binary, self.directory, self.base_port = binary, directory, base_port

    def get_path(self, name):
        return self.directory / str(name)

    def run_command(self, name, command, *arguments, check=False):
        return run_command(self.binary, "backup" if command == "restore" else "cluster", command,
                           "--data-directory", self.get_path(name), *arguments,
                           *(["--base-port", self.base_port]
                             if command in ("init", "up", "restore") else []),
                           check=check, timeout=120)

    def run_on_hosts(self, hosts, command, check=True):
        with futures.ThreadPoolExecutor(len(hosts)) as executor:
            return list(executor.map(lambda host: self.run_command(
                host, command, f"--host=127.0.0.{host}", check=check), hosts))

    def write_hosts_file(self, hosts):
        """Returns the options for a cluster with one node on each of `hosts`."""
        self.get_path("hosts").write_text("".join(f"127.0.0.{host}\n" for host in hosts))
        return "--hosts", self.get_path("hosts"), "--nodes", len(hosts)

    def copy_configuration(self, source, names):
        for name in names:
            shutil.copytree(self.get_path(source), self.get_path(name), dirs_exist_ok=True,
                            ignore=shutil.ignore_patterns("node?", "*.log"))

    def start_fleet(self, hosts):
        self.run_command("admin", "init", *self.write_hosts_file(hosts), check=True)
        self.copy_configuration("admin", hosts)
        self.run_on_hosts(hosts, "up")
        self.get_primary("admin").execute(CREATE_ORDERS)

    def get_status(self, name):
        return json.loads(self.run_command(name, "status", "--json").stdout)["clusters"][0]

    def get_pids(self, name):
        return [node["pid"] for node in self.get_status(name)["nodes"]]

    def get_primary(self, name):
        return wait_until(lambda: [Server(node["name"], node["dsn"])
                                   for node in self.get_status(name)["nodes"]
                                   if node["role"] == "primary"], "a primary")[0]


@pytest.fixture
def machines(walshift_binary, tmp_path, base_port):
    machines = Machines(walshift_binary, tmp_path, base_port)
    yield machines
    for path in tmp_path.rglob("cluster1"):
        machines.run_command(path.parent, "down")


@pytest.fixture(scope="module")
def backup(shared_node, tmp_path_factory):
    shared_node.execute(CREATE_ORDERS)
    directory = tmp_path_factory.mktemp("backup")
    run_command(shared_node.cluster.binary, "backup", "create", "--dsn", shared_node.dsn,
                "--output-directory", directory)
    return directory


def assert_refusal(result, message):
    assert result.returncode == 1 and message in result.stderr, result.stdout + result.stderr


def test_up_says_when_it_creates_a_cluster(machines):
    with futures.ThreadPoolExecutor(4) as executor:
        results = list(executor.map(
            lambda _: machines.run_command("data", "up", "--nodes=2", check=True), range(4)))
    assert sum("Created a new, empty cluster" in result.stdout for result in results) == 1
    for name in "data/cluster1", "data/cluster1/node1":
        assert_refusal(machines.run_command(name, "up"), "cannot create a cluster")


@pytest.mark.parametrize("node_count", [1, 3])
@pytest.mark.parametrize("is_layout_1", [False, True])
def test_cluster_without_any_directory_does_not_start(start_cluster, tmp_path, node_count,
                                                      is_layout_1):
    cluster = start_cluster(node_count)
    cluster.get_primary().execute(CREATE_ORDERS)
    cluster.kill()
    for node in cluster.nodes:
        shutil.move(node.directory, tmp_path)
        if is_layout_1:
            node.directory.with_suffix(".initialized").unlink(missing_ok=True)
            node.directory.with_name("layout_version").unlink(missing_ok=True)
    try:
        assert_refusal(cluster.run_command("up", check=False), "Mount the volume")
    finally:
        cluster.stop()
    if node_count == 1:
        assert_refusal(run_command(cluster.binary, "serve", "--config", f"{node.directory}.toml",
                                   check=False, timeout=60), "Mount the volume")
    for node in cluster.nodes:
        assert not node.directory.exists()
        shutil.move(tmp_path / node.name, node.directory)
    cluster.start()
    assert cluster.get_primary().fetch_value(COUNT_ORDERS) == 2


def test_hosts_with_unmounted_volumes_wait_for_them(machines):
    hosts = [1, 2, 3]
    machines.start_fleet(hosts)
    machines.run_on_hosts(hosts, "down")
    directories = [machines.get_path(f"{host}/cluster1/node{host}") for host in hosts]
    for directory in directories:
        directory.rename(machines.get_path(directory.name))
        directory.mkdir()
    machines.copy_configuration("admin", hosts)  # As configuration management would.
    machines.run_on_hosts(hosts, "up", check=False)
    status = machines.get_status("admin")
    assert status["health"] == "unavailable"
    assert [problem["code"] for problem in status["problems"]].count("no_data") == 3
    wait_until(lambda: "problem no_data" in directories[0].with_suffix(".log").read_text())

    machines.run_on_hosts(hosts, "down")
    for directory in directories:
        shutil.rmtree(directory)
        machines.get_path(directory.name).rename(directory)
    machines.run_on_hosts(hosts, "up")
    assert machines.get_primary("admin").fetch_value(COUNT_ORDERS) == 2


def test_restore_that_misses_its_host_starts_no_empty_cluster(machines, backup):
    machines.run_command(2, "restore", "--backup-directory", backup,
                         *machines.write_hosts_file([1, 2]), check=True)
    machines.copy_configuration(2, [1])
    machines.run_on_hosts([2], "up")
    assert_refusal(*machines.run_on_hosts([1], "up", check=False), "has no data")
    assert machines.run_command(2, "status", "--check").returncode == 3

    machines.run_on_hosts([1], "down")
    shutil.rmtree(machines.get_path("1/cluster1/node1"))
    shutil.move(machines.get_path("2/cluster1/node1"), machines.get_path("1/cluster1"))
    machines.run_on_hosts([1], "up")
    assert machines.get_primary(1).fetch_value(COUNT_ORDERS) == 2


def test_up_refuses_after_a_failed_restore(machines, backup):
    assert machines.run_command("data", "restore", "--backup-directory", backup / "typo").returncode
    assert_refusal(machines.run_command("data", "up"), "a restore into it has not succeeded")
    machines.run_command("data", "restore", "--backup-directory", backup, "--nodes=1", check=True)
    machines.run_command("data", "up", check=True)
    assert machines.get_primary("data").fetch_value(COUNT_ORDERS) == 2


def test_copies_are_never_started(machines):
    directory, copy = machines.get_path("data/cluster1"), machines.get_path("data/cluster1.bak")
    machines.run_command("data", "up", "--nodes=1", check=True)
    machines.run_command("data", "down", check=True)
    shutil.copytree(directory, copy)
    shutil.copy(directory / "node1.toml", directory / "node1.old.toml")
    assert len(machines.get_pids("data")) == 1
    machines.run_command("data", "up", check=True)
    assert machines.get_primary("data").fetch_value("SHOW data_directory") == f"{directory}/node1"

    shutil.copytree(copy, machines.get_path("data.bak/cluster1"))
    for command in "up", "down":
        assert_refusal(machines.run_command("data.bak", command), "but not from")
    machines.run_command("data", "down", check=True)
    shutil.copytree(copy, machines.get_path("data/cluster11"))
    assert_refusal(machines.run_command("data", "up"), "both have the cluster_name")
    shutil.rmtree(machines.get_path("data/cluster11"))
    shutil.rmtree(directory)
    assert_refusal(machines.run_command("data", "up"), "is a renamed cluster")


def test_up_does_not_create_the_clusters_of_other_hosts(machines):
    machines.run_command(2, "init", *machines.write_hosts_file([2]), "--clusters=2", check=True)
    shutil.rmtree(machines.get_path("2/cluster1"))
    machines.run_command(2, "up")
    machines.run_command(2, "down")
    assert [path.name for path in machines.get_path(2).iterdir()] == ["cluster2"]


def test_stale_copy_forces_nothing_beside_an_added_primary(machines):
    machines.start_fleet([1, 2, 3])
    machines.run_command(1, "add-node", "--host=127.0.0.4", check=True)
    machines.copy_configuration(1, [4])
    machines.run_on_hosts([4], "up")
    wait_until(lambda: machines.get_primary(1).fetch_value(
        "SELECT bool_and(state = 'voter') FROM walshift_members"), "the vote of node4")
    result = machines.run_command(3, "status", "--check")
    assert result.returncode == 3 and "no configuration for member node4" in result.stdout

    machines.run_command(1, "switchover", "--to=node4", check=True)
    pids = machines.get_pids(1)
    assert_refusal(machines.run_command(3, "force-primary", "--to=node3", "--accept-data-loss"),
                   "has the primary node4")
    assert machines.get_pids(1) == pids


def test_commands_for_another_host_fail(machines):
    machines.start_fleet([1, 2, 3])
    pids = machines.get_pids("admin")
    for name, *arguments in (3, "--host=127.0.0.1"), (3, "--node=node2"), ("admin",):
        assert_refusal(machines.run_command(name, "down", *arguments), "but not from")
    assert machines.get_pids("admin") == pids
    for host in 1, 2, 2:
        assert "still running" in machines.run_command(host, "down", check=True).stdout
    assert_refusal(machines.run_command(2, "force-primary", "--to=node3", "--accept-data-loss"),
                   "but not from")


def test_two_primaries_are_not_healthy(machines):
    """Each side's hosts have their own peer secret, which partitions the cluster."""
    machines.start_fleet([1, 2, 3, 4])
    machines.run_command(1, "switchover", "--to=node1", check=True)
    for host in 4, 3:
        machines.run_on_hosts([host], "down")
        machines.get_path(f"{host}/cluster1/peer_secret").write_text("other")
    for result in machines.run_on_hosts([3, 4], "up", check=False):
        assert_refusal(result, "no connection to the running node1, node2")
    assert_refusal(machines.run_command(3, "force-primary", "--to=node3"), "node1 is the primary")
    for host in 3, 4:
        for path in machines.get_path(host).glob("cluster1/node[12].toml"):
            path.unlink()
    assert any(machines.run_command(host, "force-primary", f"--to=node{host}",
                                    "--accept-data-loss").returncode == 0 for host in (3, 4))
    wait_until(lambda: sorted(node["role"] for node in machines.get_status("admin")["nodes"])
               == ["primary", "primary", "standby", "standby"], "two primaries")
    result = machines.run_command("admin", "status", "--check")
    assert result.returncode == 3 and "several_primaries" in result.stdout


def test_survivor_is_backed_up_without_a_primary(start_cluster, machines):
    def create_backup(*source):
        return run_command(cluster.binary, "backup", "create", *source, "--output-directory",
                           machines.get_path("backup"), check=False)

    cluster = start_cluster(2)
    primary, [survivor] = cluster.get_primary(), cluster.get_standbys()
    primary.execute(CREATE_ORDERS)
    survivor.execute("CHECKPOINT")
    primary.execute("INSERT INTO orders VALUES (3)")
    primary.kill()
    wait_until(lambda: survivor.get_status()["upstream"] is None, "the loss of the primary")
    assert_refusal(create_backup("--dsn", survivor.dsn), "--node-directory")
    assert_refusal(create_backup("--node-directory", survivor.directory), "is in use")
    survivor.kill()
    result = create_backup("--node-directory", survivor.directory)
    assert "may have later commits" in result.stdout, result.stderr
    machines.run_command("data", "restore", "--backup-directory", machines.get_path("backup"),
                         "--nodes=1", check=True)
    machines.run_command("data", "up", check=True)
    assert machines.get_primary("data").fetch_value(COUNT_ORDERS) == 3


@pytest.mark.parametrize("pattern", ["store/*.sst", "wal/*.wal"])
def test_corrupt_stopped_node_yields_no_backup(node, tmp_path, pattern):
    node.execute(CREATE_ORDERS)
    node.execute("CHECKPOINT")
    node.execute("CREATE TABLE unflushed (id int)")
    node.execute("INSERT INTO orders VALUES (3)")
    node.stop()
    remove_parity(node)
    for path in node.directory.glob(pattern):
        flip_bit(path, max(10, path.read_bytes().find(b"unflushed")))
    result = run_command(node.cluster.binary, "backup", "create", "--node-directory",
                         node.directory, "--output-directory", tmp_path / "backup", check=False)
    assert result.returncode == 1 and not (tmp_path / "backup").exists(), result.stdout


def test_restarts_on_all_hosts_take_turns(machines):
    hosts = [1, 2, 3, 4]
    machines.start_fleet(hosts)
    log_paths = [machines.get_path(f"{host}/cluster1/node{host}.log") for host in hosts]
    machines.run_on_hosts(hosts, "down")
    # Appends to one file order the events without a clock.
    for path in log_paths:
        path.unlink()
        path.symlink_to(machines.get_path("log"))
    machines.run_on_hosts(hosts, "up")
    machines.run_on_hosts(hosts, "restart")
    events = re.findall("shutting down|listens", machines.get_path("log").read_text())
    assert events == ["listens"] * 4 + ["shutting down", "listens"] * 4


def test_up_starts_a_node_that_was_still_exiting(node):
    """A paused process holds its directory's lock, as a killed one does until it has exited."""
    node.pause()
    with subprocess.Popen([node.cluster.binary, "cluster", "up", "--data-directory",
                           node.cluster.directory], stderr=subprocess.PIPE) as process:
        assert b"Waiting" in process.stderr.readline()
        os.kill(node.pid, signal.SIGKILL)
        process.stderr.read()
    node.pid = node.get_status()["pid"]
    assert process.returncode == 0 and is_process_running(node.pid)


@pytest.mark.skipif(os.getuid() != 0, reason="needs root")
def test_root_leaves_no_files_in_the_directory_of_another_user(walshift_binary, base_port, backup):
    with create_directory("walshift-owner-") as directory:
        os.chown(directory, NOBODY_ID, NOBODY_ID)
        machines = Machines(shutil.copy(walshift_binary, directory), directory, base_port)
        run_command(machines.binary, "cluster", "up", "--data-directory=data", "--nodes=3",
                    "--base-port", base_port, cwd=directory, user=NOBODY_ID, group=NOBODY_ID)
        try:
            for arguments in (["restart"], ["add-node"], ["remove-node", "--node=node3"],
                              ["up", "--set=max_connections=50"], ["force-primary", "--to=node1"],
                              ["restore", "--backup-directory", backup]):
                assert_refusal(machines.run_command("data", *arguments), "as the owner")
        finally:
            machines.run_command("data", "down", check=True)
        assert_refusal(run_command(machines.binary, "serve", "--config=data/cluster1/node1.toml",
                                   cwd=directory, check=False, timeout=60), "as the owner")
        assert {path.stat().st_uid for path in (directory / "data").rglob("*")} == {NOBODY_ID}


@pytest.mark.skipif(os.getuid() != 0, reason="needs root")
def test_read_only_configuration_creates_a_cluster_only_on_request(walshift_binary, base_port):
    with create_directory("walshift-read-only-") as directory:
        machines = Machines(shutil.copy(walshift_binary, directory), directory, base_port)
        machines.run_command(1, "init", *machines.write_hosts_file([1]), check=True)
        (directory / "1/cluster1/node1").mkdir()
        for path in directory, *directory.rglob("*"):
            os.chown(path, NOBODY_ID, NOBODY_ID)
        (directory / "1/cluster1").chmod(0o500)
        command = [machines.binary, "serve", "--config", directory / "1/cluster1/node1.toml"]
        assert_refusal(run_command(*command, user=NOBODY_ID, check=False, timeout=60),
                       "not known to be new")
        for options in ["--create-cluster"], []:
            with subprocess.Popen(command + options, user=NOBODY_ID) as process:
                try:
                    machines.get_primary(1).execute(CREATE_ORDERS if options else COUNT_ORDERS)
                finally:
                    process.terminate()


def test_new_configuration_without_its_data_and_marker_starts_no_cluster(node):
    node.stop()
    node.remove_boot_state()
    shutil.rmtree(node.directory)
    node.directory.with_suffix(".initialized").unlink()
    assert_refusal(node.cluster.run_command("up", check=False), "Mount the volume")


def test_member_without_a_configuration_file_is_removed(start_cluster):
    cluster = start_cluster(3)
    standby = cluster.get_standbys()[0]
    standby.kill()
    standby.directory.with_suffix(".toml").unlink()
    cluster.nodes.remove(standby)
    assert_refusal(cluster.run_command("remove-node", "--node=node9", check=False), "not exist")
    cluster.run_command("remove-node", "--node", standby.name)
    assert cluster.get_primary().execute("SELECT name FROM walshift_members ORDER BY 1") == [
        (node.name,) for node in cluster.nodes]
