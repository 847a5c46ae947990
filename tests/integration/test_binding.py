"""Compares name resolution, type inference and semantic errors with PostgreSQL."""

from pathlib import Path

from psycopg.pq import DiagnosticField, ExecStatus


def read_outcome(connection, statement):
    """Returns the SQLSTATE of `statement`, or its description and sorted rows in text format."""
    if b"$1" in statement:
        result = connection.pgconn.prepare(b"", statement)
        if result.status != ExecStatus.FATAL_ERROR:
            result = connection.pgconn.describe_prepared(b"")
    else:
        result = connection.pgconn.exec_(statement)
    if result.status == ExecStatus.FATAL_ERROR:
        return {"sql_state": result.error_field(DiagnosticField.SQLSTATE)}
    columns = range(result.nfields)
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    return {
        "command_tag": result.command_status,
        "parameter_types": [result.param_type(index) for index in range(result.nparams)],
        "column_names": [result.fname(column) for column in columns],
        "column_types": [(result.ftype(column), result.fmod(column)) for column in columns],
        "rows": sorted(rows, key=repr),
    }


def test_statements_match_postgresql(connection, postgres):
    lines = Path(__file__).with_name("binding_cases.sql").read_bytes().splitlines()
    differences = []
    with postgres.connect() as reference:
        for statement in (line for line in lines if line and not line.startswith(b"--")):
            expected = read_outcome(reference, statement)
            actual = read_outcome(connection, statement)
            for key in ["sql_state", *expected]:
                if actual.get(key) != expected.get(key):
                    differences.append(
                        f"{statement.decode()}\n  expected {key}: {expected.get(key)}"
                        f"\n  actual {key}:   {actual.get(key)}"
                    )
                    break
    assert not differences, "\n".join(differences)
