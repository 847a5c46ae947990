"""The primary demotes a voter that stays absent, so that a second fault is an ordinary one."""

import pytest

from harness.system import wait_until


def wait_for_demotion(cluster):
    """Returns when exactly one member is demoted, and every running node has that record."""
    def is_finished():
        return all(sorted(member["state"] for member in entry["members"])
                   == ["demoted"] + ["voter"] * 3
                   for entry in cluster.get_status().values() if entry["role"] != "down")

    wait_until(is_finished, "a demotion")
    cluster.get_primary().execute("INSERT INTO items DEFAULT VALUES")


def count_changes(node):
    return node.fetch_value("SELECT count(*) FROM pg_logical_slot_peek_changes('kept', NULL, NULL) "
                            "WHERE starts_with(data, 'table')")


def create_table_and_slot(node):
    node.execute("CREATE TABLE items (id serial PRIMARY KEY)")
    node.execute("SELECT pg_create_logical_replication_slot('kept', 'test_decoding')")


@pytest.mark.parametrize("zones", [(), ("a", "a", "b", "c")])
def test_reboot_of_the_primary_beside_an_absent_node_is_a_failover(start_cluster, zones):
    cluster = start_cluster(zones=zones)
    first, second, third, fourth = cluster.nodes
    create_table_and_slot(first)
    fourth.stop()
    wait_for_demotion(cluster)
    assert not fourth.get_status()["is_voter"]
    first.kill()
    first.remove_boot_state()
    cluster.get_primary().execute("INSERT INTO items DEFAULT VALUES")
    first.start()
    fourth.start()
    assert all(entry["is_voter"] for entry in cluster.get_status().values())
    cluster.switch_primary(fourth)
    assert count_changes(fourth) == 2


def test_two_survivors_resume_after_losing_contact(cluster):
    first, second, third, fourth = cluster.nodes
    create_table_and_slot(first)
    cluster.kill([third, fourth])
    wait_for_demotion(cluster)
    second.pause()
    wait_until(lambda: first.get_status()["role"] != "primary", "the primary to step down")
    second.resume()
    cluster.get_primary().execute("INSERT INTO items DEFAULT VALUES")
    second.restart()
    cluster.get_primary().execute("INSERT INTO items DEFAULT VALUES")
    assert count_changes(cluster.get_primary()) == 3
