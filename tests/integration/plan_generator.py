"""Generates queries that have many possible plans, on tables large enough for costs to differ."""

import random
import re

# Each table has the same columns. `kind` and `name` are skewed, and `parent` refers to an `id`.
ROW_COUNTS = {"large": 3000, "paired": 1500, "keyless": 1200, "small": 30}
PRIMARY_KEYS = {"large": "id", "paired": "bucket, id", "small": "id"}
TABLE = """
CREATE TABLE {name} (id int NOT NULL, bucket smallint NOT NULL, parent bigint, kind int,
    name varchar(20), is_open bool, moment timestamp, day date {key});
INSERT INTO {name} SELECT i - 5, i % 7, nullif(i * 37 % 400, 3),
    CASE WHEN i % 50 = 0 THEN NULL WHEN i % 9 = 0 THEN i % 31 - 4 ELSE 1 END,
    CASE WHEN i % 40 > 0 THEN (ARRAY['', 'a', 'ab', 'a%', 'é'])[1 + i % 5] || i * i % 53 END,
    CASE WHEN i % 11 > 0 THEN i % 97 = 0 END,
    CASE WHEN i % 60 > 0 THEN timestamp '2026-03-29' + i % 2 * interval '210 days'
        + i % 300 * interval '1 minute' END,
    date '2026-03-20' + i % 230
FROM generate_series(1, {row_count}) i;
"""
PLAIN_TABLES = "".join(
    TABLE.format(name=name, row_count=row_count,
                 key=f", PRIMARY KEY ({PRIMARY_KEYS[name]})" if name in PRIMARY_KEYS else "")
    for name, row_count in ROW_COUNTS.items())
VIEWS = """
CREATE VIEW filtered AS SELECT * FROM large WHERE id % 3 > 0;
CREATE VIEW joined AS SELECT l.id, s.bucket, l.parent + 1 AS parent, s.kind, l.name, l.is_open,
    l.moment, s.day FROM large l LEFT JOIN small s ON s.id = l.kind;
CREATE VIEW grouped AS SELECT min(id) AS id, bucket, parent, count(*) AS kind, max(name) AS name,
    bool_or(is_open) AS is_open, min(moment) AS moment, max(day) AS day
    FROM paired GROUP BY parent, bucket;
SET TimeZone = 'Europe/Berlin'
"""
TABLES = PLAIN_TABLES + VIEWS
INDEXES = """
CREATE INDEX ON large (kind); CREATE INDEX ON large (parent, moment DESC);
CREATE INDEX ON large (name); CREATE INDEX ON large (moment); CREATE INDEX ON large (is_open, day);
CREATE INDEX ON large (lower(name)); CREATE INDEX ON paired (kind DESC NULLS LAST, bucket);
CREATE UNIQUE INDEX ON paired (parent, id); CREATE INDEX ON paired (name DESC, kind);
CREATE INDEX ON paired (day); CREATE UNIQUE INDEX ON keyless (id);
CREATE INDEX ON keyless (parent) WHERE kind > 1; CREATE INDEX ON keyless (bucket, kind, name);
CREATE UNIQUE INDEX ON small (parent)
"""
# Replaces three of the TABLES. They have partitions with another column order, with indexes and a
# primary key of their own, and with partitions.
PARTITIONS = """
CREATE TABLE large (LIKE plain_large INCLUDING ALL) PARTITION BY RANGE (id);
CREATE TABLE large_1 PARTITION OF large FOR VALUES FROM (MINVALUE) TO (3);
CREATE TABLE large_2 PARTITION OF large FOR VALUES FROM (3) TO (37);
CREATE TABLE large_3 (day date, moment timestamp, is_open bool, name varchar(20), kind int,
    parent bigint, bucket smallint NOT NULL, id int NOT NULL);
ALTER TABLE large ATTACH PARTITION large_3 FOR VALUES FROM (111) TO (1100);
CREATE TABLE large_4 PARTITION OF large FOR VALUES FROM (1100) TO (2991);
CREATE TABLE large_rest PARTITION OF large DEFAULT;
CREATE INDEX ON large_3 (parent);
CREATE TABLE paired (LIKE plain_paired INCLUDING ALL) PARTITION BY HASH (id);
CREATE TABLE paired_0 PARTITION OF paired FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE paired_1 PARTITION OF paired FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE TABLE keyless (LIKE plain_keyless) PARTITION BY LIST (kind);
CREATE TABLE keyless_1 PARTITION OF keyless FOR VALUES IN (1, NULL)
    PARTITION BY RANGE (bucket, day);
CREATE TABLE keyless_1a PARTITION OF keyless_1 FOR VALUES FROM (1, MINVALUE) TO (2, '2026-03-29');
CREATE TABLE keyless_1b PARTITION OF keyless_1 FOR VALUES FROM (2, '2026-03-29') TO (5, MAXVALUE);
CREATE TABLE keyless_1c PARTITION OF keyless_1 DEFAULT PARTITION BY RANGE (moment);
CREATE TABLE keyless_1d PARTITION OF keyless_1c
    FOR VALUES FROM ('2026-03-29 02:00') TO ('2026-10-25 02:30');
CREATE TABLE keyless_1e PARTITION OF keyless_1c DEFAULT;
CREATE TABLE keyless_2 PARTITION OF keyless (PRIMARY KEY (id)) FOR VALUES IN (2, 5, 24);
CREATE TABLE keyless_rest PARTITION OF keyless DEFAULT PARTITION BY RANGE (lower(name));
CREATE TABLE keyless_a PARTITION OF keyless_rest FOR VALUES FROM ('a1') TO ('ab4');
CREATE TABLE keyless_z PARTITION OF keyless_rest DEFAULT;
"""
PARTITIONED_NAMES = ["large", "paired", "keyless"]
PARTITIONED_TABLES = (
    PLAIN_TABLES
    + "".join(f"ALTER TABLE {name} RENAME TO plain_{name};" for name in PARTITIONED_NAMES)
    + PARTITIONS
    + "".join(f"INSERT INTO {name} TABLE plain_{name};" for name in PARTITIONED_NAMES) + VIEWS)
# No unique index of the partitioned table `keyless` can lack its keys.
PARTITIONED_INDEXES = INDEXES.replace("UNIQUE INDEX ON keyless", "INDEX ON keyless")
RELATIONS = [*ROW_COUNTS, *ROW_COUNTS, "large", "filtered", "joined", "grouped"]
INTEGER_COLUMNS = ["id", "id", "parent", "parent", "kind", "bucket"]
COLUMNS = [*INTEGER_COLUMNS, "name", "is_open", "moment", "day"]
OPERATORS = ["=", "=", "<", "<=", ">", ">="]
DIRECTIONS = ["", "", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
# The times surround both changes of the zone's offset.
LITERALS = {
    "integer": [0, 1, 1, 1, 2, 3, 5, 6, 14, 24, 37, 111, 399, 1100, 2990],
    "string": ["''", "'a1'", "'ab4'", "'a%9'", "'é16'", "'25'", "'b'"],
    "pattern": ["'a%'", "'ab1%'", r"'a\%%'", "'%1'", "'é_'", "'a_4%'", "'25'", "''"],
    "time": [f"'2026-{day} {time}+00'" for day in ("03-29", "10-25")
             for time in ("00:00", "00:30", "01:00", "01:30", "02:10")]
    + ["'2026-03-28 23:00+00'", "'infinity'", "'-infinity'"],
    "count": [0, 1, 1, 3, 20, 20, 500],
}


class PlanGenerator:
    """A template has @KIND in place of each literal, for a KIND of LITERALS."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.alias_count = 0

    def choose_text(self, *alternatives):
        return self.random.choice(alternatives)

    def fill_template(self, template):
        return re.sub(r"@(\w+)", lambda match: str(self.random.choice(LITERALS[match[1]])),
                      template)

    def generate_alias(self):
        self.alias_count += 1
        return f"t{self.alias_count}"

    def generate_relation(self):
        table, other = self.choose_text(*RELATIONS), self.choose_text(*RELATIONS)
        if self.random.random() < 0.8:
            return table
        operator = self.choose_text("UNION ALL", "UNION", "EXCEPT ALL", "INTERSECT")
        return self.choose_text(
            f"(SELECT * FROM {table})", f"(SELECT DISTINCT * FROM {table})",
            f"(SELECT * FROM {table} x WHERE {self.generate_predicate('x')})",
            f"(SELECT * FROM {table} ORDER BY id{self.choose_text('', ' DESC', ' LIMIT @count')})",
            f"(SELECT DISTINCT ON (parent) * FROM {table} ORDER BY parent, id)",
            f"(SELECT * FROM {table} {operator} SELECT * FROM {other})")

    def generate_predicate(self, alias):
        a, b, c = (f"{alias}.{self.choose_text(*INTEGER_COLUMNS)}" for _ in range(3))
        operator, strict = self.choose_text(*OPERATORS), self.choose_text("<", ">")
        negation = self.choose_text("", "", "NOT ")
        rows = ", ".join(["(@integer, @integer)"] * self.choose_text(2, 3, 20))
        return self.choose_text(
            f"{a} = @integer", f"{a} = @integer", f"{a} {operator} @integer", f"{a} <> @integer",
            f"{a} BETWEEN @integer AND @integer", f"{a} {negation}IN (@integer, @integer, NULL)",
            f"{a} IN (@integer, @integer + 1)", f"({a}, {b}) {negation}IN ({rows})",
            f"({a}, {b}) {operator} (@integer, @integer::bigint)",
            f"({a}, {b}, {c}) {operator} (@integer, @integer, @integer)",
            f"({a} {strict} @integer OR {a} = @integer AND {b} {strict} @integer)",
            f"(@integer = 1 OR {a} = @integer)", f"{a} = nullif(@integer, 1)",
            f"{alias}.{self.choose_text(*COLUMNS)} IS {negation}NULL",
            f"{negation}{alias}.is_open",
            f"{alias}.is_open IS {negation}{self.choose_text('TRUE', 'FALSE')}",
            f"{alias}.name {operator} @string", f"{alias}.name {negation}LIKE @pattern",
            f"lower({alias}.name) IN (@string, @string)", f"starts_with({alias}.name, @string)",
            # Without the cast, PostgreSQL assumes that no two local times are the same instant.
            f"{alias}.moment::timestamptz {operator} @time",
            f"{alias}.day {operator} @time::{self.choose_text('timestamptz', 'timestamp')}")

    def generate_join_condition(self, left, right):
        first, second = self.choose_text(
            ("id", "id"), ("id", "parent"), ("parent", "id"), ("kind", "id"), ("parent", "parent"))
        return f"{left}.{first} = {right}.{second}" + self.choose_text(
            "", "", "", f" AND {left}.bucket = {right}.bucket", f" AND {left}.kind < {right}.kind",
            f" AND {self.generate_predicate(self.choose_text(left, right))}")

    def generate_subquery_test(self, alias):
        inner = self.generate_alias()
        source = (f"FROM {self.generate_relation()} {inner} "
                  f"WHERE {self.generate_condition([inner])}")
        correlated = f"{source} AND {self.generate_join_condition(alias, inner)}"
        a, b = self.choose_text(*INTEGER_COLUMNS), self.choose_text(*INTEGER_COLUMNS)
        return self.choose_text("", "", "NOT ") + self.choose_text(
            f"EXISTS (SELECT {correlated})", f"EXISTS (SELECT {correlated})",
            f"EXISTS (SELECT {correlated} LIMIT @count)",
            f"{alias}.{a} IN (SELECT {inner}.{b} {source})",
            f"({alias}.{a}, {alias}.{b}) IN (SELECT {inner}.{a}, {inner}.{b} {source})")

    def generate_condition(self, aliases):
        def generate_term():
            alias, choice = self.choose_text(*aliases), self.random.random()
            if choice < 0.15:
                return self.generate_subquery_test(alias)
            if choice < 0.4:
                other = self.choose_text(alias, alias, *aliases)
                a, b, c, d = map(self.generate_predicate, [alias, other, alias, other])
                return self.choose_text(f"({a} OR {b})", f"({a} OR {b})", f"NOT ({a} OR NOT {b})",
                                        f"({a} AND {b} OR {c} AND {d})")
            return self.generate_predicate(alias)

        return " AND ".join(generate_term() for _ in range(self.choose_text(1, 1, 1, 2, 2, 3)))

    def generate_source(self):
        aliases = [self.generate_alias()]
        source = f"{self.generate_relation()} {aliases[0]}"
        for _ in range(self.choose_text(0, 0, 0, 1, 1, 2, 3)):
            alias = self.generate_alias()
            kind = self.choose_text("INNER", "INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL")
            condition = self.generate_join_condition(self.choose_text(*aliases), alias)
            source += f" {kind} JOIN {self.generate_relation()} {alias} ON {condition}"
            aliases.append(alias)
        if self.random.random() < 0.85:
            source += f" WHERE {self.generate_condition(aliases)}"
        return aliases, source

    def generate_query_template(self):
        """The query is ordered by all of its outputs."""
        aliases, source = self.generate_source()
        leading_alias = self.choose_text(*aliases)
        outputs = [f"{self.choose_text(leading_alias, *aliases)}.{self.choose_text(*COLUMNS)}"
                   for _ in range(self.random.randint(1, 3))]
        value = f"{self.choose_text(*aliases)}.{self.choose_text(*INTEGER_COLUMNS)}"
        shape = self.choose_text("plain", "plain", "plain", "DISTINCT", "group", "extremum", "sum")
        if shape == "group":
            source += f" GROUP BY {', '.join(outputs)}"
            outputs += ["count(*)", f"sum({value})"]
        elif shape == "extremum":
            outputs = [f"min({value})", f"max({value})"]
        elif shape == "sum":
            outputs = self.choose_text(["count(*)", f"sum({value})"], [f"count(DISTINCT {value})"])
        direction = self.choose_text(*DIRECTIONS)
        order = ", ".join(f"c{index}{self.choose_text(*[direction] * 14, *DIRECTIONS)}"
                          for index in range(len(outputs)))
        names = ", ".join(f"{output} AS c{index}" for index, output in enumerate(outputs))
        limit = self.choose_text("", *[" LIMIT @count"] * 2, " LIMIT @count OFFSET @count")
        return (f"SELECT {'DISTINCT ' * (shape == 'DISTINCT')}{names} FROM {source} "
                f"ORDER BY {order}{'' if shape in ('extremum', 'sum') else limit}")

    def generate_write_template(self):
        """The order of the returned rows is unspecified."""
        table, relation = self.choose_text(*ROW_COUNTS), self.generate_relation()
        command, keyword = self.choose_text(
            (f"UPDATE {table} t SET kind = t.kind + 1, name = t.name || 'x'", "FROM"),
            (f"DELETE FROM {table} t", "USING"))
        selection = self.choose_text(
            f"WHERE {self.generate_condition(['t'])}",
            f"{keyword} {relation} u WHERE {self.generate_join_condition('t', 'u')} "
            f"AND {self.generate_condition(['t', 'u'])}")
        return f"{command} {selection} RETURNING t.id, t.kind"
