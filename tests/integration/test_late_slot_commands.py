"""Slot commands that outlive their session, and consumers of a node that is not current."""

import contextlib
import errno
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg2
import pytest

from harness.system import wait_until
from tests.fault.testbed import ProcessFaults
from tests.integration.slot_support import (CREATE_SLOT, CREATE_TABLE, DROP_SLOT, PEEK_CHANGES,
                                            SUCCESS, capture_sql_state, create_slot,
                                            get_slot_column, hold_injection_point, insert_items,
                                            list_slots, open_cursor, open_stream, peek_item_ids)
from tests.known_issues.support import CREATE_FILLER, launch_node, try_remove_first_segment

SYNCHRONIZE = "SELECT pg_sync_replication_slots()"


def terminate_session(connection, process_id):
    connection.execute("SELECT pg_terminate_backend(%s)", [process_id])


def test_late_drop_keeps_a_newer_slot(start_cluster):
    cluster = start_cluster(3)
    cluster.get_primary().execute(CREATE_TABLE)
    standby = cluster.get_standbys()[0]
    others = [node for node in cluster.nodes if node is not standby]
    create_slot(standby, "orders")
    with standby.connect() as session, standby.connect() as admin, ThreadPoolExecutor() as executor:
        process_id = session.info.backend_pid
        cluster.kill(others)
        drop = executor.submit(capture_sql_state, session, DROP_SLOT, ["orders"])
        wait_until(lambda: admin.execute("SELECT FROM pg_stat_activity WHERE pid = %s AND state ="
                                         " 'active'", [process_id]).rowcount, "the drop")
        terminate_session(admin, process_id)
        assert drop.result() != SUCCESS
    standby.pause()
    try:
        with ThreadPoolExecutor() as executor:
            list(executor.map(cluster.start, others))
        primary = cluster.get_primary()
        primary.execute(DROP_SLOT, ["orders"])
        create_slot(primary, "orders")
        insert_items(primary, 1)
    finally:
        standby.resume()
    wait_until(lambda: capture_sql_state(standby, SYNCHRONIZE) == SUCCESS, "the late drop")
    assert peek_item_ids(primary, "orders") == [1]


def test_lagging_standby_drops_a_slot_that_it_has_not_applied(start_cluster):
    cluster = start_cluster(3)
    primary, standby = cluster.get_primary(), cluster.get_standbys()[0]
    create_slot(standby, "activation")
    with ThreadPoolExecutor() as executor:
        with hold_injection_point(standby, "replay_before_slot"):
            create_slot(primary, "orders")
            lsn = cluster.get_wal_lsn()
            drop = executor.submit(standby.execute, DROP_SLOT, ["orders"])
            wait_until(lambda: cluster.get_wal_lsn() > lsn, "the drop's record")
        drop.result()
    assert list_slots(primary) == {"activation"}


def test_drop_of_a_client_that_has_left_keeps_a_newer_slot(start_cluster):
    cluster = start_cluster(3)
    primary, standby = cluster.get_primary(), cluster.get_standbys()[0]
    create_slot(standby, "activation")
    with hold_injection_point(standby, "replay_before_slot"):
        create_slot(primary, "orders")
        lsn = cluster.get_wal_lsn()
        with contextlib.closing(standby.connect()) as session:
            process_id = session.info.backend_pid
            session.pgconn.send_query(DROP_SLOT.replace("%s", "'orders'").encode())
            wait_until(lambda: cluster.get_wal_lsn() > lsn, "the drop's record")
    wait_until(lambda: not standby.execute("SELECT 1 FROM pg_stat_activity WHERE pid = %s",
                                           [process_id]), "the session's end")
    standby.execute(SYNCHRONIZE)
    assert list_slots(primary) == {"activation", "orders"}


def test_waiting_drop_keeps_a_newer_slot(start_cluster):
    cluster = start_cluster(3)
    primary, standby = cluster.get_primary(), cluster.get_standbys()[0]
    create_slot(standby, "orders")
    with open_cursor(standby) as cursor, ThreadPoolExecutor() as executor:
        with hold_injection_point(standby, "drop_after_wait") as wait_for_hits:
            with open_stream(primary):
                lsn = cluster.get_wal_lsn()
                drop = executor.submit(cursor.execute, "DROP_REPLICATION_SLOT orders WAIT")
                wait_until(lambda: cluster.get_wal_lsn() > lsn, "the drop's record")
            wait_for_hits()
            primary.execute(DROP_SLOT, ["orders"])
            create_slot(standby, "orders")
        assert isinstance(drop.exception(), psycopg2.errors.SerializationFailure)
    assert list_slots(primary) == {"orders"}


def test_statement_is_cancelled_after_an_empty_poll(node):
    create_slot(node, "orders")
    with node.connect() as session:
        assert capture_sql_state(
            session, "SELECT count(*), pg_cancel_backend(pg_backend_pid()), pg_sleep(5)"
            " FROM pg_logical_slot_get_changes('orders', NULL, NULL)") == "57014"


@pytest.mark.parametrize("is_used", [False, True])
def test_creation_with_an_unknown_outcome_is_undone_unless_used(start_cluster, is_used):
    cluster = start_cluster(3)
    primary, standby = cluster.get_primary(), cluster.get_standbys()[0]
    with (standby.connect() as session, ThreadPoolExecutor() as executor,
          contextlib.ExitStack() as replay_hold):
        process_id = session.info.backend_pid
        with hold_injection_point(standby, "creation_before_persist") as wait_for_hits:
            creation = executor.submit(capture_sql_state, session, CREATE_SLOT, ["orders"])
            wait_for_hits()
            replay_hold.enter_context(hold_injection_point(standby, "replay_before_slot"))
        wait_until(lambda: list_slots(primary), "the persist record")
        if is_used:
            peek_item_ids(primary, "orders")
        terminate_session(standby, process_id)
        assert creation.result() != SUCCESS
    standby.execute(SYNCHRONIZE)
    assert list_slots(primary) == ({"orders"} if is_used else set())


def test_refused_creation_keeps_the_sessions_acquisition(node):
    node.execute(CREATE_TABLE)
    create_slot(node, "orders")
    create_slot(node, "source")
    insert_items(node, 1)
    with node.connect(autocommit=False) as session:
        session.execute("INSERT INTO items SELECT -count(*) FROM"
                        " pg_logical_slot_get_changes('orders', NULL, NULL)")
        session.execute("SAVEPOINT s")
        assert capture_sql_state(
            session, "SELECT pg_copy_logical_replication_slot('source', 'orders')") == "42710"
        session.execute("ROLLBACK TO s")
        assert get_slot_column(node, "orders", "active")
    assert peek_item_ids(node, "orders") == [-3]


@pytest.mark.parametrize("command", ["DROP_REPLICATION_SLOT {}",
                                     "ALTER_REPLICATION_SLOT {} (FAILOVER)",
                                     "START_REPLICATION SLOT {} LOGICAL 0/0"])
def test_long_slot_name_is_refused_without_a_record(shared_node, command):
    with open_cursor(shared_node) as cursor:
        lsn = shared_node.cluster.get_wal_lsn()
        with pytest.raises(psycopg2.errors.NameTooLong):
            cursor.execute(command.format("a" * 10_000))
    assert shared_node.cluster.get_wal_lsn() < lsn + 10_000


def test_replication_login_on_a_standby_sees_earlier_commits(start_cluster):
    cluster = start_cluster(3)
    primary, standby = cluster.get_primary(), cluster.get_standbys()[0]
    primary.execute(CREATE_TABLE)
    cluster.wait_for_replay()

    def list_published_tables():
        with open_cursor(standby) as cursor:
            cursor.execute("SELECT tablename FROM pg_publication_tables")
            return cursor.fetchall()

    with ThreadPoolExecutor() as executor:
        with hold_injection_point(standby, "replay_before_slot"):
            create_slot(primary, "orders")
            primary.execute("CREATE PUBLICATION p FOR TABLE items")
            lsn = cluster.get_wal_lsn()
            tables = executor.submit(list_published_tables)
            wait_until(lambda: tables.done() or cluster.get_wal_lsn() > lsn, "the login")
        assert tables.result() == [("items",)]


def test_backup_waits_for_a_standby_that_lags_by_six_seconds(start_cluster, tmp_path):
    cluster = start_cluster(3)
    standby = cluster.get_standbys()[0]
    with hold_injection_point(standby, "replay_before_slot") as wait_for_hits:
        backup = subprocess.Popen([cluster.binary, "backup", "create", "--dsn", standby.dsn,
                                   "--output-directory", tmp_path / "backup"])
        wait_for_hits()
        with contextlib.suppress(subprocess.TimeoutExpired):
            backup.wait(6)
    assert backup.wait() == 0


@pytest.mark.parametrize("role", ["primary", "standby"])
def test_isolated_node_sends_consumers_to_other_nodes(start_cluster, role):
    cluster = start_cluster(3)
    node = cluster.get_primary() if role == "primary" else cluster.get_standbys()[0]
    create_slot(node, "orders")
    with open_stream(node) as stream:
        cluster.kill([other for other in cluster.nodes if other is not node])
        with pytest.raises(psycopg2.Error, match="This node has no primary"):
            wait_until(stream.read_message, "the error", timeout=30)
    # Two messages show that libpq has gone on to the second host.
    with pytest.raises(psycopg2.OperationalError, match="(?s)has no primary.*has no primary"):
        psycopg2.connect(node.dsn, host="127.0.0.1,127.0.0.1", replication="database")


def test_restart_releases_a_slot_before_the_reseed_ends(start_cluster, monkeypatch, tmp_path):
    cluster = start_cluster(3)
    primary, standby = cluster.get_primary(), cluster.get_standbys()[0]
    primary.execute(CREATE_FILLER)
    cluster.wait_for_replay()
    for node in cluster.nodes:
        wait_until(lambda: try_remove_first_segment(node), "the removal of WAL")
    create_slot(primary, "orders")
    faults = ProcessFaults.create_file(tmp_path / "faults")
    faults.path_substring, faults.write_errno = b"seed.partial", errno.ENOSPC
    with open_stream(standby):
        standby.kill()
        shutil.rmtree(standby.directory)
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(cluster.binary.with_name("libfault_preload.so")))
            patch.setenv("WALSHIFT_FAULT_FILE", str(tmp_path / "faults"))
            launch_node(standby)
        wait_until(lambda: not get_slot_column(primary, "orders", "active"), "the revocation", 10)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_lean_mode_returns_two_checkpoints_after_a_creator_fails(start_cluster, fault):
    cluster = start_cluster(3)
    primary, standby = cluster.get_primary(), cluster.get_standbys()[0]
    with contextlib.closing(standby.connect()) as session:
        session.execute("SELECT injection_points_attach('creation_before_persist', 'hold')")
        session.pgconn.send_query(CREATE_SLOT.replace("%s", "'orders'").encode())
        wait_until(lambda: primary.get_wal_level() == "logical", "the on record")
        getattr(standby, fault)()
        for _ in range(2):
            primary.execute("CHECKPOINT")
        assert primary.get_wal_level() == "replica"


def test_isolated_node_serves_only_its_local_slots(start_cluster):
    cluster = start_cluster(3)
    primary, node = cluster.get_primary(), cluster.get_standbys()[0]
    primary.execute(f"{CREATE_TABLE}; CREATE PUBLICATION feed FOR TABLE items")
    create_slot(node, "orders")
    create_slot(node, "audit", "local")
    cluster.kill([other for other in cluster.nodes if other is not node])
    for relation in "pg_publication", "pg_publication_tables", "pg_get_publication_tables('feed')":
        with pytest.raises(psycopg2.Error, match="cannot read publications"):
            with open_cursor(node) as cursor:
                cursor.execute(f"SELECT * FROM {relation}")
    with pytest.raises(psycopg2.OperationalError), open_stream(node):
        pass
    # Only a refused login makes libpq try the next host.
    with pytest.raises(psycopg2.OperationalError, match="cannot accept a replication connection"):
        psycopg2.connect(node.dsn, replication="database")
    # This command reads the slot without acquiring it, as the check of a start position does.
    with pytest.raises(psycopg2.OperationalError), open_cursor(node) as cursor:
        cursor.execute("ALTER_REPLICATION_SLOT orders (FAILOVER true)")
    with pytest.raises(psycopg2.OperationalError, match="cannot accept a replication connection"):
        psycopg2.connect(node.dsn, replication="database")
    assert capture_sql_state(node, PEEK_CHANGES, ["orders"]) != SUCCESS  # It causes no refusal.
    with open_cursor(node) as cursor:
        cursor.execute(PEEK_CHANGES, ["audit"])
        assert cursor.fetchall() == []
