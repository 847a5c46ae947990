"""Open bugs of replication slots and decoding."""

import contextlib
import select
import shutil
import time

import psycopg2
import pytest
from relay_support import LinkProxy

from harness.system import wait_until
from tests.integration.slot_support import (CREATE_TABLE, SUCCESS, capture_sql_state, create_slot,
                                            get_slot_column, hold_injection_point, insert_items,
                                            list_slots, open_stream, peek_item_ids)
from tests.known_issues.support import (check_result, list_open_bugs, mark_open_bug, poll_condition,
                                        poll_response, try_remove_first_segment)

CREATE_SLOT = "SELECT pg_create_logical_replication_slot('orders', 'test_decoding')"
GET_CHANGES = "SELECT data FROM pg_logical_slot_get_changes('orders', NULL, NULL)"

# Maps a bug to the statements that create and fill the slot "orders", and a query that reads it.
UNREADABLE_SLOTS = {
    "valid-slot-cannot-decode/wal2json-size": (
        ["CREATE TABLE notes (body text)",
         "SELECT pg_create_logical_replication_slot('orders', 'wal2json')",
         "INSERT INTO notes SELECT repeat('x', 10000) FROM generate_series(1, 2000)"],
        "SELECT count(*) FROM pg_logical_slot_peek_changes('orders', NULL, NULL)", "54000"),
}


def is_slot_lost(node):
    return get_slot_column(node, "orders", "wal_status") == "lost"


@pytest.mark.parametrize("statements, query, known_failure", list_open_bugs(UNREADABLE_SLOTS))
def test_slot_is_readable_or_invalidated(start_cluster, statements, query, known_failure):
    [node] = start_cluster(1, {"memory_budget": "64MB"}).nodes
    for statement in statements:
        node.execute(statement)
    sql_state = capture_sql_state(node, query)
    if not is_slot_lost(node):
        check_result(sql_state, SUCCESS, known_failure)


def poll_through_dying_proxy(server, stack, connect, **options):
    """Returns the IDs that the slot still has."""
    server.execute(CREATE_TABLE)
    server.execute(CREATE_SLOT)
    insert_items(server, 1)
    start_lsn = get_slot_column(server, "orders", "confirmed_flush_lsn")
    proxy = stack.enter_context(contextlib.closing(LinkProxy(server)))
    session = connect(server, port=proxy.address.partition(":")[2], **options)
    proxy.drops_output = True
    session.pgconn.send_query(GET_CHANGES.encode())  # Trigger.
    poll_condition(lambda: get_slot_column(server, "orders", "confirmed_flush_lsn") != start_lsn, 9)
    proxy.cut_link()
    wait_until(lambda: not get_slot_column(server, "orders", "active"), "the slot's release")
    return peek_item_ids(server, "orders")


@mark_open_bug("polled-changes-lost-in-proxy", is_race=True)
def test_changes_that_only_a_proxy_received_are_delivered_again(node, stack, connect):
    assert poll_through_dying_proxy(node, stack, connect, password=node.password) == [1]


def test_postgresql_loses_changes_that_only_a_proxy_received(postgres, stack, connect):
    assert poll_through_dying_proxy(postgres, stack, connect) == []


@mark_open_bug("invalidation-inside-transaction")
def test_invalidated_slot_releases_wal_inside_a_transaction(node):
    create_slot(node, "orders")
    node.execute("CREATE TABLE notes AS SELECT repeat('x', 10000) FROM generate_series(1, 4000)")
    with open_stream(node) as cursor:
        wait_until(cursor.read_message, "the transaction's first message")  # Trigger.
        node.execute("ALTER SYSTEM SET max_slot_wal_keep_size = '1MB'")
        node.execute("SELECT pg_reload_conf()")
        assert poll_condition(lambda: try_remove_first_segment(node), 2)


@mark_open_bug("invalidation-inside-transaction")
def test_terminated_stream_ends_between_transactions(node):
    create_slot(node, "orders")
    node.execute("CREATE TABLE notes AS SELECT repeat('x', 10000) FROM generate_series(1, 4000)")
    with open_stream(node) as cursor:
        payload = wait_until(cursor.read_message, "the transaction's first message").payload
        get_slot_column(node, "orders", "pg_terminate_backend(active_pid)")  # Trigger.
        with contextlib.suppress(psycopg2.Error):
            while not payload.startswith("COMMIT"):
                if message := cursor.read_message():
                    payload = message.payload
                else:
                    select.select([cursor], [], [], 1)
                time.sleep(0.001)
    assert payload.startswith("COMMIT")


@mark_open_bug("empty-poll-ignores-cancellation", is_race=True)
def test_lock_wait_after_an_advance_is_cancelled(node, connect):
    create_slot(node, "orders")
    connect(node).execute("SELECT pg_advisory_lock(1)")
    session = connect(node, options="-c statement_timeout=1s")
    session.pgconn.send_query(b"SELECT pg_advisory_lock(1)"
                              b" FROM pg_replication_slot_advance('orders', pg_current_wal_lsn())")
    assert poll_response(session, 3)


def list_settled_slots(node):
    """The node's undo of a creation precedes its next slot operation."""
    create_slot(node, "later")
    return list_slots(node) - {"later"}


def kill_during_sleep(node, session):
    session.pgconn.send_query(f"{CREATE_SLOT}; SELECT pg_sleep(600)".encode())
    wait_until(lambda: node.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"),
               "the second statement")
    node.kill()


@mark_open_bug("timed-out-creation-takes-effect")
def test_local_creation_is_undone_if_a_kill_interrupts_the_rest_of_its_request(node, connect):
    kill_during_sleep(node, connect(node, options="-c logical_slot_scope=local"))  # Trigger.
    node.start()
    assert list_settled_slots(node) == set()


@mark_open_bug("timed-out-creation-takes-effect", is_race=True)
def test_listed_slot_is_not_undone(start_cluster, connect):
    cluster = start_cluster(3)
    primary, standby = cluster.get_primary(), cluster.get_standbys()[-1]
    kill_during_sleep(standby, connect(standby))
    listed_slots = list_slots(primary)
    standby.start()  # Trigger.
    assert list_settled_slots(standby) == listed_slots


@mark_open_bug("timed-out-creation-takes-effect")
def test_answered_creation_survives_an_older_copy_of_the_only_node(node, connect, tmp_path):
    session = connect(node)
    with hold_injection_point(node, "creation_after_persist") as wait_for_hits:
        session.pgconn.send_query(CREATE_SLOT.encode())
        wait_for_hits()
        node.pause()
        shutil.copytree(node.directory, tmp_path / "copy")
        node.resume()
    if session.pgconn.get_result().ntuples != 1:
        pytest.fail("the creation failed")
    node.kill()
    node.remove_boot_state()
    shutil.rmtree(node.directory)
    shutil.move(tmp_path / "copy", node.directory)  # Trigger.
    node.start()
    assert list_settled_slots(node) == {"orders"}
