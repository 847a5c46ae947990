"""Runs generated statements into a lock wait, and compares their rechecks with PostgreSQL's."""

import os
import random
from collections import Counter

import pytest

from tests.integration import test_isolation as isolation

runners = isolation.runners

SEED_COUNT = int(os.environ.get("RECHECK_SEED_COUNT", "10"))
STATEMENTS_PER_SEED = 60

SCHEMA = """
    DROP TABLE IF EXISTS t, tiers CASCADE;
    CREATE TABLE t (id int PRIMARY KEY, amount int, state int, note int);
    CREATE INDEX ON t (amount);
    CREATE TABLE tiers (low int PRIMARY KEY, high int);
    INSERT INTO tiers VALUES (10, 11), (12, 13), (20, 21);
    CREATE VIEW plain_view AS SELECT low + 0 AS n FROM tiers WHERE high > 0;
    CREATE VIEW union_view AS SELECT low AS n FROM tiers UNION ALL SELECT 11"""
RESET = "DELETE FROM t; INSERT INTO t VALUES (1, 10, 0, 0), (2, 20, 0, 0), (3, 11, 0, 0)"
WITH_CLAUSE = ("WITH inlined AS NOT MATERIALIZED (SELECT low FROM tiers),"
               " stored AS MATERIALIZED (TABLE union_view),"
               " merged AS NOT MATERIALIZED (TABLE union_view)")

# Each source has distinct values in its first column, so the plan cannot choose the matched row.
SCANNED_SOURCES = [
    "tiers", "plain_view", "inlined", "stored", "(VALUES (10), (11), (20))",
    "generate_series(10, 12)", "(SELECT max(low) FROM tiers GROUP BY high)",
    "(SELECT low FROM tiers ORDER BY low LIMIT 2)", "(SELECT low FROM tiers UNION SELECT 11)",
    "(SELECT high FROM tiers EXCEPT SELECT 13)", "(SELECT low FROM tiers FOR SHARE)",
    "(SELECT a.low FROM tiers a LEFT JOIN tiers b ON b.low = a.high + 1)",
    "(SELECT DISTINCT n FROM union_view)"]
OTHER_SOURCES = [
    "union_view", "merged", "(SELECT 10)", "(VALUES (11))", "abs(11)",
    "(SELECT low FROM tiers UNION ALL SELECT high FROM tiers)",
    "(SELECT low FROM tiers UNION ALL SELECT 11::int8)",
    "(SELECT 10 UNION ALL SELECT 11 FROM random())",
    "(SELECT 10, random() < 2 UNION ALL SELECT 11::int8, true)",
    "(SELECT * FROM (SELECT low FROM tiers FOR SHARE) l UNION ALL SELECT 11)"]
CORRELATED_SOURCES = [
    "(SELECT t.amount)", "(SELECT 10 WHERE t.amount < 12)", "generate_series(t.amount, 12)",
    "(SELECT low FROM tiers WHERE low <= t.amount)", "(SELECT t.amount UNION ALL SELECT 0::int8)",
    "(SELECT max(low) FROM tiers WHERE low <= t.amount)"]
# In an expression, PostgreSQL's recheck reads this query's rows for another row of t.
CORRELATED_WITH = "(WITH c AS MATERIALIZED (SELECT t.amount) SELECT * FROM c UNION ALL SELECT 0)"
MATCHES = ["{n} = t.amount", "{n} = t.amount + 1", "{n} = 10 * t.id AND {n} >= t.amount - 1"]
FILTERS = ["t.state = 0", "t.amount < 12", "t.id = 1", "t.amount IS NOT NULL"]
# These never become joins.
SUBQUERY_TESTS = ["(SELECT count(*) FROM {source} WHERE {match}) = 1",
                  "(t.id = 0 OR EXISTS (SELECT FROM {source} WHERE {match}))",
                  "t.amount - 1 NOT IN (SELECT {n} FROM {source})"]
JOIN_TESTS = ["EXISTS (SELECT FROM {source} WHERE {match})",
              "EXISTS (SELECT FROM {source} WHERE {match} ORDER BY {n} LIMIT 1)",
              "NOT EXISTS (SELECT FROM {source} WHERE {n} = t.amount - 1)",
              "EXISTS (SELECT FROM tiers WHERE low = 10 * t.id"
              " AND NOT EXISTS (SELECT FROM {source} WHERE {n} = t.amount - 1))",
              "t.amount IN (SELECT {n} FROM {source})",
              "10 IN (SELECT {n} FROM {source} WHERE {match})"]
CHANGES = ["amount = 11", "amount = 12", "amount = NULL", "amount = 12, state = 1", "id = id + 10"]
# These affect no join or subquery, so the result must be that of a statement that did not wait.
# With some of the sources, PostgreSQL's own recheck omits the row.
INDEPENDENT_CHANGES = ["amount = 10", "note = 1", "state = 1"]


class StatementGenerator:
    """Generates one statement. `is_exact` tells whether its recheck must never fail."""

    def __init__(self, generator):
        self.choose = generator.choice
        self.is_exact = True
        self.alias_count = 0

    def generate_parts(self, correlated_sources):
        sources = self.choose([SCANNED_SOURCES, SCANNED_SOURCES, OTHER_SOURCES,
                               correlated_sources or OTHER_SOURCES])
        self.alias_count += 1
        column = f"s{self.alias_count}.n"
        lateral = "LATERAL " if sources is correlated_sources else ""
        self.is_exact &= sources is SCANNED_SOURCES
        return {"source": f"{lateral}{self.choose(sources)} s{self.alias_count} (n)", "n": column,
                "match": self.choose(MATCHES).format(n=column)}

    def generate_condition(self):
        templates = self.choose([FILTERS, SUBQUERY_TESTS, JOIN_TESTS, JOIN_TESTS])
        was_exact = self.is_exact
        condition = self.choose(templates).format(**self.generate_parts(CORRELATED_SOURCES))
        self.is_exact = was_exact and templates is not JOIN_TESTS
        return condition

    def generate_statement(self):
        conditions = [self.generate_condition() for _ in range(self.choose([0, 1, 1, 2]))]
        command = self.choose(["SELECT", "SELECT", "UPDATE", "DELETE"])
        lateral_sources = [*CORRELATED_SOURCES, CORRELATED_WITH] if command == "SELECT" else []
        joins = [self.generate_parts(lateral_sources) for _ in range(self.choose([0, 1, 1, 2]))]
        if command == "SELECT":
            return f"{WITH_CLAUSE} {self.generate_select(joins, conditions)}"
        where = " AND ".join(["true", *conditions, *(join["match"] for join in joins)])
        sources = ", ".join(join["source"] for join in joins)
        head, keyword = (("UPDATE t SET note = note + 10", "FROM") if command == "UPDATE"
                         else ("DELETE FROM t", "USING"))
        clause = f"{keyword} {sources}" if joins else ""
        return f"{WITH_CLAUSE} {head} {clause} WHERE {where} RETURNING *"

    def generate_select(self, joins, conditions):
        items = "t"
        for index, join in enumerate(joins):
            kind = self.choose(["JOIN", "LEFT JOIN", "RIGHT JOIN"])
            match = join["match"]
            if index > 0 and self.choose([False, True]):
                match = f"{join['n']} = coalesce({joins[0]['n']}, 11)"
            if kind == "RIGHT JOIN" and not any("LATERAL" in join["source"] for join in joins):
                items = f"({join['source']} RIGHT JOIN {items} ON {match})"
            else:
                items = f"({items} {kind.replace('RIGHT', 'LEFT')} {join['source']} ON {match})"
        order = self.choose(["", "ORDER BY t.id", "ORDER BY -t.id"])
        where = " AND ".join(["true", *conditions])
        return f"SELECT * FROM {items} WHERE {where} {order} FOR UPDATE OF t"


def run_after_change(runner, change, statement, waits=True, rows="id = 1"):
    """Returns the statement's SQLSTATE or its tag and rows, and the final rows."""
    update = f"UPDATE t SET {change} WHERE {rows}"
    steps = [f"a: {update}{'' if waits else '; COMMIT'}", f"b: {statement}", "a: COMMIT"]
    results, final_rows = runner.run_schedule("READ COMMITTED", steps, setup=RESET)
    result = results[1][1]
    return result if isinstance(result, str) else (result[0], Counter(result[1]), final_rows)


@pytest.fixture(scope="module")
def prepared_runners(runners):
    for runner in runners:
        runner.monitor.execute(SCHEMA)
    return runners


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_recheck_matches_postgres_or_fails(prepared_runners, seed):
    walshift, postgres = prepared_runners
    generator = random.Random(seed)
    differences = []
    for _ in range(STATEMENTS_PER_SEED):
        statement_generator = StatementGenerator(generator)
        statement = statement_generator.generate_statement()
        change = generator.choice(CHANGES + INDEPENDENT_CHANGES)
        actual = run_after_change(walshift, change, statement)
        expected = run_after_change(postgres, change, statement, waits=change in CHANGES)
        assert not isinstance(expected, str), statement
        can_fail = change in CHANGES and not statement_generator.is_exact
        if actual != expected and not (can_fail and actual == isolation.SERIALIZATION_FAILURE):
            differences.append(f"{change}; {statement}\nactual:   {actual}\nexpected: {expected}")
    if differences:
        pytest.fail("\n\n".join(differences), pytrace=False)


@pytest.mark.parametrize("clauses", [
    "WHERE id IN (SELECT id FROM t WHERE amount = 10 ORDER BY id LIMIT 1) AND amount = 10",
    "WHERE amount IN (SELECT low FROM tiers WHERE low <> 12)",
    "WHERE EXISTS (SELECT FROM tiers WHERE low = 10 * id AND amount <= high)",
    "WHERE NOT EXISTS (SELECT FROM tiers WHERE amount > high + 100)",
    "WHERE amount = 10 AND NOT EXISTS (SELECT FROM tiers WHERE high = amount)",
    "WHERE amount <= (SELECT high FROM tiers WHERE low = 10 * id)",
    "FROM (VALUES (1, 10)) v (key, version) WHERE id = key AND amount = version",
    "FROM union_view WHERE n = 10 * id AND amount < 12",
    "FROM (SELECT n, count(*) FROM union_view GROUP BY n) s WHERE n = amount",
])
def test_common_recheck_does_not_fail(prepared_runners, clauses):
    statement = f"UPDATE t SET note = note + 10 {clauses} RETURNING *"
    for change in CHANGES[:3]:
        actual, expected = (run_after_change(runner, change, statement)
                            for runner in prepared_runners)
        assert actual == expected


@pytest.mark.parametrize("statement", [
    "SELECT * FROM t a JOIN t b ON b.amount = a.amount + 1 FOR UPDATE",
    "SELECT * FROM t a JOIN t b ON b.amount = a.amount + 1 ORDER BY -a.id FOR SHARE OF b",
    "SELECT * FROM t a LEFT JOIN tiers ON low = a.amount JOIN t b ON b.amount = coalesce(high, 12)"
    " FOR UPDATE OF a, b",
    "SELECT * FROM t a, t b WHERE a.id < b.id AND EXISTS"
    " (SELECT FROM tiers WHERE low = 10 * a.id AND b.amount <= high) FOR UPDATE",
    "SELECT * FROM tiers, LATERAL (SELECT * FROM t WHERE amount = low FOR UPDATE) s",
    "WITH d AS (DELETE FROM t a USING t b WHERE b.amount = a.amount + 1 RETURNING a.*) TABLE d",
])
def test_recheck_of_two_changed_rows_matches_postgres(prepared_runners, statement):
    for change in ["note = 1", "amount = amount + 1", "amount = amount + id / 2", "amount = 11"]:
        actual, expected = (run_after_change(runner, change, statement, rows="id IN (1, 3)")
                            for runner in prepared_runners)
        assert actual == expected
