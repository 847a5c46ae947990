"""A cursor WITH HOLD that consumes a slot, or whose session has to move."""

import psycopg
import pytest

from harness.consumer import wait_for_release
from harness.gateway import start_gateway
from tests.integration.slot_support import create_slot, insert_items, parse_item_ids, peek_item_ids

DECLARE_CHANGES = """DECLARE changes CURSOR WITH HOLD FOR
    SELECT data FROM pg_logical_slot_get_changes('orders', NULL, NULL)"""


@pytest.mark.parametrize("statements, remaining_ids", [
    ([DECLARE_CHANGES], [1, 2]),
    ([DECLARE_CHANGES, "FETCH 2 changes"], [1, 2]),
    ([DECLARE_CHANGES, "CLOSE changes"], [1, 2]),
    (["BEGIN", DECLARE_CHANGES, "FETCH 2 changes", "COMMIT"], [1, 2]),
    ([DECLARE_CHANGES, "FETCH ALL changes"], []),
    (["BEGIN", DECLARE_CHANGES, "FETCH 2 changes", "COMMIT", "FETCH ALL changes"], [])])
def test_slot_advances_only_after_the_last_fetch(node, statements, remaining_ids):
    node.execute("CREATE TABLE items (id int)")
    create_slot(node, "orders")
    insert_items(node, 1, 2)
    with node.connect() as session:
        results = [session.execute(statement) for statement in statements]
        rows = [row for result in results if result.description for row in result]
    wait_for_release(node, "orders")
    assert peek_item_ids(node, "orders") == remaining_ids
    assert remaining_ids or parse_item_ids(rows) == [1, 2]


def test_session_moves_only_without_a_held_cursor(start_cluster):
    cluster = start_cluster(2)
    with start_gateway(cluster) as gateway, gateway.connect() as kept, gateway.connect() as closed:
        for session in kept, closed:
            session.execute("DECLARE numbers CURSOR WITH HOLD FOR SELECT generate_series(1, 3)")
        closed.execute("CLOSE numbers")
        cluster.switch_primary(cluster.get_standbys()[0])
        assert closed.execute("SELECT pg_is_in_recovery()").fetchone() == (False,)
        with pytest.raises(psycopg.OperationalError, match="no longer the primary"):
            kept.execute("FETCH numbers")
