"""Indexes whose keys this release would not write.

Walshift 0.1.0 wrote the archives, through generate_fixture.py --script long_keys.sql,
interval_conflict.sql and interval_sums.sql. 0.2.0 has migrated the second.
"""

import pytest

from harness.system import wait_until
from tests.formats.test_formats import restore_archive
from tests.formats.test_unicode_migration import get_problem, has_unicode_rules
from tests.integration.slot_support import SUCCESS, capture_sql_state, hold_injection_point


@pytest.mark.parametrize("table", ["notes", "pages"])
def test_row_with_a_key_above_the_limit_stays_writable(node, tmp_path, table):
    restore_archive("long_keys.tar.xz", node, tmp_path)
    for statement in [
            "UPDATE {} SET rank = rank + 10", "UPDATE {} SET id = id + 10",
            "UPDATE {} SET body = body || 'x'", "CREATE INDEX ON {} (rank, id)",
            "CREATE INDEX CONCURRENTLY ON {} (id, rank)", "ALTER TABLE {} ADD number serial",
            "ALTER TABLE {} ALTER id TYPE bigint, ALTER rank TYPE bigint",
            "ALTER TABLE {} ALTER body TYPE varchar(50000)"]:
        node.execute(statement.format(table))
    assert node.execute(f"SELECT id, length(body) FROM {table} WHERE rank = 11") == [(11, 40001)]
    for statement in ["INSERT INTO {} VALUES (3, 3, repeat('Ä', 40000))",
                      "UPDATE {} SET body = repeat('Ä', 40000) WHERE id = 12",
                      "ALTER TABLE {} ALTER body TYPE text USING id || repeat('Ä', 40000)"]:
        assert capture_sql_state(node, statement.format(table)) == "54000"


@pytest.mark.parametrize("definition", [
    "ALTER TABLE notes ADD PRIMARY KEY (body)", "ALTER TABLE notes ADD UNIQUE (body)",
    "CREATE INDEX ON notes (lower(body))", "CREATE INDEX ON notes (body) WHERE body <> 'x'"])
def test_rewrite_refuses_a_new_key_above_the_limit(node, definition):
    node.execute(f"CREATE TABLE notes AS SELECT 'x' AS body; {definition}")
    rewrite = "ALTER TABLE notes ALTER body TYPE text USING repeat(body, {})"
    assert capture_sql_state(node, rewrite.format(70000)) == "54000"
    node.execute(rewrite.format(60000))


def test_key_above_the_limit_does_not_block_the_migration(node, tmp_path):
    restore_archive("long_keys.tar.xz", node, tmp_path)
    wait_until(lambda: has_unicode_rules(node) or get_problem(node))
    assert node.execute("SELECT id FROM notes WHERE lower(body) = repeat('ö', 40000)") == [(1,)]


def test_interval_index_is_read_only_after_its_verification(node, tmp_path):
    def uses_index(query, index_name):
        return index_name in str(node.execute(f"EXPLAIN {query}"))

    scan_query = "SELECT id FROM scans WHERE host = 1 AND duration::interval second > '4 s'"
    pause_query = "SELECT id FROM pauses WHERE duration::interval second = '4 s'"
    restore_archive("migrated_interval_conflict.tar.xz", node, tmp_path)
    wait_until(lambda: get_problem(node))
    assert sorted(node.execute(scan_query)) == [(1,), (2,)]
    node.execute("DELETE FROM scans WHERE id = 2")
    wait_until(lambda: uses_index(scan_query, "slow_hosts"))
    wait_until(lambda: uses_index(pause_query, "pause_durations"))
    node.restart()
    assert uses_index(scan_query, "slow_hosts") and node.execute(scan_query) == [(1,)]
    node.execute("DROP INDEX pause_durations;"
                 "CREATE INDEX new_durations ON pauses ((duration::interval second))")
    assert uses_index(pause_query, "new_durations")


@pytest.mark.parametrize("archive_name", ["old_keys.tar.xz", "migrated_old_keys.tar.xz"])
def test_interval_index_is_unique_before_its_rebuild(node, tmp_path, monkeypatch, archive_name):
    monkeypatch.setenv("WALSHIFT_HELD_POINT", "migration_before_attempt")
    restore_archive(archive_name, node, tmp_path)
    # Rows 1 and 2 have 4.75 s and 7.5 s, and their entries have 4 s and 7 s.
    upsert = ("INSERT INTO scans VALUES (8, '{}') ON CONFLICT ((duration::interval second))"
              " DO UPDATE SET duration = excluded.duration RETURNING id")
    with hold_injection_point(node, "migration_before_attempt"), node.connect() as session:
        for statement, expected in [
                ("DELETE FROM scans WHERE id = 1; INSERT INTO scans VALUES (8, '4.75 s')", SUCCESS),
                ("INSERT INTO scans VALUES (8, '4.75 s')", "23505"),
                ("UPDATE scans SET duration = '7.5 s' WHERE id = 1", "23505"),
                ("UPDATE scans SET duration = '4 s' WHERE id = 1", SUCCESS),
                ("UPDATE scans SET id = -id; INSERT INTO scans VALUES (8, '7.5 s')", "23505"),
                ("INSERT INTO scans VALUES (8, '9 s')", "23505"),
                ("INSERT INTO scans VALUES (8, '4 s')", SUCCESS),
                ("INSERT INTO scans VALUES (8, '4 s'), (9, '4 s')", "23505")]:
            assert capture_sql_state(session, f"BEGIN; {statement}") == expected, statement
            session.execute("ROLLBACK")
        assert node.execute(upsert.format("7.5 s")) == [(2,)]
        assert node.execute(upsert.format("7 s")) == [(8,)]
    query = "SELECT id FROM scans WHERE duration::interval second = '7 s'"
    wait_until(lambda: "scan_durations" in str(node.execute(f"EXPLAIN {query}")))
    assert node.execute(query) == [(8,)]


def test_outdated_entry_blocks_no_update_of_a_primary_key(node, tmp_path, monkeypatch):
    monkeypatch.setenv("WALSHIFT_HELD_POINT", "migration_before_attempt")
    restore_archive("interval_sums.tar.xz", node, tmp_path)
    # Row 1 has the sum 3 s, which is the key of row 2's entry.
    with hold_injection_point(node, "migration_before_attempt"):
        node.execute("UPDATE trips SET id = 11 WHERE id = 1")
        assert capture_sql_state(node, "INSERT INTO trips VALUES (3, '1 s', '2 s')") == "23505"
