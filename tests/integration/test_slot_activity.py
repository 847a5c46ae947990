"""Idle consumers, the idle timeout, and signals to a consumer on another node."""

import contextlib
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2
import pytest

from harness.server import parse_lsn
from harness.system import wait_until
from tests.integration.slot_support import (CREATE_SLOT, CREATE_TABLE, DROP_SLOT, SUCCESS,
                                            capture_sql_state, create_slot, get_slot_column,
                                            hold_injection_point, insert_items, open_cursor,
                                            open_stream, peek_item_ids)

GET_LAGS = "SELECT DISTINCT pg_current_wal_lsn() - confirmed_flush_lsn FROM pg_replication_slots"


def test_idle_consumers_reach_zero_lag_and_write_no_wal(cluster):
    primary = cluster.get_primary()
    primary.execute(CREATE_TABLE)
    commit_lsns = set()
    with contextlib.ExitStack() as stack:
        streams = [stack.enter_context(open_cursor(node)) for node in cluster.nodes]
        for node, stream in zip(cluster.nodes, streams):
            create_slot(node, node.name)
            stream.start_replication(node.name, decode=True)
        insert_items(primary, 1)

        def confirm_and_check_lag():
            for stream in streams:
                while message := stream.read_message():
                    if message.payload.startswith("COMMIT"):
                        commit_lsns.add(message.data_start)
                        stream.send_feedback(flush_lsn=message.data_start)
                stream.send_feedback(reply=True)
            return primary.execute(GET_LAGS) == [(0,)]

        wait_until(confirm_and_check_lag, "a lag of zero")
        wal_lsn = cluster.get_wal_lsn()
        end_time = time.monotonic() + 2
        while time.monotonic() < end_time:
            assert confirm_and_check_lag()
        assert cluster.get_wal_lsn() == wal_lsn
    restart_lsn = primary.fetch_value("SELECT max(restart_lsn) FROM pg_replication_slots")
    assert parse_lsn(restart_lsn) < min(commit_lsns)


def test_consumer_that_confirms_only_commits_keeps_its_position_and_writes_no_wal(node):
    node.execute(CREATE_TABLE)
    create_slot(node, "orders")
    insert_items(node, 1)
    commit_lsn = node.cluster.get_wal_lsn()
    with contextlib.closing(node.connect(replication="database")) as connection:
        stream = connection.pgconn
        stream.exec_(b"START_REPLICATION SLOT orders LOGICAL 0/0")

        def confirm_commit():
            stream.put_copy_data(struct.pack("!c4q?", b"r", commit_lsn, commit_lsn, 0, 0, True))
            stream.flush()
            while bytes(stream.get_copy_data(0)[1])[:1] != b"k":
                pass
            return parse_lsn(get_slot_column(node, "orders", "confirmed_flush_lsn"))

        wait_until(lambda: confirm_commit() >= commit_lsn, "the confirmation")
        wal_lsn = node.cluster.get_wal_lsn()
        end_time = time.monotonic() + 1.5
        while time.monotonic() < end_time:
            assert confirm_commit() == commit_lsn
        assert node.cluster.get_wal_lsn() == wal_lsn


def test_advance_accepts_a_position_that_the_slot_has_passed_by_itself(node):
    node.execute(CREATE_TABLE)
    create_slot(node, "orders")
    insert_items(node, 1)
    [(first_lsn, *target_lsns)] = node.execute(
        "SELECT min(lsn), max(lsn), pg_current_wal_lsn()"
        " FROM pg_logical_slot_get_changes('orders', NULL, NULL)")
    assert node.execute(GET_LAGS) == [(0,)]
    insert_items(node, 2)
    node.execute("CHECKPOINT")
    node.restart()
    assert [capture_sql_state(node, "SELECT pg_replication_slot_advance('orders', %s)", [lsn])
            for lsn in [first_lsn, *target_lsns]] == ["55000", SUCCESS, SUCCESS]
    assert peek_item_ids(node, "orders") == [2]


def test_poll_leaves_no_lag(node):
    node.execute(CREATE_TABLE)
    create_slot(node, "orders")
    insert_items(node, 1)
    for _ in range(2):
        node.execute("SELECT * FROM pg_logical_slot_get_changes('orders', NULL, NULL)")
        assert node.execute(GET_LAGS) == [(0,)]


def test_lsn_of_a_transactional_message_follows_the_previous_commit(node):
    create_slot(node, "orders")
    previous_lsn = node.cluster.get_wal_lsn()
    lsn = node.fetch_value("SELECT pg_logical_emit_message(true, 'prefix', 'content')")
    assert previous_lsn < parse_lsn(lsn) < node.cluster.get_wal_lsn()


@pytest.mark.parametrize("outage", ["stop", "pause"])
def test_outage_does_not_count_toward_the_idle_timeout(start_cluster, outage):
    timeout = 3
    [node] = start_cluster(1, {"idle_replication_slot_timeout": f"{timeout}s"}).nodes
    with node.connect() as connection:
        for scope in "cluster", "local":
            connection.execute(f"SET logical_slot_scope = '{scope}'")
            connection.execute(CREATE_SLOT, [scope])
    begin_outage, end_outage = ((node.kill, node.start) if outage == "stop"
                                else (node.pause, node.resume))
    begin_outage()
    time.sleep(timeout)
    start_time = time.monotonic()
    end_outage()
    query = "SELECT count(*) FROM pg_replication_slots WHERE invalidation_reason = 'idle_timeout'"
    wait_until(lambda: node.fetch_value(query) > 0, "an invalidation")
    assert time.monotonic() - start_time >= timeout
    wait_until(lambda: node.fetch_value(query) == 2, "both invalidations")


def test_checkpoint_during_a_delayed_activation_blocks_no_slot_command(start_cluster):
    [node] = start_cluster(1, {"transaction_spill_threshold": "64kB"}).nodes
    node.execute(CREATE_TABLE)
    with ThreadPoolExecutor() as executor:
        with hold_injection_point(node, "chunked_commit_before_commit") as wait_for_commit:
            executor.submit(node.execute, "INSERT INTO items SELECT generate_series(1, 20000)")
            wait_for_commit()
            with hold_injection_point(node, "activation_before_barrier") as wait_for_activation:
                creation = executor.submit(capture_sql_state, node, CREATE_SLOT, ["orders"])
                wait_for_activation()
            node.execute("CHECKPOINT")
            assert capture_sql_state(node, DROP_SLOT, ["missing"]) == "42704"
            assert not creation.done()
        assert creation.result() == SUCCESS


@pytest.mark.parametrize("function, message", [("pg_terminate_backend", "administrator command"),
                                               ("pg_cancel_backend", "user request")])
def test_signal_reaches_the_consumer_on_another_node(cluster, function, message):
    primary, standby = cluster.get_primary(), cluster.get_cascading_standby()
    primary.execute("CREATE ROLE reporter LOGIN PASSWORD 'secret'")
    create_slot(standby, "orders")
    statement = f"SELECT {function}(active_pid) FROM pg_replication_slots"
    with open_stream(standby) as stream, contextlib.ExitStack() as stack:
        other_sessions = [stack.enter_context(primary.connect()) for _ in range(10)]
        with primary.connect(user="reporter", password="secret") as connection:
            assert capture_sql_state(connection, statement) == "42501"
        assert primary.fetch_value(statement)
        with pytest.raises(psycopg2.Error, match=message):
            wait_until(stream.read_message, "the error", timeout=20)
        for connection in other_sessions:
            connection.execute("SELECT 1")
        primary.execute(DROP_SLOT, ["orders"])
