"""Reservations, large values, spills, savepoints and schema changes in one concurrent workload.

The slot's changes have whole old rows, so replaying them checks every version of every row.
"""

import contextlib
import hashlib
import json
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg

from bench.migration import add_password, wait_for_subscriber
from harness.system import wait_until
from tests.integration.archive_support import create_backup, restore_cluster, wait_for_archive
from tests.integration.slot_support import USE_FULL_COUNTS
from tests.integration.test_subscriptions import Link

SESSION_COUNT = 6
COMMITS_PER_PHASE = 3000 if USE_FULL_COUNTS else 200
ROW_COUNT = 8
SCHEMA = f"""
    CREATE TABLE stock (id int PRIMARY KEY, quantity int CHECK (quantity >= 0), tag int,
                        body text, digest text);
    CREATE INDEX ON stock (tag);
    INSERT INTO stock SELECT i, 20, 0, repeat('a', 3000), md5(repeat('a', 3000))
        FROM generate_series(1, {ROW_COUNT}) AS i;
    ALTER TABLE stock ALTER quantity SET (reservable);
    CREATE TABLE jobs (id int PRIMARY KEY, quantity int, tag int, body text, digest text);
    CREATE INDEX ON jobs (tag);
    ALTER TABLE stock REPLICA IDENTITY FULL;
    ALTER TABLE jobs REPLICA IDENTITY FULL"""
NEW_BODY = "body = repeat('{tag} ', {size}), digest = md5(repeat('{tag} ', {size}))"
# Each keeps the sum of stock.quantity.
STEPS = [
    *(f"UPDATE stock SET quantity = quantity - 3{assignments} WHERE id = {{id}};"
      "UPDATE stock SET quantity = quantity + 3 WHERE id = {other_id}"
      for assignments in ("", "", "", ", tag = {tag}", ", tag = {tag}", f", {NEW_BODY}")),
    f"UPDATE stock SET {NEW_BODY} WHERE id = {{id}}",
    "UPDATE stock SET tag = tag + 1 WHERE id = {id} RETURNING digest = md5(body)",
    "SELECT digest = md5(body) FROM stock WHERE tag >= 0 ORDER BY tag",
    "SELECT digest = md5(body) FROM stock WHERE id = {id} FOR KEY SHARE",
    f"SELECT sum(quantity) = {20 * ROW_COUNT} AND min(quantity) >= 0 FROM stock",
    "INSERT INTO jobs SELECT {tag}, quantity, tag, body, digest FROM stock WHERE id = {id} "
    "ON CONFLICT (id) DO UPDATE SET body = excluded.body, digest = excluded.digest",
    "INSERT INTO jobs SELECT i, 0, i, '', md5('') FROM generate_series({tag}, {tag} + 60) AS i "
    "ON CONFLICT DO NOTHING",
    "UPDATE jobs SET id = {tag} WHERE id = (SELECT max(id) FROM jobs WHERE body <> '')",
    "DELETE FROM jobs WHERE id IN (SELECT id FROM jobs ORDER BY id LIMIT 50 "
    "FOR UPDATE SKIP LOCKED) RETURNING digest = md5(body)"]
SCHEMA_CHANGES = [
    "TRUNCATE jobs",
    "ALTER TABLE stock ALTER tag TYPE int USING tag + 0",
    "ALTER TABLE stock ADD CHECK (tag >= 0) NOT VALID",
    "ALTER TABLE stock ALTER quantity RESET (reservable)",
    *["ALTER TABLE stock ALTER quantity SET (reservable)"] * 4,
    "CREATE INDEX CONCURRENTLY IF NOT EXISTS digests ON stock (digest)",
    "DROP INDEX IF EXISTS digests",
    "ANALYZE",
    "CHECKPOINT"]
STEP_ERRORS = (psycopg.errors.CheckViolation, psycopg.errors.UniqueViolation,
               psycopg.errors.LockNotAvailable, psycopg.errors.DeadlockDetected)


def run_transaction(session, generator):
    with session.transaction():
        session.execute("SET LOCAL lock_timeout = 20")
        for _ in range(generator.randint(1, 4)):
            step = generator.choice(STEPS).format(
                id=generator.randint(1, ROW_COUNT), other_id=generator.randint(1, ROW_COUNT),
                tag=generator.randrange(1000), size=generator.choice([1, 1000, 3000]))
            with (contextlib.suppress(*STEP_ERRORS),
                  session.transaction(force_rollback=generator.random() < 0.2)):
                cursor = session.execute(step)
                assert not cursor.description or all(is_valid for (is_valid,) in cursor), step


def run_session(endpoint, seed, commit_counts, is_stopping):
    generator = random.Random(seed)
    while not is_stopping.is_set():
        try:
            with contextlib.closing(endpoint.connect()) as session:
                while not is_stopping.is_set():
                    if seed == 0 and generator.random() < 0.2:
                        session.execute(generator.choice(SCHEMA_CHANGES))
                    run_transaction(session, generator)
                    commit_counts[seed] += 1
        except psycopg.OperationalError as error:
            if error.sqlstate not in (None, "08007", "40001", "57P01"):
                raise


def read_tables(server):
    return {table: {row[0]: row for row in server.execute(f"TABLE {table}")}
            for table in ("stock", "jobs")}


def apply_changes(server, tables):
    for (message,) in server.execute(
            "SELECT data FROM pg_logical_slot_get_changes('orders', NULL, NULL, "
            "'format-version', '2')"):
        change = json.loads(message)
        old_row, new_row = (tuple(column["value"] for column in change.get(part, []))
                            for part in ("identity", "columns"))
        if change["action"] == "C":
            assert sum(row[1] for row in tables["stock"].values()) == 20 * ROW_COUNT
        elif change["action"] == "T":
            tables[change["table"]].clear()
        if old_row:
            assert tables[change["table"]].pop(old_row[0]) == old_row
        if new_row:
            assert hashlib.md5(new_row[3].encode()).hexdigest() == new_row[4]
            assert tables[change["table"]].setdefault(new_row[0], new_row) is new_row


def check_tables(server, expected_tables):
    assert read_tables(server) == expected_tables
    for table, rows in expected_tables.items():
        entries = server.execute(f"SELECT tag, id FROM {table} WHERE tag >= 0 ORDER BY tag, id")
        assert entries == sorted((row[2], row[0]) for row in rows.values())


def test_stream_nodes_subscriber_and_archive_agree(start_cluster, tmp_path):
    archive_directory = tmp_path / "archive"
    archive_directory.mkdir()
    settings = {"transaction_spill_threshold": "16kB"}
    cluster = start_cluster(4, {**settings, "wal_archive_directory": archive_directory})
    link = Link(add_password(cluster.make_primary_endpoint(), cluster.nodes[0].password),
                start_cluster(1, settings).nodes[0])
    link.execute_on_both(SCHEMA)
    link.subscriber.execute("TRUNCATE stock")
    cluster.get_primary().execute("SELECT pg_create_logical_replication_slot('orders', 'wal2json')")
    tables = read_tables(cluster.get_primary())
    commit_counts, is_stopping = [0] * SESSION_COUNT, threading.Event()

    def wait_for_commits():
        def has_reached_count():
            apply_changes(cluster.get_primary(), tables)
            return sum(commit_counts) >= expected_count or any(future.done() for future in futures)

        expected_count = sum(commit_counts) + COMMITS_PER_PHASE
        wait_until(has_reached_count, f"{expected_count} commits", timeout=300)

    with ThreadPoolExecutor(SESSION_COUNT) as executor:
        futures = [executor.submit(run_session, cluster.make_primary_endpoint(), seed,
                                   commit_counts, is_stopping) for seed in range(SESSION_COUNT)]
        try:
            link.subscribe()
            wait_for_commits()
            backup_directory = create_backup(cluster.get_standbys()[0], tmp_path / "backup")
            killed_node = cluster.get_primary()
            killed_node.kill()
            wait_for_commits()
            link.subscriber.kill()
            for node in killed_node, link.subscriber:
                node.start()
            cluster.switch_primary(killed_node)
            wait_for_commits()
        finally:
            is_stopping.set()
    for future in futures:
        future.result()
    apply_changes(cluster.get_primary(), tables)
    cluster.wait_for_replay()
    wait_for_subscriber(link.publisher, link.subscriber, 120)
    for node in *cluster.nodes, link.subscriber:
        check_tables(node, tables)
    wait_for_archive(cluster.get_primary())
    with restore_cluster(cluster.binary, backup_directory, "--archive-directory",
                         archive_directory) as restored:
        check_tables(restored.get_primary(), tables)
