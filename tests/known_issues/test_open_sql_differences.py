"""Open differences from PostgreSQL in locks, errors and results."""

import psycopg
import pytest

from tests.conftest import run_cluster
from tests.integration.slot_support import SUCCESS, capture_sql_state
from tests.known_issues.support import check_result, list_open_bugs, mark_open_bug
from tests.releases import get_release_binary

SCHEMA = """
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE, note text);
    CREATE TABLE children (parent_id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
    INSERT INTO parents VALUES (1, 1), (2, 2);
    INSERT INTO children VALUES (1)"""
LOCK_TIMEOUT = "55P03"

# Maps a bug to a statement of an open transaction, a statement of another session, and the
# latter's SQLSTATE in PostgreSQL and in Walshift.
CASES = {
    "lock-differences/upsert": (
        "INSERT INTO parents VALUES (2) ON CONFLICT (id) DO UPDATE SET code = 2",
        "TABLE parents FOR KEY SHARE", LOCK_TIMEOUT, SUCCESS),
    "lock-differences/duplicate": (
        "UPDATE parents SET note = 'new'", "INSERT INTO parents VALUES (3, 2)",
        LOCK_TIMEOUT, "23505"),
    "lock-differences/drop-child": ("DROP TABLE children", "TABLE parents", LOCK_TIMEOUT, SUCCESS),
    "lock-differences/deferred-delete": (
        "DELETE FROM parents", "TABLE children FOR UPDATE", SUCCESS, LOCK_TIMEOUT),
    "lock-differences/create-index": (
        "CREATE INDEX a ON parents (note)", "CREATE INDEX b ON parents (note)",
        SUCCESS, LOCK_TIMEOUT),
    "lock-differences/in-subquery": (
        "UPDATE parents SET note = 'new'"
        " WHERE id = 2 AND id IN (SELECT id FROM parents FOR UPDATE SKIP LOCKED)",
        "SELECT FROM parents WHERE id = 1 FOR UPDATE", SUCCESS, LOCK_TIMEOUT),
    "small-sql-differences/distinct-between": (
        "SELECT", "SELECT DISTINCT sum(random()) BETWEEN 1 AND 2 FROM parents"
        " ORDER BY sum(random()) BETWEEN 1 AND 2", SUCCESS, "42P10"),
    "small-sql-differences/recursive-row": (
        "SELECT", "WITH RECURSIVE q AS (SELECT p FROM parents p UNION ALL SELECT n FROM q"
        " JOIN parents n ON n.id = (q.p).id + 1) SELECT (q.p).id FROM q", SUCCESS, "42809"),
    "small-sql-differences/timestamp-key": (
        "SELECT", "CREATE TABLE days (day timestamp PRIMARY KEY);"
        " CREATE TABLE shifts (day timestamp REFERENCES days);"
        " ALTER TABLE days ALTER day TYPE timestamptz", SUCCESS, "0A000"),
    "small-sql-differences/domain-array-literal": (
        "SELECT", "CREATE DOMAIN code AS varchar(3); SELECT '{abcdef}'::code[]", "22001", SUCCESS),
    "small-sql-differences/domain-in-outer-join": (
        "SELECT", "CREATE DOMAIN required AS int NOT NULL; CREATE TABLE tags (a required, b int);"
        " CREATE VIEW joined AS SELECT tags.* FROM parents LEFT JOIN tags ON false;"
        " CREATE FUNCTION list_tags() RETURNS SETOF tags LANGUAGE sql AS 'TABLE joined';"
        " SELECT * FROM list_tags()", SUCCESS, "23502"),
}


def run_case(server, open_statement, statement):
    server.execute(f"DROP TABLE IF EXISTS children, parents; {SCHEMA}")
    with (server.connect() as holder, holder.transaction(force_rollback=True),
          server.connect(options="-c lock_timeout=200ms") as session,
          session.transaction(force_rollback=True)):
        holder.execute(open_statement)
        return capture_sql_state(session, statement)


@pytest.mark.parametrize("open_statement, statement, expected, known_failure",
                         list_open_bugs(CASES))
def test_outcome_matches_postgresql(shared_node, open_statement, statement, expected,
                                    known_failure):
    check_result(run_case(shared_node, open_statement, statement), expected, known_failure)


@pytest.mark.parametrize("name", CASES)
def test_postgresql_has_the_expected_outcome(postgres, name):
    open_statement, statement, expected, _ = CASES[name]
    assert run_case(postgres, open_statement, statement) == expected


@mark_open_bug("small-sql-differences")
def test_copy_names_no_other_line_than_that_of_a_violated_foreign_key(node):
    node.execute("CREATE TABLE owners (id int PRIMARY KEY); INSERT INTO owners VALUES (1);"
                 "CREATE TABLE pets (owner_id int REFERENCES owners)")
    with (node.connect() as connection, pytest.raises(psycopg.errors.ForeignKeyViolation) as error,
          connection.cursor().copy("COPY pets FROM STDIN") as copy):
        copy.write("2\n1\n1\n")
    assert "line 3" not in (error.value.diag.context or "")


@mark_open_bug("valid-queries-fail")
def test_unused_row_of_a_correlated_with_query_is_not_computed(node):
    node.execute("CREATE TABLE items AS SELECT generate_series(1, 3) AS id")
    check_result(capture_sql_state(node, """SELECT (
        WITH a AS MATERIALIZED (SELECT id FROM items WHERE o.id > 0),
            b AS NOT MATERIALIZED (SELECT id, 1 / (id - 1) AS ratio FROM a)
        SELECT x.ratio + y.ratio FROM b x, b y WHERE x.id = 2 AND y.id = 2) FROM items o"""),
                 SUCCESS, known_failure="22012")


@mark_open_bug("constraint-misreads-constructed-vector")
@pytest.mark.parametrize("constraint, expected, known_failure", [
    ("UNIQUE", "23505", SUCCESS), ("CHECK (v = ARRAY[1, 2]::oidvector)", SUCCESS, "23514")])
def test_existing_constraint_ignores_the_bound_of_a_vector(walshift_binary, constraint, expected,
                                                           known_failure):
    with run_cluster(get_release_binary(), 1, None) as cluster:
        [node] = cluster.nodes
        node.execute(f"CREATE TABLE vectors (v oidvector {constraint})")
        cluster.binary = walshift_binary
        node.restart()
        insert = "INSERT INTO vectors VALUES ('1 2'), (ARRAY[1, 2]::oidvector)"
        check_result(capture_sql_state(node, insert), expected, known_failure)


@mark_open_bug("constraint-misreads-constructed-vector")
def test_vector_has_the_order_and_bound_of_postgresql(node):
    rows = node.execute("SELECT '1 2'::oidvector < '3', array_lower(''::oidvector, 1)")
    check_result(rows, [(False, 0)], known_failure=[(True, None)])
