"""Migrates a database whose indexes and checks know only ASCII letters.

Walshift 0.1.0 wrote ascii_rules.tar.xz, through generate_fixture.py --script ascii_rules.sql.
"""

import psycopg
import pytest

from bench.system import wait_until
from tests.formats.test_formats import restore_archive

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
    old_node.execute("INSERT INTO names VALUES (7, 'łódź', 'é')")
    assert find_by_index(old_node, "unique_names", "lower(name) = 'mÜller'") == [1]
    wait_until(lambda: "łódź" in get_problem(old_node))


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
    # A row filter has the rules of each transaction's time.
    old_node.execute("INSERT INTO names VALUES (7, 'Äafter')")
    changes = b"".join(row[0] for row in old_node.execute(
        "SELECT data FROM pg_logical_slot_peek_binary_changes("
        "'matches', NULL, NULL, 'proto_version', '1', 'publication_names', 'matches')"))
    assert b"lower" in changes and b"after" in changes and b"before" not in changes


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
