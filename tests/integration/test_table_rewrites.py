"""Rewrites that load their rows, compared with PostgreSQL."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.integration.slot_support import (SUCCESS, capture_sql_state, create_slot,
                                            hold_injection_point)
from tests.integration.sql_outcome import capture_outcome

# These make the table large enough for a load, with a sort of several passes.
SETTINGS = {"transaction_spill_threshold": "16kB"}
# Every hundredth note is an external value.
CREATE_TABLE = """DROP TABLE IF EXISTS items;
    CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, note text);
    CREATE INDEX ON items (length(note), code);
    INSERT INTO items SELECT i, -i, repeat(md5(i::text), CASE WHEN i % 100 = 0 THEN 99 ELSE 3 END)
        FROM generate_series(1, 6000) i"""
WIDEN_CODE = "ALTER TABLE items ALTER code TYPE numeric USING code * 2"
READS = [f"SELECT md5(string_agg(rows::text, ',')) FROM (SELECT * FROM items {clauses}) AS rows"
         for clauses in ("ORDER BY id, code", "WHERE code BETWEEN -300 AND -100 ORDER BY code",
                         "WHERE length(note) = 3168 ORDER BY code")]
WRITES = ["UPDATE items SET note = note || 'x' WHERE id::int % 50 = 0",
          "DELETE FROM items WHERE id::int % 7 = 0", "SAVEPOINT s",
          "INSERT INTO items SELECT * FROM items LIMIT 1", "ROLLBACK TO s",
          "INSERT INTO items VALUES ('7', 7, 'new') ON CONFLICT DO NOTHING"]


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(3, SETTINGS)


def count_blocks(node):
    return node.fetch_value("SELECT injection_points_hit_count('load_after_block')")


@pytest.mark.parametrize("change", [
    WIDEN_CODE,
    f"UPDATE items SET note = repeat('y', 3168) WHERE id < 9; {WIDEN_CODE}; {WIDEN_CODE}",
    "ALTER TABLE items ALTER id TYPE text",
    "ALTER TABLE items ALTER note TYPE text USING repeat(note, 1 + id % 3 / 2 * 30)",
    "ALTER TABLE items DROP CONSTRAINT items_pkey",
    "ALTER TABLE items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (code)",
    "ALTER TABLE items ADD total bigint GENERATED ALWAYS AS (id - code) STORED",
    "ALTER TABLE items ALTER id TYPE int USING least(id, 5999)",
    "ALTER TABLE items ALTER code TYPE int USING greatest(code, -5999)",
    "ALTER TABLE items ALTER code TYPE int USING code / (id - 5000) * 0 + code",
])
def test_rewrite_matches_postgres_on_every_node(cluster, postgres, change):
    def list_outcomes(server, statements):
        with server.connect() as connection:
            return [capture_outcome(connection, statement) for statement in statements]

    primary = cluster.get_primary()
    for server in primary, postgres:
        server.execute(CREATE_TABLE)
    primary.execute("SELECT injection_points_attach('load_after_block', 'count')")
    statements = ["BEGIN", *change.split("; "), *READS, *WRITES, *READS, "COMMIT"]
    assert list_outcomes(primary, statements) == list_outcomes(postgres, statements)
    assert count_blocks(primary) > 0
    cluster.wait_for_replay()
    for node in cluster.nodes:
        assert list_outcomes(node, READS) == list_outcomes(postgres, READS)


def test_consumer_gets_later_changes_but_no_rewritten_row(cluster):
    primary = cluster.get_primary()
    primary.execute(CREATE_TABLE)
    create_slot(primary, "rewrite")
    primary.execute(f"BEGIN; {WIDEN_CODE}; UPDATE items SET note = 'a' WHERE id = 100; COMMIT")
    lines = primary.execute("SELECT data FROM pg_logical_slot_get_changes('rewrite', NULL, NULL)"
                            " WHERE data LIKE 'table%'")
    primary.execute("SELECT pg_drop_replication_slot('rewrite')")
    assert lines == [
        ("table public.items: UPDATE: id[integer]:100 code[numeric]:-200 note[text]:'a'",)]


def test_failover_aborts_the_rewrite(cluster):
    primary = cluster.get_primary()
    primary.execute(CREATE_TABLE)
    expected = [primary.execute(query) for query in READS]
    with ThreadPoolExecutor(1) as executor:
        with hold_injection_point(primary, "store_before_ingestion") as wait_for_hits:
            rewrite = executor.submit(capture_sql_state, primary, WIDEN_CODE)
            wait_for_hits()
            primary.kill()
        assert rewrite.result() != SUCCESS
    primary.start()
    cluster.get_primary().execute("ALTER TABLE items ALTER code TYPE numeric")
    cluster.wait_for_replay()
    for node in cluster.nodes:
        assert [node.execute(query) for query in READS] == expected
