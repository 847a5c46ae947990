"""A position or a name that can mean two things never costs a consumer its changes."""

import psycopg2
import pytest

from harness.server import parse_lsn
from harness.system import wait_until
from tests.integration.slot_support import (CREATE_TABLE, DROP_SLOT, both_scopes, capture_sql_state,
                                            connect_with_scope, create_slot, insert_items,
                                            list_slots, open_stream)
from tests.integration.test_history_loss import restore_backup
from tests.known_issues.support import CREATE_FILLER, restore_primary, try_remove_first_segment


def read_first_change(node, start_lsn):
    with open_stream(node, start_lsn) as cursor:
        assert wait_until(cursor.read_message, "a message").payload.startswith("BEGIN")
        return wait_until(cursor.read_message, "a change")


@both_scopes
def test_new_slot_refuses_a_position_from_a_lost_history(node, tmp_path, base_port, scope):
    node.execute(CREATE_TABLE)
    restored = restore_backup(node.cluster.binary, tmp_path, base_port, 1, "--dsn", node.dsn)
    node.execute("INSERT INTO items SELECT generate_series(1, 500)")
    lost_lsn = node.cluster.get_wal_lsn()
    with restored:
        primary = restored.get_primary()
        create_slot(primary, "orders", scope)
        with pytest.raises(psycopg2.errors.ObjectNotInPrerequisiteState, match="not part of"):
            read_first_change(primary, lost_lsn)
        primary.execute("INSERT INTO items SELECT generate_series(1, 2000)")
        end_lsn = parse_lsn(primary.fetch_value("SELECT pg_current_wal_lsn()"))
        insert_items(primary, 0)
        with pytest.raises(psycopg2.errors.ObjectNotInPrerequisiteState, match="not part of"):
            read_first_change(primary, lost_lsn)

        assert read_first_change(primary, end_lsn).payload.endswith(":0")
        with pytest.raises(psycopg2.errors.ObjectNotInPrerequisiteState, match="not part of"):
            read_first_change(primary, lost_lsn)


@both_scopes
def test_repeated_drop_keeps_the_slot_of_the_other_scope(start_cluster, scope):
    cluster = start_cluster(2)
    primary, [standby] = cluster.get_primary(), cluster.get_standbys()
    create_slot(primary, "orders", "local")
    create_slot(standby, "orders")
    cluster.wait_for_replay()
    with connect_with_scope(primary, scope) as session:
        session.execute(DROP_SLOT, ["orders"])
        assert capture_sql_state(session, DROP_SLOT, ["orders"]) == "42704"
    primary.kill()
    primary.start()
    restore_primary(primary)
    with connect_with_scope(primary, scope) as session:
        assert capture_sql_state(session, DROP_SLOT, ["orders"]) == "42704"
        assert list_slots(primary) == {"orders"}

        # A name that was never ambiguous needs no matching scope.
        primary.execute(DROP_SLOT, ["orders"])
        create_slot(primary, "orders", "local" if scope == "cluster" else "cluster")
        session.execute(DROP_SLOT, ["orders"])
    assert not list_slots(primary)


def test_repeated_drop_keeps_a_cluster_slot_that_came_with_a_seed(start_cluster):
    cluster = start_cluster(3)
    primary, standby = cluster.get_primary(), cluster.get_standbys()[0]
    primary.execute(CREATE_FILLER)
    cluster.wait_for_replay()
    for node in cluster.nodes:
        wait_until(lambda: try_remove_first_segment(node), "the removal of WAL")
    create_slot(primary, "other")
    cluster.wait_for_replay()
    create_slot(standby, "orders", "local")
    standby.execute("CHECKPOINT")
    standby.kill()
    create_slot(primary, "orders")
    for node in set(cluster.nodes) - {standby}:
        wait_until(lambda: "orders" in list_slots(node), "the slot's replay")
        node.execute("CHECKPOINT")
    (standby.directory / "store/CURRENT").write_text("corrupt")
    standby.start()
    wait_until(lambda: "installed the seed" in standby.read_log(), "the reseed", 30)
    cluster.wait_for_recovery()
    with connect_with_scope(standby, "local") as session:
        session.execute(DROP_SLOT, ["orders"])
        assert capture_sql_state(session, DROP_SLOT, ["orders"]) == "42704"
    assert list_slots(primary) == {"orders", "other"}
