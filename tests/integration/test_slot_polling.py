"""pg_logical_slot_get_changes delivers at least once, and repeats nothing without a fault."""

import asyncio
import os
import select
import socket
from concurrent.futures import ThreadPoolExecutor

import asyncpg
import psycopg
import pytest

from harness.system import wait_until
from tests.integration.slot_support import (CREATE_TABLE, DROP_SLOT, SUCCESS, both_scopes,
                                            capture_sql_state, collect_notices, create_slot,
                                            get_slot_column, hold_injection_point, insert_items,
                                            parse_item_ids, peek_item_ids)

CHANGES = "pg_logical_slot_get_changes('orders', NULL, NULL)"
GET_CHANGES = f"SELECT data FROM {CHANGES}"
STORE_CHANGES = f"INSERT INTO copies {GET_CHANGES}"
DECLARE = f"DECLARE changes CURSOR FOR {GET_CHANGES}"
FAIL = "SELECT 1 / 0"


def create_backlog(node, scope="cluster"):
    node.execute(CREATE_TABLE)
    create_slot(node, "orders", scope)
    insert_items(node, 1, 2)


def peek_after_release(node):
    wait_until(lambda: not get_slot_column(node, "orders", "active"), "the slot's release")
    return peek_item_ids(node, "orders")


@pytest.mark.parametrize("fault", ["switchover", "kill"])
def test_fault_before_the_response_consumes_nothing(cluster, fault):
    primary, standby = cluster.get_primary(), cluster.get_standbys()[0]
    create_backlog(primary)
    with ThreadPoolExecutor() as executor, primary.connect() as lock_holder:
        lock_holder.execute("SELECT pg_advisory_lock(1)")
        call = executor.submit(primary.execute,
                               f"{GET_CHANGES}; SELECT pg_advisory_lock(1), pg_sleep(60)")
        wait_until(lambda: primary.execute(
            "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'"), "the lock wait")
        if fault == "kill":
            primary.kill()
        else:
            cluster.switch_primary(standby)
        assert isinstance(call.exception(), psycopg.OperationalError)
    assert peek_after_release(cluster.get_primary()) == [1, 2]


@both_scopes
@pytest.mark.parametrize("is_closed", [False, True])
def test_response_in_the_send_buffer_is_not_consumed(node, scope, is_closed):
    create_backlog(node, scope)
    node.execute("SELECT pg_logical_emit_message(true, 'large', repeat('x', 300000))")
    with node.connect(options=f"-c wal_sender_timeout={0 if is_closed else 1000}") as connection:
        with socket.socket(fileno=os.dup(connection.fileno())) as client:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.pgconn.send_query(GET_CHANGES.encode())
        select.select([connection], [], [])
        if is_closed:
            connection.close()
        assert peek_after_release(node) == [1, 2]
        connection.close()


@pytest.mark.parametrize("statement", [f"{GET_CHANGES}; SELECT 1 / 0",
                                       f"SELECT 1 / (length(data) * 0) FROM {CHANGES}"])
def test_response_with_an_error_consumes_nothing(node, statement):
    create_backlog(node)
    with node.connect() as connection:
        assert capture_sql_state(connection, statement) == "22012"
        assert peek_item_ids(node, "orders") == [1, 2]


@pytest.mark.parametrize("first_statement, last_statement", [
    (f"DECLARE changes CURSOR FOR {GET_CHANGES} ORDER BY lsn; FETCH 1 changes",
     "FETCH ALL changes"),
    (f"INSERT INTO copies {GET_CHANGES}", "COMMIT"),
])
def test_rows_in_a_cursor_or_an_open_write_are_not_consumed(node, first_statement, last_statement):
    node.execute("CREATE TABLE copies (data text)")
    create_backlog(node)
    connection = node.connect(autocommit=False)
    connection.execute(first_statement)
    connection.close()
    assert peek_after_release(node) == [1, 2]
    with node.connect(autocommit=False) as connection:
        connection.execute(first_statement)
        connection.execute(last_statement)
        assert peek_item_ids(node, "orders") == []


@pytest.mark.parametrize("statements, expected_ids", [
    ([STORE_CHANGES, "ROLLBACK"], [1, 2]),
    ([f"{STORE_CHANGES}; ROLLBACK"], [1, 2]),
    ([STORE_CHANGES, FAIL], [1, 2]),
    ([STORE_CHANGES, "SAVEPOINT s", FAIL, "ROLLBACK TO s", "COMMIT"], []),
    ([STORE_CHANGES.replace("NULL)", "1)"), "SAVEPOINT s", STORE_CHANGES, "ROLLBACK TO s",
      "COMMIT"], [2]),
    ([STORE_CHANGES.replace("NULL)", "1)"), GET_CHANGES, "ROLLBACK"], [1, 2]),
    ([f"{STORE_CHANGES}; COMMIT AND CHAIN", "INSERT INTO copies VALUES ('')", "ROLLBACK"], []),
    (["INSERT INTO copies VALUES ('')", f"{GET_CHANGES}; ROLLBACK"], []),
    ([DECLARE, "FETCH 1 changes", "ROLLBACK"], [1, 2]),
    ([f"{DECLARE} ORDER BY lsn", "FETCH 5 changes", "CLOSE changes"], [1, 2]),
    ([DECLARE, "FETCH 5 changes", "COMMIT"], [1, 2]),
    ([DECLARE, "FETCH 5 changes", "FETCH 1 changes"], []),
    ([DECLARE, "FETCH 1 changes", f"FETCH ALL changes; {FAIL}"], [1, 2]),
])
def test_only_fetched_or_committed_rows_are_consumed(shared_node, statements, expected_ids):
    shared_node.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
    shared_node.execute("DROP TABLE IF EXISTS items, copies; CREATE TABLE copies (data text)")
    create_backlog(shared_node)
    with shared_node.connect() as connection:
        for statement in ["BEGIN", *statements]:
            assert capture_sql_state(connection, statement) == (
                "22012" if FAIL in statement else SUCCESS)
        assert peek_item_ids(shared_node, "orders") == expected_ids


@pytest.mark.parametrize("statement", ["MOVE 1 changes", "MOVE ALL changes"])
def test_move_discards_no_change(shared_node, statement):
    shared_node.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
    shared_node.execute("DROP TABLE IF EXISTS items")
    create_backlog(shared_node)
    with shared_node.connect() as connection:
        connection.execute(f"BEGIN; {DECLARE}; FETCH 1 changes")
        assert capture_sql_state(connection, statement) == "0A000"
        connection.execute("COMMIT")
        connection.execute(f"BEGIN; {DECLARE.replace('get', 'peek')}; {statement}; COMMIT")
    assert peek_item_ids(shared_node, "orders") == [1, 2]


def test_cursor_returns_each_row_once(node):
    create_backlog(node)
    node.execute("SELECT pg_logical_emit_message(true, 'large', repeat('x', 3000000))")
    expected = node.execute(GET_CHANGES.replace("get", "peek"))
    with node.connect(autocommit=False) as connection, connection.cursor("changes") as cursor:
        cursor.itersize = 1
        assert list(cursor.execute(GET_CHANGES)) == expected


def test_portal_with_a_row_limit_consumes_only_if_no_row_remains(node):
    create_backlog(node)

    async def fetch_first_value(query):
        connection = await asyncpg.connect(host="127.0.0.1", port=node.port, user="postgres",
                                           password=node.password)
        await connection.fetchval(query)
        await connection.close()

    for query, expected_ids in (GET_CHANGES, [1, 2]), (f"SELECT count(*) FROM {CHANGES}", []):
        asyncio.run(fetch_first_value(query))
        assert peek_item_ids(node, "orders") == expected_ids


def test_named_portal_with_a_write_in_with_consumes_only_fetched_rows(node):
    create_backlog(node)
    node.execute("CREATE TABLE polls ()")

    async def fetch_rows(row_count):
        connection = await asyncpg.connect(host="127.0.0.1", port=node.port, user="postgres",
                                           password=node.password)
        async with connection.transaction():
            cursor = await connection.cursor(
                f"WITH poll AS (INSERT INTO polls DEFAULT VALUES) {GET_CHANGES}")
            await cursor.fetch(row_count)
        await connection.close()

    for row_count, expected_ids in (1, [1, 2]), (100, []):
        asyncio.run(fetch_rows(row_count))
        assert peek_item_ids(node, "orders") == expected_ids


def test_drop_does_not_wait_for_its_own_session(node):
    create_backlog(node)
    with node.connect(replication="database", autocommit=False) as connection:
        connection.execute(f"{DECLARE}; FETCH 1 changes")
        with ThreadPoolExecutor() as executor:
            try:
                executor.submit(connection.execute, "DROP_REPLICATION_SLOT orders WAIT").result(20)
            finally:
                connection.cancel()


@both_scopes
def test_copy_in_the_consuming_query_repeats_nothing(node, scope):
    create_backlog(node, scope)
    node.execute(f"{GET_CHANGES}; SELECT pg_copy_logical_replication_slot('orders', 'duplicate')")
    insert_items(node, 3)
    assert peek_item_ids(node, "duplicate") == [3]


@both_scopes
@pytest.mark.parametrize("first_statement, last_statement, expected_ids", [
    (STORE_CHANGES, "ROLLBACK", [1, 2]), (STORE_CHANGES, "COMMIT", []),
    (f"{DECLARE}; FETCH 1 FROM changes", "COMMIT", [1, 2])])
def test_copy_shares_the_outcome_of_a_deferred_advance(node, scope, first_statement, last_statement,
                                                       expected_ids):
    create_backlog(node, scope)
    node.execute("CREATE TABLE copies (data text)")
    with node.connect() as connection:
        connection.execute(f"BEGIN; {first_statement}")
        connection.execute("SELECT pg_copy_logical_replication_slot('orders', 'duplicate')")
        connection.execute(last_statement)
        assert [peek_item_ids(connection, name) for name in ("orders", "duplicate")] == [
            expected_ids] * 2


def test_advance_after_an_undone_call_takes_effect(node):
    create_backlog(node)
    node.execute("CREATE TABLE copies (data text)")
    with node.connect() as connection:
        connection.execute(f"BEGIN; {STORE_CHANGES}")
        connection.execute(
            "ROLLBACK; SELECT pg_replication_slot_advance('orders', pg_current_wal_lsn())")
    assert peek_after_release(node) == []


def test_local_peek_reaches_an_lsn_that_another_node_has_shown(start_cluster):
    cluster = start_cluster(3)
    primary, standby = cluster.get_primary(), cluster.get_standbys()[0]
    create_backlog(primary, "local")
    with primary.connect() as consumer, primary.connect() as admin:
        consumer.execute("SET statement_timeout = 200")
        admin.execute("SELECT injection_points_attach('replay_before_slot', 'hold')")
        try:
            create_slot(standby, "blocker")
            lsn = standby.fetch_value("SELECT pg_last_wal_replay_lsn()")
            # Each must wait for the replay, and so time out.
            for call in ("pg_current_wal_lsn()", f"pg_replication_slot_advance('orders', '{lsn}')",
                         f"pg_logical_slot_peek_changes('orders', '{lsn}', NULL)"):
                assert capture_sql_state(consumer, f"SELECT {call}") == "57014", call
        finally:
            admin.execute("SELECT injection_points_detach('replay_before_slot')")


@pytest.mark.parametrize("server_fixture", ["node", "postgres"])
def test_client_that_exits_without_a_terminate_message_consumes(request, server_fixture):
    server = request.getfixturevalue(server_fixture)
    server.execute(CREATE_TABLE)
    server.execute("SELECT pg_create_logical_replication_slot('orders', 'test_decoding')")
    insert_items(server, 1)
    with server.connect() as session, socket.socket(fileno=os.dup(session.fileno())) as client:
        assert parse_item_ids(session.execute(GET_CHANGES)) == [1]
        client.shutdown(socket.SHUT_RDWR)
        session.close()
    assert peek_after_release(server) == []


def test_next_call_on_any_session_or_node_repeats_nothing(cluster):
    primary = cluster.get_primary()
    primary.execute(CREATE_TABLE)
    create_slot(primary, "orders")
    connections = [node.connect(autocommit=node is primary) for node in [primary, *cluster.nodes]]
    for item_id in range(25):
        insert_items(connections[0], item_id)
        first, second = connections[item_id // 5], connections[item_id % 5]
        assert parse_item_ids(first.execute(GET_CHANGES)) == [item_id]
        assert second.execute(GET_CHANGES).fetchall() == []
    for connection in connections:
        connection.close()


@both_scopes
def test_other_sessions_wait_for_the_advance(node, scope):
    create_backlog(node, scope)
    with (hold_injection_point(node, "consumption_before_advance"),
          node.connect(options="-c statement_timeout=200") as connection):
        assert parse_item_ids(node.execute(GET_CHANGES)) == [1, 2]
        for statement in (GET_CHANGES, "TABLE pg_replication_slots",
                          "SELECT pg_copy_logical_replication_slot('orders', 'duplicate')"):
            assert capture_sql_state(connection, statement) == "57014"
    assert peek_item_ids(node, "orders") == []


def test_later_statements_of_one_query_see_the_consumption(node):
    create_backlog(node)
    with node.connect() as connection:
        cursor = connection.execute(
            f"SELECT max(lsn) FROM {CHANGES}; {GET_CHANGES};"
            "SELECT confirmed_flush_lsn >= pg_current_wal_lsn(), active FROM pg_replication_slots;"
            + DROP_SLOT % "'orders'")
        assert cursor.nextset() and cursor.fetchall() == []
        assert cursor.nextset() and cursor.fetchall() == [(True, False)]


def test_repeated_warning_is_sent_once_per_call(node):
    node.execute("CREATE TABLE keyless AS SELECT generate_series(1, 1000) id")
    node.execute("SELECT pg_create_logical_replication_slot('warnings', 'wal2json')")
    node.execute("DELETE FROM keyless")
    with node.connect() as session:
        notices = collect_notices(session)
        session.execute("SELECT FROM pg_logical_slot_peek_changes('warnings', NULL, NULL)")
    assert notices == ['table "keyless" without primary key or replica identity is nothing']
