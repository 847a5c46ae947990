"""Writes in WITH beside other sessions. sql_cases/writes_in_with.sql has their results."""

import random
from concurrent.futures import ThreadPoolExecutor

from tests.integration.slot_support import capture_sql_state

TAKE_JOB = """
    WITH next AS (SELECT id FROM jobs WHERE id >= %s ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED),
        taken AS (DELETE FROM jobs USING next WHERE jobs.id = next.id RETURNING jobs.*),
        counted AS (UPDATE totals SET total = total + 1 FROM taken WHERE totals.id = 1
            RETURNING taken.*, total),
        stored AS (INSERT INTO results TABLE counted)
    SELECT total FROM counted"""
JOB_COUNT = 600


def test_each_job_moves_once_and_reaches_the_standby(start_cluster):
    cluster = start_cluster(2)
    primary, [standby] = cluster.get_primary(), cluster.get_standbys()
    primary.execute(f"""
        CREATE TABLE jobs (id int PRIMARY KEY, body text);
        CREATE TABLE results (id int PRIMARY KEY, body text, number int UNIQUE);
        CREATE TABLE totals (id int PRIMARY KEY, total int); INSERT INTO totals VALUES (1, 0);
        INSERT INTO jobs SELECT n, repeat(n::text, 1500) FROM generate_series(1, {JOB_COUNT}) n""")

    def take_jobs(seed):
        generator, numbers = random.Random(seed), []
        with primary.connect() as session:
            while row := (session.execute(TAKE_JOB, [generator.randrange(JOB_COUNT)]).fetchone()
                          or session.execute(TAKE_JOB, [0]).fetchone()):
                numbers += row
        return numbers

    with ThreadPoolExecutor(8) as executor:
        assert sorted(sum(executor.map(take_jobs, range(8)), [])) == list(range(1, JOB_COUNT + 1))
    cluster.wait_for_replay()
    assert standby.fetch_value(
        "SELECT count(*) FROM results WHERE body = repeat(id::text, 1500)") == JOB_COUNT
    assert capture_sql_state(standby, TAKE_JOB, [0]) == "25006"


def test_explain_writes_only_with_analyze(connection):
    connection.execute("CREATE TABLE items AS SELECT 1 AS id")
    for command, expected_rows in ("EXPLAIN", [(1,)]), ("EXPLAIN ANALYZE", [(2,)]):
        plan = str(connection.execute(f"{command} WITH a AS (DELETE FROM items RETURNING id),"
                                      " b AS (INSERT INTO items VALUES (2)) TABLE a").fetchall())
        assert "Delete on items" in plan and "Insert on items" in plan
        assert connection.execute("TABLE items").fetchall() == expected_rows


def test_query_that_only_a_write_reads_locks_only_the_fetched_rows(node):
    node.execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)")
    statement = """
        WITH next AS (SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED),
            taken AS (DELETE FROM jobs WHERE id = (TABLE next LIMIT 1) RETURNING id)
        TABLE taken"""
    with node.connect(autocommit=False) as session:
        assert session.execute(statement).fetchall() == [(1,)]
        assert node.execute(statement) == [(2,)]


def test_locking_query_returns_the_version_that_the_write_replaces(node):
    node.execute("CREATE TABLE totals AS SELECT 0 AS total")

    def increment_total(_):
        with node.connect() as session:
            return [session.execute("""
                WITH old AS (SELECT total FROM totals FOR UPDATE),
                    new AS (UPDATE totals SET total = total + 1 RETURNING total)
                SELECT old.total, new.total FROM old, new""").fetchone() for _ in range(100)]

    with ThreadPoolExecutor(4) as executor:
        assert sorted(sum(executor.map(increment_total, range(4)), [])) == [
            (total, total + 1) for total in range(400)]
