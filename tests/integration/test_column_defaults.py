"""Schema changes of null defaults and of sequences."""

import pytest


def test_drop_identity_keeps_other_sequences(connection):
    connection.execute("""
        CREATE TABLE items (id serial);
        ALTER TABLE items ALTER id DROP DEFAULT;
        ALTER TABLE items ALTER id ADD GENERATED ALWAYS AS IDENTITY;
        ALTER TABLE items ALTER id DROP IDENTITY""")
    assert connection.execute(
        "SELECT relname FROM pg_class WHERE relkind = 'S'").fetchall() == [("items_id_seq",)]


@pytest.mark.parametrize("default", ["NULL", "NULL::int"])
@pytest.mark.parametrize("action, expected_value", [
    ("TYPE date USING NULL, ALTER id DROP NOT NULL", None),
    ("ADD GENERATED ALWAYS AS IDENTITY", 1)])
def test_null_default_is_no_default(connection, default, action, expected_value):
    with connection.transaction(force_rollback=True):
        connection.execute(f"""CREATE TABLE notes (id int NOT NULL DEFAULT {default});
                               ALTER TABLE notes ALTER id {action}""")
        assert connection.execute(
            "INSERT INTO notes DEFAULT VALUES RETURNING id").fetchone() == (expected_value,)


@pytest.mark.parametrize("options, calls", [
    ("MINVALUE 0", "setval('numbers', 0)"),
    ("INCREMENT BY -1", "nextval('numbers'), nextval('numbers')")])
def test_rollback_of_alter_sequence_restores_the_position(connection, options, calls):
    with connection.transaction(force_rollback=True):
        connection.execute("CREATE SEQUENCE numbers; SELECT setval('numbers', 5)")
        with connection.transaction(force_rollback=True):
            connection.execute(f"ALTER SEQUENCE numbers {options}; SELECT {calls}")
        assert connection.execute("SELECT nextval('numbers')").fetchone() == (6,)
        connection.execute("ALTER SEQUENCE numbers INCREMENT BY 2")
        assert connection.execute(
            "SELECT currval('numbers'), nextval('numbers')").fetchone() == (6, 8)
