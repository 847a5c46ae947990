"""A primary with damaged files still seeds the standby that its quorum needs."""

import shutil

import pytest

from harness.system import run_command, wait_until
from tests.integration.node_support import flip_bit
from tests.integration.slot_support import (CREATE_TABLE, PEEK_CHANGES, SUCCESS, capture_sql_state,
                                            create_slot, insert_items)
from tests.integration.test_backup import format_create_command
from tests.known_issues.support import CREATE_FILLER, launch_node


@pytest.mark.parametrize("takes_checkpoint", [False, True])
def test_seed_omits_only_the_wal_that_is_corrupt(start_cluster, takes_checkpoint):
    cluster = start_cluster(2)
    primary, [standby] = cluster.get_primary(), cluster.get_standbys()
    primary.execute(CREATE_TABLE)
    primary.execute("CREATE TABLE notes AS SELECT 'marker' || repeat('x', 999999)")
    create_slot(primary, "orders")
    insert_items(primary, 1)
    primary.execute(CREATE_FILLER)
    primary.execute("INSERT INTO filler TABLE filler")  # Evicts the marker from the WAL's cache.
    if takes_checkpoint:
        primary.execute("CHECKPOINT")
    segment = min(primary.directory.glob("wal/*.wal"))
    flip_bit(segment, segment.read_bytes().index(b"markerx"))
    standby.kill()
    shutil.rmtree(standby.directory)
    launch_node(standby)
    wait_until(lambda: standby.get_status()["role"] == "primary", "the transfer", 60)
    cluster.wait_for_recovery()
    for node in cluster.nodes:
        assert capture_sql_state(node, f"{PEEK_CHANGES} LIMIT 1", ["orders"]) == SUCCESS


def test_deleted_options_file_is_no_corruption(start_cluster, tmp_path):
    cluster = start_cluster(2)
    cluster.get_primary().execute(CREATE_TABLE)
    for node in cluster.nodes:
        assert (paths := list(node.directory.rglob("OPTIONS-*")))
        for path in paths:
            path.unlink()
    for node in cluster.nodes:
        run_command(*format_create_command(node, tmp_path / f"backup_{node.name}"))
        assert "corrupt" not in node.read_log().replace(str(tmp_path), "")
    insert_items(cluster.get_primary(), 1)
