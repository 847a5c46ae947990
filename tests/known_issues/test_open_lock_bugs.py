"""Open bugs of statements that lock rows or wait for them."""

import contextlib
import os
from pathlib import Path

from psycopg.pq import ExecStatus

from bench.system import wait_until
from tests.known_issues.support import mark_open_bug, poll_condition, poll_response

CREATE_ITEMS = "CREATE TABLE items (id int PRIMARY KEY, v int); INSERT INTO items VALUES (1, 1)"


def start_waiting(node, session, statement, waiter_count=1):
    session.pgconn.send_query(statement.encode())
    wait_until(lambda: node.fetch_value("SELECT count(*) FROM pg_stat_activity WHERE"
                                        " wait_event_type = 'Lock'") == waiter_count, "the wait")


@mark_open_bug("waiter-of-deleted-row-waits-for-new-row", is_race=True)
def test_waiter_of_a_deleted_row_does_not_wait_for_a_new_one(node, connect):
    node.execute(CREATE_ITEMS)
    deleter, inserter, updater = (connect(node) for _ in range(3))
    deleter.execute("BEGIN; DELETE FROM items")
    start_waiting(node, inserter, "BEGIN; INSERT INTO items VALUES (1, 50)")
    start_waiting(node, updater, "UPDATE items SET v = 2 WHERE v < 10", waiter_count=2)
    deleter.execute("COMMIT")
    assert poll_response(updater, 2)
    assert updater.pgconn.get_result().status == ExecStatus.COMMAND_OK


def count_spill_files(node):
    file_count = 0
    for path in Path(f"/proc/{node.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            target = os.readlink(path)
            file_count += "/spill/" in target and target.endswith("(deleted)")
    return file_count


@mark_open_bug("locking-cursor-retains-spills", is_race=True)
def test_locking_cursor_retains_no_spill_of_another_table(start_cluster, connect):
    [node] = start_cluster(1, {"transaction_spill_threshold": "64kB"}).nodes
    node.execute(f"{CREATE_ITEMS}, (2, 2); CREATE TABLE jobs (body text)")
    connect(node).execute("BEGIN; DECLARE c CURSOR FOR TABLE items FOR UPDATE; FETCH 1 c")
    for _ in range(8):
        node.execute("INSERT INTO jobs SELECT repeat('x', 1000) FROM generate_series(1, 500)")
        node.execute("DELETE FROM jobs")
    assert poll_condition(lambda: count_spill_files(node) <= 2, 2)
