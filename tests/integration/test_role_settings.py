"""ALTER ROLE ... SET gives later sessions the same defaults as in PostgreSQL."""

import pytest

from tests.integration.sql_outcome import capture_outcome

SETUP = """
    CREATE ROLE team; CREATE USER member PASSWORD 'secret' IN ROLE team;
    ALTER ROLE member IN DATABASE postgres SET lock_timeout = '7s';
    ALTER ROLE member SET lock_timeout = 1000;
    ALTER ROLE member SET search_path = "Shop", public;
    ALTER ROLE member SET timezone = 'UTC';
    ALTER ROLE member SET app.tenant = 'first';
    ALTER ROLE member SET timezone = 'Asia/Tokyo';
    ALTER ROLE member SET application_name = 'from role';
    ALTER ROLE team SET statement_timeout = 1"""
READ_SETTINGS = """
    SELECT current_user, current_setting('app.tenant', true), name, setting, source FROM pg_settings
    WHERE name IN ('lock_timeout', 'search_path', 'application_name', 'statement_timeout')
    ORDER BY name"""


def connect_member(server):
    return server.connect(user="member", password="secret", application_name="from client")


@pytest.fixture(scope="module", autouse=True)
def create_roles(shared_node, postgres):
    for server in shared_node, postgres:
        server.execute(SETUP)


def test_each_change_reaches_the_next_session(shared_node, postgres):
    def run_session(server, statement):
        with connect_member(server) as session:
            return [capture_outcome(session, statement) for statement in (
                READ_SETTINGS, "SET app.tenant = 'other'; SET lock_timeout = 5", "RESET app.tenant",
                "SHOW app.tenant", "RESET ALL", "SET ROLE NONE", statement, READ_SETTINGS,
                "SELECT rolconfig FROM pg_roles WHERE rolname = 'member'",
                "SELECT setdatabase, setconfig FROM pg_db_role_setting ORDER BY 1, setrole")]

    for statement in [
            "SHOW TimeZone", "ALTER ROLE team RESET ALL", "ALTER ROLE missing RESET ALL",
            "ALTER ROLE member SET lock_timeout = 'soon'", "ALTER ROLE member SET missing = 1",
            "ALTER ROLE member SET max_connections = 5",
            "ALTER ROLE member IN DATABASE missing SET lock_timeout = 1",
            "ALTER ROLE member IN DATABASE postgres RESET ALL",
            "ALTER ROLE CURRENT_USER SET search_path TO DEFAULT",
            "ALTER ROLE member SET statement_timeout FROM CURRENT",
            "BEGIN; ALTER ROLE member RESET ALL; ROLLBACK", "ALTER USER member SET role = team",
            "ALTER ROLE member RESET role", "SELECT 1"]:
        assert run_session(shared_node, statement) == run_session(postgres, statement), statement


def test_role_that_became_unavailable_does_not_prevent_the_login(shared_node):
    shared_node.execute("CREATE USER outsider PASSWORD 'secret';"
                        "ALTER ROLE outsider SET role = team")
    with shared_node.connect(user="outsider", password="secret") as session:
        assert capture_outcome(session, "SELECT current_user") == [("outsider",)]
        assert capture_outcome(session, f"ALTER ROLE outsider SET a.b = '{'x' * 70000}'") == "54000"


def test_session_keeps_its_defaults_on_the_next_primary(start_cluster):
    cluster = start_cluster(2)
    primary, [standby] = cluster.get_primary(), cluster.get_standbys()
    primary.execute(SETUP)
    with connect_member(primary) as session:
        session.execute("SET app.tenant = 'second'")
        primary.execute("ALTER ROLE member SET app.tenant = 'third'")
        cluster.switch_primary(standby)
        assert capture_outcome(session, "SHOW app.tenant") == [("second",)]
        session.execute("RESET ALL")
        assert capture_outcome(session, "SHOW app.tenant") == [("first",)]
        assert capture_outcome(session, "SHOW lock_timeout") == [("7s",)]
    with connect_member(standby) as session:
        assert capture_outcome(session, "SHOW app.tenant") == [("third",)]
