"""Open differences from PostgreSQL in user-defined functions."""

import pytest

from tests.integration.slot_support import SUCCESS, capture_sql_state
from tests.known_issues.support import check_result, mark_open_bug


@mark_open_bug("parameter-default-has-no-dependency")
@pytest.mark.parametrize("definition, default, drop", [
    ("FUNCTION get_label() RETURNS text LANGUAGE sql AS $$SELECT 'open'$$", "get_label()",
     "FUNCTION get_label"),
    ("TYPE stage AS ENUM ('open')", "'open'::stage::text", "TYPE stage")], ids=["function", "enum"])
def test_parameter_default_prevents_a_drop(connection, definition, default, drop):
    with connection.transaction(force_rollback=True):
        connection.execute(f"""
            CREATE {definition};
            CREATE FUNCTION echo(label text = {default}) RETURNS text LANGUAGE sql
                AS 'SELECT label'""")
        sql_state = capture_sql_state(connection, f"DROP {drop}")
    check_result(sql_state, "2BP01", known_failure=SUCCESS)


@mark_open_bug("parameter-default-has-no-dependency")
@pytest.mark.parametrize("rename, sql_state", [
    ("FUNCTION get_label RENAME TO get_name", "42883"), ("TYPE stage RENAME TO phase", "42704")],
    ids=["function", "enum"])
def test_parameter_default_follows_a_rename(connection, rename, sql_state):
    with connection.transaction(force_rollback=True):
        connection.execute(f"""
            CREATE FUNCTION get_label() RETURNS text LANGUAGE sql AS $$SELECT 'open'$$;
            CREATE TYPE stage AS ENUM ('open');
            CREATE FUNCTION echo(label text = get_label() || 'open'::stage::text) RETURNS text
                LANGUAGE sql AS 'SELECT label';
            ALTER {rename}""")
        actual_state = capture_sql_state(connection, "SELECT echo()")
    check_result(actual_state, SUCCESS, known_failure=sql_state)


@mark_open_bug("array-of-records-keeps-a-renamed-label")
def test_array_of_records_follows_a_renamed_label(connection):
    with connection.transaction(force_rollback=True):
        connection.execute("""
            CREATE TYPE stage AS ENUM ('new');
            CREATE TABLE parcels (stage stage);
            DO $$DECLARE items parcels[] = ARRAY[ROW('new')::parcels]; BEGIN
                ALTER TYPE stage RENAME VALUE 'new' TO 'open';
                INSERT INTO parcels VALUES ((items[1]).stage);
            END$$""")
        rows = connection.execute("SELECT stage::text FROM parcels").fetchall()
    check_result(rows, [("open",)], known_failure=[("new",)])
