"""Non-voters and election priorities."""

import shutil

import psycopg
import pytest

from harness.system import wait_until

CREATE_SLOT = "SELECT pg_create_logical_replication_slot('kept', 'test_decoding')"
COUNT_CHANGES = ("SELECT count(*) FROM pg_logical_slot_{}_changes('kept', NULL, NULL) "
                 "WHERE starts_with(data, 'table')")


def alter_node(cluster, node, *arguments, check=True):
    return cluster.run_command("alter-node", "--node", node.name, *arguments, check=check)


def test_non_voters_serve_reads_and_consumers_and_block_no_failover(start_cluster):
    cluster = start_cluster(3, zones=["a", "b", "c"])
    first = cluster.nodes[0]
    first.execute("CREATE TABLE items (id serial PRIMARY KEY)")
    first.execute(CREATE_SLOT)
    relay = cluster.add_node("--non-voting", "--zone", "far")
    leaf = cluster.add_node("--non-voting", "--upstream", relay.name)
    first.execute("INSERT INTO items DEFAULT VALUES")
    cluster.wait_for_replay()
    assert leaf.fetch_value(COUNT_CHANGES.format("get")) == 1
    status = cluster.get_status()
    assert [entry["is_voter"] for entry in status.values()] == [True] * 3 + [False] * 2
    assert status[leaf.name]["upstream"] == relay.name
    assert "survives the loss of any zone." in cluster.run_command("status").stdout
    assert "non-voter" in cluster.run_command("switchover", "--to", leaf.name, check=False).stderr
    assert "needs a zone" in alter_node(cluster, leaf, "--voting", check=False).stderr
    cluster.restart_nodes()

    cluster.kill([relay, leaf, cluster.get_primary()])
    cluster.get_primary().execute("INSERT INTO items DEFAULT VALUES")


def test_non_voter_gives_up_its_wal_and_no_slot(cluster):
    first, second, third, fourth = cluster.nodes
    alter_node(cluster, first, "--non-voting")
    first.restart({"max_slot_wal_keep_size": "1MB"})
    primary = cluster.get_primary()
    primary.execute("CREATE TABLE items (id serial PRIMARY KEY, padding text)")
    primary.execute(CREATE_SLOT)
    primary.execute("INSERT INTO items (padding) "
                    "SELECT repeat('x', 20000) FROM generate_series(1, 2000)")
    primary.execute("DELETE FROM items WHERE id > 1")
    slot_lsn = first.get_status()["oldest_lsn"]

    def has_removed_wal():
        first.execute("CHECKPOINT")
        return first.get_status()["oldest_lsn"] != slot_lsn

    wait_until(has_removed_wal, "the non-voter to remove the slot's WAL")
    for restarts in False, True:
        if restarts:
            first.restart()
        with pytest.raises(psycopg.OperationalError, match="lacks WAL"):
            first.fetch_value(COUNT_CHANGES.format("peek"))
    assert "lacks WAL" in alter_node(cluster, first, "--voting", check=False).stderr
    assert primary.fetch_value(COUNT_CHANGES.format("get")) == 2000 + 1999

    primary.execute("INSERT INTO items DEFAULT VALUES")
    cluster.wait_for_replay()
    assert first.fetch_value(COUNT_CHANGES.format("peek")) == 1
    alter_node(cluster, first, "--voting")
    assert first.get_status()["is_voter"]
    assert "reseeding" not in first.read_log()


def test_non_voter_becomes_a_cluster_by_force(cluster):
    *voters, survivor = cluster.nodes
    voters[0].execute("CREATE TABLE items AS SELECT 1 AS id")
    alter_node(cluster, survivor, "--non-voting")
    cluster.wait_for_replay()
    cluster.kill(voters)
    for node in voters:
        shutil.rmtree(node.directory)
    result = cluster.run_command("force-primary", "--to", survivor.name, check=False)
    assert "will be lost" in result.stdout and "only voter" in result.stdout
    assert result.returncode == 1
    survivor.pid = None
    cluster.run_command("force-primary", "--to", survivor.name, "--accept-data-loss")
    cluster.nodes = [survivor]
    survivor.start()
    survivor.execute("INSERT INTO items VALUES (2)")
    assert list(cluster.get_status()) == [survivor.name]
    assert cluster.add_node().fetch_value("SELECT count(*) FROM items") == 2


def test_leadership_moves_to_the_highest_priority(cluster):
    first, second, third, fourth = cluster.nodes
    assert alter_node(cluster, third, check=False).returncode == 2
    assert alter_node(cluster, third, "--priority", -1, check=False).returncode == 2
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        first.execute("SELECT walshift_alter_node('node3', priority => 1001)")
    alter_node(cluster, third, "--priority", 5)
    wait_until(lambda: third.get_status()["role"] == "primary", "a transfer to node3")
    assert third.get_status()["priority"] == 5
