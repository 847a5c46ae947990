"""The planner's statistics maintain themselves, are equal on all nodes, and disturb nobody."""

import shutil

import pytest

from harness.system import run_command, wait_until
from tests.integration.slot_support import hold_injection_point

STATISTICS = "SELECT * FROM pg_stats WHERE tablename = %s ORDER BY attname"


def create_table(target, name, row_count):
    target.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, state text, owner int)")
    insert_rows(target, name, 1, row_count)


def insert_rows(target, name, first_id, last_id):
    target.execute(f"""INSERT INTO {name} SELECT i, CASE WHEN i % 10 = 0 THEN 'new' ELSE 'old' END,
        CASE WHEN i % 4 > 0 THEN i % 400 END FROM generate_series({first_id}, {last_id}) i""")


def get_row_estimate(node, name):
    return node.fetch_value("SELECT reltuples FROM pg_class WHERE relname = %s", [name])


def get_plan_rows(node, query):
    return node.fetch_value(f"EXPLAIN (FORMAT JSON) {query}")[0]["Plan"]["Plan Rows"]


def test_analyze_describes_the_columns(shared_node):
    create_table(shared_node, "described", 800)
    assert get_row_estimate(shared_node, "described") == -1
    shared_node.execute("VACUUM ANALYZE described")
    assert get_row_estimate(shared_node, "described") == 800
    assert shared_node.execute("""
        SELECT attname, null_frac, n_distinct, most_common_vals, most_common_freqs,
            histogram_bounds[1], histogram_bounds[cardinality(histogram_bounds)]
        FROM pg_stats WHERE tablename = 'described' ORDER BY 1""") == [
        ("id", 0, -1, None, None, "1", "800"), ("owner", 0.25, -0.375, None, None, "1", "399"),
        ("state", 0, 2, ["old", "new"], [0.9, 0.1], None, None)]
    for condition, row_count in [("state = 'new'", 80), ("owner IS NULL", 200), ("id > 700", 100),
                                 ("state = 'old' AND id <= 400", 360), ("owner IN (1, 2)", 4)]:
        assert get_plan_rows(shared_node, f"SELECT * FROM described WHERE {condition}") == (
            pytest.approx(row_count, rel=0.05)), condition


def test_statistics_follow_schema_changes(shared_node):
    create_table(shared_node, "altered", 500)
    query = "SELECT count(*) FROM altered WHERE owner > '9'"
    shared_node.execute(f"ANALYZE altered; {query}; ALTER TABLE altered DROP state, ADD added int")
    assert [row[2] for row in shared_node.execute(STATISTICS, ["altered"])] == ["id", "owner"]
    shared_node.execute("ALTER TABLE altered ALTER owner TYPE text")
    assert shared_node.fetch_value(query) == 16
    shared_node.execute("ANALYZE altered; TRUNCATE altered")
    assert get_row_estimate(shared_node, "altered") == -1


def test_values_are_hidden_without_privilege_or_commit(shared_node, connection):
    create_table(connection, "secrets", 100)
    connection.execute("ANALYZE secrets; CREATE ROLE stranger; SET ROLE stranger")
    assert connection.execute(STATISTICS, ["secrets"]).fetchall() == []
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    connection.execute("ANALYZE secrets; RESET ROLE")
    assert notices == ['permission denied to analyze "secrets", skipping it']
    with connection.transaction(force_rollback=True):
        connection.execute("UPDATE secrets SET state = 'uncommitted'; ANALYZE secrets")
    assert "uncommitted" not in str(shared_node.execute(STATISTICS, ["secrets"]))


def test_large_table_is_sampled(shared_node):
    """The keys are uneven, and the rows of one group are neighbors."""
    shared_node.execute("""
        CREATE TABLE sampled (code text PRIMARY KEY, batch int, is_late bool, padding text);
        INSERT INTO sampled SELECT CASE WHEN i > 90000 THEN 'z' || md5(i::text) ELSE i::text END,
            i / 3, i > 90000, encode(sha512(i::text::bytea) || sha512(('a' || i)::bytea), 'hex')
        FROM generate_series(1, 100000) i""")
    shared_node.execute("CHECKPOINT")
    shared_node.execute("ANALYZE sampled")
    estimate = get_row_estimate(shared_node, "sampled")
    assert estimate != 100_000 and estimate == pytest.approx(100_000, rel=0.15)
    assert get_plan_rows(shared_node, "SELECT * FROM sampled WHERE is_late") == (
        pytest.approx(10_000, rel=0.4))
    assert get_plan_rows(shared_node, "SELECT * FROM sampled WHERE batch = 7") <= 10


def test_analysis_disturbs_no_transaction_or_consumer(node):
    node.execute("SELECT pg_create_logical_replication_slot('changes', 'test_decoding')")
    with node.connect() as writer:
        with hold_injection_point(node, "statistics_before_analysis") as wait_for_hits:
            wait_for_hits()
            create_table(node, "busy", 3000)
            node.execute("SELECT count(*) FROM pg_logical_slot_get_changes('changes', NULL, NULL)")
            writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK busy; TABLE busy")
        wait_until(lambda: get_row_estimate(node, "busy") == 3000)
        assert not node.execute("SELECT * FROM pg_logical_slot_peek_changes('changes', NULL, NULL)")
        writer.execute("UPDATE busy SET owner = 1 WHERE id = 1; ALTER TABLE busy ADD x int; COMMIT")


def test_statistics_are_replicated_and_maintained_after_a_failover(cluster):
    primary = cluster.get_primary()
    query = "SELECT * FROM shared WHERE state = 'new'"
    create_table(primary, "shared", 3000)
    wait_until(lambda: get_plan_rows(primary, query) == 300)
    expected = primary.execute(STATISTICS, ["shared"])

    reseeded = cluster.get_cascading_standby()
    reseeded.kill()
    shutil.rmtree(reseeded.directory)
    reseeded.start()
    cluster.wait_for_replay()
    primary.execute("CHECKPOINT")
    primary.kill()
    successor = cluster.get_primary()
    primary.start()
    for node in cluster.nodes:
        assert node.execute(STATISTICS, ["shared"]) == expected
        assert get_plan_rows(node, query) == 300

    insert_rows(successor, "shared", 3001, 9000)
    for node in cluster.nodes:
        wait_until(lambda: get_plan_rows(node, query) == 900)


def test_changes_during_an_analysis_cause_another(node):
    with hold_injection_point(node, "statistics_before_publication") as wait_for_hits:
        create_table(node, "growing", 2000)
        wait_for_hits()
        insert_rows(node, "growing", 2001, 5000)
    wait_until(lambda: get_row_estimate(node, "growing") == 5000)


def test_unchanged_table_is_not_analyzed_again(node):
    def count_records():
        dump = run_command(node.cluster.binary, "wal", "dump", node.directory).stdout
        return dump.count("rows=3000")

    create_table(node, "idle", 3000)
    wait_until(lambda: get_row_estimate(node, "idle") == 3000)
    for name in "first", "second", "third":
        create_table(node, name, 2000)
        wait_until(lambda: get_row_estimate(node, name) == 2000)
    assert count_records() == 1
