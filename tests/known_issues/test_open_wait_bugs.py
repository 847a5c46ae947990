"""Open bugs in which a wait ends too early, or does not end."""

import re
import subprocess
import time

import psycopg2
from relay_support import RawSession

from harness.system import wait_until
from tests.integration.slot_support import (CREATE_TABLE, SUCCESS, capture_sql_state, create_slot,
                                            get_slot_column, hold_injection_point, open_stream)
from tests.known_issues.support import (HUNG_DELAY_MS, check_result, mark_open_bug, poll_condition,
                                        poll_response)

INSERT_WIDE_ROW = "INSERT INTO notes VALUES (repeat('x', 900000))"


def count_lock_waiters(node):
    return node.fetch_value("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'")


@mark_open_bug("backup-refused-on-lagging-standby", is_race=True)
def test_backup_waits_for_a_standby_that_lags_by_nine_seconds(start_cluster, tmp_path):
    cluster = start_cluster(3)
    standby = cluster.get_standbys()[0]
    with hold_injection_point(standby, "replay_before_slot") as wait_for_hits:
        backup = subprocess.Popen([cluster.binary, "backup", "create", "--dsn", standby.dsn,
                                   "--output-directory", tmp_path / "backup"],
                                  stderr=subprocess.PIPE, text=True)
        wait_for_hits()
        poll_condition(backup.poll, 9)  # Trigger.
    # On a loaded machine, the command's connection timeout can precede the refusal.
    refusal = re.search("cannot accept a replication connection|timed out",
                        backup.communicate()[1])
    check_result((backup.returncode, bool(refusal)), (0, False), known_failure=(1, True))


@mark_open_bug("promises-beyond-the-design")
def test_dead_standby_of_two_nodes_stops_no_commit(start_cluster, connect):
    cluster = start_cluster(2)
    session = connect(cluster.get_primary())
    cluster.kill(cluster.get_standbys())  # Trigger.
    session.pgconn.send_query(CREATE_TABLE.encode())
    assert poll_response(session, 1) and session.pgconn.get_result().command_status


@mark_open_bug("degraded-primary-keeps-role", is_race=True)
def test_hung_syncs_move_the_primary_while_a_node_is_down(cluster, restart_with_faults, stack):
    faults = restart_with_faults(cluster.get_primary())
    *standbys, dead_standby = cluster.get_standbys()
    session = RawSession(stack, cluster.get_primary())
    stack.callback(setattr, faults, "sync_delay_ms", 0)
    dead_standby.kill()  # Trigger. Its demotion after 9.6 s allows the transfer.
    faults.sync_delay_ms = HUNG_DELAY_MS
    session.send_request(CREATE_TABLE)
    # The transfer is due after 4.8 s.
    assert poll_condition(lambda: not all(
        standby.fetch_value("SELECT pg_is_in_recovery()") for standby in standbys), 8)


@mark_open_bug("row-lock-memory-pool-deadlock", is_race=True)
def test_chains_of_lock_waiters_leave_memory_for_the_holder(start_cluster, connect):
    """statement_timeout ends the holder's wait, which would get 53200 only after 60 s."""
    [node] = start_cluster(1, {"memory_budget": "64MB"}).nodes
    node.execute("CREATE TABLE notes (body text)")
    holder, waiters = connect(node), [connect(node) for _ in range(20)]
    for key, session in enumerate([holder, *waiters]):
        session.execute(f"BEGIN; SELECT pg_advisory_xact_lock({key})")
        connect(node).pgconn.send_query(f"SELECT pg_advisory_xact_lock({key})".encode())  # Trigger.
    wait_until(lambda: count_lock_waiters(node) > len(waiters), "the lock waits")
    for session in waiters:
        session.pgconn.send_query(f"{INSERT_WIDE_ROW} RETURNING pg_advisory_xact_lock(0)".encode())
    probe = connect(node, options="-c statement_timeout=1s")
    wait_until(lambda: capture_sql_state(probe, INSERT_WIDE_ROW) == "57014", "a full memory pool")
    holder.execute("SET statement_timeout = '3s'")
    check_result(capture_sql_state(holder, INSERT_WIDE_ROW), SUCCESS, known_failure="57014")


@mark_open_bug("slow-consumer-counts-as-stalled", is_race=True)
def test_consumer_of_ten_rows_per_second_finishes_its_transaction(node, restart_with_faults):
    def read_keyword():
        return wait_until(stream.read_message, "a message").payload.split()[0]

    faults = restart_with_faults(node)
    create_slot(node, "orders")
    node.execute("CREATE TABLE notes AS SELECT repeat('x', 100) FROM generate_series(1, 400000)")
    with open_stream(node, options="-c wal_sender_timeout=0") as stream:
        result = read_keyword()
        node.execute("ALTER SYSTEM SET max_slot_wal_keep_size = '1MB'")
        node.execute("SELECT pg_reload_conf()")
        wait_until(lambda: get_slot_column(node, "orders", "invalidation_reason"))
        for _ in range(35):
            for _ in range(10):  # Trigger.
                read_keyword()
            faults.monotonic_offset_seconds += 1
            time.sleep(0.1)  # The node checks its limits every 100 ms.
        node.execute("CHECKPOINT")
        try:
            while result != "COMMIT":
                result = read_keyword()
        except psycopg2.Error as error:
            result = error.pgcode
    check_result(result, "COMMIT", known_failure="55000")
