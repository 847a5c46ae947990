"""Early lock release and DDL under concurrent writers, on a four-node cluster."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness.system import wait_until

ACCOUNT_COUNT = 8
WRITER_COUNT = 6
ACCOUNTS_QUERY = "SELECT id, code, balance FROM accounts ORDER BY id"
TOTAL_QUERY = "SELECT sum(balance)::int FROM accounts"

SCHEMA_CHANGES = [
    "CREATE INDEX accounts_balance_idx ON accounts (balance)",
    "ALTER TABLE accounts ADD COLUMN note text DEFAULT 'none'",
    "SELECT pg_create_logical_replication_slot('rich_mode', 'test_decoding')",
    "ALTER TABLE accounts ALTER COLUMN balance TYPE numeric",
    "CREATE INDEX ON transfers (source)",
    "SELECT pg_drop_replication_slot('rich_mode')",
    "ALTER TABLE transfers ADD PRIMARY KEY (id)",
    "ALTER TABLE accounts DROP COLUMN note",
]


def run_transfers(node, seed, stop, commits):
    generator = random.Random(seed)
    with node.connect() as connection:
        while not stop.is_set():
            source, target = sorted(generator.sample(range(ACCOUNT_COUNT), 2))
            level = generator.choice(["READ COMMITTED", "READ COMMITTED", "REPEATABLE READ"])
            try:
                connection.execute(f"""
                    BEGIN ISOLATION LEVEL {level};
                    UPDATE accounts SET balance = balance - 1 WHERE id = {source};
                    UPDATE accounts SET balance = balance + 1 WHERE code = {target};
                    INSERT INTO transfers (source, target) VALUES ({source}, {target})""")
                if generator.random() < 0.3:
                    assert connection.execute(TOTAL_QUERY).fetchone() == (0,)
                connection.execute("COMMIT")
                commits.append((source, target))
            except psycopg.errors.SerializationFailure:
                assert level == "REPEATABLE READ"
                connection.execute("ROLLBACK")


def test_schema_changes_beside_writers_lose_nothing(cluster):
    primary = cluster.get_primary()
    primary.execute(f"""
        CREATE TABLE accounts (id int PRIMARY KEY, code int UNIQUE, balance int NOT NULL);
        CREATE TABLE transfers (id bigserial, source int, target int);
        INSERT INTO accounts SELECT i, i, 0 FROM generate_series(0, {ACCOUNT_COUNT - 1}) AS i""")
    cluster.wait_for_replay()
    stop = threading.Event()
    commits = []
    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        writers = [pool.submit(run_transfers, primary, seed, stop, commits)
                   for seed in range(WRITER_COUNT)]
        try:
            for statement in SCHEMA_CHANGES:
                primary.execute(statement)
                target_count = len(commits) + 50
                wait_until(lambda: len(commits) >= target_count
                           or any(writer.done() for writer in writers), "50 commits", 120)
                for node in cluster.nodes:
                    assert node.fetch_value(TOTAL_QUERY) == 0
        finally:
            stop.set()
        for writer in writers:
            writer.result()

    sources, targets = zip(*commits)
    expected = [(key, key, targets.count(key) - sources.count(key)) for key in range(ACCOUNT_COUNT)]
    cluster.wait_for_replay()
    for node in cluster.nodes:
        with node.connect() as connection:
            assert connection.execute(ACCOUNTS_QUERY).fetchall() == expected
            for key, _, balance in expected:
                assert (key,) in connection.execute(
                    f"SELECT id FROM accounts WHERE balance = {balance}").fetchall()
                assert connection.execute(f"SELECT count(*) FROM transfers WHERE source = {key}"
                                          ).fetchone() == (sources.count(key),)
