"""A role learns nothing about hidden rows, objects and sessions."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.system import wait_until
from tests.integration.slot_support import hold_injection_point
from tests.integration.sql_outcome import capture_outcome

PASSWORD = "correct-horse-17"
SCHEMA = f"""
    CREATE USER reader REPLICATION PASSWORD '{PASSWORD}';
    CREATE TABLE salaries (id int PRIMARY KEY, tenant text, secret text, grade int);
    CREATE INDEX ON salaries (grade);
    CREATE INDEX ON salaries (md5(secret));
    CREATE TABLE tenants (tenant text PRIMARY KEY, is_visible bool, region int);
    CREATE INDEX ON tenants (region);
    CREATE TABLE probes (id int PRIMARY KEY, body text);
    CREATE SEQUENCE calls;
    INSERT INTO salaries VALUES (2, 'reader', '7', 1);
    INSERT INTO tenants VALUES ('reader', true, 1), ('other', false, 1);
    INSERT INTO probes VALUES (1, 'one'), (2, '2'), (3, 'three');
    GRANT ALL ON probes, calls TO reader;
    GRANT CREATE ON SCHEMA public TO reader"""
HIDDEN_ROWS = "INSERT INTO salaries VALUES (1, 'other', 'hidden', 0), (3, 'other', 'hidden', 3)"
SECURED = "GRANT SELECT ON salaries TO reader; ALTER TABLE salaries ENABLE ROW LEVEL SECURITY"

JOINED = "SELECT id, secret, grade FROM salaries JOIN tenants USING (tenant) WHERE is_visible"
INDEXED_VIEWS = {
    "filtered": "SELECT id, secret, grade FROM salaries WHERE tenant = current_user",
    "volatile": """SELECT id, secret, grade, secret::int AS amount FROM salaries
                   WHERE tenant = 'reader' OR random() > 2""",
    "tested": """SELECT id, secret, grade FROM salaries
                 WHERE tenant IN (SELECT tenant FROM tenants WHERE is_visible)""",
    "joined": JOINED,
    "computed": JOINED.replace("grade", "grade, secret::int AS amount"),
    "outer_joined": JOINED.replace("JOIN", "LEFT JOIN"),
    "nested": "SELECT * FROM joined WHERE secret::int > 0",
}
VIEWS = INDEXED_VIEWS | {
    "grouped": """SELECT id, secret, grade FROM salaries GROUP BY 1, 2, 3
                  HAVING min(tenant) = 'reader'""",
    "expanded": """SELECT id, secret, grade FROM salaries, generate_series(grade, grade)
                   WHERE tenant = 'reader' OR generate_series < 0""",
    "united": "TABLE filtered UNION TABLE joined",
    "excepted": """SELECT id, secret, grade FROM salaries
                   EXCEPT SELECT id, secret, grade FROM salaries WHERE tenant <> 'reader'""",
    "common": f"WITH visible AS ({JOINED}) SELECT DISTINCT * FROM visible",
    "wrapped": f"SELECT * FROM ({JOINED}) AS subquery",
}
QUERIES = [
    "SELECT * FROM {} v WHERE secret::int > 0",
    "SELECT * FROM {} v WHERE id = 1",
    "SELECT id FROM {} v WHERE id = 1 AND secret::int > 0",
    "SELECT id FROM {} v WHERE 1 / grade = 1",
    "SELECT id FROM {} v WHERE secret::int = 7 AND md5(secret) > ''",
    "SELECT id FROM {} v WHERE secret LIKE 'hid\\'",
    "SELECT id FROM {} v WHERE nextval('calls') > 0",
    "SELECT id FROM {} v WHERE secret <> 'hidden' OR nextval('calls') > 0",
    "SELECT id FROM {} v WHERE secret <> 'hidden' OR 1 / (SELECT 0) = 1",
    "SELECT id FROM {} v WHERE secret = 'hidden' AND grade = 1 / (SELECT 0)",
    "SELECT id FROM {} v WHERE id = 1 AND grade = 1 / (SELECT 0)",
    "SELECT id FROM {} v WHERE id = 1 AND grade IN (SELECT body::int FROM probes)",
    "SELECT id FROM {} v WHERE id = 1 AND (SELECT id > 0 FROM probes)",
    "SELECT id FROM {} v WHERE EXISTS (SELECT FROM probes p WHERE p.id = secret::int)",
    "SELECT id FROM (SELECT * FROM {}) v WHERE secret::int > 0",
    "WITH c AS (TABLE {}) SELECT id FROM c WHERE secret::int > 0",
    "SELECT id FROM (TABLE {0} UNION ALL TABLE {0}) v WHERE 1 / grade = 1",
    "SELECT max(secret::int) FROM {} v",
    "SELECT secret FROM {} v GROUP BY 1 HAVING secret::int > 0",
    "SELECT v.id FROM {} v JOIN probes p ON p.id = secret::int",
    "SELECT v.id FROM probes p LEFT JOIN {} v ON p.id = secret::int",
    "SELECT v.id FROM probes p JOIN {} v ON v.id = p.id AND secret::int > 0",
    "SELECT v.id FROM {} v JOIN probes p ON p.id = grade WHERE v.id = 3 AND body::int > 0",
    "SELECT v.id FROM {} v, LATERAL (SELECT secret::int) l",
    "SELECT v.id FROM {} v, generate_series(7, secret::int)",
    "SELECT (SELECT id FROM {} v WHERE secret::int = p.id) FROM probes p",
    "UPDATE probes p SET body = '' FROM {} v WHERE v.id = p.id AND secret::int > 0",
    "DELETE FROM probes p USING {} v WHERE p.id = secret::int",
    "CREATE VIEW own AS SELECT secret::int FROM {} v WHERE 1 / grade > 0; TABLE own",
]


@pytest.fixture(scope="module")
def servers(shared_node, postgres):
    for server in shared_node, postgres:
        server.execute(SCHEMA)
    for name, query in VIEWS.items():
        shared_node.execute(f"CREATE VIEW {name} AS {query}; GRANT SELECT ON {name} TO reader")
    return shared_node, postgres


def observe_query(session, query, setup):
    """Returns the outcome of `query` for the role reader, and its number of nextval calls."""
    session.execute("SELECT setval('calls', 1)")
    with session.transaction(force_rollback=True):
        session.execute(f"{setup}; SET LOCAL ROLE reader")
        outcome = capture_outcome(session, query, lambda error: (error.sqlstate, str(error)))
    return outcome, session.execute("SELECT nextval('calls') - 2").fetchone()


def check_outcomes(connection, view):
    connection.prepare_threshold = None
    for query in (template.format(view) for template in QUERIES):
        expected = observe_query(connection, query, "")
        assert not isinstance(expected[0], tuple) or expected[0][0].startswith("2"), query
        assert observe_query(connection, query, HIDDEN_ROWS) == expected, query


@pytest.mark.parametrize("view", VIEWS)
def test_hidden_rows_change_no_outcome(servers, connection, view):
    check_outcomes(connection, view)


@pytest.mark.parametrize("filler", [
    "SELECT", "INSERT INTO probes SELECT n, n FROM generate_series(4, 20000) n",
    "INSERT INTO salaries SELECT n, n, n, n FROM generate_series(4, 20000) n"])
def test_hidden_rows_change_no_outcome_with_statistics(start_cluster, filler):
    node = start_cluster(1).nodes[0]
    node.execute(SCHEMA)
    with node.connect() as session, hold_injection_point(node, "statistics_before_analysis"):
        session.execute(f"BEGIN; {filler}; ANALYZE; ROLLBACK")  # The statistics remain.
        for name, query in VIEWS.items():
            session.execute(f"CREATE VIEW {name} AS {query}; GRANT SELECT ON {name} TO reader")
            check_outcomes(session, name)


@pytest.mark.parametrize("view", VIEWS)
def test_hidden_rows_cause_no_size_error(servers, connection, view):
    copies = ", ".join(["$1"] * 1100)
    query = f"SELECT id FROM {view} WHERE CASE WHEN secret = 'hidden' THEN {{}} END IS NULL"
    for condition in f"ARRAY[{copies}]", f"secret > ANY (ARRAY[{copies}])":
        with connection.transaction(force_rollback=True):
            connection.execute(f"{HIDDEN_ROWS}; SET LOCAL ROLE reader")
            result = connection.pgconn.exec_params(query.format(condition).encode(), [b"x" * 10**6])
            assert (result.error_message, result.ntuples) == (b"", 1), condition[:20]


@pytest.mark.parametrize("view", ["filtered", "joined", "common"])
def test_hidden_rows_cause_no_memory_error(start_cluster, view):
    node = start_cluster(1, {"memory_budget": "64MB"}).nodes[0]
    node.execute(f"{SCHEMA}; {HIDDEN_ROWS}; CREATE VIEW target AS {VIEWS[view]}")
    with node.connect() as session:
        for condition, parameter in [
                (" OR ".join(["lower($1) BETWEEN 'a' AND 'b'"] * 18), b"x" * 4_000_000),
                ("-1 = ANY ($1)", ("{" + ",".join(map(str, range(400_000))) + "}").encode())]:
            query = f"SELECT FROM target WHERE id = 1 AND (secret <> 'hidden' OR {condition})"
            assert session.pgconn.exec_params(query.encode(), [parameter]).error_message == b""


@pytest.mark.parametrize("view", VIEWS)
@pytest.mark.parametrize("output_format", ["TEXT", "JSON"])
def test_hidden_rows_change_no_row_count_of_a_plan(servers, connection, view, output_format):
    for condition in "secret > 'h'", "id = 1", "grade = 3":
        query = (f"EXPLAIN (ANALYZE, TIMING OFF, SUMMARY OFF, FORMAT {output_format}) "
                 f"SELECT FROM {view} WHERE {condition}")
        expected = observe_query(connection, query, "")
        assert str(expected).lower().count("loops") == 1
        assert observe_query(connection, query, HIDDEN_ROWS) == expected, query


@pytest.mark.parametrize("relation", ["salaries", "filtered"])
def test_secured_rows_change_no_row_count_of_a_plan(servers, connection, relation):
    query = f"EXPLAIN (ANALYZE, TIMING OFF, SUMMARY OFF) SELECT FROM {relation} WHERE id = 1"
    expected = observe_query(connection, query, SECURED)
    assert "loops" in str(expected) and "cost" not in str(expected)
    assert observe_query(connection, query, f"{SECURED}; {HIDDEN_ROWS}") == expected


def test_secured_table_is_not_scanned(servers, connection):
    plan, _ = observe_query(connection, "EXPLAIN TABLE salaries", SECURED)
    assert [line.strip() for line, in plan[:3]] == ["Nested Loop", "->  Result", "Filter: false"]


def test_error_of_a_cascade_shows_no_secured_row(servers, connection):
    (sql_state, message), _ = observe_query(connection, "DELETE FROM probes WHERE id = 1", f"""
        {SECURED}; {HIDDEN_ROWS};
        ALTER TABLE salaries ADD FOREIGN KEY (id) REFERENCES probes ON DELETE SET NULL""")
    assert sql_state == "23502" and "hidden" not in message


def test_lock_shows_no_key_of_a_secured_row(servers, connection):
    node = servers[0]
    node.execute("CREATE TABLE cards (id int PRIMARY KEY); INSERT INTO cards VALUES (7);"
                 "GRANT SELECT ON cards TO reader; ALTER TABLE cards ENABLE ROW LEVEL SECURITY")
    query = "SELECT row_key FROM pg_locks WHERE NOT granted"
    with ThreadPoolExecutor(1) as executor, node.connect(autocommit=False) as holder:
        holder.execute("SELECT FROM cards FOR UPDATE")
        executor.submit(node.execute, "DELETE FROM cards")
        wait_until(lambda: node.execute(query) == [("(id)=(7)",)])
        assert observe_query(connection, query, "")[0] == [(None,)]
    node.execute("DROP TABLE cards")


def test_reader_of_the_tables_gets_all_row_counts_of_a_plan(servers, connection):
    plan, _ = observe_query(connection, "EXPLAIN (ANALYZE, COSTS OFF) TABLE joined",
                            "GRANT SELECT ON salaries, tenants TO reader")
    assert "on salaries (actual" in str(plan) and "on tenants (actual" in str(plan)


@pytest.mark.parametrize("view", INDEXED_VIEWS)
def test_key_lookup_through_view_uses_an_index(servers, connection, view):
    for query in [
            "{} v WHERE id = 2", "{} v WHERE id = 2 AND secret::int > 0", "{} v WHERE grade = 1",
            "{} v WHERE id BETWEEN 1 AND 3", "{} v WHERE id IN (1, 2)",
            "{} v WHERE id = length(current_user) - 4", "{} v WHERE id = (SELECT 2)",
            "{} v WHERE id = ANY (string_to_array('1,2', ',')::int[])",
            "{} v WHERE id IN (SELECT id FROM probes)", "{} v WHERE md5(secret) = md5('7')",
            "probes p JOIN {} v ON v.id = p.id + 1 WHERE p.id = 1 AND secret::int > 0",
            "probes p LEFT JOIN {} v USING (id) WHERE p.id = 2"]:
        statement = "SELECT secret FROM " + query.format(view)
        connection.execute("SET ROLE reader")
        assert connection.execute(statement).fetchall() == [("7",)], statement
        plan = "\n".join(line for (line,) in connection.execute(f"EXPLAIN {statement}"))
        assert "Index Scan using salaries_" in plan, f"{statement}\n{plan}"


def check_outcomes_match(servers, statements):
    with servers[0].connect() as session, servers[1].connect() as reference:
        for statement in statements:
            assert capture_outcome(session, statement) == capture_outcome(reference, statement), (
                statement)


def test_view_options(servers):
    check_outcomes_match(servers, [
        "CREATE VIEW barrier WITH (security_barrier) AS SELECT 1",
        "CREATE OR REPLACE VIEW barrier WITH (security_barrier = off, security_invoker = false)"
        " AS SELECT 2",
        "ALTER VIEW barrier SET (security_barrier = true)",
        "ALTER VIEW barrier RESET (security_invoker)",
        "ALTER VIEW barrier SET (security_barrier = maybe)",
        "ALTER VIEW barrier SET (fillfactor = 50)",
        "ALTER VIEW IF EXISTS missing SET (security_barrier)",
        "ALTER VIEW probes SET (security_barrier)",
        "SET ROLE reader", "ALTER VIEW barrier RESET (security_barrier)"])


def test_information_schema_shows_only_objects_with_a_privilege(servers):
    grants = [f"GRANT {name} ON {{}} TO reader" for name in
              ["SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE", "REFERENCES", "TRIGGER"]]
    grants += ["", "GRANT SELECT ON {} TO PUBLIC", "GRANT UPDATE ON {} TO staff",
               "ALTER TABLE {0} OWNER TO staff; REVOKE ALL ON {0} FROM staff"]
    setup = ["CREATE ROLE staff ROLE reader; CREATE SCHEMA s_closed; CREATE SCHEMA s_usable",
             "CREATE SCHEMA s_writable; CREATE SCHEMA s_owned AUTHORIZATION staff",
             "GRANT USAGE ON SCHEMA s_usable TO staff; GRANT CREATE ON SCHEMA s_writable TO reader"]
    for schema, (index, grant) in itertools.product(["s_closed", "s_usable"], enumerate(grants)):
        table = f"{schema}.t{index}"
        setup += [f"CREATE TABLE {table} (a int UNIQUE CHECK (a > 0), b int REFERENCES {table}(a))",
                  grant.format(table)]
    for server in servers:
        server.execute(";".join(setup))
    check_outcomes_match(servers, [
        "SET ROLE reader",
        "SELECT schema_name FROM information_schema.schemata WHERE schema_name ~ '^s_' ORDER BY 1",
        *(f"SELECT table_schema, table_name FROM information_schema.{relation}"
          " WHERE table_schema ~ '^s_' ORDER BY 1, 2"
          for relation in ["tables", "columns", "table_constraints", "key_column_usage"])])


def test_nextval_needs_a_grant_but_an_identity_column_does_not(servers):
    uses = ["SET ROLE reader", "INSERT INTO tickets DEFAULT VALUES",
            "UPDATE tickets SET id = DEFAULT, code = DEFAULT",
            "INSERT INTO tickets (code) VALUES (nextval('tickets_code_seq'))",
            "INSERT INTO receipts DEFAULT VALUES", "SELECT nextval('tickets_id_seq')",
            "SELECT currval('tickets_id_seq')", "SELECT lastval()", "RESET ROLE"]
    check_outcomes_match(servers, [
        """CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY,
                                 code bigint GENERATED BY DEFAULT AS IDENTITY)""",
        "CREATE TABLE receipts (id bigint DEFAULT nextval('tickets_id_seq'))",
        "GRANT INSERT, UPDATE ON tickets, receipts TO reader", *uses,
        "GRANT USAGE ON tickets_id_seq, tickets_code_seq TO reader", *uses])


def test_name_of_a_sequence_needs_usage_on_its_schema(servers):
    name = "'billing.invoices_id_seq'"
    uses = ["SET ROLE reader", f"SELECT nextval({name})", f"SELECT currval({name})",
            f"SELECT setval({name}, 50)", f"SELECT nextval({name}::text)",
            f"SELECT nextval({name}) -- {'A long text keeps its literals. ' * 70}",
            "SELECT nextval(pg_get_serial_sequence('billing.invoices', 'id'))",
            "INSERT INTO drafts DEFAULT VALUES RETURNING id", "RESET ROLE"]
    check_outcomes_match(servers, [
        f"""CREATE SCHEMA billing; CREATE TABLE billing.invoices (id serial);
            CREATE TABLE drafts (id int DEFAULT nextval({name}));
            GRANT ALL ON billing.invoices_id_seq, drafts TO reader""", *uses,
        "GRANT USAGE ON SCHEMA billing TO reader", *uses,
        "REVOKE USAGE ON SCHEMA billing FROM reader", *uses])


def test_author_of_a_check_needs_usage_on_the_schema_of_its_sequence(servers):
    uses = ["SET ROLE reader", *(
        f"CREATE TABLE own.checked{index} (v int CHECK (setval({name}, v) > 0))"
        for index, name in enumerate(["'hidden.counter'", "'hidden.counter'::regclass"])),
        "RESET ROLE"]
    check_outcomes_match(servers, [
        """CREATE SCHEMA hidden; CREATE SEQUENCE hidden.counter; CREATE SCHEMA own;
           GRANT ALL ON hidden.counter TO reader; GRANT ALL ON SCHEMA own TO reader""", *uses,
        "GRANT USAGE ON SCHEMA hidden TO reader", *uses])


def test_table_that_a_view_also_reads_needs_no_select_for_an_insert(servers):
    check_outcomes_match(servers, [
        """CREATE TABLE entries (id int); CREATE VIEW entry_ids AS TABLE entries;
           GRANT INSERT ON entries TO reader; GRANT SELECT ON entry_ids TO reader""",
        "SET ROLE reader", "WITH old AS (TABLE entry_ids) INSERT INTO entries TABLE old",
        "WITH old AS (TABLE entries) INSERT INTO entries TABLE old"])


def list_visible_columns(session, relation, columns, condition):
    row, = session.execute(f"SELECT {columns} FROM {relation} WHERE {condition}")
    return [name for name, value in zip(columns.split(", "), row)
            if value not in (None, "<insufficient privilege>")]


@pytest.mark.parametrize("relation, columns", [
    ("pg_stat_activity", "datname, pid, usename, application_name, client_addr, client_port, "
                         "backend_start, query_start, state, query, backend_type"),
    ("pg_stat_replication", "pid, usename, application_name, client_addr, client_port, "
                            "backend_start, state, sync_state")], ids=["activity", "replication"])
def test_session_details_need_the_privileges_of_their_user(servers, relation, columns):
    logins = [{}, {"user": "reader", "password": PASSWORD}]
    for observer_login, target_login in itertools.product(logins, repeat=2):
        outcomes = []
        for server in servers:
            with (server.connect(**observer_login) as observer,
                  server.connect(replication="database", **target_login) as target):
                psycopg.ClientCursor(target).execute("SELECT 1")
                outcomes.append(list_visible_columns(observer, relation, columns,
                                                     f"pid = {target.info.backend_pid}"))
        assert outcomes[0] == outcomes[1], (observer_login, target_login)


def test_member_addresses_and_positions_need_a_superuser(start_cluster):
    cluster = start_cluster(2)
    primary = cluster.get_primary()
    primary.execute("CREATE ROLE reader")
    with primary.connect() as session:
        for relation, columns, condition in [
                ("pg_stat_replication", "application_name, client_addr, state, flush_lsn", "true"),
                ("walshift_members", "name, peer_address", "id = 1")]:
            for role, visible_count in ("postgres", None), ("reader", 1):
                session.execute(f"SET ROLE {role}")
                assert (list_visible_columns(session, relation, columns, condition)
                        == columns.split(", ")[:visible_count])
