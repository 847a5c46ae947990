"""Open bugs of replication slots and decoding."""

import contextlib
import errno
import select
import shutil
import time

import psycopg2
import pytest
from relay_support import LinkProxy

from bench.system import wait_until
from tests.integration.slot_support import (CREATE_SLOT, CREATE_TABLE, DROP_SLOT, PEEK_CHANGES,
                                            SUCCESS, capture_sql_state, create_slot,
                                            get_slot_column, insert_items, open_cursor,
                                            open_stream, peek_item_ids)
from tests.integration.test_slot_recovery import fill_segments, list_segments
from tests.known_issues.support import (CREATE_FILLER, fill_disk, launch_node, list_open_bugs,
                                        mark_open_bug, poll_condition, poll_response,
                                        restart_on_small_disk, try_remove_first_segment)

GET_CHANGES = "SELECT data FROM pg_logical_slot_get_changes('orders', NULL, NULL)"
CREATE_PGOUTPUT_SLOT = "SELECT pg_create_logical_replication_slot('orders', 'pgoutput')"
PEEK_PGOUTPUT = ("SELECT data FROM pg_logical_slot_peek_binary_changes('orders', NULL, NULL,"
                 " 'proto_version', '1', 'publication_names', '{}')")
EMIT_FILLER = "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 1000000))"

# Maps a bug to the statements that create and fill the slot "orders", and a query that reads it.
UNREADABLE_SLOTS = {
    "valid-slot-cannot-decode/row-filter": (
        [CREATE_TABLE, "CREATE PUBLICATION odd FOR TABLE items WHERE (1 / id = 1)",
         CREATE_PGOUTPUT_SLOT, "INSERT INTO items VALUES (0)"], PEEK_PGOUTPUT.format("odd")),
    "valid-slot-cannot-decode/column-lists": (
        ["CREATE TABLE items (id int PRIMARY KEY, note text)",
         "CREATE PUBLICATION narrow FOR TABLE items (id)",
         "CREATE PUBLICATION wide FOR TABLE items", CREATE_PGOUTPUT_SLOT,
         "INSERT INTO items VALUES (0)"], PEEK_PGOUTPUT.format("narrow,wide")),
    "valid-slot-cannot-decode/wal2json-size": (
        ["CREATE TABLE notes (body text)",
         "SELECT pg_create_logical_replication_slot('orders', 'wal2json')",
         "INSERT INTO notes SELECT repeat('x', 10000) FROM generate_series(1, 2000)"],
        "SELECT count(*) FROM pg_logical_slot_peek_changes('orders', NULL, NULL)"),
}


def is_slot_lost(node):
    return get_slot_column(node, "orders", "wal_status") == "lost"


def write_filler(node, size_mb):
    with node.connect() as session:
        for _ in range(size_mb):
            session.execute(EMIT_FILLER)


@pytest.mark.parametrize("statements, query", list_open_bugs(UNREADABLE_SLOTS))
def test_slot_is_readable_or_invalidated(start_cluster, statements, query):
    [node] = start_cluster(1, {"memory_budget": "64MB"}).nodes
    for statement in statements:
        node.execute(statement)
    assert capture_sql_state(node, query) == SUCCESS or is_slot_lost(node)


@mark_open_bug("valid-slot-cannot-decode")
def test_cluster_slot_does_not_block_a_local_slot_of_its_name(start_cluster):
    cluster = start_cluster(2)
    primary, [standby] = cluster.get_primary(), cluster.get_standbys()
    create_slot(primary, "activation")
    cluster.wait_for_replay()
    create_slot(standby, "orders", "local")
    capture_sql_state(primary, CREATE_SLOT, ["orders"])  # Trigger.
    cluster.wait_for_replay()
    assert (capture_sql_state(standby, PEEK_CHANGES, ["orders"]) == SUCCESS
            or standby.execute("SELECT 1 FROM pg_replication_slots WHERE wal_status = 'lost'"))


@mark_open_bug("position-from-lost-history-accepted")
def test_local_slot_refuses_a_position_beyond_the_wal(node):
    create_slot(node, "orders", "local")
    sql_state = SUCCESS
    try:
        with open_stream(node, node.cluster.get_wal_lsn() + 100_000):
            pass
    except psycopg2.Error as error:
        sql_state = error.pgcode
    assert sql_state == "55000"


@mark_open_bug("polled-changes-lost-in-proxy", is_race=True)
def test_changes_that_only_a_proxy_received_are_delivered_again(node, stack, connect):
    node.execute(CREATE_TABLE)
    create_slot(node, "orders")
    insert_items(node, 1)
    proxy = stack.enter_context(contextlib.closing(LinkProxy(node)))
    session = connect(node, port=proxy.address.partition(":")[2], password=node.password)
    proxy.drops_output = True
    session.pgconn.send_query(GET_CHANGES.encode())  # Trigger.
    poll_condition(lambda: get_slot_column(node, "orders", "confirmed_flush_lsn > restart_lsn"), 1)
    proxy.cut_link()
    wait_until(lambda: not get_slot_column(node, "orders", "active"), "the slot's release")
    assert peek_item_ids(node, "orders") == [1]


@mark_open_bug("message-lsn-is-lower-bound")
def test_transactional_message_has_the_returned_lsn(node, connect):
    node.execute(CREATE_TABLE)
    create_slot(node, "orders")
    session = connect(node, autocommit=False)
    [(lsn,)] = session.execute("SELECT pg_logical_emit_message(true, 'marker', 'x')")
    insert_items(node, 1, 2, 3)  # Trigger.
    session.commit()
    earlier_commits = node.execute(
        "SELECT lsn FROM pg_logical_slot_peek_changes('orders', NULL, NULL)"
        " WHERE data LIKE 'COMMIT%%' AND lsn >= %s", [lsn])[:-1]
    assert not earlier_commits


@mark_open_bug("pgoutput-omits-schema-messages")
def test_relation_message_follows_a_change_of_nullability(node):
    for statement in ("CREATE TABLE items (id int NOT NULL)", CREATE_PGOUTPUT_SLOT,
                      "CREATE PUBLICATION feed FOR ALL TABLES", "INSERT INTO items VALUES (1)",
                      "ALTER TABLE items ALTER id DROP NOT NULL", "INSERT INTO items VALUES (2)"):
        node.execute(statement)
    rows = node.execute(PEEK_PGOUTPUT.format("feed"))
    assert b"".join(data[:1] for (data,) in rows) == b"BRICBRIC"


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


@mark_open_bug("late-return-to-lean-mode", is_race=True)
def test_lean_mode_returns_two_checkpoints_after_a_failed_creation(start_cluster, connect):
    cluster = start_cluster(3)
    primary, standby = cluster.get_primary(), cluster.get_standbys()[0]
    standby.execute("SELECT injection_points_attach('creation_before_persist', 'hold')")
    connect(standby).pgconn.send_query_params(CREATE_SLOT.replace("%s", "$1").encode(), [b"orders"])
    wait_until(lambda: primary.get_wal_level() == "logical", "the on record")
    standby.kill()
    for _ in range(2):
        primary.execute("CHECKPOINT")
    assert primary.get_wal_level() == "replica"


@mark_open_bug("one-node-invalidates-cluster-slots")
def test_slot_survives_a_segment_that_only_the_primary_lacks(start_cluster, connect):
    cluster = start_cluster(2)
    fill_segments(cluster)
    primary, [standby] = cluster.get_primary(), cluster.get_standbys()
    session, old_lsn = connect(primary), primary.get_status()["flush_lsn"]
    standby.kill()
    session.pgconn.send_query(b"INSERT INTO items VALUES (2)")  # The longer log wins the election.
    wait_until(lambda: primary.get_status()["flush_lsn"] != old_lsn, "the record's sync")
    primary.kill()
    list_segments(primary)[0].unlink()  # Trigger.
    cluster.start()
    assert not poll_condition(lambda: is_slot_lost(standby), 10)


@mark_open_bug("slot-invalidation-stalls-commits", is_race=True)
def test_mass_invalidation_stalls_no_commit(node, connect):
    node.execute("SELECT pg_create_logical_replication_slot('slot' || i, 'test_decoding')"
                 " FROM generate_series(1, 1200) i")
    write_filler(node, 2)
    session, latencies = connect(node), []
    session.execute("ALTER SYSTEM SET max_slot_wal_keep_size = '1MB'")
    session.execute("SELECT pg_reload_conf()")

    def commit_and_check_slots():
        start_time = time.monotonic()
        session.execute("SELECT pg_logical_emit_message(true, 'probe', '')")
        latencies.append(time.monotonic() - start_time)
        return not session.execute(
            "SELECT 1 FROM pg_replication_slots WHERE wal_status <> 'lost' LIMIT 1").fetchall()

    wait_until(commit_and_check_slots, "the invalidations")
    assert max(latencies) < 0.2


@mark_open_bug("local-slot-drop-on-full-disk", is_race=True)
def test_local_slot_is_dropped_on_a_full_disk(node):
    directory = restart_on_small_disk(node, 64)
    create_slot(node, "orders", "local")
    fill_disk(directory)  # Trigger.
    assert capture_sql_state(node, DROP_SLOT, ["orders"]) == SUCCESS


@mark_open_bug("quota-and-resource-limits")
def test_exceeded_quota_invalidates_an_abandoned_slot(node, restart_with_faults, connect):
    faults = restart_with_faults(node)
    create_slot(node, "orders", "local")
    write_filler(node, 40)
    writer, observer = connect(node), connect(node)
    with faults.fail_calls("write_errno", errno.EDQUOT, ".wal"):
        writer.pgconn.send_query(EMIT_FILLER.encode())
        wait_until(lambda: faults.failure_count, "a failed write")
        time.sleep(1)  # The node checks its limits every 100 ms.
    poll_response(writer, 60)
    assert observer.execute("SELECT wal_status FROM pg_replication_slots").fetchone() == ("lost",)


@mark_open_bug("reseeding-node-holds-slot", is_race=True)
def test_restart_releases_slots_before_the_node_has_recovered(start_cluster, preload_faults):
    cluster = start_cluster(3)
    primary, standby = cluster.get_primary(), cluster.get_standbys()[0]
    primary.execute(CREATE_FILLER)
    cluster.wait_for_replay()
    for node in cluster.nodes:
        wait_until(lambda: try_remove_first_segment(node), "the removal of WAL")
    create_slot(primary, "orders")
    cluster.wait_for_replay()
    with open_cursor(standby) as cursor, preload_faults() as faults:
        cursor.start_replication("orders")
        standby.kill()
        shutil.rmtree(standby.directory)
        faults.path_substring, faults.write_errno = b"seed.partial", errno.ENOSPC  # Trigger.
        launch_node(standby)
    assert poll_condition(lambda: not get_slot_column(primary, "orders", "active"), 3)
