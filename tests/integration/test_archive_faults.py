"""Restores to random points of a history that was written under load and random faults.

RESTORE_POINT_COUNT, ARCHIVE_FAULT_ROUNDS and ARCHIVE_SEED enlarge or repeat a run.
"""

import datetime
import os
import random
import secrets
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import psycopg

from harness.server import format_lsn, parse_lsn
from harness.system import wait_until
from tests.integration.archive_support import (create_archive, create_backup, read_metric,
                                               restore_cluster, wait_for_archive, write_wal)

POINT_COUNT = int(os.environ.get("RESTORE_POINT_COUNT", 6))
ROUND_COUNT = int(os.environ.get("ARCHIVE_FAULT_ROUNDS", 1))
WRITER_COUNT = 4
RECENT_ROW_COUNT = 50
LARGE_TRANSACTION_INTERVAL = 100
LARGE_ROW_COUNT = 1000


class Position(NamedTuple):
    time: datetime.datetime
    lsn: int


class Commit(NamedTuple):
    """An acknowledged transaction. `number` is its index in the commit order."""

    number: int
    token: str
    before: Position
    after: Position


def read_position(connection):
    lsn = parse_lsn(connection.execute("SELECT pg_current_wal_lsn()").fetchone()[0])
    return Position(datetime.datetime.now(datetime.timezone.utc), lsn)


def commit_transaction(connection):
    token = secrets.token_hex(8)
    with connection.transaction():
        [number] = connection.execute("UPDATE counter SET n = n + 1 RETURNING n").fetchone()
        for table in "events", "recent":
            connection.execute(f"INSERT INTO {table} VALUES (%s, %s)", [number, token])
        connection.execute("DELETE FROM recent WHERE number = %s", [number - RECENT_ROW_COUNT])
        if number % LARGE_TRANSACTION_INTERVAL == 0:
            connection.execute("UPDATE bulk SET number = %s", [number])
        before = read_position(connection)
    commit_time = datetime.datetime.now(datetime.timezone.utc)
    return Commit(number, token, before, Position(commit_time, read_position(connection).lsn))


def run_writer(endpoint, commits, is_stopping):
    while not is_stopping.is_set():
        try:
            with endpoint.connect(connect_timeout=2) as connection:
                while not is_stopping.wait(random.expovariate(100)):
                    commits.append(commit_transaction(connection))
        except (psycopg.OperationalError, psycopg.errors.ReadOnlySqlTransaction):
            time.sleep(0.05)


def kill_primary(cluster, _):
    primary = cluster.get_primary()
    primary.kill()
    primary.start()


def pause_primary(cluster, _):
    primary = cluster.get_primary()
    primary.pause()
    try:
        cluster.get_primary()
    finally:
        primary.resume()
    wait_until(lambda: primary in cluster.get_standbys(), "the demotion")


def switch_primary(cluster, generator):
    cluster.switch_primary(generator.choice(wait_until(cluster.get_standbys)))


def kill_all_nodes(cluster, _):
    cluster.kill()
    cluster.start()


def replace_disk(cluster, generator):
    """The others remove what WAL they may, while a node with its own archive is down."""
    node = generator.choice(cluster.nodes[2:])
    node.kill()
    shutil.rmtree(node.directory)
    write_wal(cluster.get_primary(), 17)
    for other_node in cluster.get_running_nodes():
        other_node.execute("CHECKPOINT")
    node.start()


def switch_wal_level(cluster, _):
    primary = cluster.get_primary()
    if not primary.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"):
        primary.execute("SELECT pg_create_logical_replication_slot('search', 'pgoutput')")


def check_prefix(node, events, min_count, max_count):
    count = node.fetch_value("SELECT n FROM counter")
    assert min_count <= count <= max_count
    assert node.execute("SELECT * FROM events ORDER BY number") == events[:count]
    assert (node.execute("SELECT * FROM recent ORDER BY number")
            == events[:count][-RECENT_ROW_COUNT:])
    assert node.execute("SELECT number, count(*) FROM bulk GROUP BY number") == [
        (count - count % LARGE_TRANSACTION_INTERVAL, LARGE_ROW_COUNT)]


def test_restores_equal_prefixes_of_the_history(start_cluster, tmp_path):
    seed = int(os.environ.get("ARCHIVE_SEED", secrets.randbits(32)))
    print(f"ARCHIVE_SEED={seed}")
    generator = random.Random(seed)
    # Two nodes share an archive, and two have their own. Each must be complete by itself.
    archives = [create_archive(tmp_path, name) for name in ("shared", "node3", "node4")]
    cluster = start_cluster(4, {"wal_archive_directory": archives[0],
                                "transaction_spill_threshold": "64kB"})
    for node, archive in zip(cluster.nodes[2:], archives[1:]):
        node.restart({"wal_archive_directory": archive})
    cluster.get_primary().execute(f"""
        CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0);
        CREATE TABLE events (number int PRIMARY KEY, token text);
        CREATE TABLE recent (number int PRIMARY KEY, token text);
        CREATE TABLE bulk (id int PRIMARY KEY, number int, body text);
        INSERT INTO bulk SELECT generate_series(1, {LARGE_ROW_COUNT}), 0, repeat('x', 100)""")
    commits, is_stopping = [], threading.Event()

    def wait_for_commits():
        expected_count = len(commits) + LARGE_TRANSACTION_INTERVAL
        wait_until(lambda: len(commits) >= expected_count, "commits")

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [executor.submit(run_writer, cluster.make_primary_endpoint(), commits,
                                   is_stopping) for _ in range(WRITER_COUNT)]
        try:
            wait_for_commits()
            backup = create_backup(cluster.nodes[-1], tmp_path / "backup")
            backup_time = datetime.datetime.now(datetime.timezone.utc)
            faults = ROUND_COUNT * [kill_primary, pause_primary, switch_primary, kill_all_nodes,
                                    replace_disk, switch_wal_level, switch_wal_level]
            generator.shuffle(faults)
            for inject_fault in faults:
                inject_fault(cluster, generator)
                wait_for_commits()
        finally:
            is_stopping.set()
            for writer in writers:
                writer.result()
    wait_for_archive(*cluster.nodes)
    assert [read_metric(node, "walshift_archive_gaps_total") for node in cluster.nodes] == [0] * 4
    events = cluster.get_primary().execute("SELECT * FROM events ORDER BY number")
    cluster.stop()
    assert all(events[commit.number - 1] == commit[:2] for commit in commits)

    candidates = sorted(commit for commit in commits if commit.before.time > backup_time)[1:]
    for index in range(POINT_COUNT):
        first, last = candidates[0].after, candidates[-1].after
        if index % 2 == 0:
            field, target = "time", first.time + generator.random() * (last.time - first.time)
        else:  # Most of the WAL is padding, so choose an LSN near a commit.
            commit = generator.choice(candidates)
            field, target = "lsn", generator.randint(commit.before.lsn, commit.after.lsn)
        min_count = max(commit.number
                        for commit in commits if getattr(commit.after, field) <= target)
        max_count = min((commit.number - 1 for commit in commits
                         if getattr(commit.before, field) >= target), default=len(events))
        print(f"{field} {target}: {min_count} to {max_count} of {len(events)} commits")
        with restore_cluster(cluster.binary, backup, "--archive-directory", archives[index % 3],
                             f"--target-{field}",
                             format_lsn(target) if field == "lsn" else target) as restored:
            check_prefix(restored.nodes[0], events, min_count, max_count)
