"""The age of each slot's oldest unconfirmed commit, in SQL, metrics and `cluster slots`."""

import json
import time

import pytest

from harness.system import CommandError, wait_until
from tests.operations.test_monitoring import CREATE_SLOT, read_metric

WRITE_COMMIT = "SELECT pg_logical_emit_message(true, '', '')"


def read_lag(node, slot_name):
    return node.fetch_value("SELECT lag_seconds FROM walshift_slots WHERE slot_name = %s",
                            [slot_name])


def commit_message(node):
    """Returns the times before and after the commit."""
    start_time = time.time()
    node.execute(WRITE_COMMIT)
    return start_time, time.time()


def assert_is_age(measure_lag, commit_times):
    start_time = time.time()
    lag = measure_lag()
    assert start_time - commit_times[1] <= lag <= time.time() - commit_times[0]


def advance_slot(node, slot_name, lsn):
    node.execute("SELECT pg_replication_slot_advance(%s, %s)", [slot_name, lsn])


def list_slots(cluster):
    return json.loads(cluster.run_command("slots", "--json").stdout)["slots"]


def test_lag_is_the_age_of_the_oldest_unconfirmed_commit(cluster):
    primary, standby = cluster.get_primary(), cluster.get_cascading_standby()
    primary.execute(CREATE_SLOT, ["audit"])
    assert read_lag(primary, "audit") == 0
    first_times = commit_message(primary)
    first_lsn = primary.fetch_value("SELECT pg_current_wal_lsn()")
    standby.restart()  # It then has only the WAL's times, and separates the two commits.
    second_times = commit_message(primary)
    cluster.wait_for_replay()
    for node in cluster.nodes:
        assert_is_age(lambda: read_lag(node, "audit"), first_times)
    advance_slot(primary, "audit", first_lsn)
    cluster.wait_for_replay()
    primary.kill()
    primary = cluster.get_primary()
    assert_is_age(lambda: read_lag(standby, "audit"), second_times)
    assert_is_age(lambda: read_metric(standby, "walshift_slot_lag_seconds")[0], second_times)
    assert_is_age(lambda: list_slots(cluster)[0]["lag_seconds"], second_times)
    advance_slot(primary, "audit", primary.fetch_value("SELECT pg_current_wal_lsn()"))
    assert read_lag(primary, "audit") == 0


def test_open_large_transaction_is_no_lag_until_it_commits(node):
    node.execute("CREATE TABLE parcels (label text)")
    node.execute(CREATE_SLOT, ["before"])
    node.execute(CREATE_SLOT, ["inside"])
    with node.connect() as connection:
        connection.execute("BEGIN")
        connection.execute("INSERT INTO parcels SELECT repeat('x', 1000) "
                           "FROM generate_series(1, 80000)")
        assert wait_until(lambda: read_lag(node, "before") == 0, "the end of the search")
        start_time = time.time()
        connection.execute("COMMIT")
        commit_times = start_time, time.time()
    advance_slot(node, "inside", node.fetch_value("SELECT pg_current_wal_lsn() - 1000000"))
    for name in ("before", "inside"):
        wait_until(lambda: read_lag(node, name), "the end of the search")
        assert_is_age(lambda: read_lag(node, name), commit_times)


def test_command_lists_the_worst_slot_first(start_cluster):
    cluster = start_cluster(3)
    primary, standby = cluster.get_primary(), cluster.get_standbys()[0]
    assert list_slots(cluster) == []
    primary.execute(CREATE_SLOT, ["oldest"])
    with standby.connect() as connection:
        commit_message(primary)
        cluster.wait_for_replay()
        connection.execute("SET logical_slot_scope = local")
        connection.execute(CREATE_SLOT, ["local"])
    wait_until(lambda: read_lag(primary, "oldest") > 2, "a lag above the command's timeout")
    commit_message(primary)
    primary.execute(CREATE_SLOT, ["current"])
    cluster.wait_for_replay()
    slots = list_slots(cluster)
    assert [(slot["name"], slot["node"]) for slot in slots] == [
        ("oldest", None), ("local", standby.name), ("current", None)]
    assert slots[0]["lag_bytes"] > 0 == slots[2]["lag_bytes"] == slots[2]["lag_seconds"]
    assert cluster.run_command("slots").stdout.splitlines()[3].split() == [
        "cluster1", "-", "0.0", "0", "inactive", "current"]

    cluster.kill()
    with pytest.raises(CommandError, match="no node reported the slots of cluster1"):
        list_slots(cluster)
