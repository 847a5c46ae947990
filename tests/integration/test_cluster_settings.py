"""Settings that apply to all members, and the names of clusters."""

import json
import re

import psycopg
import pytest

from harness.cluster import Cluster
from harness.system import run_command, wait_until

SET_SETTING = "SELECT walshift_set_cluster_setting(%s, %s)"
LIST_SETTINGS = "TABLE walshift_cluster_settings"


def wait_for_setting(nodes, name, expected):
    for node in nodes:
        wait_until(lambda: node.fetch_value(f"SHOW {name}") == expected,
                   f"{name} = {expected} on {node.name}")


def test_setting_reaches_running_stopped_and_added_nodes(start_cluster):
    cluster = start_cluster(3, {"max_slot_wal_keep_size": "1GB"})
    stopped = cluster.get_standbys()[0]
    with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
        stopped.execute(SET_SETTING, ["max_slot_wal_keep_size", "50GB"])
    stopped.stop()
    cluster.get_primary().execute(SET_SETTING, ["MAX_SLOT_WAL_KEEP_SIZE", "50GB"])
    stopped.start()
    added = cluster.add_node()
    wait_for_setting(cluster.nodes, "max_slot_wal_keep_size", "50GB")

    cluster.switch_primary(added)
    added.execute("SELECT walshift_reset_cluster_setting('max_slot_wal_keep_size')")
    wait_for_setting(cluster.nodes, "max_slot_wal_keep_size", "1GB")
    assert stopped.execute(LIST_SETTINGS) == []


def test_setting_applies_at_startup_and_alter_system_overrides_it(node):
    node.execute("ALTER SYSTEM SET lock_timeout = '7s'")
    node.execute(SET_SETTING, ["memory_budget", "200MB"])
    node.execute(SET_SETTING, ["lock_timeout", "5s"])
    wait_for_setting([node], "lock_timeout", "5s")
    assert node.execute("SELECT name FROM pg_settings WHERE pending_restart") == [
        ("memory_budget",)]
    node.execute("SELECT pg_reload_conf()")
    assert node.fetch_value("SHOW lock_timeout") == "7s"
    node.execute("ALTER SYSTEM RESET ALL")
    node.kill()
    node.start()
    assert node.fetch_value("SHOW memory_budget") == "200MB"
    assert node.fetch_value("SHOW lock_timeout") == "5s"
    node.execute("SELECT walshift_reset_cluster_setting('lock_timeout')")
    wait_for_setting([node], "lock_timeout", "0")


@pytest.mark.parametrize("name, value, expected_state", [
    ("missing", "1", "42704"), ("max_wal_size", "large", "22023"), ("port", "1", "55P02"),
    ("require_ssl", "on", "55P02"), ("ssl_key_file", "key", "55P02"),
    ("database_name", "orders", "55P02")])
def test_invalid_setting_is_refused(connection, name, value, expected_state):
    with pytest.raises(psycopg.Error) as error:
        connection.execute(SET_SETTING, [name, value])
    assert error.value.sqlstate == expected_state
    assert connection.execute(LIST_SETTINGS).fetchall() == []


def test_change_is_transactional_and_not_decoded(node):
    node.execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
    with node.connect(autocommit=False) as connection:
        connection.execute(SET_SETTING, ["lock_timeout", "5s"])
        assert connection.execute(LIST_SETTINGS).fetchall() == [("lock_timeout", "5s")]
        assert node.execute(LIST_SETTINGS) == []
        connection.rollback()
        connection.execute(SET_SETTING, ["statement_timeout", "1h"])
    assert node.execute(LIST_SETTINGS) == [("statement_timeout", "1h")]
    assert node.execute("SELECT data FROM pg_logical_slot_get_changes("
                        "'feed', NULL, NULL, 'skip-empty-xacts', '1')") == []


def test_restored_copy_has_its_own_name_and_no_cluster_settings(node, tmp_path, base_port):
    archive, binary = str(tmp_path / "archive"), node.cluster.binary
    node.execute(SET_SETTING, ["wal_archive_directory", archive])
    wait_for_setting([node], "wal_archive_directory", archive)
    node.execute("CREATE ROLE reader LOGIN PASSWORD 'secret'")
    with node.connect(user="reader", password="secret") as reader:
        assert reader.execute(LIST_SETTINGS).fetchall() == []
    run_command(binary, "backup", "create", "--dsn", node.dsn,
                "--output-directory", tmp_path / "backup")
    run_command(binary, "backup", "restore", "--backup-directory", tmp_path / "backup",
                "--data-directory", tmp_path / "copy", "--base-port", base_port, "--nodes=1")
    with Cluster(binary, tmp_path / "copy", base_port, 1) as cluster:
        copy = cluster.get_primary()
        copy.execute(SET_SETTING, ["lock_timeout", "5s"])
        wait_for_setting([copy], "lock_timeout", "5s")
        assert copy.fetch_value("SHOW wal_archive_directory") == ""
        name = copy.fetch_value("SHOW cluster_name")
        assert name != node.fetch_value("SHOW cluster_name")
        assert f'cluster_name="{name}"' in copy.fetch_text("/metrics")
        for selector in name, "cluster1":
            cluster.run_command("reload", "--cluster", selector)
            cluster.run_command("up", "--node", f"{selector}/node1")


@pytest.mark.parametrize("options, expected_pattern", [
    (["--clusters=2"], r"cluster1=cluster1-\w{8} cluster2=cluster2-\w{8}"),
    (["--name=orders"], "orders=orders"),
    (["--name=orders", "--clusters=2"], "orders-1=orders-1 orders-2=orders-2")])
def test_names_of_new_clusters(walshift_binary, tmp_path, base_port, options, expected_pattern):
    (tmp_path / "hosts").write_text("127.0.0.1")
    cluster = Cluster(walshift_binary, tmp_path, base_port)
    arguments = "init", "--hosts", tmp_path / "hosts", "--base-port", base_port, "--nodes=1"
    for invalid_name in "a/b", "two words", "cluster2":
        assert cluster.run_command(*arguments, "--name", invalid_name, check=False).returncode == 2
    cluster.run_command(*arguments, *options)
    entries = json.loads(cluster.run_command("status", "--json").stdout)["clusters"]
    assert re.fullmatch(expected_pattern,
                        " ".join("{name}={cluster_name}".format(**entry) for entry in entries))
    cluster.run_command("down", "--node=cluster1/node1")
