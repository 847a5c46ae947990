"""The WAL that nodes retain for an absent member, and the disk space of standbys."""

import contextlib
import shutil
import sys

import psycopg
import pytest

from harness.cluster import REPOSITORY
from harness.program import MISSED_TARGET_STATUS
from harness.system import run_command, wait_until
from tests.integration.archive_support import (change_setting, create_backup, force_primary,
                                               get_oldest_lsn, get_problem_codes, read_metric,
                                               restore_cluster, write_wal)
from tests.integration.slot_support import create_slot, hold_injection_point
from tests.integration.test_exhausted_resources import (start_with_small_standby,
                                                        wait_for_applied_lsn)

KEEP_SIZE = "walshift_peer_wal_keep_bytes"


def test_retention_follows_the_disk_space(node):
    def is_proportional():
        usage = shutil.disk_usage(node.directory)
        expected_size = (usage.free - 2 * min(1 << 30, usage.total / 10)) * 3 / 4
        return read_metric(node, KEEP_SIZE) == pytest.approx(expected_size, rel=0.05)

    wait_until(is_proportional, "the limit")


@pytest.mark.parametrize("limit", ["setting", "disk"])
def test_member_beyond_the_limit_reseeds(start_cluster, limit):
    cluster = start_cluster(3)
    primary, _, standby = cluster.nodes
    standby.stop()
    absent_lsn = cluster.get_wal_lsn()
    write_wal(primary, 40)
    primary.execute("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    primary.execute("CHECKPOINT")
    assert get_oldest_lsn(primary) < absent_lsn
    with contextlib.ExitStack() as stack:
        if limit == "setting":
            change_setting(primary, "max_peer_wal_keep_size", "20MB")
            wait_until(lambda: read_metric(primary, KEEP_SIZE) == 20 << 20, "the limit")
            primary.execute("CHECKPOINT")
        else:
            stack.enter_context(hold_injection_point(primary, "disk_full"))
        wait_until(lambda: get_oldest_lsn(primary) > absent_lsn, "the removal of WAL")
    standby.start()
    assert standby.fetch_value("SELECT id FROM items") == 1
    assert "installed the seed" in standby.read_log()


def test_restored_and_forced_primaries_seed_their_empty_peers(node, tmp_path):
    write_wal(node, 20)
    node.execute("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    first_lsn = get_oldest_lsn(node)
    wait_until(lambda: node.execute("CHECKPOINT") or get_oldest_lsn(node) > first_lsn,
               "the removal of WAL")
    with restore_cluster(node.cluster.binary, create_backup(node, tmp_path / "backup"),
                         node_count=2) as cluster:
        survivor, lost_node = cluster.nodes
        survivor.execute("INSERT INTO items VALUES (2)")
        lost_node.kill()
        shutil.rmtree(lost_node.directory)
        force_primary(survivor)
        assert lost_node.fetch_value("SELECT sum(id) FROM items") == 3


def test_large_transaction_needs_space_on_each_running_standby(start_cluster):
    cluster = start_cluster(3, {"transaction_spill_threshold": "1MB"})
    primary, _, standby = cluster.nodes
    primary.execute("CREATE TABLE items (body text)")

    def try_large_insert():
        # The WAL of an earlier attempt can make the standby invalidate the slot.
        primary.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
        create_slot(primary, "orders")
        primary.execute("TRUNCATE items")
        try:
            primary.execute("INSERT INTO items SELECT repeat('x', 1000) "
                            "FROM generate_series(1, 25000)")
        except psycopg.errors.DiskFull as error:
            return str(error)

    with hold_injection_point(standby, "disk_full"):
        assert "space on node 3" in wait_until(try_large_insert, "the refusal")
        primary.execute("INSERT INTO items VALUES ('small')")
        cluster.wait_for_replay()
        assert standby.execute("SELECT body FROM items") == [("small",)]
        standby.stop()
        wait_until(lambda: not try_large_insert(), "the commit")


def test_standby_without_space_receives_wal_no_faster_than_it_applies(start_cluster):
    primary, standby = start_with_small_standby(start_cluster)
    with hold_injection_point(standby, "replay_before_slot") as wait_for_hits:
        create_slot(primary, "orders")
        wait_for_hits()
        primary.execute("SELECT pg_drop_replication_slot('orders')")
        standby.pause()
        write_wal(primary, 130)
        start_lsn = get_oldest_lsn(primary)
        standby.resume()
        wait_until(lambda: read_metric(standby, "walshift_wal_flush_lsn_bytes")
                   > start_lsn + (64 << 20), "the backlog")
        with pytest.raises(TimeoutError):
            wait_until(lambda: "disk_full" in get_problem_codes(standby), "a full disk", 2)
    wait_for_applied_lsn(standby, primary.cluster.get_wal_lsn())
    assert "reseeding" not in standby.read_log()


def test_standby_catches_up_beside_orders_without_a_reseed(walshift_binary):
    result = run_command(sys.executable, "-m", "bench.catch_up", "--binary", walshift_binary,
                         "--parcels=2000", "--megabytes=50", "--rate=200", "--sessions=8",
                         cwd=REPOSITORY, check=False)
    assert result.returncode in (0, MISSED_TARGET_STATUS), result.stderr
    assert "without a reseed" in result.stdout
