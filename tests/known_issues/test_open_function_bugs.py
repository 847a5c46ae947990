"""Open differences from PostgreSQL in user-defined functions."""

import pytest

from tests.integration.slot_support import SUCCESS, capture_sql_state
from tests.known_issues.support import check_result, mark_open_bug


@mark_open_bug("built-in-hides-function")
def test_search_path_can_put_a_function_before_the_built_in_one(connection):
    connection.execute("""
        CREATE FUNCTION upper(text) RETURNS text LANGUAGE sql AS $$SELECT 'user'$$;
        SET search_path = public, pg_catalog""")
    check_result(connection.execute("SELECT upper('a')").fetchone(), ("user",),
                 known_failure=("A",))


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
