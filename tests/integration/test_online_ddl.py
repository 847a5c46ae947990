"""Schema changes that PostgreSQL runs beside reads and writes."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.system import wait_until
from tests.integration.slot_support import SUCCESS, capture_sql_state
from tests.integration.sql_outcome import capture_outcome

CREATE_TABLES = """DROP TABLE IF EXISTS orders, buyers;
    CREATE TABLE buyers (id int PRIMARY KEY, code int UNIQUE);
    CREATE TABLE orders (id int PRIMARY KEY, buyer_id int, code int, note text);
    INSERT INTO buyers SELECT i, i FROM generate_series(1, 3) AS i;
    INSERT INTO orders VALUES (1, 1, 1, NULL), (2, 2, 2, 'x');
    CREATE UNIQUE INDEX orders_code ON orders (code);
    ALTER TABLE orders ADD CONSTRAINT known FOREIGN KEY (buyer_id) REFERENCES buyers NOT VALID,
        ADD CONSTRAINT positive CHECK (id > 0) NOT VALID"""
ONLINE_CHANGES = [
    "ALTER TABLE orders VALIDATE CONSTRAINT known",
    "ALTER TABLE orders VALIDATE CONSTRAINT positive, RESET (fillfactor)",
    "ALTER TABLE orders SET (autovacuum_enabled = off, parallel_workers = 2)",
    "ALTER INDEX orders_pkey RENAME TO renamed",
    "ALTER INDEX orders_code SET (fillfactor = 70)",
]
TRAFFIC = ["SELECT * FROM orders", "UPDATE orders SET buyer_id = 1", "SELECT * FROM buyers",
           "DELETE FROM buyers WHERE id = 3"]


@pytest.fixture
def node(shared_node, postgres):
    for server in shared_node, postgres:
        server.execute(CREATE_TABLES)
    return shared_node


@pytest.mark.parametrize("change", [
    *ONLINE_CHANGES,
    "ALTER TABLE orders ADD FOREIGN KEY (code) REFERENCES buyers (code)",
    "ALTER TABLE orders VALIDATE CONSTRAINT positive, ADD COLUMN total int",
])
def test_uncommitted_change_blocks_what_it_blocks_in_postgres(node, postgres, change):
    def list_states(server):
        with server.connect() as migration, server.connect() as application:
            application.execute("SET lock_timeout = 100")
            migration.execute(f"BEGIN; {change}")
            return [capture_sql_state(application, statement) for statement in TRAFFIC]

    assert list_states(node) == list_states(postgres)


@pytest.mark.parametrize("change", [*ONLINE_CHANGES,
                                    "ALTER TABLE orders ADD UNIQUE USING INDEX orders_code"])
def test_repeatable_read_writer_survives_an_online_change(node, change):
    with node.connect() as writer:
        writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM buyers")
        node.execute(change)
        assert {capture_sql_state(writer, step) for step in [*TRAFFIC, "COMMIT"]} == {SUCCESS}


def test_repeatable_read_writer_fails_after_a_second_foreign_key(node):
    with node.connect() as writer:
        writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM buyers")
        node.execute("ALTER TABLE orders ADD FOREIGN KEY (code) REFERENCES buyers (code)")
        assert capture_sql_state(writer, "UPDATE buyers SET code = -code") == "40001"


def test_validation_is_exact_while_writers_delete_parents(node):
    node.execute("INSERT INTO orders SELECT i, 1 FROM generate_series(3, 20000) AS i")
    is_stopping = threading.Event()

    def replace_rows():
        with node.connect() as writer:
            while not is_stopping.is_set():
                writer.execute("INSERT INTO buyers VALUES (9);"
                               "INSERT INTO orders VALUES (99999, 9)")
                writer.execute("DELETE FROM orders WHERE id = 99999;"
                               "DELETE FROM buyers WHERE id = 9")

    with ThreadPoolExecutor(1) as executor, node.connect() as migration:
        future = executor.submit(replace_rows)
        try:
            wait_until(lambda: node.execute("SELECT 1 FROM buyers WHERE id = 9"), "the writer")
            for _ in range(30):
                migration.execute(f"BEGIN; {ONLINE_CHANGES[0]}; ROLLBACK")
        finally:
            is_stopping.set()
        future.result()


@pytest.mark.parametrize("steps", [
    ["ALTER TABLE orders ADD CONSTRAINT code_key UNIQUE USING INDEX orders_code",
     "INSERT INTO orders VALUES (5, 1, 1)", "DROP INDEX code_key",
     "ALTER TABLE orders ADD UNIQUE USING INDEX code_key"],
    ["CREATE INDEX plain ON orders (id)", "CREATE UNIQUE INDEX reversed ON orders (id DESC)",
     "CREATE UNIQUE INDEX part ON orders (id) WHERE id > 1",
     *(f"ALTER TABLE orders ADD UNIQUE USING INDEX {name}" for name in [
         "plain", "reversed", "part", "missing", "buyers", "buyers_code_key", "orders_pkey"]),
     "ALTER TABLE orders ADD CONSTRAINT buyers UNIQUE USING INDEX orders_code",
     "ALTER TABLE orders ADD PRIMARY KEY USING INDEX orders_code",
     "CREATE TABLE other (id int, UNIQUE USING INDEX orders_code)"],
    *([f"CREATE UNIQUE INDEX CONCURRENTLY new_key ON orders ({column})",
       "ALTER TABLE orders DROP CONSTRAINT orders_pkey,"
       " ADD CONSTRAINT orders_pkey PRIMARY KEY USING INDEX new_key",
       "INSERT INTO orders VALUES (1, 1, 7)", "INSERT INTO orders VALUES (8, 1, NULL)",
       "SELECT * FROM orders ORDER BY code"] for column in ["id", "code", "note"]),
    ["ALTER TABLE orders ADD CHECK (code IS NOT NULL AND note <> '')",
     "ALTER TABLE orders ADD CHECK (note IS NOT NULL OR id = 1)",
     "ALTER TABLE orders ADD CHECK (note IS NOT NULL) NOT VALID",
     "ALTER TABLE orders ALTER note SET NOT NULL", "ALTER TABLE orders ALTER code SET NOT NULL"],
    # The sequence counts the rows that a scan would check.
    ["CREATE SEQUENCE checks OWNED BY orders.id",
     "ALTER TABLE orders ADD CHECK (code IS NOT NULL AND nextval('checks') > 0)",
     "ALTER TABLE orders ALTER code SET NOT NULL", "SELECT nextval('checks')"],
])
def test_constraint_from_an_index_or_check_is_that_of_postgres(node, postgres, steps):
    def list_outcomes(server):
        with server.connect() as session:
            return [capture_outcome(session, statement) for statement in [
                *steps, "SELECT indexdef FROM pg_indexes WHERE tablename = 'orders' ORDER BY 1",
                "SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint"
                " WHERE conrelid = 'orders'::regclass AND contype IN ('p', 'u') ORDER BY 1"]]

    assert list_outcomes(node) == list_outcomes(postgres)


@pytest.mark.parametrize("old_type, value, new_type, zone", [
    ("numeric(6, 2)", "1234.50", "numeric(12, 2)", "UTC"),
    ("numeric(6, 2)", "1234.50", "numeric(12, 2) USING value::numeric(12, 2)", "UTC"),
    ("numeric(6, 2)", "1234.55", "numeric(12, 2) USING value::numeric(12, 1)", "UTC"),
    ("numeric(6, 2)", "1234.50", "numeric(12, 3)", "UTC"),
    ("numeric(6, 2)", "12.50", "numeric(5, 2)", "UTC"),
    ("numeric", "1.005", "numeric(12, 2)", "UTC"),
    ("varchar(5)", "'abc'", "varchar(9) USING value", "UTC"),
    ("varchar", "'abc'", "varchar(6)", "UTC"),
    ("time(2)", "'01:02:03.45'", "time(3)", "UTC"),
    *(("timestamp", "'2020-01-02 03:04:05.678901'", "timestamptz", zone)
      for zone in ("UTC", "Etc/GMT", "0", "Europe/London", "Atlantic/Reykjavik", "UTC+3")),
    ("timestamp", "'2020-01-02 03:04:05.678901'", "timestamptz(3)", "UTC"),
    ("timestamptz", "'infinity'", "timestamp", "UTC"),
    ("timestamp", "'2020-01-02 03:04:05.678901'", "timestamp(6)", "Asia/Tokyo"),
])
def test_type_change_rewrites_only_where_postgres_does(shared_node, postgres, old_type, value,
                                                       new_type, zone):
    def change_type(server):
        with server.connect() as connection:
            connection.execute(
                f"SET timezone = '{zone}'; DROP TABLE IF EXISTS typed;"
                f"CREATE TABLE typed (id int PRIMARY KEY, value {old_type} UNIQUE);"
                "CREATE INDEX ON typed (id) WHERE value IS NOT NULL;"
                f"INSERT INTO typed VALUES (1, {value}), (2, NULL)")
            get_storage = "SELECT relfilenode FROM pg_class WHERE relname = 'typed'"
            storage = connection.execute(get_storage).fetchall()
            connection.execute(f"ALTER TABLE typed ALTER value TYPE {new_type}")
            return [connection.execute(get_storage).fetchall() == storage,
                    capture_sql_state(connection, "INSERT INTO typed SELECT 3, value FROM typed"
                                                  " WHERE id = 1"),
                    connection.execute("SELECT id, value::text FROM typed"
                                       " WHERE value IS NOT NULL ORDER BY id").fetchall()]

    assert change_type(shared_node) == change_type(postgres)


@pytest.mark.parametrize("dependent, state", [
    ("CREATE INDEX ON words (upper(word))", SUCCESS),
    ("CREATE INDEX ON words (id) WHERE upper(word) = 'É'", SUCCESS),
    ("CREATE UNIQUE INDEX ON words (upper(word))", "23505"),
    ("ALTER TABLE words ADD CHECK (id > 1 OR upper(word) = word)", "23514")])
def test_new_collation_applies_to_indexes_and_checks(shared_node, dependent, state):
    shared_node.execute('DROP TABLE IF EXISTS words;'
                        'CREATE TABLE words (id int PRIMARY KEY, word text COLLATE "C");'
                        "INSERT INTO words SELECT i, i FROM generate_series(3, 500) i;"
                        f"INSERT INTO words VALUES (1, 'é'), (2, 'É'); {dependent}")
    assert capture_sql_state(shared_node, "ALTER TABLE words ALTER word TYPE text") == state
    assert shared_node.execute("SELECT id FROM words WHERE upper(word) = 'É' ORDER BY id + 0") == (
        [(1,), (2,)] if state == SUCCESS else [(2,)])


def test_widening_under_a_foreign_key_reads_no_row(node):
    def count_validations(statement):
        point = "foreign_key_before_validation"
        node.execute("SELECT injection_points_attach(%s, 'count')", [point])
        node.execute(statement)
        return node.fetch_value("SELECT injection_points_hit_count(%s)", [point])

    node.execute("ALTER TABLE orders VALIDATE CONSTRAINT known")
    assert count_validations("ALTER TABLE buyers ALTER id TYPE bigint;"
                             "ALTER TABLE orders ALTER buyer_id TYPE bigint") == 0
    assert count_validations("ALTER TABLE orders ALTER buyer_id TYPE bigint USING 3") == 1
    node.execute("INSERT INTO buyers VALUES (5e9); UPDATE orders SET buyer_id = 5e9 WHERE id = 1")
    assert capture_sql_state(node, "DELETE FROM buyers WHERE id = 5e9") == "23503"
    assert capture_sql_state(node, "UPDATE orders SET buyer_id = 6e9") == "23503"
