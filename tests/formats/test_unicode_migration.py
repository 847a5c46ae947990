"""Migrates a database whose indexes and checks know only ASCII letters.

Walshift 0.1.0 wrote ascii_rules.tar.xz, through generate_fixture.py --script ascii_rules.sql.
It wrote old_keys.tar.xz from old_keys.sql, and 0.2.0 migrated that to migrated_old_keys.tar.xz.
"""

import psycopg
import pytest

from harness.system import wait_until
from tests.formats.test_formats import restore_archive
from tests.integration.slot_support import capture_sql_state, hold_injection_point

REPAIR = ("DELETE FROM names WHERE id = 2; UPDATE names SET code = 'Ö' WHERE id = 3;"
          "DELETE FROM amounts WHERE amount = '7 ł'")
SWITCH_POINT = "unicode_migration_before_switch"


def has_unicode_rules(node):
    return node.fetch_value("SELECT upper('ö') = 'Ö'")


def get_problem(node):
    return "".join(problem["message"] for problem in node.get_status()["problems"]
                   if problem["code"] == "migration_blocked")


def find_by_index(node, index_name, condition):
    query = f"SELECT id FROM names WHERE {condition}"
    assert index_name in str(node.execute(f"EXPLAIN {query}"))
    return sorted(row[0] for row in node.execute(query))


@pytest.fixture
def old_node(node, tmp_path):
    """A node whose migration waits for REPAIR."""
    restore_archive("ascii_rules.tar.xz", node, tmp_path)
    wait_until(lambda: get_problem(node))
    return node


def test_conflicting_rows_are_named_and_the_old_rules_remain(old_node):
    for text in ('"unique_names"', '{"id": 1, "name": "MÜLLER"}', '{"id": 2, "name": "müller"}',
                 '"names_code_check"', '{"id": 3, "code": "ö"}', '{"amount": "7 ł"}'):
        assert text in get_problem(old_node)
    assert "ascii_names" not in get_problem(old_node) and "Ada" not in get_problem(old_node)
    wait_until(lambda: "MÜLLER" in old_node.read_log())
    assert not has_unicode_rules(old_node)
    assert find_by_index(old_node, "unique_names", "lower(name) = 'mÜller'") == [1]
    old_node.execute("DELETE FROM amounts WHERE amount = '7 ł'")
    wait_until(lambda: "7 ł" not in get_problem(old_node))
    assert "MÜLLER" in get_problem(old_node)


@pytest.mark.parametrize("statement, error, drop", [
    ("INSERT INTO names VALUES (7, 'łódź')", psycopg.errors.UniqueViolation,
     "DROP INDEX unique_names"),
    ("INSERT INTO names VALUES (7, 'Bo', 'é')", psycopg.errors.CheckViolation,
     "ALTER TABLE names DROP CONSTRAINT names_code_check"),
    ("INSERT INTO amounts VALUES ('8 ł')", psycopg.errors.InvalidTextRepresentation,
     "DROP INDEX amount_values")])
def test_waiting_migration_admits_no_new_conflict(old_node, statement, error, drop):
    with pytest.raises(error):
        old_node.execute(statement)
    old_node.execute(f"{drop}; {statement}")


@pytest.mark.parametrize("change", ["DELETE FROM names", "UPDATE names SET name = id"])
def test_remaining_row_of_a_conflict_keeps_its_key(old_node, change):
    insert = "INSERT INTO names VALUES (7, 'MÜLLER')"
    # One transaction, so that no attempt of the migration can add the entry of row 2.
    for write in [insert, "UPDATE names SET name = 'MÜLLER' WHERE id = 4"]:
        assert capture_sql_state(old_node, f"{change} WHERE id = 1; {write}") == "23505"
    old_node.execute(f"{change} WHERE id <= 2; {insert}")


@pytest.mark.parametrize("has_c_collation", [False, True])
def test_no_copy_outlives_its_index_or_check(old_node, has_c_collation):
    old_node.execute(f"SELECT injection_points_attach('{SWITCH_POINT}', 'hold')")
    old_node.execute(REPAIR)
    wait_until(lambda: old_node.fetch_value(f"SELECT injection_points_hit_count('{SWITCH_POINT}')"))
    if has_c_collation:
        old_node.execute('DROP PUBLICATION matches; DROP INDEX word_names;'
                         'ALTER TABLE names ALTER name TYPE text COLLATE "C",'
                         'ALTER code TYPE text COLLATE "C"')
        old_node.execute(f"SELECT injection_points_detach('{SWITCH_POINT}')")
        wait_until(lambda: has_unicode_rules(old_node))
    old_node.execute("DROP INDEX unique_names, ascii_names;"
                     "ALTER TABLE names DROP CONSTRAINT names_code_check")
    assert old_node.execute("INSERT INTO names VALUES (7, 'Ada', 'a') ON CONFLICT DO NOTHING "
                            "RETURNING id") == [(7,)]


@pytest.mark.parametrize("drop", ["DROP INDEX unique_names", "DROP TABLE names"])
def test_drop_during_the_backfill_blocks_no_migration(old_node, drop):
    old_node.execute("DROP TABLE amounts")
    wait_until(lambda: "7 ł" not in get_problem(old_node))
    with hold_injection_point(old_node, "index_build_before_step") as wait_for_hits:
        wait_for_hits()
        old_node.execute(f"DELETE FROM names; {drop}")
    wait_until(lambda: has_unicode_rules(old_node))
    assert "concurrently dropped" not in old_node.read_log()


def test_indexes_and_checks_follow_the_new_rules_after_a_repair(old_node):
    old_node.execute(REPAIR)
    wait_until(lambda: has_unicode_rules(old_node) and not get_problem(old_node))
    for command in "SELECT", "CHECKPOINT", "SELECT":
        assert find_by_index(old_node, "unique_names", "lower(name) = 'müller'") == [1]
        assert find_by_index(old_node, "word_names", r"name ~ '^\w+$'") == [1, 3, 4, 5, 6]
        assert find_by_index(old_node, "ascii_names", "lower(name COLLATE \"C\") = 'mÜller'") == [1]
        assert len(old_node.execute("SELECT 1 FROM pg_indexes WHERE schemaname = 'public'")) == 5
        with pytest.raises(psycopg.errors.UniqueViolation, match="unique_names"):
            old_node.execute("INSERT INTO names VALUES (7, 'müller')")
        with pytest.raises(psycopg.errors.CheckViolation, match="names_code_check"):
            old_node.execute("INSERT INTO names VALUES (7, 'Bo', 'é')")
        old_node.execute(command)
        old_node.kill()
        old_node.start()
    # A row filter keeps the rules by which its subscribers got their rows.
    old_node.execute("INSERT INTO names VALUES (7, 'Äafter'), (8, 'äLATER')")
    assert old_node.execute("SELECT id FROM names WHERE " + old_node.fetch_value(
        "SELECT rowfilter FROM pg_publication_tables") + " ORDER BY id") == [(6,), (8,)]
    changes = b"".join(row[0] for row in old_node.execute(
        "SELECT data FROM pg_logical_slot_peek_binary_changes("
        "'matches', NULL, NULL, 'proto_version', '1', 'publication_names', 'matches')"))
    assert b"lower" in changes and b"LATER" in changes
    assert b"before" not in changes and b"after" not in changes


@pytest.mark.parametrize("condition", [
    "lower(name) = 'müller'", "name::varchar ~* '^ä'", "name ILIKE ANY ('{ä%,ł%}')",
    "upper(chr(id + 240)) = 'Ö'", "initcap(lower(name COLLATE \"default\")) <> 'Müller'",
    "lower(name) IN ('äbefore', 'ada')", "name NOT ILIKE 'ä%'"])
def test_row_filter_selects_the_same_rows_after_the_migration(old_node, condition):
    def select_rows():
        row_filter = old_node.fetch_value(
            "SELECT rowfilter FROM pg_publication_tables WHERE pubname = 'selection'")
        return old_node.execute(f"SELECT id FROM names WHERE id <> 2 AND {row_filter} ORDER BY id")

    old_node.execute(f"CREATE PUBLICATION selection FOR TABLE names WHERE ({condition}) "
                     "WITH (publish = 'insert')")
    expected = select_rows()
    old_node.execute(REPAIR)
    wait_until(lambda: has_unicode_rules(old_node))
    assert select_rows() == expected


@pytest.mark.parametrize("change", ["SET TABLE users", "DROP TABLE users"])
def test_open_writer_keeps_the_rules_of_a_replaced_row_filter(old_node, change):
    old_node.execute("CREATE TABLE users (name text PRIMARY KEY);"
                     "CREATE PUBLICATION selection FOR TABLE users WHERE (name NOT ILIKE 'ü%')")
    old_node.execute("SELECT pg_create_logical_replication_slot('selection', 'pgoutput')")
    with old_node.connect(autocommit=False) as writer:
        writer.execute("INSERT INTO users VALUES ('Ülker')")
        old_node.execute(f"ALTER PUBLICATION selection {change}; {REPAIR}")
        wait_until(lambda: has_unicode_rules(old_node) or capture_sql_state(
            old_node, "SELECT 1; LOCK users IN ROW EXCLUSIVE MODE NOWAIT") == "55P03")
    wait_until(lambda: has_unicode_rules(old_node))
    assert b"lker" in b"".join(row[0] for row in old_node.execute(
        "SELECT data FROM pg_logical_slot_peek_binary_changes("
        "'selection', NULL, NULL, 'proto_version', '1', 'publication_names', 'selection')"))


@pytest.mark.parametrize("archive_name", ["old_keys.tar.xz", "migrated_old_keys.tar.xz"])
def test_index_on_a_cast_to_seconds_is_rebuilt(node, tmp_path, archive_name):
    def find_rows(condition):
        query = f"SELECT id FROM scans WHERE {condition}"
        return "scan_durations" in str(node.execute(f"EXPLAIN {query}")) and node.execute(query)

    restore_archive(archive_name, node, tmp_path)
    wait_until(lambda: find_rows("duration::interval second = '4.75 s'") == [(1,)])
    assert find_rows("duration::interval second = '4 s'") == []
    assert node.execute("SELECT id FROM scans WHERE duration > interval '4.9' second AND id > 0 "
                        "ORDER BY id") == [(2,), (3,)]
    node.execute("INSERT INTO scans VALUES (4, '7 s')")
    with pytest.raises(psycopg.errors.UniqueViolation):
        node.execute("INSERT INTO scans VALUES (5, '7.5 s')")


def test_row_whose_index_key_is_now_invalid_can_be_written(node, tmp_path):
    restore_archive("old_keys.tar.xz", node, tmp_path)
    node.execute("""
        UPDATE customers SET note = 'unrelated';
        UPDATE customers SET profile = '{"email": "4"}' WHERE id = 1;
        DELETE FROM customers WHERE id > 1;
        INSERT INTO customers VALUES (5, '{"email": "1"}'), (6, '{"email": "2"}')""")
    assert node.execute("SELECT id FROM customers WHERE profile ->> 'email' > '' "
                        "ORDER BY profile ->> 'email'") == [(5,), (6,), (1,)]
    assert not node.execute("SELECT 1 FROM customers WHERE profile ->> 'city' = 'Lund' AND id < 3")


@pytest.mark.parametrize("event", ["writes", "ddl", "crash"])
def test_changes_during_the_migration_are_not_missed(old_node, event):
    old_node.execute(f"SELECT injection_points_attach('{SWITCH_POINT}', 'hold')")
    old_node.execute(REPAIR)
    wait_until(lambda: old_node.fetch_value(f"SELECT injection_points_hit_count('{SWITCH_POINT}')"))
    with old_node.connect() as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        old_node.execute("INSERT INTO names VALUES (7, 'ÉMILE'); DELETE FROM names WHERE id = 1")
        assert not has_unicode_rules(old_node)
        assert not old_node.execute("SELECT 1 FROM pg_class WHERE relname ~ '^pg_unicode'")
        if event == "ddl":
            old_node.execute("CREATE INDEX late_names ON names (initcap(name))")
        if event == "crash":
            session.close()
            old_node.kill()
            old_node.start()
        else:
            old_node.execute(f"SELECT injection_points_detach('{SWITCH_POINT}')")
        wait_until(lambda: has_unicode_rules(old_node))
        if event != "crash":
            with pytest.raises(psycopg.errors.SerializationFailure):
                session.execute("INSERT INTO names VALUES (8, 'émile')")
    assert find_by_index(old_node, "unique_names", "lower(name) = 'émile'") == [7]
    assert find_by_index(old_node, "unique_names", "lower(name) = 'müller'") == []
    assert not old_node.execute("SELECT 1 FROM pg_class WHERE relname ~ '^pg_unicode'")
    if event == "ddl":
        assert find_by_index(old_node, "late_names", "initcap(name) = 'Łódź'") == [3]


def test_generated_column_cannot_store_results_of_the_old_rules(old_node):
    statement = "ALTER TABLE names ADD folded text GENERATED ALWAYS AS (lower(name)) STORED"
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="Unicode"):
        old_node.execute(statement)
