"""Open bugs that the fix of another bug has caused."""

import contextlib
import threading

import psycopg

from harness.system import wait_until
from tests.known_issues.support import mark_open_bug


@mark_open_bug("promotion-of-delayed-standby-times-out", is_race=True)
def test_standby_with_slow_writes_is_promoted_under_load(start_cluster, restart_with_faults):
    def write_rows():
        with contextlib.suppress(psycopg.Error), primary.connect() as session:
            while not is_finished.wait(0.005):
                session.execute("INSERT INTO items VALUES (1)")

    cluster, is_finished = start_cluster(3), threading.Event()
    standby = cluster.get_standbys()[0]
    faults = restart_with_faults(standby)
    primary = cluster.get_primary()
    primary.execute("CREATE TABLE items (id int)")
    cluster.wait_for_replay()
    faults.path_substring, faults.write_delay_ms = b".wal", 250  # Trigger.
    threading.Thread(target=write_rows, daemon=True).start()
    try:
        wait_until(lambda: standby.fetch_value("SELECT count(*) FROM items") > 1, "the first rows")
        assert standby.fetch_value("SELECT pg_promote(wait_seconds => 5)")
    finally:
        is_finished.set()
        faults.write_delay_ms = 0
