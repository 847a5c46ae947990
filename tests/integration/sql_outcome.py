"""Reads and compares everything that a server reports about a statement."""

import psycopg
from psycopg.pq import DiagnosticField, ExecStatus, Format

FIRST_USER_OID = 16384


def capture_outcome(session, statement, describe_error=lambda error: error.sqlstate):
    """Returns the parsed rows, the command tag or the error's description."""
    try:
        cursor = session.execute(statement)
    except psycopg.Error as error:
        return describe_error(error)
    return cursor.fetchall() if cursor.description else cursor.statusmessage


def mask_type(oid):
    """The OIDs of user-defined types differ between servers."""
    return min(oid, FIRST_USER_OID)


def describe_statement(connection, statement):
    result = connection.pgconn.prepare(b"", statement)
    if result.status != ExecStatus.FATAL_ERROR:
        result = connection.pgconn.describe_prepared(b"")
    return make_outcome(result)


def read_outcome(connection, statement, is_ordered=False, is_binary=False):
    """Returns the SQLSTATE of `statement`, or its description and unparsed rows."""
    # In these statements, $1 is a parameter of what they define.
    if b"$1" in statement and not statement.startswith((b"CREATE FUNCTION", b"PREPARE")):
        return describe_statement(connection, statement)
    result = (connection.pgconn.exec_params(statement, [], result_format=Format.BINARY)
              if is_binary else connection.pgconn.exec_(statement))
    assert not connection.broken, statement
    return make_outcome(result, is_ordered)


def make_outcome(result, is_ordered=False):
    if result.status == ExecStatus.FATAL_ERROR:
        sql_state = result.error_field(DiagnosticField.SQLSTATE)
        # PostgreSQL 15 reports restrict_violation as foreign_key_violation.
        return {"sql_state": b"23503" if sql_state == b"23001" else sql_state}
    columns = range(result.nfields)
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    return {
        "command_tag": result.command_status,
        "parameter_types": [mask_type(result.param_type(index)) for index in range(result.nparams)],
        "column_names": [result.fname(column) for column in columns],
        "column_types": [(mask_type(result.ftype(column)), result.fmod(column))
                         for column in columns],
        "rows": rows if is_ordered else sorted(rows, key=repr),
    }


def describe_difference(statement, expected, actual):
    key = next(key for key in ["sql_state", *expected] if actual.get(key) != expected.get(key))
    values = expected.get(key), actual.get(key)
    if key == "rows":
        values = next((pair for pair in zip(*values) if pair[0] != pair[1]), values)
    return f"{statement.decode()}\n  expected {key}: {values[0]}\n  actual {key}:   {values[1]}"
