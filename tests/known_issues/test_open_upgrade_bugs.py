"""Bugs that stay open while a node runs release 0.2.0."""

import contextlib
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest
from relay_support import LinkProxy, RawSession
from test_link_failures import get_old_binary
from test_power_losses import append_torn_record
from test_wire_protocol import SYNC, encode_bind, encode_execute, encode_parse

from harness.gateway import start_gateway
from harness.system import wait_until
from tests.conftest import run_cluster
from tests.integration.slot_support import (CREATE_TABLE, DROP_SLOT, create_slot,
                                            hold_injection_point, list_slots, open_cursor,
                                            open_stream)
from tests.known_issues.support import (COUNT_INSERTS, capture_abort, check_result, launch_node,
                                        mark_open_bug, restore_primary)


@pytest.fixture
def upgraded_node(walshift_binary):
    """The primary of two nodes, whose standby still runs the previous release."""
    with run_cluster(get_old_binary(), 2, None) as cluster:
        [node] = cluster.get_standbys()
        cluster.binary = walshift_binary
        node.restart()
        restore_primary(node)
        yield node


@mark_open_bug("slot-creation-changes-publications")
def test_slot_creation_takes_no_row_from_an_older_slot(upgraded_node):
    upgraded_node.execute(f"{CREATE_TABLE}; CREATE PUBLICATION feed FOR TABLE items")
    upgraded_node.execute("SELECT pg_create_logical_replication_slot('orders', 'pgoutput')")
    with upgraded_node.connect(autocommit=False) as writer:
        writer.execute("INSERT INTO items VALUES (1)")
        upgraded_node.execute("ALTER PUBLICATION feed DROP TABLE items")
        create_slot(upgraded_node, "audit")  # Trigger.
    check_result(upgraded_node.fetch_value(COUNT_INSERTS), 1, known_failure=0)


@mark_open_bug("waiting-drop-removes-newer-slot")
def test_waiting_drop_keeps_a_newer_slot(upgraded_node):
    node = upgraded_node
    create_slot(node, "orders")
    with open_cursor(node) as cursor, ThreadPoolExecutor() as executor:
        with hold_injection_point(node, "drop_after_wait") as wait_for_hits:
            with open_stream(node):
                lsn = node.cluster.get_wal_lsn()
                executor.submit(cursor.execute, "DROP_REPLICATION_SLOT orders WAIT")
                wait_until(lambda: node.cluster.get_wal_lsn() > lsn, "the drop's record")
            wait_for_hits()
            node.execute(DROP_SLOT, ["orders"])
            create_slot(node, "orders")
    check_result(list_slots(node), {"orders"}, known_failure=set())


@mark_open_bug("recovered-statement-changes-types")
def test_recovered_statement_keeps_its_parameter_types(upgraded_node, stack):
    node = upgraded_node
    node.execute("CREATE TABLE items (id real)")
    proxy = stack.enter_context(contextlib.closing(LinkProxy(node)))
    session = RawSession(stack, stack.enter_context(start_gateway(node.cluster, [proxy.address])))
    execution = encode_bind(struct.pack("!f", 7), statement="add", formats=[1]) + encode_execute()
    proxy.drops_output = True
    session.send_request(encode_parse("INSERT INTO items VALUES ($1)", "add") + execution + SYNC)
    wait_until(lambda: node.execute("TABLE items"), "the commit")
    node.execute(f"DROP TABLE items; {CREATE_TABLE}")  # Trigger.
    proxy.cut_link()
    session.read_response()
    session.exchange_messages(execution + SYNC)
    check_result(node.execute("TABLE items"), [(7,)],
                 known_failure=[struct.unpack("!i", struct.pack("!f", 7))])


@mark_open_bug("row-bytes-taken-for-wal-trailer")
def test_bytes_of_a_torn_record_are_no_trailer(upgraded_node):
    upgraded_node.stop()
    append_torn_record(upgraded_node, "computed")  # Trigger.
    launch_node(upgraded_node)
    has_exited = capture_abort(upgraded_node, 30)
    check_result((has_exited, "corrupt" in upgraded_node.read_log()), (False, False), (True, True))
