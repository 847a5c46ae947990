"""Availability zones: their commands, their status, and the quorums that follow from them."""

import collections
import concurrent.futures
import json
import shutil
import threading
import tomllib

import psycopg
import pytest

from harness.system import run_command, wait_until
from tests.integration.slot_support import create_slot
from tests.known_issues.support import launch_node

ZONES = ["a", "a", "b", "c"]


def get_summary(cluster):
    return json.loads(cluster.run_command("status", "--json").stdout)["clusters"][0]


def get_zones(cluster):
    return [node["zone"] for node in get_summary(cluster)["nodes"]]


def wait_for_zone_tolerance(cluster):
    wait_until(lambda: get_summary(cluster)["survives_zone_loss"], "survives_zone_loss")


def destroy_nodes(cluster, nodes):
    cluster.kill(nodes)
    for node in nodes:
        node.remove_boot_state()
        shutil.rmtree(node.directory)


def test_status_names_the_failures_that_would_stop_writes(start_cluster):
    cluster = start_cluster(zones=ZONES)
    first, second, third, fourth = cluster.nodes
    wait_for_zone_tolerance(cluster)
    summary = get_summary(cluster)
    assert [(node["zone"], node["is_voter"]) for node in summary["nodes"]] == [
        (zone, True) for zone in ZONES]
    assert summary["critical_nodes"] == summary["critical_zones"] == []
    assert "survives the loss of any zone" in cluster.run_command("status").stdout
    assert "--zones does not apply" in cluster.run_command("up", "--zones", "a,b,c,d").stderr

    cluster.switch_primary(third)
    wait_until(lambda: [node.get_status()["upstream"] for node in cluster.nodes]
               == [third.name, first.name, None, third.name], "node2 to cascade within its zone")
    fourth.stop()
    summary = get_summary(cluster)
    assert (summary["survives_zone_loss"], summary["critical_nodes"], summary["critical_zones"]
            ) == (False, [third.name], ["a", "b"])
    assert ("writes would stop without node3, or zone a, or zone b"
            in cluster.run_command("status").stdout)
    wait_until(lambda: any(line.startswith("walshift_survives_zone_loss") and line.endswith(" 0")
                           for line in third.fetch_text("/metrics").splitlines()), "the metric")


def test_up_names_a_defective_layout_and_reads_decimal_numbers(walshift_binary, tmp_path,
                                                               base_port):
    def run_cluster_command(*arguments):
        return run_command(walshift_binary, "cluster", *arguments, "--data-directory", tmp_path)

    try:
        assert "cannot survive the loss of a zone" in run_cluster_command(
            "up", "--nodes=2", "--zones=a,b", f"--base-port=0{base_port}").stdout
        assert f":{base_port} " in run_cluster_command("status").stdout
    finally:
        run_cluster_command("down")


def test_one_zone_acknowledges_no_commit_and_status_says_why(start_cluster):
    cluster = start_cluster(zones=ZONES)
    first, second, third, fourth = cluster.nodes
    first.execute("CREATE TABLE items (id int PRIMARY KEY)")
    with first.connect() as connection:
        cluster.kill([third, fourth])
        with pytest.raises(psycopg.Error):
            connection.execute("INSERT INTO items VALUES (1)")
    wait_until(lambda: "one_zone" in [problem["code"]
                                      for problem in get_summary(cluster)["problems"]], "one_zone")
    third.start()
    cluster.get_primary().execute("INSERT INTO items VALUES (2)")


def test_confirmed_loss_of_one_of_two_zones_keeps_commits_and_slots(start_cluster):
    cluster = start_cluster(zones=["a", "a", "b", "b"])
    lost_nodes, survivors = cluster.nodes[:2], cluster.nodes[2:]
    primary = cluster.get_primary()
    primary.execute("CREATE TABLE items (id int PRIMARY KEY)")
    create_slot(primary, "orders")
    primary.execute("INSERT INTO items VALUES (1)")

    def force_primary(node):
        return cluster.run_command("force-primary", "--to", node.name, "--confirm-zone-down",
                                   check=False)

    assert f"{primary.name} is the primary" in force_primary(survivors[0]).stderr
    destroy_nodes(cluster, lost_nodes)
    survivors[1].stop()
    assert "absent voters may have commits" in force_primary(survivors[0]).stderr
    survivors[1].start()
    wait_until(lambda: survivors[1].get_status()["members"], "the restarted survivor")
    assert any(force_primary(node).returncode == 0 for node in survivors)

    primary = cluster.get_primary()
    primary.execute("INSERT INTO items VALUES (2)")
    assert primary.execute(
        "SELECT data FROM pg_logical_slot_peek_changes('orders', NULL, NULL)"
        " WHERE data LIKE 'table%'") == [
            (f"table public.items: INSERT: id[integer]:{row_id}",) for row_id in (1, 2)]
    for node in lost_nodes:
        node.start()
    wait_until(lambda: primary.execute("SELECT DISTINCT state FROM walshift_members")
               == [("voter",)], "the restoration of the lost zone")


def confirm_zone_down(node, *arguments):
    return node.cluster.run_command("force-primary", "--to", node.name, "--confirm-zone-down",
                                    *arguments, check=False)


def test_zone_that_was_down_is_not_confirmed_after_the_other_has_continued(start_cluster):
    cluster = start_cluster(2, zones=["a", "b"])
    primary, [standby] = cluster.get_primary(), cluster.get_standbys()
    standby.kill()
    wait_until(lambda: confirm_zone_down(primary).returncode == 0, "the survivor's election")
    primary.execute("CREATE TABLE items (id int PRIMARY KEY)")
    primary.kill()
    launch_node(standby)
    wait_until(lambda: standby.get_status().get("members"), "the restarted standby")
    assert "may have continued alone" in confirm_zone_down(standby).stderr
    primary.start()
    assert cluster.get_primary().execute("TABLE items") == []


def test_restarted_zone_continues_after_a_second_confirmation(start_cluster):
    cluster = start_cluster(2, zones=["a", "b"])
    survivor = cluster.get_primary()
    survivor.execute("CREATE TABLE items (id int PRIMARY KEY)")
    cluster.kill()
    launch_node(survivor)
    wait_until(lambda: survivor.get_status().get("members"), "the restarted survivor")
    assert confirm_zone_down(survivor, "--confirm-no-earlier-force").returncode == 0
    survivor.execute("INSERT INTO items VALUES (1)")


def test_running_cluster_gets_zones_under_load_and_then_survives_one(cluster):
    first, second, third, fourth = cluster.nodes
    first.execute("CREATE TABLE items (id serial PRIMARY KEY)")
    first.execute("SELECT pg_create_logical_replication_slot('kept', 'test_decoding')")
    is_finished = threading.Event()

    def insert_rows():
        row_count = 0
        with first.connect() as connection:
            while not is_finished.is_set():
                row_count += connection.execute("INSERT INTO items DEFAULT VALUES").rowcount
        return row_count

    term = first.get_status()["term"]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        writer = executor.submit(insert_rows)
        try:
            for node, zone in zip(cluster.nodes, ZONES):
                assert "not every node has a zone" in cluster.run_command("status").stdout
                assert not get_summary(cluster)["survives_zone_loss"]
                cluster.run_command("alter-node", "--node", node.name, "--zone", zone.upper())
        finally:
            is_finished.set()
    assert first.get_status()["term"] == term
    wait_for_zone_tolerance(cluster)
    wait_until(lambda: fourth.get_status()["upstream"] == first.name, "a direct stream to node4")

    destroy_nodes(cluster, [first, second])
    primary = cluster.get_primary()
    primary.execute("INSERT INTO items DEFAULT VALUES")
    assert primary.fetch_value(
        "SELECT count(*) FROM pg_logical_slot_peek_changes('kept', NULL, NULL) "
        "WHERE starts_with(data, 'table')") == writer.result() + 1
    cluster.start()
    assert first.fetch_value("SELECT count(*) FROM items") == writer.result() + 1
    cluster.stop()
    assert get_zones(cluster) == ZONES


def test_membership_commands_keep_two_zones(start_cluster):
    cluster = start_cluster(zones=ZONES)
    first, second, third, fourth = cluster.nodes
    assert "needs a zone" in cluster.run_command("add-node", check=False).stderr
    assert "must have 1 to 63" in cluster.run_command(
        "alter-node", "--node", first.name, "--zone", "", check=False).stderr
    first.execute("CREATE ROLE visitor")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        first.execute("SET ROLE visitor; SELECT walshift_alter_node('node3', 'a')")
    fourth.stop()
    for arguments in ["remove-node"], ["alter-node", "--zone", "a"]:
        assert "two zones" in cluster.run_command(*arguments, "--node", third.name,
                                                  check=False).stderr
    fourth.start()
    cluster.add_node("--zone", "b")
    cluster.remove_node(third)
    cluster.restart_nodes()
    assert get_zones(cluster) == ["a", "a", "c", "b"]
    wait_for_zone_tolerance(cluster)


def test_restart_refuses_the_only_node_of_the_second_zone(start_cluster):
    cluster = start_cluster(zones=["a", "a", "a", "b"])
    assert "too few other nodes or zones" in cluster.run_command(
        "restart", "--node", "node4", check=False).stderr


def test_evacuation_moves_every_primary_out_of_a_zone(start_cluster):
    cluster = start_cluster(zones=ZONES)

    def evacuate_zone(zone):
        return cluster.run_command("switchover", "--evacuate-zone", zone, check=False)

    cluster.run_command("up", "--base-port", cluster.base_port, "--clusters", 3, "--zones", "a,b,c")
    try:
        cluster.run_command("switchover", "--to", "cluster3/node3")
        assert "no node is in zone" in evacuate_zone("d").stderr
        result = evacuate_zone("A")
        assert result.returncode == 0 and "[3/3]" in result.stdout
        status = json.loads(cluster.run_command("status", "--json").stdout)
        assert [node["zone"] for entry in status["clusters"] for node in entry["nodes"]
                if node["role"] == "primary"] == ["b", "b", "c"]
        for name in "cluster2/node1", "cluster2/node3":
            cluster.run_command("down", "--node", name)
        result = evacuate_zone("b")
        assert "cluster2: failed" in result.stdout and "1 of 3 cluster(s)" in result.stderr
    finally:
        cluster.stop()


def initialize_fleet(binary, directory, lines, *arguments):
    (directory / "hosts").write_text("\r\n".join(lines))
    return run_command(binary, "cluster", "init", "--data-directory", directory / "fleet",
                       "--hosts", directory / "hosts", *arguments, check=False)


def test_init_spreads_clusters_over_zones_and_hosts(walshift_binary, tmp_path):
    lines = [f"'{zone}{number}.example'\t Zone = {zone.upper()}  # A comment."
             for zone in "abc" for number in range(4)]
    result = initialize_fleet(walshift_binary, tmp_path, lines, "--clusters", 12)
    assert result.returncode == 0 and "cannot survive" not in result.stdout
    node_counts, primary_counts = collections.Counter(), collections.Counter()
    for path in tmp_path.glob("fleet/*/node1.toml"):
        members = {member["name"]: member for member in tomllib.loads(path.read_text())["members"]}
        hosts = [member["peer_address"].partition(":")[0] for member in members.values()]
        assert [member["zone"] for member in members.values()] == [host[0] for host in hosts]
        assert len(set(hosts)) == 4 and len({host[0] for host in hosts}) == 3
        [cascading] = [member for member in members.values() if "upstream" in member]
        assert members[cascading["upstream"]]["zone"] == cascading["zone"]
        node_counts.update(hosts)
        primary_counts[hosts[0]] += 1
    assert len(node_counts) == 12 and max(node_counts.values()) <= 5
    assert set(primary_counts.values()) == {1}


@pytest.mark.parametrize("zones, exit_code, message", [
    ("aabb", 0, "cannot survive the loss of a zone: writes can stop without zone a or b"),
    ("aaaa", 0, "cannot survive the loss of a zone: all nodes are in zone a"),
    ("----", 0, "cannot survive the loss of a zone: the hosts have no zone=NAME"),
    ("ab-c", 1, 'line 3: only one of the hosts "host0" and "host2" has a zone'),
    ("ab?c", 1, 'line 3: zone "?" must have')])
def test_init_names_a_layout_that_cannot_survive_a_zone(walshift_binary, tmp_path, zones, exit_code,
                                                        message):
    result = initialize_fleet(walshift_binary, tmp_path, [
        f"host{index}" + ("" if zone == "-" else f" zone={zone}")
        for index, zone in enumerate(zones)])
    assert result.returncode == exit_code and message in result.stdout + result.stderr


@pytest.mark.parametrize("arguments", [["--zones", "a,b,c", "--nodes", 4], ["--zones", "a,,b,c"],
                                       ["--zones", "a,b,c,d,e,f,g"]])
def test_up_refuses_an_invalid_list_of_zones(walshift_binary, tmp_path, arguments):
    result = run_command(walshift_binary, "cluster", "up", "--data-directory", tmp_path,
                         *arguments, check=False)
    assert result.returncode != 0 and "zone" in result.stderr
    assert not (tmp_path / "cluster1").exists()
