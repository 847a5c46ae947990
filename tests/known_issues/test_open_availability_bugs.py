"""Open bugs in which a fault costs more availability than the manual allows."""

import os
import signal

import psycopg2

from harness.system import wait_until
from tests.integration.node_support import flip_bit
from tests.integration.slot_support import (CREATE_TABLE, create_slot, get_slot_column,
                                            insert_items, open_stream)
from tests.known_issues.support import (capture_abort, check_result, launch_node, mark_open_bug,
                                        poll_condition)


@mark_open_bug("short-outage-ends-stream", is_race=True)
def test_stream_survives_a_short_outage_of_its_node(start_cluster):
    cluster = start_cluster(3)
    primary, standby = cluster.get_primary(), cluster.get_standbys()[0]
    primary.execute(CREATE_TABLE)
    create_slot(standby, "orders")
    with open_stream(standby) as cursor:
        os.kill(standby.pid, signal.SIGSTOP)  # Trigger.
        poll_condition(lambda: not get_slot_column(primary, "orders", "active"), 5)
        os.kill(standby.pid, signal.SIGCONT)
        insert_items(primary, 1)
        try:
            result = wait_until(cursor.read_message, "the transaction's first message").payload
        except psycopg2.Error as error:
            result = str(error.pgcode)
    check_result(result.split()[0], "BEGIN", known_failure="55000")


@mark_open_bug("corrupt-slot-files-prevent-start")
def test_node_repairs_both_slot_files(start_cluster):
    node = start_cluster(3).get_primary()
    create_slot(node, "orders", "local")
    node.kill()
    for name in ("local_slots", "local_slot_names"):
        flip_bit(node.directory / name, 0)  # Trigger.
    launch_node(node)
    has_exited = capture_abort(node, 30)
    check_result((has_exited, "local_slot" in node.read_log()), (False, True), (True, True))
