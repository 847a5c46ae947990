"""The replication protocol, through psycopg2."""

import psycopg2
import psycopg2.errors
import pytest

from harness.server import format_lsn, parse_lsn
from harness.system import run_command, wait_until
from tests.integration.slot_support import (DROP_SLOT, capture_sql_state, create_slot,
                                            get_slot_column, list_slots, open_cursor, open_stream)


def read_transaction(cursor):
    """Returns the inserted id and the commit LSN."""
    begin, change, commit = (wait_until(cursor.read_message, "a message") for _ in range(3))
    assert (begin.payload.split()[0], commit.payload.split()[0]) == ("BEGIN", "COMMIT")
    return int(change.payload.rpartition(":")[2]), commit.data_start


def get_confirmed_lsn(node):
    return parse_lsn(get_slot_column(node, "orders", "confirmed_flush_lsn"))


def create_table_and_slot(node):
    node.execute("CREATE TABLE items (id int PRIMARY KEY)")
    create_slot(node, "orders")
    node.cluster.wait_for_replay()


def test_consumer_resumes_elsewhere_after_the_primary_dies(cluster):
    primary, standby = cluster.get_primary(), cluster.get_cascading_standby()
    create_table_and_slot(primary)
    with open_stream(primary) as stream:
        primary.execute("INSERT INTO items VALUES (1)")
        primary.execute("INSERT INTO items VALUES (2)")
        (_, first_lsn), second = read_transaction(stream), read_transaction(stream)
        stream.send_feedback(flush_lsn=first_lsn, force=True)
        wait_until(lambda: get_confirmed_lsn(standby) == first_lsn)
        assert capture_sql_state(standby, DROP_SLOT, ["orders"]) == "55006"
        primary.kill()
    cluster.get_primary().execute("INSERT INTO items VALUES (3)")
    with open_cursor(standby) as stream:
        stream.start_replication("orders", decode=True)
        assert read_transaction(stream) == second
        assert read_transaction(stream)[0] == 3


def test_pg_recvlogical_confirms_and_resumes(node):
    node.execute("CREATE TABLE items (id int PRIMARY KEY)")
    command = ["pg_recvlogical", "--dbname", node.dsn, "--slot", "orders"]
    run_command(*command, "--create-slot")
    run_command(*command, "--create-slot", "--if-not-exists")
    for item_id in range(3):
        node.execute("INSERT INTO items VALUES (%s)", [item_id])
        end_lsn = node.fetch_value("SELECT pg_current_wal_lsn()")
        output = run_command(*command, "--start", "--no-loop", "--file=-", "--endpos", end_lsn)
        assert output.stdout.splitlines()[1::3] == [
            f"table public.items: INSERT: id[integer]:{item_id}"]
    run_command(*command, "--drop-slot")


def test_stream_continues_through_switchovers(cluster):
    primary = cluster.get_primary()
    create_table_and_slot(primary)
    with open_stream(primary) as stream:
        for index, node in enumerate([*cluster.get_standbys(), primary]):
            cluster.switch_primary(node)
            node.execute("INSERT INTO items VALUES (%s)", [index])
            assert read_transaction(stream)[0] == index


def test_confirmation_beyond_the_sent_position_skips_nothing(node):
    create_table_and_slot(node)
    node.execute("INSERT INTO items VALUES (1)")
    with open_stream(node) as stream:
        _, commit_lsn = read_transaction(stream)
        stream.send_feedback(flush_lsn=commit_lsn + 1000000, force=True)
        wait_until(lambda: get_confirmed_lsn(node) >= commit_lsn)
    node.execute("INSERT INTO items VALUES (2)")
    node.execute("INSERT INTO items VALUES (3)")
    with open_stream(node) as stream:
        item_id, commit_lsn = read_transaction(stream)
        assert item_id == 2
    for start_lsn, expected_id in ((commit_lsn - 1, 2), (commit_lsn, 3)):
        with open_stream(node, start_lsn) as stream:
            assert read_transaction(stream)[0] == expected_id


@pytest.mark.parametrize("scope", ["cluster", "local"])
def test_exported_snapshot_ends_where_the_stream_starts(node, scope):
    node.execute("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)")
    with open_cursor(node, options=f"-c logical_slot_scope={scope}") as cursor:
        cursor.create_replication_slot("orders", output_plugin="test_decoding")
        _, _, snapshot_name, _ = cursor.fetchone()
        node.execute("INSERT INTO items VALUES (2)")
        with node.connect() as connection:
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            connection.execute(f"SET TRANSACTION SNAPSHOT '{snapshot_name}'")
            assert connection.execute("SELECT id FROM items").fetchall() == [(1,)]
        cursor.start_replication("orders", decode=True)
        assert read_transaction(cursor)[0] == 2


def test_drop_waits_until_a_silent_consumer_times_out(node):
    create_table_and_slot(node)
    with open_stream(node, options="-c wal_sender_timeout=1s"), open_cursor(node) as cursor:
        cursor.execute("DROP_REPLICATION_SLOT orders WAIT")
    assert not list_slots(node)


def test_consumer_that_stops_reading_times_out(node):
    create_table_and_slot(node)
    node.execute("SELECT pg_logical_emit_message(true, 'large', repeat('x', 30000000))")
    with open_stream(node, options="-c wal_sender_timeout=1s"):
        wait_until(lambda: not get_slot_column(node, "orders", "active"), "the slot's release")


def test_feedback_is_read_inside_a_transaction(node):
    create_table_and_slot(node)
    node.execute("SELECT pg_logical_emit_message(true, 'large', repeat('x', 30000000))")
    end_lsn = parse_lsn(node.fetch_value("SELECT pg_current_wal_lsn()"))
    with open_stream(node) as stream:
        stream.send_feedback(flush_lsn=end_lsn, force=True)
        wait_until(lambda: node.execute("SELECT flush_lsn FROM pg_stat_replication")
                   == [(format_lsn(end_lsn),)], "the feedback to be read")
    wait_until(lambda: not get_slot_column(node, "orders", "active"), "the slot's release")
    assert get_confirmed_lsn(node) < end_lsn


def test_off_record_ends_a_local_stream_with_its_reason(cluster):
    primary, standby = cluster.get_primary(), cluster.get_cascading_standby()
    create_slot(standby, "presence")
    create_slot(standby, "orders", "local")
    with open_stream(standby) as stream:
        primary.execute(DROP_SLOT, ["presence"])
        with pytest.raises(psycopg2.errors.ObjectNotInPrerequisiteState,
                           match="wal_level_insufficient"):
            wait_until(stream.read_message, "the error")


def test_shared_output_has_the_type_names_of_each_role(node):
    node.execute("""CREATE ROLE sales LOGIN REPLICATION PASSWORD 'example';
                    CREATE SCHEMA sales AUTHORIZATION sales;
                    CREATE TYPE sales.stage AS ENUM ('new');
                    CREATE TABLE deals (stage sales.stage)""")
    for name in "sales", "other":
        create_slot(node, name)
    node.execute("SELECT walshift_set_slot_owner('sales', 'sales')")
    with (open_cursor(node, user="sales", password="example") as sales,
          open_cursor(node) as other):
        expected_types = {sales: "stage[stage]", other: "stage[sales.stage]"}
        sales.start_replication("sales", decode=True)
        other.start_replication("other", decode=True)
        for _ in range(30):
            node.execute("INSERT INTO deals VALUES ('new')")
        for stream, expected_type in expected_types.items():
            lines = [wait_until(stream.read_message, "a message").payload for _ in range(90)]
            assert set(lines[1::3]) == {f"table public.deals: INSERT: {expected_type}:'new'"}


@pytest.mark.parametrize("change, sql_state", [("ALTER ROLE reader NOREPLICATION", "42501"),
                                               ("ALTER ROLE reader NOLOGIN", "28000"),
                                               ("DROP ROLE reader", "28000")])
def test_stream_ends_with_the_attributes_of_its_role(node, change, sql_state):
    node.execute("CREATE ROLE reader LOGIN REPLICATION PASSWORD 'example'")
    create_slot(node, "orders")
    node.execute("SELECT walshift_set_slot_owner('orders', 'reader')")
    with open_stream(node, user="reader", password="example") as stream:
        node.execute(change)
        with pytest.raises(psycopg2.Error) as error:
            wait_until(lambda: stream.read_message() and None, "the error", timeout=10)
    assert error.value.pgcode == sql_state


def test_local_slot_refuses_a_position_beyond_the_wal(node):
    create_slot(node, "orders", "local")
    with (pytest.raises(psycopg2.errors.ObjectNotInPrerequisiteState, match="ahead of the end"),
          open_stream(node, node.cluster.get_wal_lsn() + 100_000)):
        pass
