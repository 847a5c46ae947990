"""Sessions and background tasks of a new primary beside a node of the previous release."""

import contextlib

import psycopg
import pytest

from harness.cluster import Cluster
from harness.gateway import start_gateway
from harness.system import wait_until
from tests.integration.slot_support import capture_sql_state
from tests.releases import get_release_binary


@pytest.fixture
def mixed_nodes(walshift_binary, tmp_path, base_port):
    """The new primary and the old standby."""
    with Cluster(get_release_binary(), tmp_path / "data", base_port, 2) as cluster:
        old_node, [new_node] = cluster.get_primary(), cluster.get_standbys()
        cluster.binary = walshift_binary
        new_node.restart()
        cluster.wait_for_recovery()
        if cluster.get_primary() is not new_node:
            cluster.switch_primary(new_node)
        yield new_node, old_node


@pytest.mark.parametrize("has_gateway", [False, True])
def test_session_moves_to_an_old_node_unless_that_lacks_its_settings(mixed_nodes, has_gateway):
    new_node, old_node = mixed_nodes
    with contextlib.ExitStack() as stack:
        endpoint = stack.enter_context(start_gateway(new_node.cluster)) if has_gateway else new_node
        session, styled_session = (stack.enter_context(endpoint.connect()) for _ in range(2))
        session.execute("SET app.tenant = 'a'; SET app.clerk = 'b'; RESET app.clerk;"
                        "SET DateStyle = ISO, MDY; SET IntervalStyle = postgres")
        session.pgconn.prepare(b"", b"SELECT 7 WHERE 1 < 2")  # It has a template.
        styled_session.execute("SET IntervalStyle = iso_8601")
        new_node.cluster.switch_primary(old_node)
        assert session.pgconn.exec_prepared(b"", []).get_value(0, 0) == b"7"
        assert session.execute(
            "SELECT current_setting('port')::int, current_setting('app.tenant'),"
            " current_setting('app.clerk')").fetchone() == (old_node.port, "a", "")
        with pytest.raises(psycopg.Error, match="IntervalStyle = iso_8601 is not supported"):
            styled_session.execute("SELECT interval '1 day'::text")
        assert styled_session.closed


def test_statistics_and_cluster_settings_wait_for_the_last_old_node(mixed_nodes):
    new_node, old_node = mixed_nodes
    set_setting = "SELECT walshift_set_cluster_setting('max_connections', '500')"
    count_statistics = "SELECT count(*) FROM pg_stats WHERE tablename = 'items'"
    new_node.execute("CREATE TABLE items AS SELECT generate_series(1, 20000) AS id")
    assert capture_sql_state(new_node, set_setting) == "55000"
    new_node.execute("SELECT pg_sleep(3)")  # Three rounds of the statistics task.
    assert new_node.fetch_value(count_statistics) == 0
    new_node.cluster.wait_for_replay()

    old_node.restart()
    wait_until(lambda: capture_sql_state(
        new_node.cluster.get_primary(), set_setting) == "00000", "cluster version 4")
    wait_until(lambda: new_node.fetch_value(count_statistics), "the statistics")
