"""Generates random SQL statements whose results do not depend on the plan."""

import random
from collections.abc import Callable

# Every table has the columns a, b, c (integers of different widths) and s, with different indexes.
SCHEMA = """
CREATE TABLE single_key (a int PRIMARY KEY, b int, c bigint, s text);
CREATE INDEX ON single_key (b, c);
CREATE INDEX ON single_key (s);
CREATE TABLE composite_key (a smallint, b bigint, c int, s varchar(8), PRIMARY KEY (a, b));
CREATE UNIQUE INDEX ON composite_key (c, s);
CREATE TABLE no_key (a bigint, b smallint, c int CHECK (c < 40), s text);
CREATE INDEX ON no_key (a);
"""
TABLE_NAMES = ["single_key", "composite_key", "no_key"]
COMPARISONS = ["=", "=", "=", "<", "<=", ">", ">=", "<>"]
DIRECTIONS = ["", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"]


class QueryGenerator:
    """`aliases` are the FROM items in scope, and `depth` is the remaining subquery nesting."""

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.alias_count = 0

    def choose_text(self, *alternatives: str) -> str:
        return self.random.choice(alternatives)

    def generate_any(self, *generators: Callable[[], str]) -> str:
        return self.random.choice(generators)()

    def generate_list(self, generator: Callable[[], str], max_count: int) -> str:
        return ", ".join(generator() for _ in range(self.random.randint(1, max_count)))

    def generate_alias(self) -> str:
        self.alias_count += 1
        return f"t{self.alias_count}"

    def generate_integer(self) -> str:
        return "NULL::int" if self.random.random() < 0.08 else str(self.random.randint(-3, 12))

    def generate_string(self) -> str:
        return self.choose_text("''", "'a'", "'ab'", "'b'", "'b '", "'it''s'", "NULL")

    def generate_column(self, aliases: list[str]) -> str:
        return f"{self.choose_text(*aliases)}.{self.choose_text('a', 'a', 'b', 'c')}"

    def generate_value(self, aliases: list[str], depth: int) -> str:
        if depth > 0 and self.random.random() < 0.15:
            alias, source = self.generate_subquery_source(aliases, depth)
            return f"(SELECT {self.generate_aggregate([alias])} {source})"
        column = self.generate_column(aliases)
        other = self.choose_text(self.generate_column(aliases), self.generate_integer())
        return self.choose_text(
            column, column, column, f"{column} + {other}", f"{column} % 3",
            f"coalesce({column}, {other})", f"greatest({column}, {other})",
            f"CASE WHEN {column} > 3 THEN {other} END")

    def generate_aggregate(self, aliases: list[str]) -> str:
        column = self.generate_column(aliases)
        return self.choose_text(
            "count(*)", f"min({column})", f"max({column})", f"sum({column})::bigint",
            f"count(DISTINCT {column})", f"count(*) FILTER (WHERE {column} > 2)")

    def generate_subquery_source(self, aliases: list[str], depth: int) -> tuple[str, str]:
        alias = self.generate_alias()
        scope = [alias] + (aliases if self.random.random() < 0.5 else [])
        condition = self.generate_condition(scope, depth - 1)
        return alias, f"FROM {self.choose_text(*TABLE_NAMES)} {alias} WHERE {condition}"

    def generate_predicate(self, aliases: list[str], depth: int) -> str:
        column, other = self.generate_column(aliases), self.generate_column(aliases)
        operator = self.choose_text(*COMPARISONS)
        negation = self.choose_text("", "", "NOT ")
        if depth > 0 and self.random.random() < 0.25:
            alias, source = self.generate_subquery_source(aliases, depth)
            subquery = f"(SELECT {self.generate_column([alias])} {source})"
            return self.choose_text(
                f"{negation}EXISTS {subquery}", f"{column} {negation}IN {subquery}",
                f"{column} {operator} {self.choose_text('ANY', 'ALL')} {subquery}",
                f"({column}, {other}) {negation}IN (SELECT {alias}.b, {alias}.c {source})")
        first, second = self.generate_integer(), self.generate_integer()
        values = self.generate_list(self.generate_integer, 6)
        return self.choose_text(
            f"{column} {operator} {first}", f"{first} {operator} {column}",
            f"{column} {operator} {self.generate_value(aliases, depth)}", f"{column} = {other}",
            f"{column} {negation}IN ({values})", f"{column} = ANY (ARRAY[{values}])",
            f"{column} {negation}BETWEEN {first} AND {second}", f"{column} IS {negation}NULL",
            f"({column}, {other}) {operator} ({first}, {second})",
            f"{self.choose_text(*aliases)}.s {operator} {self.generate_string()}")

    def generate_condition(self, aliases: list[str], depth: int) -> str:
        predicate = self.generate_predicate(aliases, depth)
        if self.random.random() < 0.6:
            return predicate
        connective = self.choose_text("AND", "OR")
        return f"({predicate} {connective} {self.generate_condition(aliases, depth)})"

    def generate_relation(self, lateral_aliases: list[str], depth: int) -> str:
        if depth == 0 or self.random.random() < 0.75:
            return self.choose_text(*TABLE_NAMES)
        alias, source = self.generate_subquery_source(lateral_aliases, depth)
        operator = self.choose_text("UNION", "INTERSECT", "EXCEPT") + self.choose_text("", " ALL")
        return "LATERAL " + self.choose_text(
            f"(SELECT a + 1 AS a, b, coalesce(c * 2, 5) AS c, upper(s) AS s {source})",
            f"(SELECT a, b % 3 AS b, sum(c)::bigint + 1 AS c, min(s) AS s {source} GROUP BY 1, 2)",
            f"(SELECT DISTINCT ON (b) a, b, generate_series(1, c % 3) AS c, s {source} "
            f"ORDER BY b, a, {alias}.c, s)",
            f"(SELECT a, b, count(*) OVER (PARTITION BY b) - a AS c, s {source})",
            f"(WITH w AS (SELECT DISTINCT a / 2 AS a, b, c, s {source}) SELECT * FROM w)",
            f"(SELECT * {source} ORDER BY 1, 2, 3, 4 LIMIT 3)",
            f"(WITH w AS (SELECT * {source}) SELECT * FROM w WHERE a > (SELECT min(a) FROM w))",
            f"(SELECT * FROM {self.choose_text(*TABLE_NAMES)} {operator} SELECT * {source})")

    def generate_from(self, table_count: int, depth: int,
                      lateral_aliases: list[str]) -> tuple[list[str], str]:
        if table_count == 1:
            alias = self.generate_alias()
            return [alias], f"{self.generate_relation(lateral_aliases, depth)} {alias}"
        kind = self.choose_text("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL")
        left_count = self.random.randint(1, table_count - 1)
        left_aliases, left = self.generate_from(left_count, depth, [])
        right_aliases, right = self.generate_from(
            table_count - left_count, depth, left_aliases if kind in ("INNER", "LEFT") else [])
        aliases = left_aliases + right_aliases
        operator = "=" if kind == "FULL" else self.choose_text("=", "=", "=", "=", "<")
        condition = (f"{self.generate_column(left_aliases)} {operator} "
                     f"{self.generate_column(right_aliases)}")
        if self.random.random() < 0.4:
            condition += f" AND {self.generate_condition(aliases, depth)}"
        return aliases, f"({left} {kind} JOIN {right} ON {condition})"

    def generate_window_outputs(self, aliases: list[str]) -> list[str]:
        partition, order = self.generate_column(aliases), self.generate_column(aliases)
        call = self.choose_text(
            "row_number()", "rank()", "dense_rank()", "count(*)", f"sum({order})", f"lag({order})",
            f"lead({order}, 2, -1)", f"first_value({order})", f"last_value({order})")
        frame = self.choose_text(
            "", "ROWS 1 PRECEDING", "ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING",
            "ROWS BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING",
            "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING")
        window = f"PARTITION BY {partition} ORDER BY {order}{self.choose_text(*DIRECTIONS)} {frame}"
        return [partition, order, f"{call} OVER ({window})"]

    def generate_query(self) -> str:
        """Returns a SELECT that is ordered by all of its outputs."""
        aliases, source = self.generate_from(self.random.choice([1, 1, 1, 2, 2, 3, 4]), 2, [])
        outputs = [self.generate_value(aliases, 1) for _ in range(self.random.randint(1, 2))]
        clauses = self.choose_text("", *[f" WHERE {self.generate_condition(aliases, 2)}"] * 3)
        shape = self.choose_text("plain", "plain", "plain", "aggregate", "group", "window")
        if shape == "aggregate":
            outputs = [self.generate_aggregate(aliases) for _ in outputs]
        elif shape == "group":
            column = self.generate_column(aliases)
            outputs = [self.generate_value(aliases, 0), self.generate_aggregate(aliases),
                       f"array_agg({column} ORDER BY {column} DESC)"]
            clauses += " GROUP BY 1" + self.choose_text("", " HAVING count(*) > 1")
        elif shape == "window":
            outputs = self.generate_window_outputs(aliases)
        order = ", ".join(f"{i + 1}{self.choose_text(*DIRECTIONS)}" for i in range(len(outputs)))
        limit = self.choose_text("", "", " LIMIT 3", " LIMIT 5 OFFSET 2", " OFFSET 1")
        return (f"SELECT {self.choose_text('', '', 'DISTINCT ')}{', '.join(outputs)} "
                f"FROM {source}{clauses} ORDER BY {order}{limit}")

    def generate_guarded_query(self) -> str:
        """Returns a SELECT whose subquery would fail on rows or columns that it does not use."""
        table = self.choose_text(*TABLE_NAMES)
        subquery = self.choose_text(
            f"SELECT a, b, 100 / b AS c FROM {table}",
            f"SELECT DISTINCT a, b, 100 / b AS c FROM {table}",
            f"SELECT a, b, 100 / b AS c FROM {table} ORDER BY c",
            f"SELECT min(a) AS a, b, sum(100 / b) AS c FROM {table} GROUP BY b",
            f"SELECT a, b, max(a / b) OVER (PARTITION BY b) AS c FROM {table}",
            f"SELECT a, b, a / b AS c FROM {table} UNION{self.choose_text('', ' ALL')} "
            "SELECT n, n, 7 / n FROM generate_series(0, 2) n")
        guard = self.choose_text("b <> 0", "b > 0", "b IN (1, 2, 5)", "abs(b) > 0", "b % 2 = 1")
        outputs = self.choose_text("a, c", "count(*), sum(c)", "a, b")
        return self.choose_text(
            f"SELECT {outputs} FROM ({subquery}) t",
            f"WITH t AS ({subquery}) SELECT {outputs} FROM t",
            f"SELECT {outputs} FROM (SELECT * FROM ({subquery}) u) t",
            f"SELECT {outputs} FROM generate_series(0, 9) n JOIN ({subquery}) t ON n = a",
        ) + f" WHERE {guard} ORDER BY 1, 2"

    def generate_row(self) -> str:
        return (f"({self.random.randint(-3, 20)}, {self.generate_integer()}, "
                f"{self.generate_integer()}, {self.generate_string()})")

    def generate_insert(self) -> str:
        table = self.choose_text(*TABLE_NAMES)
        action = self.choose_text("", "ON CONFLICT DO NOTHING", "ON CONFLICT DO NOTHING")
        if table == "single_key" and self.random.random() < 0.5:
            action = ("ON CONFLICT (a) DO UPDATE SET b = excluded.b, c = t.b "
                      f"WHERE {self.generate_condition(['t', 'excluded'], 1)}")
        return (f"INSERT INTO {table} AS t VALUES {self.generate_list(self.generate_row, 4)} "
                f"{action} RETURNING *")

    def generate_update(self) -> str:
        table = self.choose_text(*TABLE_NAMES)
        # Whether a multi-row change of a unique key fails depends on the row order.
        assignment = (f"s = NULL, c = {self.generate_value(['t'], 1)}" if table == "composite_key"
                      else f"b = t.c % 11, c = {self.generate_value(['t'], 1)}")
        return f"UPDATE {table} t SET {assignment} {self.generate_selection('FROM')} RETURNING t.*"

    def generate_delete(self) -> str:
        return (f"DELETE FROM {self.choose_text(*TABLE_NAMES)} t "
                f"{self.generate_selection('USING')} AND t.a % 3 = {self.random.randint(0, 2)} "
                "RETURNING t.*")

    def generate_selection(self, join_keyword: str) -> str:
        return self.choose_text(
            f"WHERE {self.generate_condition(['t'], 1)}",
            f"WHERE t.a = {self.generate_integer()} AND {self.generate_condition(['t'], 0)}",
            f"{join_keyword} {self.choose_text(*TABLE_NAMES)} u WHERE t.a = u.b "
            f"AND {self.generate_condition(['t', 'u'], 0)}")

    def generate_modification(self) -> str:
        """Returns an INSERT, UPDATE or DELETE, whose RETURNING rows are unordered."""
        return self.generate_any(self.generate_insert, self.generate_insert, self.generate_insert,
                                 self.generate_update, self.generate_delete)
