"""While compactions are far behind, bulk writers wait and short transactions do not."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.system import wait_until
from tests.integration.slot_support import hold_injection_point

# 20 MB, for which the minimum rate needs 20 s.
INSERT_ROWS = "INSERT INTO items SELECT i, repeat('x', 1000) FROM generate_series(1, 20000) AS i"
COUNT_WAITERS = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'Admission'"


@pytest.mark.parametrize("spill_threshold", ["64MB", "64kB"], ids=["one record", "chunks"])
def test_only_bulk_writers_wait_for_compactions(start_cluster, spill_threshold):
    [node] = start_cluster(1, {"transaction_spill_threshold": spill_threshold}).nodes
    node.execute("CREATE TABLE items (id int PRIMARY KEY, body text)")
    with node.connect() as writer, ThreadPoolExecutor() as pool:
        def start_bulk_insert():
            future = pool.submit(writer.execute, INSERT_ROWS)
            wait_until(lambda: node.fetch_value(COUNT_WAITERS), "the wait of the bulk writer")
            return future

        with hold_injection_point(node, "store_full_pressure") as wait_for_hits:
            wait_for_hits(2)
            bulk_insert = start_bulk_insert()
            writer.cancel()
            with pytest.raises(psycopg.errors.QueryCanceled):
                bulk_insert.result()
            bulk_insert = start_bulk_insert()
            node.execute("INSERT INTO items SELECT generate_series(-10, -1)")
            assert not bulk_insert.done()
        bulk_insert.result()
    assert node.fetch_value("SELECT count(*) FROM items") == 20010
