"""Adding, removing and restarting the nodes of a running cluster."""

import contextlib
import os
import shutil

import psycopg
import pytest

from harness.system import wait_until

COUNT_QUERY = "SELECT count(*) FROM items"


def get_members(node):
    with node.connect() as connection:
        return dict(connection.execute("SELECT name, state FROM walshift_members").fetchall())


def insert_item(cluster):
    cluster.get_primary().execute("CREATE TABLE IF NOT EXISTS items (id serial PRIMARY KEY)")
    cluster.get_primary().execute("INSERT INTO items DEFAULT VALUES")


def test_every_node_can_be_replaced(cluster):
    insert_item(cluster)
    cluster.nodes[0].execute("SELECT pg_create_logical_replication_slot('kept', 'test_decoding')")
    for node in list(cluster.nodes):
        cluster.add_node()
        cluster.remove_node(node)
        insert_item(cluster)
    cluster.kill()
    shutil.rmtree(cluster.nodes[0].directory)
    cluster.start()
    for node in cluster.nodes:
        assert get_members(node) == {f"node{number}": "voter" for number in range(5, 9)}
        assert node.fetch_value(COUNT_QUERY) == 5
    assert cluster.get_primary().fetch_value(
        "SELECT count(*) FROM pg_logical_slot_get_changes('kept', NULL, NULL) "
        "WHERE starts_with(data, 'table')") == 4


def test_membership_outlives_its_wal_and_overrides_the_files(cluster):
    first, second, third, fourth = cluster.nodes
    original_files = {path: path.read_text() for path in cluster.directory.glob("*/*.toml")}
    fourth.stop()
    fifth = cluster.add_node()
    fourth.start()
    first.execute("CREATE TABLE items (id int PRIMARY KEY, padding text)")
    first.execute("INSERT INTO items SELECT n, repeat('x', 20000) FROM generate_series(1, 1000) n")
    first.execute("DELETE FROM items WHERE id > 1")

    def has_removed_first_segment(node):
        node.execute("CHECKPOINT")
        return node.get_status()["oldest_lsn"] != "0/1000000"

    for node in cluster.nodes:
        wait_until(lambda: has_removed_first_segment(node), f"{node.name} to remove WAL")
    cluster.kill()
    for path, text in original_files.items():
        path.write_text(text)
    # Three of five nodes are a majority, but the two original ones among them are not.
    for node in third, fourth, fifth:
        node.start()
    cluster.switch_primary(fifth)
    cluster.wait_for_recovery()
    shutil.rmtree(second.directory)
    second.start()
    assert "installed the seed" in second.read_log()
    assert len(get_members(second)) == 5
    assert second.get_status()["upstream"] == "node5"


def test_one_node_grows_to_three_and_back(start_cluster):
    cluster = start_cluster(1)
    insert_item(cluster)
    cluster.add_node()
    third = cluster.add_node("--upstream", "node2")
    assert third.fetch_value("SELECT upstream FROM walshift_members WHERE id = 3") == "node2"
    # With three voters, a cascade would make every commit depend on node2.
    wait_until(lambda: third.get_status()["upstream"] == "node1", "the direct stream")
    for node in cluster.nodes[:2]:
        cluster.remove_node(node)
        insert_item(cluster)
    third.restart()
    assert third.fetch_value(COUNT_QUERY) == 3
    assert "no standby" in cluster.run_command("remove-node", "--node=node3", check=False).stderr
    assert "without downtime" in cluster.run_command("restart", check=False).stderr


def test_removed_node_loses_its_slots_and_exits(cluster):
    primary, _, upstream, cascading = cluster.nodes
    with contextlib.closing(upstream.connect(replication="database")) as connection:
        connection.execute("CREATE_REPLICATION_SLOT transient TEMPORARY LOGICAL test_decoding")
        connection.execute("CREATE_REPLICATION_SLOT held LOGICAL test_decoding")
        connection.pgconn.exec_(b"START_REPLICATION SLOT held LOGICAL 0/0")
        upstream.pause()
        primary.execute("SELECT walshift_remove_node('node3')")
        wait_until(lambda: primary.fetch_value(
            "SELECT string_agg(slot_name || ':' || active, ',') FROM pg_replication_slots")
            == "held:false", "the revocation of the slots")
        upstream.resume()
        upstream.wait_for_exit()
    assert "removed from the cluster" in upstream.read_log()
    assert cascading.fetch_value("SELECT count(upstream) FROM walshift_members") == 0
    cluster.remove_node(upstream)
    assert list(cluster.get_status()) == ["node1", "node2", "node4"]


def test_node_on_another_host_counts_only_after_it_has_started(cluster):
    fifth = cluster.add_node("--host", "127.0.0.2")
    assert get_members(cluster.get_primary())["node5"] == "learner"
    result = cluster.run_command("add-node", "--host", "127.0.0.3", check=False)
    assert "still being added" in result.stderr
    cluster.kill(cluster.get_standbys()[:2])
    insert_item(cluster)
    fifth.start()
    wait_until(lambda: get_members(fifth)["node5"] == "voter", "the promotion")
    assert fifth.fetch_value(COUNT_QUERY) == 1


@pytest.mark.parametrize("call, sqlstate", [
    ("walshift_add_node(4, 'node5', '127.0.0.1:{port}')", "22023"),
    ("walshift_add_node(5, 'node1', '127.0.0.1:{port}')", "42710"),
    ("walshift_add_node(5, '../node5', '127.0.0.1:{port}')", "42602"),
    ("walshift_add_node(5, 'node5', '127.0.0.1:{port}', 'missing')", "42704"),
    ("walshift_add_node(5, 'node5', 'no port')", "22023"),
    ("walshift_remove_node('missing')", "42704"),
    ("walshift_remove_node('{name}')", "55006")])
def test_invalid_change_is_refused(shared_cluster, call, sqlstate):
    primary = shared_cluster.get_primary()
    with pytest.raises(psycopg.Error) as error:
        primary.execute("SELECT " + call.format(port=primary.port, name=primary.name))
    assert error.value.sqlstate == sqlstate
    assert len(get_members(primary)) == 4


def test_change_needs_a_superuser_on_the_primary(shared_cluster):
    standby = shared_cluster.get_standbys()[0]
    statement = f"SELECT walshift_remove_node('{standby.name}')"
    with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
        standby.execute(statement)
    with shared_cluster.get_primary().connect() as connection:
        connection.execute("CREATE ROLE operator REPLICATION")
        connection.execute("SET ROLE operator")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(statement)


def test_restart_moves_every_node_to_the_new_binary(cluster, tmp_path):
    insert_item(cluster)
    cluster.binary = shutil.copy(cluster.binary, tmp_path / "walshift")
    cluster.restart_nodes()
    for node in cluster.nodes:
        assert os.readlink(f"/proc/{node.pid}/exe") == str(cluster.binary)
        assert node.fetch_value(COUNT_QUERY) == 1
