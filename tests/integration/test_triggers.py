"""Triggers beside the rest of the server. sql_cases/triggers.sql compares their results."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from slot_support import capture_sql_state, create_slot, peek_item_ids

from harness.gateway import start_gateway

SETUP = """
    CREATE TABLE items (id int PRIMARY KEY, amount int DEFAULT 0);
    CREATE TABLE history (operation text, amount int);
    CREATE FUNCTION record_item() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO history VALUES (tg_op, NEW.amount); RETURN NEW; END';
    CREATE FUNCTION shift_id() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN NEW.id := NEW.id + 10; RETURN NEW; END';
    CREATE TRIGGER shift BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION shift_id();
    CREATE CONSTRAINT TRIGGER record AFTER INSERT OR UPDATE ON items INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION record_item()"""
INSERT_AS_GUEST = "BEGIN; SET ROLE guest; INSERT INTO items VALUES (1); RESET ROLE; COMMIT"


@pytest.fixture
def session(connection):
    with connection.transaction(force_rollback=True):
        connection.execute(SETUP)
        yield connection


@pytest.mark.parametrize("statement", [
    "CREATE TRIGGER t AFTER INSERT ON items REFERENCING NEW TABLE AS n EXECUTE FUNCTION shift_id()",
    "CREATE VIEW v AS TABLE items; "
    "CREATE TRIGGER t INSTEAD OF INSERT ON v FOR EACH ROW EXECUTE FUNCTION shift_id()",
    "CREATE CONSTRAINT TRIGGER t AFTER INSERT ON items FROM history "
    "FOR EACH ROW EXECUTE FUNCTION shift_id()",
    "CREATE TABLE child (id int REFERENCES items); ALTER TABLE items DISABLE TRIGGER ALL",
    "ALTER TABLE items RENAME CONSTRAINT record TO other"])
def test_unsupported_clause_is_refused(session, statement):
    assert capture_sql_state(session, statement) == "0A000"


def test_copy_is_one_statement_whose_events_can_spill(session):
    session.execute("CREATE TRIGGER once AFTER INSERT ON items EXECUTE FUNCTION record_item();"
                    "SET CONSTRAINTS record IMMEDIATE")
    with session.cursor().copy("COPY items FROM STDIN") as copy:
        copy.write("".join(f"{number}\t1\n" for number in range(20000)))
    assert session.execute("SELECT min(id) FROM items").fetchone() == (10,)
    assert session.execute("SELECT count(*), sum(amount) FROM history").fetchone() == (20001, 20000)


@pytest.mark.parametrize("statement, expected_state", [
    ("", "42501"), ("REVOKE ALL ON items FROM guest; DROP ROLE guest", "42704")])
def test_deferred_trigger_runs_as_the_role_that_made_the_change(session, statement, expected_state):
    session.execute("CREATE ROLE guest; GRANT INSERT ON items TO guest; SET ROLE guest;"
                    f"INSERT INTO items VALUES (1); RESET ROLE; {statement}")
    assert capture_sql_state(session, "SET CONSTRAINTS ALL IMMEDIATE") == expected_state


def test_concurrent_increments_each_see_their_own_value(node):
    node.execute(f"{SETUP}; INSERT INTO items VALUES (1)")

    def increment_amount(_):
        with node.connect() as client:
            for _ in range(100):
                client.execute("UPDATE items SET amount = amount + 1 WHERE id = 11")

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(increment_amount, range(8)))
    assert node.execute("SELECT amount FROM history ORDER BY 1") == [(n,) for n in range(801)]


def test_consumer_receives_the_row_that_a_trigger_returns(node):
    node.execute(f"{SETUP}; DROP TRIGGER record ON items; ALTER TABLE items DROP amount")
    create_slot(node, "feed")
    node.execute("INSERT INTO items VALUES (1), (2)")
    assert peek_item_ids(node, "feed") == [11, 12]


def test_only_a_superuser_connects_as_a_replica(node):
    node.execute("CREATE ROLE guest LOGIN PASSWORD 'secret'")
    options = "-c session_replication_role=replica"
    with psycopg.connect(node.dsn, options=options) as client:
        assert client.execute("SHOW session_replication_role").fetchone() == ("replica",)
    with pytest.raises(psycopg.OperationalError, match="permission denied to set parameter"):
        psycopg.connect(node.dsn, options=options, user="guest", password="secret")


def test_triggers_fire_once_through_a_switchover_and_a_restart(start_cluster):
    cluster = start_cluster(3)
    standby = cluster.get_standbys()[0]
    with (start_gateway(cluster) as gateway, gateway.connect() as client,
          gateway.connect() as loader):
        client.execute(f"{SETUP}; CREATE ROLE guest; GRANT INSERT ON items TO guest")
        client.execute("INSERT INTO items VALUES (1)")
        loader.execute("SET session_replication_role = replica; SET ROLE guest")
        cluster.switch_primary(standby)
        client.execute("INSERT INTO items VALUES (2)")
        loader.execute("INSERT INTO items VALUES (3)")
    standby.execute("CHECKPOINT")
    cluster.restart_nodes()
    cluster.get_primary().execute("INSERT INTO items VALUES (4)")
    cluster.wait_for_replay()
    for member in cluster.nodes:
        assert member.execute("SELECT id FROM items ORDER BY 1") == [(3,), (11,), (12,), (14,)]
        assert member.fetch_value("SELECT count(*) FROM history") == 3


def test_overload_in_the_search_path_does_not_change_a_condition(session):
    session.execute("""
        CREATE TRIGGER audit BEFORE INSERT ON items FOR EACH ROW
            WHEN (sqrt(NEW.amount) > 0) EXECUTE FUNCTION record_item();
        CREATE SCHEMA app;
        CREATE FUNCTION app.sqrt(int) RETURNS int LANGUAGE sql AS 'SELECT 0';
        SET search_path = app, public;
        INSERT INTO items VALUES (1, 4)""")
    assert session.execute("TABLE history").fetchall() == [("INSERT", 4)]


def test_current_user_in_a_deferred_trigger_is_the_role_that_made_the_change(node):
    node.execute(f"""{SETUP};
        CREATE OR REPLACE FUNCTION record_item() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN ALTER ROLE CURRENT_USER SET statement_timeout = 1000; RETURN NEW; END';
        CREATE ROLE guest; GRANT INSERT ON items TO guest""")
    node.execute(INSERT_AS_GUEST)
    assert node.execute("SELECT rolname FROM pg_roles WHERE rolconfig IS NOT NULL") == [("guest",)]


def test_deferred_trigger_cannot_read_a_slot_of_the_committing_role(node):
    node.execute(f"""{SETUP};
        CREATE OR REPLACE FUNCTION record_item() RETURNS trigger LANGUAGE plpgsql AS
            $$BEGIN PERFORM pg_logical_slot_peek_changes('feed', NULL, NULL); RETURN NEW; END$$;
        CREATE ROLE guest REPLICATION; GRANT INSERT ON items TO guest""")
    create_slot(node, "feed")
    with node.connect() as session:
        assert capture_sql_state(session, INSERT_AS_GUEST) == "42501"
