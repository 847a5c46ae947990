"""Early lock release must tell no client about a commit that a failover can still discard."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from slot_support import hold_injection_point

SETUP = """
    DROP TABLE IF EXISTS items, notes;
    CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, amount int, label text,
                        parent_id int REFERENCES items, used int CHECK (used < amount));
    CREATE TABLE notes (id serial PRIMARY KEY, item_id int REFERENCES items);
    INSERT INTO items VALUES (1, 1, 10), (2, 2, 20), (4, 4, 40);
    CREATE OR REPLACE FUNCTION show(int) RETURNS int LANGUAGE plpgsql IMMUTABLE
        AS 'BEGIN RAISE NOTICE ''%'', $1; RETURN 0; END';
    SELECT nextval('notes_id_seq'), pg_current_xact_id()"""
UNCONFIRMED_WRITES = """
    UPDATE items SET amount = 11 WHERE id = 1;
    DELETE FROM items WHERE id = 2;
    INSERT INTO items VALUES (3, 3, 30)"""
INCREMENT = "UPDATE items SET amount = amount + 1 WHERE id = 1"


@contextlib.contextmanager
def hold_commit(node, executor):
    """Keeps UNCONFIRMED_WRITES in the WAL, with their locks released, but not synced."""
    with hold_injection_point(node, "wal_before_sync") as wait_for_hits:
        commit = executor.submit(node.execute, UNCONFIRMED_WRITES)
        wait_for_hits()
        yield
    commit.result()


@pytest.fixture
def executor():
    with ThreadPoolExecutor() as pool:
        yield pool


@pytest.fixture
def session(connection):
    connection.execute(SETUP)
    connection.execute("SET statement_timeout = '30s'")
    connection.execute("BEGIN")
    return connection


@pytest.mark.parametrize("statements, expected_tag", [
    (["UPDATE items SET label = set_config('a.b', amount::text, false) WHERE id = 1"], "UPDATE 1"),
    (["UPDATE items SET label = pg_try_advisory_lock(amount) WHERE id = 1"], "UPDATE 1"),
    (["INSERT INTO items VALUES (2, 5) RETURNING id"], "INSERT 0 1"),
    (["INSERT INTO items VALUES (5, 2)"], "INSERT 0 1"),
    (["INSERT INTO items VALUES (3, 5) ON CONFLICT DO NOTHING"], "INSERT 0 0"),
    (["INSERT INTO items VALUES (5, 3) ON CONFLICT (code) DO NOTHING"], "INSERT 0 0"),
    (["INSERT INTO items VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = 0 "
      "WHERE items.amount = 10"], "INSERT 0 0"),
    (["INSERT INTO notes VALUES (1, 3)"], "INSERT 0 1"),
    (["UPDATE items SET amount = 0 WHERE id = 1 AND amount = 10"], "UPDATE 0"),
    (["UPDATE items SET amount = 0 WHERE amount IN (10, 40)"], "UPDATE 1"),
    (["UPDATE items SET amount = 0 WHERE id = 3"], "UPDATE 1"),
    (["UPDATE items SET code = amount WHERE id = 1"], "UPDATE 1"),
    (["UPDATE items SET code = (SELECT amount FROM items WHERE id = 1 FOR SHARE) WHERE id = 4"],
     "UPDATE 1"),
    (["INSERT INTO notes SELECT amount FROM items WHERE id = 1 FOR UPDATE"], "INSERT 0 1"),
    (["DELETE FROM items WHERE id = 2"], "DELETE 0"),
    ([INCREMENT, "DELETE FROM items WHERE id = 1 AND amount = 11"], "DELETE 0"),
    ([INCREMENT, "UPDATE items SET label = '' WHERE id = 1 AND amount = 12"], "UPDATE 1"),
    (["INSERT INTO items VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = 0 "
      "WHERE items.amount = 11"], "INSERT 0 1"),
    (["UPDATE items SET label = CASE amount WHEN 11 THEN nextval('notes_id_seq') END WHERE id = 1"],
     "UPDATE 1"),
    (["INSERT INTO items VALUES (1) ON CONFLICT (id) DO UPDATE SET label = "
      "CASE items.amount WHEN 11 THEN nextval('notes_id_seq') END"], "INSERT 0 1"),
    (["UPDATE items SET label = show(amount) WHERE id = 1"], "UPDATE 1"),
    (["DO 'BEGIN INSERT INTO items VALUES (3); EXCEPTION WHEN OTHERS THEN NULL; END'"], "DO"),
    # These fail on the confirmed version.
    (["UPDATE items SET amount = 1 / (amount - 10) WHERE id = 1"], "UPDATE 1"),
    (["UPDATE items SET label = random() / (amount - 10) WHERE id = 1"], "UPDATE 1"),
    ([INCREMENT, "UPDATE items SET amount = 1 / (amount - 11) WHERE id = 1"], "UPDATE 1"),
    (["UPDATE items SET used = 10 WHERE id = 1"], "UPDATE 1"),
    (["UPDATE items SET parent_id = amount * 4 - 40 WHERE id = 1"], "UPDATE 1"),
    (["UPDATE items SET code = 34 - 3 * amount WHERE id = 1"], "UPDATE 1"),
    (["INSERT INTO items VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = "
      "1 / (items.amount - 10)"], "INSERT 0 1"),
])
def test_result_that_reveals_a_commit_waits_for_it(shared_node, session, executor, statements,
                                                   expected_tag):
    with hold_commit(shared_node, executor):
        for statement in statements[:-1]:
            session.execute(statement)
        result = executor.submit(session.execute, statements[-1])
        with pytest.raises(TimeoutError):
            result.result(timeout=0.2)
    assert result.result().statusmessage == expected_tag


def test_side_effect_waits_for_the_commit(shared_node, session, executor):
    with hold_commit(shared_node, executor):
        result = executor.submit(
            session.execute, "SELECT pg_advisory_lock(amount) FROM items WHERE id = 1 FOR UPDATE")
        with pytest.raises(TimeoutError):
            result.result(timeout=0.2)
        assert shared_node.fetch_value("SELECT pg_try_advisory_xact_lock(11)")
    result.result()
    assert not shared_node.fetch_value("SELECT pg_try_advisory_xact_lock(11)")


def test_writes_of_a_contended_row_do_not_wait(shared_node, session, executor):
    with hold_commit(shared_node, executor):
        for statement, expected_tag in [
            ("INSERT INTO items VALUES (1) ON CONFLICT (id) DO NOTHING", "INSERT 0 0"),
            (INCREMENT, "UPDATE 1"),
            ("UPDATE items SET label = clock_timestamp() WHERE id = 1", "UPDATE 1"),
            ("INSERT INTO notes (item_id) VALUES (1) RETURNING id", "INSERT 0 1"),
            ("UPDATE items SET amount = 0 WHERE id = 4 AND amount < 0", "UPDATE 0"),
            ("DELETE FROM items WHERE id = 9", "DELETE 0"),
        ]:
            assert session.execute(statement).statusmessage == expected_tag


def test_update_does_not_combine_a_new_row_with_an_older_subquery(shared_node, session, executor):
    with hold_commit(shared_node, executor):
        assert session.execute("UPDATE items SET amount = (SELECT sum(amount) FROM items) "
                               "WHERE id = 3").statusmessage == "UPDATE 0"


def test_generated_column_that_fails_on_the_confirmed_row_waits(shared_node, session, executor):
    shared_node.execute("ALTER TABLE items ADD ratio int "
                        "GENERATED ALWAYS AS (length(label) / (amount - 10)) STORED")
    with hold_commit(shared_node, executor):
        result = executor.submit(session.execute, "UPDATE items SET label = 'a' WHERE id = 1")
        with pytest.raises(TimeoutError):
            result.result(timeout=0.2)
    assert result.result().statusmessage == "UPDATE 1"
