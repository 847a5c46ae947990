"""COPY reads and writes Latin-1 and Windows-1252 as PostgreSQL does."""

import psycopg
import pytest

from tests.integration.sql_outcome import read_outcome


def copy_lines(session, options, data):
    """Returns the stored rows, or the SQLSTATE and the context of the error."""
    try:
        with session.transaction(force_rollback=True):
            session.execute('CREATE TABLE towns (id int, "größe" text)')
            with session.cursor().copy(f"COPY towns FROM STDIN ({options})") as copy:
                copy.write(data)
            return session.execute("TABLE towns ORDER BY id").fetchall()
    except psycopg.Error as error:
        return error.sqlstate, error.diag.context


@pytest.mark.parametrize("encoding", ["LATIN1", "iso-8859-1", "WIN1252", "Windows-1252"])
def test_input_is_converted_as_in_postgresql(connection, postgres, encoding):
    cases = [("FORMAT text", b"1\ta\n2\t%c\n" % byte) for byte in range(0x7F, 0xA1)]
    cases += [("FORMAT text", b"1\t%b\\xc3\\xa9\n" % (bytes(range(0xA0, 0x100)) * 3000)),
              ("FORMAT csv, HEADER match, DELIMITER ';', NULL 'ø'",
               'id;größe\r\n1;"Köln;\r\n5 €"\r\n2;ø\r\n'.encode("cp1252"))]
    with postgres.connect() as reference:
        for options, data in cases:
            options += f", ENCODING '{encoding}'"
            assert copy_lines(connection, options, data) == copy_lines(reference, options, data)


def export_value(session, options, value):
    """Returns the output, or the SQLSTATE."""
    try:
        with session.cursor().copy(f'COPY (SELECT %s::text AS "größe", NULL AS remark) TO STDOUT'
                                   f" ({options})", [value]) as copy:
            return b"".join(copy)
    except psycopg.Error as error:
        return error.sqlstate


@pytest.mark.parametrize("encoding", ["LATIN1", "WIN1252"])
def test_output_is_converted_as_in_postgresql(connection, postgres, encoding):
    characters = [*map(chr, range(0x7F, 0x101)), "日", "\U0001F600", "\U000E0041",
                  *bytes(range(0x80, 0xA0)).decode("cp1252", "ignore")]
    cases = [("FORMAT text", f"a{character}b") for character in characters]
    cases += [("FORMAT text", "é\t\\" * 100000), ("FORMAT csv, HEADER, NULL 'ø'", 'Köln,\n"ø"')]
    with postgres.connect() as reference:
        for options, value in cases:
            options += f", ENCODING '{encoding}'"
            expected = export_value(reference, options, value)
            assert export_value(connection, options, value) == expected


@pytest.mark.parametrize("clause", [
    "TO STDOUT (ENCODING 'LATIN1', FORMAT binary)", "FROM STDIN (ENCODING 'LATIN1', FORMAT binary)",
    "FROM STDIN (ENCODING 'SJIS')"])
def test_other_conversions_are_refused(connection, clause):
    statement = f"CREATE TABLE other (name text); COPY other {clause}"
    assert read_outcome(connection, statement.encode()) == {"sql_state": b"0A000"}
