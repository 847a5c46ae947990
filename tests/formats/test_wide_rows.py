"""Archives of wide_rows.sql, whose large values are external only from format 4."""

import pytest

from harness.system import wait_until
from tests.formats.test_formats import restore_archive
from tests.integration.test_external_values import (create_slot, measure_wal_size, read_digests,
                                                    replay_slot)

UPDATE_ROW = "UPDATE wide SET n = n + 1 WHERE id = 1"


@pytest.mark.parametrize("version", [1, 3, 4])
@pytest.mark.parametrize("is_rich", [False, True], ids=["lean", "rich"])
def test_stored_rows_are_whole_and_cheap_after_one_update(node, tmp_path, version, is_rich):
    restore_archive(f"wide_rows_{version}.tar.xz", node, tmp_path)
    wait_until(lambda: node.fetch_value("SELECT walshift_cluster_version()") >= 4)
    assert replay_slot(node, []) == read_digests(node)
    if is_rich:
        node.execute(UPDATE_ROW)
        assert replay_slot(node, []) == read_digests(node)
    else:
        node.execute("SELECT pg_drop_replication_slot('orders')")
        node.cluster.wait_for_wal_level("replica")
        node.execute(UPDATE_ROW)
        create_slot(node)
    with node.connect() as connection:
        assert measure_wal_size(connection, UPDATE_ROW) <= 500
    node.restart()
    assert node.execute("SELECT id, n, document = repeat(md5(id::text), 1000), length(note), "
                        "numbers[501] FROM wide ORDER BY id") == [
        (1, 2, True, 3000, 501), (2, 1, True, 3001, 502), (3, 0, True, 3000, 503)]
