"""Slots on nodes that are short of disk space, when their changes refer to external values."""

import os

from harness.system import wait_until
from tests.integration.slot_support import create_slot, get_slot_column, hold_injection_point
from tests.integration.test_exhausted_resources import wait_for_applied_lsn
from tests.integration.test_external_values import (CREATE_TABLE, get_retired_size,
                                                    insert_incompressible_rows,
                                                    wait_for_reclamation)
from tests.known_issues.support import restart_on_small_disk


def replace_values(primary, update_count):
    """Each update retires an incompressible value of 100 kB."""
    with primary.connect() as session:
        for _ in range(update_count):
            session.execute("UPDATE files SET contents = %b", [os.urandom(100_000)])


def test_backlog_of_values_invalidates_only_slots_that_still_lag(start_cluster):
    cluster = start_cluster(3)
    primary, standby = cluster.get_primary(), cluster.get_standbys()[0]
    restart_on_small_disk(standby, 400)  # The reserve exceeds the 32 MiB that a slot may keep.
    primary.execute("CREATE TABLE files AS SELECT ''::bytea AS contents")
    create_slot(standby, "orders")
    create_slot(standby, "abandoned", "local")
    standby.pause()
    replace_values(primary, 4200)
    primary.execute("SELECT pg_replication_slot_advance('orders', pg_current_wal_lsn())")
    replace_values(primary, 10)
    standby.resume()
    wait_for_applied_lsn(standby, primary.cluster.get_wal_lsn())
    wait_until(lambda: get_slot_column(standby, "abandoned", "wal_status") == "lost")
    assert standby.fetch_value("SELECT count(*) FROM pg_logical_slot_peek_changes('orders', NULL,"
                               " NULL) WHERE length(data) > 200000") == 10


def test_full_standby_invalidates_a_cluster_slot_that_retains_values(start_cluster):
    cluster = start_cluster(2)
    primary, [standby] = cluster.get_primary(), cluster.get_standbys()
    primary.execute(CREATE_TABLE)
    insert_incompressible_rows(primary, 33)
    create_slot(primary, "orders")
    primary.execute("DROP TABLE wide")
    wait_until(lambda: get_retired_size(standby), "the retirement")
    with hold_injection_point(standby, "disk_full"):
        wait_for_reclamation(standby)
    wait_until(lambda: get_slot_column(primary, "orders", "invalidation_reason") == "wal_removed")
