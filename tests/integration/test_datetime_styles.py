"""DateStyle and IntervalStyle give PostgreSQL's input and output, and never change stored SQL."""

import itertools

import pytest

from harness.system import wait_until
from tests.integration.slot_support import capture_sql_state, create_slot, open_cursor
from tests.integration.sql_outcome import describe_difference, read_outcome

DATE_INPUTS = [
    "01/02/03", "13/02/03", "01/13/2003", "2003-01-02", "1.2.2003", "03-Feb-01", "Feb-01-03",
    "01-Feb-2003", "01 Feb 03", "01 Feb 2003", "Feb 01 03", "Feb 01 2003", "2003 Feb 01", "1 2 3",
    "99 Jan 08", "030201", "20030201", "2003.032", "32/01/02"]
TIMES = ["2024-03-05 01:02:03.25", "1999-12-31 23:59:59", "2024-07-01 00:00", "infinity"]
INTERVALS = [
    *(f"{months:+} months {days:+} days {seconds:+} seconds" for months, days, seconds
      in itertools.product([0, 1, -14], [0, 1, -3], [0, 1, -1, 0.5, -3723.25, 90000])),
    "-1 2:03:04", "-1-2", "-1-2 3 4:05:06", "-1 day 2 hours", "-1 day +2 hours", "P-1DT2H",
    "@ -1 day 2 hours ago"]


def compare_outcomes(connection, postgres, statements):
    with postgres.connect() as reference:
        for statement in map(str.encode, statements):
            expected = read_outcome(reference, statement)
            actual = read_outcome(connection, statement)
            assert actual == expected, describe_difference(statement, expected, actual)


@pytest.mark.parametrize("date_format", ["ISO", "SQL", "Postgres", "German"])
@pytest.mark.parametrize("order", ["MDY", "DMY", "YMD"])
def test_date_style_matches_postgresql(connection, postgres, date_format, order):
    """The cases share a node, so each finds the cached plans of the other styles."""
    compare_outcomes(connection, postgres, [
        f"SET DateStyle = {date_format}, {order}", "SET TimeZone = 'Europe/Berlin'",
        "SELECT date '0044-03-15 BC', timestamp '0044-03-15 12:00 BC'",
        *(query for text in DATE_INPUTS for query in [
            f"SELECT date '{text}'", f"SELECT '{text} 04:05'::timestamptz",
            f"SELECT '{text}'::text::date", f"VALUES ('{{{text}}}'::date[])"]),
        *(f"SELECT t, t::timestamp, t::date, '{text}'::date::text, ARRAY[t], to_json(t),"
          f" to_json(ARRAY[t::date]), t::text::timestamptz = t FROM CAST('{text}' AS timestamptz) t"
          for text in TIMES if order != "YMD"),
        *(f"SELECT timestamptz '{text}', date '{text}'" for text in TIMES)])


@pytest.mark.parametrize("style", ["postgres", "postgres_verbose", "sql_standard", "iso_8601"])
def test_interval_style_matches_postgresql(connection, postgres, style):
    compare_outcomes(connection, postgres, [
        f"SET IntervalStyle = {style}",
        *(f"SELECT i, interval '{text}'::text, to_json(i), i::text::interval"
          f" FROM CAST('{text}' AS interval) i" for text in INTERVALS)])


def test_partial_date_style_keeps_the_other_part(connection, postgres):
    values = ["DMY", "SQL", "US", "German", "ISO", "'german, ymd'", "'iso, sql'", "other"]
    compare_outcomes(connection, postgres,
                     [f"SET DateStyle = {value}; SHOW DateStyle" for value in values])


def test_stored_constants_do_not_follow_the_session(connection, postgres):
    compare_outcomes(connection, postgres, [
        """CREATE TABLE stored (id int, day date DEFAULT '01/02/2003' CHECK (day < '01/03/2003'),
                                span interval DEFAULT '-1 2:00');
           CREATE UNIQUE INDEX ON stored (id) WHERE day = '01/02/2003';
           CREATE VIEW stored_view AS SELECT date '01/02/2003' AS day""",
        "SET DateStyle = DMY; SET IntervalStyle = sql_standard",
        "INSERT INTO stored VALUES (1) RETURNING *", "INSERT INTO stored VALUES (1)",
        "INSERT INTO stored VALUES (2, '2003-02-01')", "TABLE stored_view",
        "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'stored'::regclass",
        "ALTER TABLE stored ADD due date DEFAULT '2003-01-02', ADD at timestamptz"
        " DEFAULT '01/02/2003 00:00Z'; SELECT due, extract(epoch FROM at) FROM stored"])
    for text in "01/02/2003", "13/02/2003":
        statement = f"ALTER TABLE stored ALTER day SET DEFAULT '{text}'"
        assert capture_sql_state(connection, statement) == "0A000"


def test_text_casts_of_constants_follow_the_session(connection, postgres):
    casts = "date '2003-01-02'::text AS label, '01/02/2003'::text::date, interval '1 day'::text"
    compare_outcomes(connection, postgres, [
        f"""CREATE TABLE labels (label text DEFAULT date '2003-01-02');
            CREATE VIEW casts AS SELECT {casts}; PREPARE read_casts AS SELECT {casts}""",
        "SET DateStyle = German; SET IntervalStyle = iso_8601",
        "INSERT INTO labels DEFAULT VALUES RETURNING *", "TABLE casts", "EXECUTE read_casts"])


def test_copy_reads_dates_in_the_session_order(connection):
    connection.execute("CREATE TABLE copied (day date); SET DateStyle = DMY")
    with connection.cursor().copy("COPY copied FROM STDIN") as copy:
        copy.write("01/02/2024\n")
    assert connection.execute("SELECT day::text FROM copied").fetchall() == [("2024-02-01",)]


def test_streams_with_different_styles_share_no_output(shared_node):
    shared_node.execute("CREATE TABLE streamed (day date, span interval)")
    with (open_cursor(shared_node) as plain,
          open_cursor(shared_node, options="-c DateStyle=German") as german,
          open_cursor(shared_node, options="-c IntervalStyle=iso_8601") as iso):
        streams = {"plain": (plain, "2024-03-05", "1 day"),
                   "german": (german, "05.03.2024", "1 day"), "iso": (iso, "2024-03-05", "P1D")}
        for name, (cursor, _, _) in streams.items():
            create_slot(shared_node, name)
            cursor.start_replication(name, decode=True)
        shared_node.execute("INSERT INTO streamed VALUES ('2024-03-05', '1 day')")
        for cursor, day, span in streams.values():
            _, change = (wait_until(cursor.read_message).payload for _ in range(2))
            assert change.endswith(f"day[date]:'{day}' span[interval]:'{span}'")
