"""Publications while a member runs the previous release, so that no snapshot can wait."""

import pytest

from harness.system import wait_until
from tests.conftest import run_cluster
from tests.integration.slot_support import capture_sql_state, open_cursor
from tests.integration.test_pgoutput_streams import create_slot
from tests.integration.test_publication_changes import export_snapshot
from tests.integration.test_published_values import (CREATE_TABLE, GET_CHANGES,
                                                     get_invalidation_reason, peek_rows)
from tests.releases import get_release_binary


@pytest.fixture
def nodes(walshift_binary):
    """An upgraded standby, and a primary of the previous release."""
    with run_cluster(get_release_binary(), 2, None) as cluster:
        old_node, [new_node] = cluster.get_primary(), cluster.get_standbys()
        old_node.execute(f"{CREATE_TABLE}; CREATE PUBLICATION p FOR TABLE staff (id)")
        create_slot(old_node, "s")
        cluster.binary = walshift_binary
        new_node.restart()
        yield new_node, old_node


def finish_upgrade(new_node, old_node):
    old_node.restart()
    wait_until(lambda: new_node.fetch_value("SELECT walshift_cluster_version()") >= 4)


@pytest.mark.parametrize("primary_index, copier_index", [(0, 0), (0, 1), (1, 0)])
def test_older_slot_has_the_row_that_a_snapshot_lacks(nodes, primary_index, copier_index):
    primary, cluster = nodes[primary_index], nodes[0].cluster
    if cluster.get_primary() is not primary:
        cluster.switch_primary(primary)
    with primary.connect(autocommit=False) as writer, open_cursor(nodes[copier_index]) as copier:
        writer.execute("INSERT INTO staff VALUES (1, 'public'), (2, 'secret')")
        primary.execute("ALTER PUBLICATION p SET TABLE staff (id, name) WHERE (id = 1)")
        export_snapshot(copier)
    expected = [("I", {"id": "1", "name": "public"}), ("I", {"id": "2"})]
    assert peek_rows(nodes[0], "s", "p") == expected
    finish_upgrade(*nodes)
    assert peek_rows(nodes[1], "s", "p") == expected


def test_failing_filter_invalidates_the_slot_only_after_the_upgrade(nodes):
    new_node, _ = nodes
    new_node.cluster.get_primary().execute(
        "ALTER PUBLICATION p SET TABLE staff WHERE (10 / id > 0); INSERT INTO staff VALUES (0)")
    assert capture_sql_state(new_node, GET_CHANGES, ["p"]) == "55000"
    assert get_invalidation_reason(new_node) is None
    finish_upgrade(*nodes)
    assert capture_sql_state(new_node, GET_CHANGES, ["p"]) == "55000"
    assert get_invalidation_reason(new_node) == "row_filter_failed"
