"""Text is valid UTF-8 wherever it comes from, and input has the value that PostgreSQL 18 gives."""

import json

import pytest

from tests.integration.sql_outcome import capture_outcome, read_outcome

PAYLOADS = {"08ff01": "\\xff\x01", "41e282": "A\\xe2\\x82", "eda080c3a9": "\\xed\\xa0\\x80é",
            "c0af": "\\xc0\\xaf", "f4908080": "\\xf4\\x90\\x80\\x80",
            "61" * 200_000 + "f0": "a\\xf0"}


@pytest.mark.parametrize("plugin", ["test_decoding", "wal2json"])
def test_binary_message_becomes_valid_text(node, plugin):
    node.execute(f"SELECT pg_create_logical_replication_slot('feed', '{plugin}')")
    for payload in [*PAYLOADS, "410042"]:
        node.execute(f"SELECT pg_logical_emit_message(false, 'outbox', '\\x{payload}'::bytea)")
    node.execute("CREATE TABLE flushed ()")
    with node.connect() as session:
        rows = read_outcome(session, b"SELECT data, lower(data), initcap(data), data ~ '\\yx'"
                            b" FROM pg_logical_slot_peek_changes('feed', NULL, NULL)"
                            b" WHERE data ILIKE '%outbox%'", is_ordered=True)["rows"]
        exact_data, = session.execute("SELECT data FROM pg_logical_slot_get_binary_changes("
                                      "'feed', NULL, NULL)").fetchone()
    texts = [row[0].decode() for row in rows]
    if plugin == "wal2json":
        texts = [json.loads(text)["change"][0]["content"] for text in texts]
    assert [text.endswith(end) for text, end in zip(texts, PAYLOADS.values())] == [True] * 6
    assert b"\0" not in rows[6][0] and b"\xff" in exact_data


@pytest.mark.parametrize("expression", [
    r"E'\xff'", r"E'\303'", r"U&'\D800'", r"convert_from('\xff', 'UTF8')", "chr(55296)",
    "chr(1114112)", r"encode('\xff00', 'escape')", r"""'"\ud800"'::jsonb""",
    r"""'"\ud800"'::json #>> '{}'""", r"""'"\u0000"'::json #>> '{}'""", """'é'::"char"::text""",
    """'é'::"char"::char(2)""", """(-1)::"char"::varchar""", "repeat('é', 40)::name", "'éé'::char",
    "left('éé', -1)", "lpad('a', 2, 'éé')", "reverse('aé')", "translate('é', 'é', 'üö')",
    "btrim('éa', 'ü')", "to_char(now(), 'é\\é')", "to_char(1, 'é9\\é')", "format('%1s', 'é')",
    "format('%é')", "'é' LIKE 'é' ESCAPE 'ü'", "regexp_replace('é', '', 'x', 'g')",
    "regexp_replace('é', 'é', '\\é')", "regexp_like('a', 'a', 'é')",
    "regexp_split_to_array('éé', '')",
    "decode('é', 'hex')", "decode('é', 'base64')", "'\\xé'::bytea", "to_date('é', 'YYYY')",
    "'a' ~ '\\é'", "'a' ~ '[é-a]'", "set_config('application_name', repeat('é', 40), true)",
])
def test_result_or_error_is_valid_text(connection, expression):
    result = connection.pgconn.exec_(f"SELECT {expression}".encode())
    output = result.get_value(0, 0) if result.ntuples else result.error_message
    assert output.decode(errors="replace").encode() == output and b"\0" not in output


@pytest.mark.parametrize("value", [
    "''::int2vector", "''::oidvector", "'1 2'::int2vector", "'{}'::int2[]", "'Infinity'::numeric",
    "'-Infinity'::numeric"])
def test_binary_form_matches_postgresql(connection, postgres, value):
    with postgres.connect() as reference:
        actual, expected = (read_outcome(session, f"SELECT {value}".encode(), is_binary=True)
                            for session in (connection, reference))
    assert actual == expected


def copy_in(session, options, columns, data):
    with session.transaction(force_rollback=True):
        session.execute(f"CREATE TABLE copied ({columns})")
        with session.cursor().copy(f"COPY copied FROM STDIN ({options})") as copy:
            copy.write(data)
        return session.execute("TABLE copied").fetchall()


@pytest.mark.parametrize("copy_format", ["text", "csv"])
def test_copy_keeps_a_byte_order_mark(connection, postgres, copy_format):
    query = f"COPY (SELECT chr(65279) || 'a', chr(65279)) TO STDOUT (FORMAT {copy_format})"
    with connection.cursor().copy(query) as copy:
        data = b"".join(copy)
    with postgres.connect() as reference:
        for session in connection, reference:
            rows = copy_in(session, f"FORMAT {copy_format}", "a text, b text", data)
            assert rows == [("\ufeffa", "\ufeff")]


@pytest.mark.parametrize("options, columns, data, expected", [
    ("FORMAT csv", "a text", "x\n\\.\n", [("x",), ("\\.",)]),
    ("FORMAT csv", "a text", "\\.\nx\n\\.", [("\\.",), ("x",), ("\\.",)]),
    ("FORMAT csv", "a text, b text", "x,y\n\\.\n", [("x", "y")]),
    ("FORMAT text", "a text", "x\n\\.\n", [("x",)]),
    ("FORMAT csv, HEADER", "a text, b text", "\nx,y\n", [("x", "y")]),
    ("FORMAT text, HEADER", "a text, b text", "\r\nx\ty\r\n", [("x", "y")]),
])
def test_copy_drops_no_row(connection, options, columns, data, expected):
    assert copy_in(connection, options, columns, data) == expected


@pytest.mark.parametrize("literal, offsets", [
    ("2024-01-01 10:00 CST", {"UTC": -6, "Asia/Shanghai": 8, "America/Havana": -5}),
    ("2024-01-01 10:00 PST", {"UTC": -8, "Asia/Manila": 8, "America/Los_Angeles": -8}),
    ("2024-07-01 10:00 EST", {"America/New_York": -5, "UTC": -5}),
    ("2024-07-01 10:00 IST", {"Asia/Kolkata": 5.5, "Europe/Dublin": 1, "UTC": 2}),
    ("2020-07-01 12:00 CST", {"CST-8": 8, "HKT-8": -6, "<CST>+3:30": -3.5}),
    ("2020-07-01 12:00 UTC", {"UTC": 0, "UTC+3": -3}),
    ("2012-07-01 10:00 MSK", {"UTC": 4, "Europe/Moscow": 4}),
    ("2005-07-01 10:00 MSK", {"UTC": 3, "Europe/Moscow": 3}),
    ("2024-07-01 10:00 SGT", {"UTC": 8}), ("2024-07-01 10:00 NPT", {"UTC": 5.75}),
])
def test_abbreviation_has_the_offset_of_the_session_zone(connection, literal, offsets):
    query = f"SELECT extract(epoch FROM '{literal[:-4]}Z'::timestamptz - '{literal}')".encode()
    for zone, offset in offsets.items():
        connection.execute(f"SET TimeZone = '{zone}'")
        for result in connection.pgconn.exec_(query), connection.pgconn.exec_params(query, []):
            assert float(result.get_value(0, 0)) == offset * 3600, zone


NOON = "timestamp '2020-07-01 12:00'"


@pytest.mark.parametrize("abbreviation, offsets", [
    ("CST", {"UTC": -6, "Asia/Shanghai": 8, "America/Havana": -5, "CST-3": 3}),
    ("wib", {"Asia/Jakarta": 7}), ("MSK", {"UTC": 3}), ("+08", {"Asia/Singapore": -8})])
def test_zone_argument_has_the_offset_of_the_session_zone(connection, abbreviation, offsets):
    utc = "timestamptz '2020-07-01 12:00Z'"
    differences = [f"{utc} AT TIME ZONE '{abbreviation}' - {NOON}",
                   f"{utc} - {NOON} AT TIME ZONE '{abbreviation}'",
                   f"{utc} - date_trunc('day', {utc}, '{abbreviation}') - interval '12 h'"]
    for zone, offset in offsets.items():
        connection.execute(f"SET TimeZone = '{zone}'")
        for difference in differences:
            rows = connection.execute(f"SELECT extract(epoch FROM {difference})").fetchall()
            assert rows == [(offset * 3600,)], (zone, difference)


@pytest.mark.parametrize("type_name", ["timestamp", "date", "time"])
@pytest.mark.parametrize("text", ["'2020-07-01 12:00 WIB'", "('2020-07-01 12:00 ' || 'WIB')"])
def test_only_its_own_zone_knows_a_rare_abbreviation(connection, type_name, text):
    query = f"SELECT {text}::{type_name} = {NOON}::{type_name}".encode()
    for zone, is_valid in ("Asia/Jakarta", True), ("UTC", False):
        connection.execute(f"SET TimeZone = '{zone}'")
        for result in connection.pgconn.exec_(query), connection.pgconn.exec_params(query, []):
            assert (result.ntuples == 1 and result.get_value(0, 0) == b"t") == is_valid, zone


@pytest.mark.parametrize("argument", ["'CST'", "zone_name"])
def test_indexes_and_checks_keep_the_usual_meaning_of_an_abbreviation(connection, argument):
    hour = f"extract(hour FROM start AT TIME ZONE {argument})"
    insert = f"INSERT INTO shifts VALUES ('2020-07-01 12:00Z') ON CONFLICT (({hour})) DO NOTHING"
    with connection.transaction(force_rollback=True):
        connection.execute(f"""
            SET TimeZone = 'Asia/Shanghai';
            CREATE TABLE shifts (start timestamptz CONSTRAINT is_early CHECK ({hour} = 6),
                                 zone_name text DEFAULT 'CST');
            CREATE UNIQUE INDEX hours ON shifts (({hour})); {insert}""")
        for zone, expected in ("UTC", 6), ("Asia/Shanghai", 20):
            connection.execute(f"SET TimeZone = '{zone}'; {insert}")
            for value in 6, 20:
                query = f"SELECT FROM shifts WHERE {hour} = {value}"
                assert connection.execute(query).rowcount == (value == expected), (zone, value)
            plan = str(connection.execute("EXPLAIN " + query).fetchall())
            assert ("hours" in plan) == (zone == "UTC")
        connection.execute("DROP INDEX hours; ALTER TABLE shifts DROP CONSTRAINT is_early;"
                           f"ALTER TABLE shifts ALTER start TYPE int USING {hour}")
        assert connection.execute("SELECT start FROM shifts").fetchall() == [(20,)]


@pytest.mark.parametrize("argument", ["'CST'", "zone_name"])
@pytest.mark.parametrize("statement", [
    "SELECT {0} FROM shifts WHERE {0}", "DELETE FROM shifts WHERE {0} RETURNING {0}"])
def test_prepared_statement_agrees_with_its_index_in_another_zone(connection, argument, statement):
    hour = f"extract(hour FROM start AT TIME ZONE {argument})"
    with connection.transaction(force_rollback=True):
        connection.execute(f"""
            SET TimeZone = 'UTC';
            CREATE TABLE shifts AS SELECT timestamptz '2020-07-01 12:00Z' start, 'CST' zone_name;
            CREATE INDEX ON shifts (({hour})); PREPARE early AS {statement.format(f"{hour} = 6")};
            SET TimeZone = 'Asia/Shanghai'""")
        assert connection.execute("EXECUTE early").fetchall() == [(True,)]


@pytest.mark.parametrize("definition", [
    "(({})) WHERE is_active", "((CASE WHEN is_active THEN {} END))"])
def test_index_does_not_limit_the_zones_of_rows_that_it_skips(connection, definition):
    hour = "extract(hour FROM start AT TIME ZONE zone_name)"
    with connection.transaction(force_rollback=True):
        connection.execute(f"""
            SET TimeZone = 'Asia/Jakarta';
            CREATE TABLE shifts AS SELECT timestamptz '2020-07-01 12:00Z' start, zone_name,
                zone_name = 'CST' AS is_active FROM unnest(ARRAY['CST', 'MSK', 'WIB']) zone_name;
            CREATE INDEX ON shifts {definition.format(hour)}""")
        rows = connection.execute(f"SELECT {hour} FROM shifts ORDER BY 1").fetchall()
        assert rows == [(6,), (15,), (19,)]


@pytest.mark.parametrize("zone, abbreviation, unit, year, expected", [
    ("Europe/London", "BST", "year", 2020, "2020-01-01 00:00Z"),
    ("Europe/London", "GMT", "day", 2020, "2020-07-01 00:00Z"),
    ("Europe/Dublin", "IST", "year", 2020, "2020-01-01 00:00Z"),
    ("America/New_York", "EDT", "year", 2020, "2020-01-01 04:00Z"),
    ("Asia/Shanghai", "CST", "day", 1988, "1988-06-30 16:00Z"),
    ("UTC", "BST", "year", 2020, "2019-12-31 23:00Z"),
    ("UTC", "MSK", "day", 2005, "2005-06-30 20:00Z")])
def test_truncation_follows_the_zone_of_a_dynamic_abbreviation(connection, zone, abbreviation, unit,
                                                               year, expected):
    connection.execute(f"SET TimeZone = '{zone}'")
    call = f"date_trunc('{unit}', timestamptz '{year}-07-01 12:00Z', '{abbreviation}')"
    assert connection.execute(f"SELECT ({call} - '{expected}')::text").fetchall() == [("00:00:00",)]


def test_truncation_with_a_dynamic_abbreviation_uses_no_index(connection):
    year = "date_trunc('year', start, 'BST')"
    with connection.transaction(force_rollback=True):
        connection.execute(f"""
            SET TimeZone = 'Europe/London';
            CREATE TABLE shifts AS SELECT timestamptz '2020-07-01 12:00Z' start;
            CREATE INDEX ON shifts ({year})""")
        assert connection.execute(f"SELECT FROM shifts WHERE {year} = '2020-01-01'").rowcount == 1


def test_time_accepts_an_abbreviation_without_a_fixed_offset(connection):
    rows = connection.execute("SELECT time '10:00 MSK'::text, time '10:00 SGT'::text").fetchall()
    assert rows == [("10:00:00", "10:00:00")]


@pytest.mark.parametrize("old_type, literal", [
    ("interval day", "3"), ("interval minute", "90"), ("interval(1)", "0.26 s"),
    ("interval year", "2"), ("interval", "3")])
def test_interval_default_keeps_its_value_in_a_type_change(connection, postgres, old_type, literal):
    with postgres.connect() as reference:
        outcomes = []
        for session in connection, reference:
            with session.transaction(force_rollback=True):
                session.execute(f"CREATE TABLE terms (due {old_type} DEFAULT '{literal}');"
                                "ALTER TABLE terms ALTER due TYPE interval")
                outcomes.append(capture_outcome(
                    session, "INSERT INTO terms DEFAULT VALUES RETURNING due::text"))
    assert outcomes[0] == outcomes[1]
