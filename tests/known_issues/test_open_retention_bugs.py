"""Open bugs in which a slot loses its WAL without need."""

import os

import pytest

from tests.integration.slot_support import capture_sql_state, create_slot, get_slot_column
from tests.known_issues.support import (MIB, check_result, mark_open_bug, poll_condition,
                                        restart_on_small_disk)


@mark_open_bug("one-node-invalidates-cluster-slots", is_race=True)
def test_refused_transactions_invalidate_no_slot(start_cluster):
    cluster = start_cluster(3)
    primary = cluster.get_primary()
    directory = restart_on_small_disk(cluster.get_standbys()[-1], 400)  # The reserve is 40 MiB.
    space = os.statvfs(directory)
    with (directory / "filler").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, space.f_bavail * space.f_frsize - 58 * MIB)
    primary.execute("CREATE TABLE notes (body text)")
    create_slot(primary, "orders")
    for _ in range(2):
        sql_state = capture_sql_state(
            primary, "INSERT INTO notes SELECT repeat('x', 100000) FROM generate_series(1, 200)")
        if sql_state != "53100":
            pytest.skip("the standby's free space had not reached the primary")
    # The slot then retains the 32 MiB from which a lack of space invalidates it.
    primary.execute("INSERT INTO notes VALUES (repeat('x', 3000000))")
    reason = poll_condition(lambda: get_slot_column(primary, "orders", "invalidation_reason"), 3)
    check_result(reason, None, known_failure="wal_removed")
