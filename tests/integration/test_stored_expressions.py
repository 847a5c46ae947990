"""Stored expressions keep their meaning after an upgrade, and in the text that clients read."""

import pytest
from test_link_failures import get_old_binary

from tests.conftest import run_cluster
from tests.integration.slot_support import capture_sql_state


def test_index_on_a_constructed_vector_survives_the_upgrade(walshift_binary):
    expression = "(ARRAY[id, id + 1]::oidvector)[1]"
    with run_cluster(get_old_binary(), 1, None) as cluster:
        [node] = cluster.nodes
        node.execute(f"CREATE TABLE items (id int CHECK ({expression} = id::oid))")
        node.execute(f"CREATE UNIQUE INDEX ON items (({expression})); INSERT INTO items VALUES (1)")
        cluster.binary = walshift_binary
        node.restart()
        assert node.execute(f"SELECT id FROM items WHERE {expression} = '2'") == [(1,)]
        node.execute("INSERT INTO items VALUES (0)")
        assert capture_sql_state(node, "INSERT INTO items VALUES (1)") == "23505"


@pytest.mark.parametrize("row_filter, row_count", [
    ("'t'", 1), ("'no'", 0), ("NULL", 0), ("true", 1), ("false", 0)])
def test_subscriber_can_copy_with_a_literal_row_filter(connection, row_filter, row_count):
    with connection.transaction(force_rollback=True):
        connection.execute("CREATE TABLE items AS SELECT 1 AS id;"
                           f"CREATE PUBLICATION feed FOR TABLE items WHERE ({row_filter})")
        [(text,)] = connection.execute(
            "SELECT pg_get_expr(prqual, prrelid) FROM pg_publication_rel")
        assert connection.execute(f"SELECT FROM items WHERE {text}").rowcount == row_count
