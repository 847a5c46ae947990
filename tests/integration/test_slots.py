"""The SQL interface of slots, their durability and their limits."""

import pytest

from harness.server import format_lsn, parse_lsn
from harness.system import wait_until
from tests.integration.slot_support import (CREATE_SLOT, CREATE_TABLE, DROP_SLOT, PEEK_CHANGES,
                                            both_scopes, capture_sql_state,
                                            check_lean_mode_and_wal_removal, connect_with_scope,
                                            create_slot, get_slot_column, hold_injection_point,
                                            insert_items, list_slots, parse_item_ids, peek_item_ids)


def test_cluster_slot_is_usable_on_every_node(cluster):
    primary = cluster.get_primary()
    primary.execute(CREATE_TABLE)
    create_slot(cluster.get_cascading_standby(), "orders")
    for index, node in enumerate(cluster.nodes):
        insert_items(primary, index)
        assert peek_item_ids(node, "orders") == [index]
        node.execute("SELECT * FROM pg_logical_slot_get_changes('orders', NULL, NULL)")
        assert node.get_wal_level() == "logical"
        assert get_slot_column(node, "orders", "synced") == (node is not primary)


def test_checkpoint_after_the_last_drop_shows_lean_mode(cluster):
    for node in cluster.nodes * 3:
        with node.connect() as connection:
            connection.execute(CREATE_SLOT, ["orders"])
            connection.execute(DROP_SLOT, ["orders"])
            connection.execute("CHECKPOINT")
            assert connection.execute("SHOW effective_wal_level").fetchone() == ("replica",)
    check_lean_mode_and_wal_removal(cluster)


def test_limits_advance_and_copy_keep_transactions_whole(node):
    node.execute(CREATE_TABLE)
    create_slot(node, "orders")
    insert_items(node, 1, 2, 3, 4)
    assert len(node.execute("SELECT * FROM pg_logical_slot_get_changes('orders', NULL, 1)")) == 3
    node.execute("SELECT pg_copy_logical_replication_slot('orders', 'duplicate')")
    lsns = node.execute("SELECT lsn FROM pg_logical_slot_peek_changes('orders', NULL, NULL)")
    inside_third = format_lsn(parse_lsn(lsns[2][0]) + 1)
    assert node.execute("SELECT * FROM pg_replication_slot_advance('orders', %s)",
                        [inside_third]) == [("orders", inside_third)]
    assert peek_item_ids(node, "orders") == [3, 4]
    node.execute("SELECT * FROM pg_logical_slot_get_changes('orders', %s, NULL)", lsns[5])
    assert peek_item_ids(node, "orders") == [4]
    node.execute(DROP_SLOT, ["orders"])
    assert peek_item_ids(node, "duplicate") == [2, 3, 4]


def test_bad_requests_have_no_effect(node):
    node.execute(CREATE_TABLE)
    node.execute("SELECT pg_create_logical_replication_slot('orders', 'pgoutput')")
    expected_states = {
        "pg_create_logical_replication_slot('orders', 'pgoutput')": "42710",
        "pg_create_logical_replication_slot('Orders', 'pgoutput')": "42602",
        "pg_create_logical_replication_slot('other', 'missing')": "58P01",
        "pg_create_logical_replication_slot('other', 'pgoutput', twophase => true)": "0A000",
        "pg_create_logical_replication_slot('other', 'pgoutput', true, false, true)": "0A000",
        "pg_create_physical_replication_slot('other')": "0A000",
        "pg_drop_replication_slot('missing')": "42704",
        "pg_copy_logical_replication_slot('orders', 'orders')": "22023",
        "pg_logical_slot_get_changes(NULL, NULL, NULL)": "22004",
        "pg_logical_slot_get_binary_changes('orders', NULL, NULL)": "22023",
        "pg_replication_slot_advance('orders', '0/1')": "55000",
        "pg_sync_replication_slots()": "55000",
    }
    assert {call: capture_sql_state(node, f"SELECT * FROM {call}")
            for call in expected_states} == expected_states
    with node.connect(autocommit=False) as connection:
        connection.execute("INSERT INTO items VALUES (1)")
        assert capture_sql_state(connection, CREATE_SLOT, ["other"]) == "25001"
    assert node.execute("SELECT slot_name, active FROM pg_replication_slots") == [("orders", False)]


@both_scopes
def test_temporary_slot_ends_with_its_session(cluster, scope):
    node = cluster.get_primary()
    with connect_with_scope(node, scope) as connection:
        connection.execute("SELECT pg_create_logical_replication_slot('t', 'test_decoding', true)")
        connection.execute(PEEK_CHANGES, ["t"])
        assert capture_sql_state(node, DROP_SLOT, ["t"]) == "55006"
    check_lean_mode_and_wal_removal(cluster)
    assert not list_slots(node)


def test_temporary_slot_ends_with_its_node(cluster):
    standby = cluster.get_cascading_standby()
    with standby.connect() as connection:
        connection.execute("SELECT pg_create_logical_replication_slot('t', 'test_decoding', true)")
        cluster.wait_for_wal_level("logical")
        standby.kill()
    cluster.wait_for_wal_level("replica")


def test_slots_and_positions_survive_a_crash_of_all_nodes(cluster):
    primary, standby = cluster.get_primary(), cluster.get_cascading_standby()
    primary.execute(CREATE_TABLE)
    for scope in ("cluster", "local"):
        create_slot(standby, scope, scope)
    insert_items(primary, 1, 2)
    standby.execute("CHECKPOINT")
    for scope in ("cluster", "local"):
        standby.execute("SELECT * FROM pg_logical_slot_get_changes(%s, NULL, 1)", [scope])
        assert not get_slot_column(standby, scope, "active")  # The advance follows the response.
    cluster.kill()
    cluster.start()
    insert_items(cluster.get_primary(), 3)
    for node in cluster.nodes:
        assert peek_item_ids(node, "cluster") == [2, 3]
    assert peek_item_ids(standby, "local") == [2, 3]


def test_local_slot_needs_rich_mode_and_an_unambiguous_name(cluster):
    primary, standby = cluster.get_primary(), cluster.get_cascading_standby()
    with connect_with_scope(standby, "local") as connection:
        assert capture_sql_state(connection, CREATE_SLOT, ["orders"]) == "55000"
    create_slot(primary, "orders", "local")
    create_slot(standby, "orders")
    wait_until(lambda: capture_sql_state(primary, PEEK_CHANGES, ["orders"]) == "55000")
    assert capture_sql_state(primary, DROP_SLOT, ["orders"]) == "55000"
    primary.execute(CREATE_TABLE)
    insert_items(primary, 1)
    for scope in "local", "cluster":
        with connect_with_scope(primary, scope) as connection:
            rows = connection.execute(PEEK_CHANGES.replace("peek", "get"), ["orders"])
            assert parse_item_ids(rows) == [1]
    with connect_with_scope(primary, "local") as connection:
        connection.execute(DROP_SLOT, ["orders"])
    assert get_slot_column(primary, "orders", "failover")


def test_request_does_not_mix_up_two_slots_of_one_name(cluster):
    primary = cluster.get_primary()
    primary.execute(CREATE_TABLE)
    create_slot(primary, "orders", "local")
    create_slot(cluster.get_standbys()[0], "orders")
    insert_items(primary, 1)
    insert_items(primary, 2)
    with connect_with_scope(primary, "local") as connection:
        sql_state = capture_sql_state(
            connection, "SELECT pg_logical_slot_get_changes('orders', NULL, 1);"
            "SET LOCAL logical_slot_scope = 'cluster';"
            "SELECT pg_replication_slot_advance('orders', pg_current_wal_lsn())")
        assert parse_item_ids(connection.execute(PEEK_CHANGES, ["orders"])) == [1, 2]
    assert sql_state == "55006"


@both_scopes
@pytest.mark.parametrize("settings, reason", [
    ({"max_slot_wal_keep_size": "1MB"}, "wal_removed"),
    ({"idle_replication_slot_timeout": "1s"}, "idle_timeout"),
])
def test_invalidated_slot_holds_neither_wal_nor_rich_mode(start_cluster, scope, settings, reason):
    cluster = start_cluster(settings=settings)
    primary = cluster.get_primary()
    primary.execute("CREATE TABLE documents (body text)")
    create_slot(primary, "orders", scope)
    primary.execute("INSERT INTO documents VALUES (repeat('x', 2000000))")
    cluster.wait_for_replay()
    cluster.wait_for_wal_level("replica")
    assert primary.execute("SELECT wal_status, invalidation_reason, restart_lsn"
                           " FROM pg_replication_slots") == [("lost", reason, None)]
    assert capture_sql_state(primary, PEEK_CHANGES, ["orders"]) == "55000"
    check_lean_mode_and_wal_removal(cluster)


def test_filling_disk_invalidates_only_the_slot_that_retains_old_wal(node):
    node.execute("CREATE TABLE documents (body text)")
    create_slot(node, "abandoned")
    node.execute("INSERT INTO documents VALUES (repeat('x', 34000000))")
    create_slot(node, "current")
    with hold_injection_point(node, "disk_full"):
        wait_until(lambda: get_slot_column(node, "abandoned", "wal_status") == "lost")
    assert get_slot_column(node, "current", "wal_status") == "reserved"


def test_primary_shows_a_drop_that_a_standby_has_acknowledged(cluster):
    primary, standby = cluster.get_primary(), cluster.get_cascading_standby()
    create_slot(primary, "orders")
    with hold_injection_point(primary, "replay_before_slot"):
        standby.execute(DROP_SLOT, ["orders"])
        with primary.connect(options="-c statement_timeout=100") as connection:
            assert capture_sql_state(connection, "TABLE pg_replication_slots") == "57014"
    assert not list_slots(primary)


@both_scopes
def test_statistics_restart_with_a_reused_name(node, scope):
    node.execute(CREATE_TABLE)
    for item_id in range(2):
        create_slot(node, "orders", scope)
        insert_items(node, item_id)
        peek_item_ids(node, "orders")
        assert node.execute("SELECT total_txns, total_bytes > 0"
                            " FROM pg_stat_replication_slots") == [(1, True)]
        node.execute(DROP_SLOT, ["orders"])


def test_thousand_slots_exist_at_once(node):
    node.execute("SELECT pg_create_logical_replication_slot('slot_' || number, 'pgoutput')"
                 " FROM generate_series(1, 1000) AS number")
    assert len(list_slots(node)) == 1000


def test_large_backlog_is_retained_and_consumed_once(node):
    node.execute("CREATE TABLE documents (body text)")
    create_slot(node, "orders")
    for _ in range(6):
        node.execute("INSERT INTO documents VALUES (repeat('x', 8000000))")
    node.execute("CHECKPOINT")
    node.restart()
    query = "SELECT count(*) FROM pg_logical_slot_get_changes('orders', NULL, NULL)"
    assert [node.fetch_value(query), node.fetch_value(query)] == [18, 0]
