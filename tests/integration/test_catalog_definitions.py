"""The text of generated defaults, constraints, indexes and views, compared with PostgreSQL's."""

import itertools
import random
import re

import psycopg
import pytest

from tests.integration.sql_outcome import capture_outcome
from tests.integration.test_decoding import LITERALS

SCHEMA = """
    CREATE TYPE mood AS ENUM ('sad', 'it''s', '');
    CREATE SCHEMA depot;
    CREATE TYPE depot.mood AS ENUM ('busy');
    CREATE TYPE "Stage" AS ENUM ('in transit');
    CREATE SEQUENCE numbers;
    CREATE SEQUENCE depot."Numbers";
    CREATE TABLE items (
        id int PRIMARY KEY, small int2, big int8, price numeric(10, 2), ratio float8, note text,
        code varchar(9), "user" char(3), flag bool, due date, seen timestamp, state mood,
        tags text[], data jsonb);
    CREATE TABLE depot.lines (id int, item_id int, amount int)"""

# The productions of each kind of expression. The first string has its leaves.
GRAMMAR = {
    "integer": ["id|small|big|1|-2|3000000000", "({integer} + {integer})", "({integer} * 2)",
                "({integer} - {integer})", "({integer} / {integer})", "({integer} % {integer})",
                "(- id)", "abs({integer})", "length({text})", "({number})::int",
                "coalesce({integer}, {integer})", "cardinality({array})",
                "position({text} IN {text})"],
    "number": ["price|ratio|1.5|-0.5|1e3", "({number} * {integer})", "({number} + {number})",
               "round(price, 1)", "({integer})::numeric(40, 1)", "greatest({number}, {integer})",
               "nullif({number}, 0)", "extract(year FROM {time})", "note::float8"],
    "text": ["note|code|\"user\"|'it''s'::text", "({text} || 'a\\b')", "lower({text})",
             "({text} || {text})", "({integer})::text", "({text})::varchar(3)", "(data ->> 'k')",
             "coalesce({text}, '')", "trim({text})", "trim(LEADING 'x' FROM {text})",
             "substring({text} FROM 2 FOR 3)", "left({text}, 2)", "tags[id]",
             "CASE WHEN {boolean} THEN {text} END", "CASE code WHEN 'a' THEN 'b' ELSE {text} END"],
    "time": ["due|seen|date '2024-1-2'", "({time} + interval '36 hours')", "({time})::date",
             "date_trunc('day', seen)", "(due + 1)", "make_date(year => id, month => 1, day => 2)"],
    "array": ["tags|ARRAY['a', 'b']|ARRAY[]::text[]|'{{x,y}}'::text[]", "tags[1:id]",
              "string_to_array({text}, ',')", "(tags || {array})"],
    "boolean": ["flag|true|(state = 'sad')|(state IN ('sad', ''))|(data ? 'k')",
                "({integer} > {integer})", "({number} <= {integer})", "({text} <> '')",
                "({text} = {text})", "({time} < {time})", "({time} >= '2024-01-01')",
                "({boolean} AND {boolean})", "({boolean} OR {boolean})", "(NOT {boolean})",
                "({text} IS NOT NULL)", "({boolean} IS NOT TRUE)", "({text} LIKE 'a%')",
                "({text} NOT ILIKE 'a!%' ESCAPE '!')", "({text} ~ '^a')", "({integer} IN (1, 2))",
                "({text} IN ('a', 'b'))", "({text} NOT IN ('a', note, 'b'))", "({text} IN ('a'))",
                "({number} BETWEEN 0 AND {integer})", "(id NOT BETWEEN SYMMETRIC 1 AND big)",
                "({text} = ANY ({array}))", "(id <> ALL ('{{1,2}}'))", "(tags @> {array})",
                "({text} IS DISTINCT FROM {text})", "(id IS NOT DISTINCT FROM {integer})"],
}
DEFAULTS = [
    "int8 DEFAULT 0", "int2 DEFAULT -1", "numeric(5, 2) DEFAULT 0", "numeric DEFAULT 1.50",
    "float8 DEFAULT 1e10", "text DEFAULT 5", "bool DEFAULT FALSE", "int DEFAULT 1 + 2 * 3",
    "timestamp DEFAULT now()", "timestamptz DEFAULT current_timestamp(3)",
    "date DEFAULT current_date + 30", "timestamp DEFAULT (now() AT TIME ZONE 'utc')",
    "timestamptz DEFAULT now() + '1 day'", "uuid DEFAULT gen_random_uuid()", "serial",
    "text DEFAULT current_user", "int DEFAULT nextval('numbers')", "int[] DEFAULT ARRAY[1, 2]",
    """text DEFAULT 'n' || nextval('depot."Numbers"')""", "int GENERATED ALWAYS AS IDENTITY",
    "text DEFAULT NULL::varchar", "varchar(20) DEFAULT NULL::character varying",
    "int8 DEFAULT NULL::int", "text DEFAULT 'NULL'", "text DEFAULT CAST(NULL::text AS text)",
    "interval(3) DEFAULT NULL", "interval hour DEFAULT '1'", "bpchar DEFAULT 'x'",
    "jsonb DEFAULT jsonb_build_object('a', 1)", "varchar(5)[] DEFAULT ARRAY[]::varchar[]",
]
VIEWS = [
    "SELECT 1, 'a' AS b, NULL AS c",
    "SELECT * FROM depot.lines WHERE amount > 0 ORDER BY 1 DESC, amount + 1 NULLS FIRST LIMIT 5",
    "SELECT DISTINCT ON (lower(note)) id AS key FROM items ORDER BY lower(note), key OFFSET 1",
    """SELECT i.id, sum(l.amount) FILTER (WHERE flag) AS total, count(*), count(DISTINCT code) c,
       string_agg(code, ',' ORDER BY code) FROM items i LEFT JOIN depot.lines l ON l.item_id = i.id
       GROUP BY i.id HAVING count(*) > 1 ORDER BY total""",
    "SELECT due::text AS day, price * 2 AS p, max(code) FROM items GROUP BY day, 2",
    "SELECT id, amount FROM items JOIN depot.lines USING (id) CROSS JOIN generate_series(1, 3) g",
    "SELECT * FROM depot.lines a NATURAL LEFT JOIN depot.lines b, (VALUES (1, 'x'), (2, 'y')) v(k)",
    """SELECT a.id FROM items a JOIN (items b FULL JOIN depot.lines c ON b.id = item_id)
       ON a.id = amount, LATERAL (SELECT a.big) s, unnest(a.tags) WITH ORDINALITY u(tag, n)""",
    """SELECT id, (SELECT max(id) FROM items) AS last, ARRAY(SELECT 1) AS ones FROM items
       WHERE EXISTS (SELECT 1 FROM depot.lines WHERE item_id = items.id)
       AND id IN (SELECT amount FROM depot.lines) AND big > ALL (SELECT 2)""",
    """SELECT rank() OVER (PARTITION BY code ORDER BY id DESC), lag(note) OVER w, sum(big) OVER (
       ORDER BY id ROWS BETWEEN 1 PRECEDING AND CURRENT ROW) FROM items
       WINDOW w AS (ORDER BY due)""",
    "SELECT id, 'a' AS kind FROM items UNION ALL SELECT amount, 'b' FROM depot.lines ORDER BY kind",
    "SELECT 1 AS n UNION SELECT 2 EXCEPT (SELECT 3 INTERSECT SELECT 4) EXCEPT (SELECT 5 LIMIT 1)",
    """WITH a AS (SELECT id FROM items), b(n) AS MATERIALIZED (SELECT count(*) FROM a)
       SELECT * FROM a, b""",
    """WITH RECURSIVE t(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM t WHERE n < 5)
       SELECT n FROM t""",
    "SELECT CASE WHEN flag THEN 1 END AS a, id, CASE id WHEN 1 THEN 2 END AS b FROM items",
    "SELECT id AS big, big AS id FROM items ORDER BY 1",
    "SELECT c.relname FROM pg_class c, information_schema.tables",
]


def generate_expression(generator, kind, depth):
    leaves, *productions = GRAMMAR[kind]
    template = generator.choice(productions if depth > 0 else leaves.split("|"))
    return re.sub(r"{{|}}|{(\w+)}", lambda match: (
        generate_expression(generator, match[1], generator.randrange(depth)) if match[1]
        else match[0][0]), template)


def generate_expressions(kinds, count):
    generator = random.Random(1)
    return [generate_expression(generator, kind, 3)
            for kind in itertools.islice(itertools.cycle(kinds), count)]


@pytest.fixture(scope="module")
def sessions(shared_node, postgres):
    with shared_node.connect() as session, postgres.connect() as reference:
        for connection in session, reference:
            connection.prepare_threshold = None
            connection.execute(f"{SCHEMA}; SET TimeZone = 'Asia/Tokyo'")
        yield session, reference


def read_definitions(session, statement, query):
    with session.transaction(force_rollback=True):
        session.execute(statement)
        return [value for row in session.execute(query) for value in row]


def check_definitions(sessions, statements, query, normalize=lambda value: value):
    differences = []
    for statement in statements:
        actual, expected = (read_definitions(session, statement, query) for session in sessions)
        differences += [f"{statement}\n  expected {normalize(right)!r}\n  actual   {left!r}"
                        for left, right in itertools.zip_longest(actual, expected)
                        if left != normalize(right)][:1]
    assert not differences, "\n".join(sorted(differences, key=len))


def test_defaults(sessions):
    definitions = DEFAULTS + [
        f"{type_name} DEFAULT {literal}{cast}" for type_name, texts in LITERALS.items()
        for literal in ["NULL", *(f"'{text}'" for text in texts)]
        for cast in ["", f"::{type_name}"]]
    check_definitions(sessions, (f"CREATE TABLE t (a {definition})"
                                 for definition in definitions), """
        SELECT column_default, pg_get_expr(adbin, adrelid), pg_get_expr(adbin, adrelid, true),
               atthasdef, format_type(atttypid, atttypmod), atttypid::regtype::text, data_type,
               udt_name, character_maximum_length, numeric_precision, numeric_precision_radix
        FROM information_schema.columns, pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid
        WHERE table_name = 't' AND attrelid = 't'::regclass AND attnum = 1""")


def test_check_constraints(sessions):
    check_definitions(sessions, (f"ALTER TABLE items ADD CONSTRAINT c CHECK ({expression})"
                                 for expression in generate_expressions(["boolean"], 600)), """
        SELECT pg_get_constraintdef(oid), pg_get_constraintdef(oid, true)
        FROM pg_constraint WHERE conname = 'c'""")


def test_indexes(sessions):
    check_definitions(sessions, (
        f"CREATE INDEX i ON items (({key}) DESC, id, (big + 1)) INCLUDE (note) WHERE {condition}"
        for key, condition in zip(generate_expressions(GRAMMAR, 300),
                                  generate_expressions(["boolean"], 300))
        if not re.fullmatch(r"\(\w+\)::\w+", key)), """
        SELECT pg_get_indexdef(indexrelid, 1, false), pg_get_indexdef(indexrelid, 4, true),
               pg_get_expr(indexprs, indrelid), pg_get_expr(indpred, indrelid, true), indexdef,
               pg_get_indexdef(indexrelid, 0, true)
        FROM pg_index, pg_indexes WHERE indexrelid = 'i'::regclass AND indexname = 'i'""")


def test_row_filters(sessions):
    check_definitions(sessions, (f"CREATE PUBLICATION p FOR TABLE items WHERE ({condition})"
                                 for condition in ["note IN ('a', 'b') AND price > 0", "flag"]), """
        SELECT rowfilter, pg_get_expr(prqual, prrelid, true)
        FROM pg_publication_tables, pg_publication_rel""")


def check_view_definitions(sessions, statements):
    def remove_qualifiers(text):
        """Before version 16, PostgreSQL qualifies the columns of a query with one relation."""
        match = re.search(r"\n   FROM (?:depot\.)?(\w+)(?=;|\n {1,2}[A-Z])", text)
        if not match or sessions[1].info.server_version >= 160000:
            return text
        parts = re.split(r"(\( SELECT .*?\n {11}FROM [^)]*|WITH .*\n {8}\)|.*\nUNION.*)", text,
                         flags=re.DOTALL)
        parts[::2] = [re.sub(rf"\b{match[1]}\.(?!id;)", "", part) for part in parts[::2]]
        return "".join(parts)

    check_definitions(sessions, statements, """
        SELECT definition, pg_get_viewdef('v', true) FROM pg_views WHERE viewname = 'v'""",
                      remove_qualifiers)


def test_views(sessions):
    expressions = generate_expressions(GRAMMAR, 120)
    check_view_definitions(sessions, (f"CREATE VIEW v AS {query}" for query in [
        *VIEWS, *(f"SELECT 1 AS a, {expression} AS b FROM items" for expression in expressions)]))


def test_views_show_current_names(sessions):
    changes = """
        ALTER TABLE items RENAME TO goods; ALTER TABLE goods RENAME code TO "order";
        ALTER TABLE depot.lines ADD extra int; SET LOCAL search_path = public, depot"""
    check_view_definitions(
        sessions, (f"CREATE VIEW v (first) AS {query}; {changes}" for query in VIEWS))


@pytest.mark.parametrize("join", [
    "a JOIN b USING (id)", "a NATURAL LEFT JOIN b", "a x JOIN a y USING (id) JOIN b USING (id)",
    "a FULL JOIN b USING (id)", "a JOIN (TABLE b) s USING (id)"])
@pytest.mark.parametrize("change", [
    "ALTER TABLE a RENAME id TO code", "ALTER TABLE b RENAME id TO code",
    "ALTER TABLE b RENAME id TO code; ALTER TABLE b RENAME size TO id",
    "ALTER TABLE a DROP unused; ALTER TABLE a RENAME id TO code",
    "ALTER TABLE a RENAME id TO code; ALTER TABLE a ADD id int"])
def test_view_definition_survives_a_renamed_join_column(connection, join, change):
    with connection.transaction(force_rollback=True):
        connection.execute(f"""
            CREATE TABLE a (unused, id) AS VALUES (0, 1), (0, 2);
            CREATE TABLE b (id, size) AS VALUES (2, 1), (3, 2);
            CREATE VIEW v AS SELECT id, size FROM {join} ORDER BY id; {change}""")
        [(definition,)] = connection.execute("SELECT pg_get_viewdef('v')")
        assert connection.execute(definition).fetchall() == connection.execute("TABLE v").fetchall()


@pytest.mark.parametrize("change", [
    "DROP unused", "DROP unused, ADD extra int", "RENAME size TO code", "ADD code int"])
def test_view_definition_keeps_its_column_aliases_valid(connection, change):
    with connection.transaction(force_rollback=True):
        connection.execute(f"""
            CREATE TABLE a (unused, id, size) AS VALUES (0, 1, 2);
            CREATE VIEW v AS SELECT code FROM a x (other, code); ALTER TABLE a {change}""")
        [(definition,)] = connection.execute("SELECT pg_get_viewdef('v')")
        assert connection.execute(definition).fetchall() == [(1,)]


def test_view_definition_can_be_run(sessions):
    query = "SELECT pg_get_viewdef('v')"
    for view in [*VIEWS, "SELECT j.id FROM (items JOIN depot.lines USING (id)) j"]:
        text, = read_definitions(sessions[0], f"CREATE VIEW v AS {view}", query)
        assert read_definitions(sessions[0], f"CREATE VIEW v AS {text}", query) == [text]


def test_regproc(sessions):
    names = [name for (name,) in sessions[0].execute("SELECT typname FROM pg_type")]
    for query in [
            f"""SELECT typname, typinput::text, typinput::oid, typinput::text::regproc = typinput
                FROM pg_type WHERE typname = ANY ('{{{",".join(names)}}}') ORDER BY 1""",
            """SELECT DISTINCT oid::regproc::text FROM pg_proc
               WHERE proname IN ('now', 'abs', 'position') ORDER BY 1""",
            *(f"SELECT '{name}'::regproc"
              for name in ["now", "pg_catalog.array_in", "abs", "none", "public.now", "-", "1"])]:
        assert capture_outcome(sessions[0], query) == capture_outcome(sessions[1], query), query


@pytest.mark.parametrize("change, is_outdated", [
    ("ALTER TABLE pairs RENAME unused TO other; ALTER TABLE pairs ADD extra int", False),
    ("ALTER TABLE pairs RENAME TO couples", True),
    ("ALTER TABLE pairs RENAME TO couples; CREATE TABLE pairs (a int, b int)", True),
    ("ALTER TABLE pairs RENAME a TO c; ALTER TABLE pairs RENAME b TO a;"
     "ALTER TABLE pairs RENAME c TO b", True)])
def test_outdated_text_of_a_view_is_never_shown(connection, change, is_outdated):
    query = "SELECT a FROM pairs WHERE (a, b) < (1, 2)"
    connection.execute("BEGIN; CREATE TABLE pairs (a int, b int, unused int);"
                       f"CREATE VIEW small_pairs AS {query}; {change}")
    [(definition,)] = connection.execute(
        "SELECT definition FROM pg_views WHERE viewname = 'small_pairs'")
    assert definition == (None if is_outdated else query + ";")
    if is_outdated:
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute("SELECT pg_get_viewdef('small_pairs'::regclass)")
    connection.execute("ROLLBACK")
