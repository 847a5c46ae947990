"""A primary that still sends heartbeats, but can no longer complete commits."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from slot_support import hold_injection_point

from harness.system import wait_until


def test_primary_with_stalled_sync_commits_and_transfers_leadership(start_cluster):
    cluster = start_cluster(settings={"transaction_spill_threshold": "64kB"})
    stalled_node = cluster.get_primary()
    stalled_node.execute("CREATE TABLE items (id int PRIMARY KEY, data text)")
    with hold_injection_point(stalled_node, "wal_before_sync"):
        stalled_node.execute(
            "INSERT INTO items SELECT i, repeat('x', 1000) FROM generate_series(1, 100) i")
        wait_until(lambda: cluster.get_primary() is not stalled_node, "another primary")
        assert "has stalled" in stalled_node.read_log()
        cluster.get_primary().execute("INSERT INTO items VALUES (0)")
    cluster.wait_for_replay()
    for node in cluster.nodes:
        assert node.fetch_value("SELECT count(*) FROM items") == 101


def test_stalled_primary_transfers_leadership(start_cluster):
    cluster = start_cluster(settings={"transaction_spill_threshold": "64kB"})
    stalled_node = cluster.get_primary()
    stalled_node.execute("CREATE TABLE items (id int PRIMARY KEY, data text)")
    with hold_injection_point(stalled_node, "replay_before_commit"):
        # The client is released, with an unknown outcome.
        with pytest.raises(psycopg.OperationalError):
            stalled_node.execute(
                "INSERT INTO items SELECT i, repeat('x', 1000) FROM generate_series(1, 100) i")
        assert "has stalled" in stalled_node.read_log()
        primary = cluster.get_primary()
        assert primary is not stalled_node
        primary.execute("INSERT INTO items VALUES (0)")
    expected_count = primary.fetch_value("SELECT count(*) FROM items")
    assert expected_count in (1, 101)
    wait_until(lambda: stalled_node.fetch_value("SELECT count(*) FROM items") == expected_count,
               "the former primary to catch up")


@pytest.mark.parametrize("kills_primary", [False, True])
def test_standby_with_a_replay_backlog_does_not_lead(start_cluster, kills_primary):
    cluster = start_cluster(3, settings={"transaction_spill_threshold": "64kB"})
    primary, [lagging_node, current_node] = cluster.get_primary(), cluster.get_standbys()
    with hold_injection_point(lagging_node, "replay_before_commit") as wait_for_hits:
        primary.execute(
            "CREATE TABLE items AS SELECT repeat('x', 1000) FROM generate_series(1, 100)")
        wait_for_hits()
        if kills_primary:
            current_node.stop()
            primary.execute("INSERT INTO items VALUES ('')")  # The longer log wins the election.
            primary.kill()
            current_node.start()
            assert cluster.get_primary() is current_node
            assert "replay is behind" in lagging_node.read_log()
        else:
            assert not lagging_node.fetch_value("SELECT pg_promote(wait_seconds => 2)")
            assert "elected primary" not in lagging_node.read_log()
    cluster.switch_primary(lagging_node)


def test_former_primary_disconnects_session_that_waits_for_disk(start_cluster):
    cluster = start_cluster()
    stalled_node = cluster.get_primary()
    with (ThreadPoolExecutor(1) as executor,
          hold_injection_point(stalled_node, "checkpoint_before_removal")):
        checkpoint = executor.submit(stalled_node.execute, "CHECKPOINT")
        wait_until(lambda: stalled_node.execute(
            "SELECT 1 FROM pg_stat_activity WHERE query = 'CHECKPOINT'"), "CHECKPOINT to start")
        cluster.switch_primary(cluster.get_standbys()[0])
        with pytest.raises(psycopg.OperationalError):
            checkpoint.result(timeout=30)
