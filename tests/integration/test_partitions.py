"""Partitioned tables beside other sessions, and their plans. sql_cases has the other statements."""

import random
import threading
from concurrent.futures import Future, ThreadPoolExecutor

import pytest
from psycopg import errors

from harness.gateway import start_gateway
from harness.system import wait_until
from tests.integration.archive_support import create_backup, restore_cluster
from tests.integration.slot_support import SUCCESS, capture_sql_state, hold_injection_point

REPEATABLE_READ = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"
ADD_MARCH = "CREATE TABLE orders_3 PARTITION OF orders FOR VALUES FROM (3) TO (4)"
ATTACH_MARCH = "ALTER TABLE orders ATTACH PARTITION loaded FOR VALUES FROM (3) TO (4)"


@pytest.fixture
def node(shared_node):
    shared_node.execute("""
        DROP TABLE IF EXISTS orders, orders_1, loaded, lines, customers CASCADE;
        CREATE TABLE orders (id int, month int, total int, PRIMARY KEY (id, month))
            PARTITION BY RANGE (month);
        CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (1) TO (2);
        CREATE TABLE orders_2 PARTITION OF orders FOR VALUES FROM (2) TO (3);
        CREATE TABLE loaded (LIKE orders INCLUDING ALL);
        INSERT INTO loaded VALUES (3, 3, 0);
        INSERT INTO orders VALUES (1, 1, 0), (2, 2, 0)""")
    return shared_node


def run_after_commit(node, first, second, prefix=None):
    """Returns the SQLSTATE of `second`, which must wait for the transaction of `first`."""
    with node.connect() as holder, node.connect() as waiter, ThreadPoolExecutor(1) as executor:
        if prefix:
            waiter.execute(prefix)
        holder.execute(f"BEGIN; {first}")
        state = executor.submit(capture_sql_state, waiter, second)
        wait_until(lambda: node.execute(
            "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'"), "a lock wait")
        holder.execute("COMMIT")
        return state.result()


def list_locations(node):
    return node.execute("SELECT id, tableoid::regclass::text FROM orders ORDER BY id")


@pytest.mark.parametrize("statement", [
    "DROP TABLE orders_1", "ALTER TABLE orders DETACH PARTITION orders_1", "TRUNCATE orders_1",
    "CREATE INDEX ON orders_1 (total)", ADD_MARCH, ATTACH_MARCH])
def test_change_of_one_partition_waits_for_no_reader_and_blocks_no_other_writer(node, statement):
    with node.connect() as user, node.connect() as owner:
        user.execute("SET lock_timeout = '10s'; BEGIN; TABLE orders; "
                     "UPDATE orders SET total = 1 WHERE id = 2")
        owner.execute(f"SET lock_timeout = '10s'; BEGIN; {statement}")
        user.execute("COMMIT; INSERT INTO orders VALUES (4, 2, 0)")
        assert user.execute("SELECT count(*) FROM orders").fetchone() == (3,)


@pytest.mark.parametrize("first, second, state, ids", [
    ("DROP TABLE orders_1", "INSERT INTO orders VALUES (4, 1)", "23514", [2]),
    ("DROP TABLE orders_1", "UPDATE orders SET id = id + 10", SUCCESS, [12]),
    ("DROP TABLE orders_1", "DELETE FROM orders WHERE id = 1 AND month = 1", SUCCESS, [2]),
    ("TRUNCATE orders_1", "INSERT INTO orders VALUES (4, 1)", SUCCESS, [2, 4]),
    ("CREATE UNIQUE INDEX ON orders_1 (total)", "INSERT INTO orders VALUES (4, 1, 0)", "23505",
     [1, 2]),
    ("ALTER TABLE orders_1 ADD CHECK (total = 0)", "UPDATE orders SET total = 1", "23514", [1, 2]),
    ("TRUNCATE orders_1; INSERT INTO orders VALUES (1, 1)", "DELETE FROM orders", "40001", [1, 2]),
    ("UPDATE orders SET month = 2", "UPDATE orders SET total = 1 WHERE id = 1", "40001", [1, 2]),
    ("UPDATE orders SET month = 2", "DELETE FROM orders WHERE id = 1 AND month = 1", "40001",
     [1, 2])])
def test_writer_obeys_the_change_that_it_has_waited_for(node, first, second, state, ids):
    assert run_after_commit(node, first, second) == state
    assert [row_id for row_id, _ in list_locations(node)] == ids


@pytest.mark.parametrize("is_reservable", [False, True])
@pytest.mark.parametrize("change", [
    "ALTER TABLE orders ATTACH PARTITION loaded FOR VALUES FROM (4) TO (5);"
    "CREATE TABLE orders_3 PARTITION OF orders FOR VALUES FROM (3) TO (4)",
    "ALTER TABLE orders DETACH PARTITION orders_2;"
    "ALTER TABLE orders ATTACH PARTITION orders_2 FOR VALUES FROM (2) TO (4)"],
    ids=["split", "merge"])
def test_writer_skips_no_row_that_left_a_detached_partition(node, change, is_reservable):
    node.execute(f"""ALTER TABLE orders ATTACH PARTITION loaded FOR VALUES FROM (3) TO (5);
                     ALTER TABLE orders ALTER total SET (reservable = {is_reservable})""")
    first = f"""ALTER TABLE orders DETACH PARTITION loaded;
                CREATE TEMP TABLE moved AS TABLE loaded; DELETE FROM loaded;
                {change}; INSERT INTO orders TABLE moved"""
    second = "UPDATE orders SET total = total + 1 WHERE id = 3"
    assert run_after_commit(node, first, second) == "40001"


def test_update_by_key_skips_no_row_that_returned_to_a_detached_partition(node):
    first = """ALTER TABLE orders DETACH PARTITION orders_2; DELETE FROM orders_2;
               ALTER TABLE orders ATTACH PARTITION orders_2 FOR VALUES FROM (2) TO (4);
               INSERT INTO orders VALUES (2, 2, 0)"""
    second = "UPDATE orders SET total = 1 WHERE id = 2 AND month = 2"
    assert run_after_commit(node, first, second) == "40001"


@pytest.mark.parametrize("change", ["DROP TABLE orders_2", "TRUNCATE orders_2"])
def test_updates_by_key_that_wait_together_skip_no_moved_row(node, change):
    node.execute("CREATE TABLE orders_rest PARTITION OF orders DEFAULT")
    has_locked_row = threading.Event()

    def add_to_total():
        with node.connect() as connection:
            try:
                with connection.transaction():
                    row_count = connection.execute(
                        "UPDATE orders SET total = total + 1 WHERE id = 2 AND month = 2").rowcount
                    if row_count == 1 and not has_locked_row.is_set():
                        has_locked_row.set()
                        wait_until(lambda: count_lock_waits() or any(map(Future.done, updates)),
                                   "the other update to meet the row lock")
                    return row_count
            except errors.SerializationFailure:
                return "40001"

    def count_lock_waits():
        return node.fetch_value(
            "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'")

    with ThreadPoolExecutor(2) as executor, node.connect() as holder:
        holder.execute(f"BEGIN; {change}; INSERT INTO orders VALUES (2, 2, 0)")
        updates = [executor.submit(add_to_total) for _ in range(2)]
        wait_until(lambda: count_lock_waits() == 2, "both lock waits")
        holder.execute("COMMIT")
    assert {update.result() for update in updates} <= {1, "40001"}


def test_move_of_a_spilled_transaction_fails_a_waiting_update(node):
    first = ("UPDATE orders SET month = 2; "
             "INSERT INTO loaded SELECT n, 3 FROM generate_series(4, 200000) n")
    assert run_after_commit(node, first, "UPDATE orders SET total = 1 WHERE id = 1") == "40001"


@pytest.mark.parametrize("table, prefix, state", [
    ("orders", None, SUCCESS), ("orders_rest", None, "23514"),
    ("orders", REPEATABLE_READ, "40001"), ("orders_rest", REPEATABLE_READ, "40001")])
def test_default_partition_gets_no_row_of_a_new_partition(node, table, prefix, state):
    node.execute("CREATE TABLE orders_rest PARTITION OF orders DEFAULT")
    assert run_after_commit(node, ADD_MARCH, f"INSERT INTO {table} VALUES (3, 3)", prefix) == state
    assert not node.execute("TABLE orders_rest")


def test_new_partition_sees_the_default_row_that_it_has_waited_for(node):
    node.execute("CREATE TABLE orders_rest PARTITION OF orders DEFAULT")
    assert run_after_commit(node, "INSERT INTO orders VALUES (3, 3)", ADD_MARCH) == "23514"


def test_copy_routes_to_a_partition_that_is_added_meanwhile(node):
    with node.connect() as connection, connection.cursor().copy("COPY orders FROM STDIN") as copy:
        wait_until(lambda: node.execute(
            "SELECT FROM pg_locks WHERE relation = 'orders'::regclass"), "the lock of COPY")
        node.execute(ADD_MARCH)
        for row_id in range(10, 30000):
            copy.write_row((row_id, 1 + row_id % 3, 0))
    assert node.execute("SELECT count(*), min(month), max(month) FROM orders_3") == [(9997, 3, 3)]


def test_check_that_implies_the_bounds_saves_the_validation(node):
    node.execute("ALTER TABLE loaded ADD CHECK (month >= 3 AND month < 4)")
    with hold_injection_point(node, "partition_during_validation"):
        node.execute(f"SET statement_timeout = '20s'; {ATTACH_MARCH}")
    assert (3, "loaded") in list_locations(node)


@pytest.mark.parametrize("write, state", [
    ("INSERT INTO loaded VALUES (4, 3)", SUCCESS), ("INSERT INTO orders VALUES (4, 5)", SUCCESS),
    ("INSERT INTO loaded VALUES (4, 4)", "23514"), ("UPDATE loaded SET month = 4", "23514"),
    ("INSERT INTO orders VALUES (4, 3)", "23514"), ("UPDATE orders SET month = 3", "23514"),
    ("BEGIN; INSERT INTO loaded VALUES (4, 4); ROLLBACK", SUCCESS)])
def test_validation_blocks_no_writer_and_misses_no_row(node, write, state):
    if "orders" in write:
        node.execute("CREATE TABLE orders_rest PARTITION OF orders DEFAULT;"
                     "INSERT INTO orders VALUES (9, 9); DELETE FROM loaded")
    with ThreadPoolExecutor(1) as executor:
        with hold_injection_point(node, "partition_during_validation") as wait_for_hits:
            attachment = executor.submit(capture_sql_state, node, ATTACH_MARCH)
            wait_for_hits()
            node.execute(f"SET lock_timeout = '10s'; {write}")
        assert attachment.result() == state


def test_foreign_key_sees_a_partition_that_is_newer_than_its_statement(node):
    node.execute("CREATE TABLE customers (id int PRIMARY KEY);"
                 "INSERT INTO customers VALUES (0), (7);"
                 "ALTER TABLE orders ADD FOREIGN KEY (total) REFERENCES customers")
    first = f"{ADD_MARCH}; INSERT INTO orders VALUES (3, 3, 7)"
    assert run_after_commit(node, first, "DELETE FROM customers WHERE id = 7") == "23503"


@pytest.mark.parametrize("is_detach_first", [False, True])
def test_referenced_partition_is_not_detached(node, is_detach_first):
    node.execute(
        "CREATE TABLE lines (id int, month int, FOREIGN KEY (id, month) REFERENCES orders)")
    statements = ["INSERT INTO lines VALUES (1, 1)", "ALTER TABLE orders DETACH PARTITION orders_1"]
    assert run_after_commit(node, *statements[::-1 if is_detach_first else 1]) == "23503"


@pytest.mark.parametrize("parent, partition", [("orders", "orders_3"), ("orders_3", "orders_3a")])
def test_detached_partition_escapes_no_deferred_check(node, parent, partition):
    node.execute(f"""
        CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (0), (7), (8);
        {ADD_MARCH} PARTITION BY HASH (id);
        CREATE TABLE orders_3a PARTITION OF orders_3 FOR VALUES WITH (MODULUS 1, REMAINDER 0);
        INSERT INTO orders VALUES (3, 3, 7);
        ALTER TABLE orders ADD FOREIGN KEY (total) REFERENCES customers INITIALLY DEFERRED""")
    detach = f"ALTER TABLE {parent} DETACH PARTITION {partition}"
    assert capture_sql_state(node, f"DELETE FROM customers WHERE id = 7; {detach}") == "55006"
    node.execute("BEGIN; DELETE FROM customers WHERE id = 7; INSERT INTO customers VALUES (7);"
                 f"SET CONSTRAINTS ALL IMMEDIATE; {detach}; ROLLBACK")
    node.execute(f"DELETE FROM customers WHERE id = 8; {detach}; DROP TABLE {partition}")


def test_no_row_is_lost_while_partitions_and_their_indexes_change(node):
    node.execute("CREATE TABLE orders_rest PARTITION OF orders DEFAULT;"
                 "INSERT INTO orders SELECT n, n, 0 FROM generate_series(3, 9) n")
    is_stopping = threading.Event()

    def add_totals(seed):
        generator, added = random.Random(seed), 0
        with node.connect() as connection:
            while not is_stopping.is_set():
                number = generator.randrange(1, 10)
                key = generator.choice([f"month = {number}", "total >= 0"])
                update = f"UPDATE orders SET total = total + 1 WHERE id = {number} AND {key}"
                state = capture_sql_state(connection, update)
                assert state in (SUCCESS, "40001", "40P01")
                added += state == SUCCESS
                assert connection.execute(
                    "SELECT count(*) FROM orders WHERE total >= 0").fetchone() == (9,)
        return added

    with ThreadPoolExecutor(3) as executor:
        writers = [executor.submit(add_totals, seed) for seed in range(3)]
        try:
            for month in range(3, 10):
                node.execute(f"""
                    LOCK orders_rest;
                    CREATE TABLE part_{month} (LIKE orders INCLUDING ALL);
                    WITH moved AS (DELETE FROM orders_rest WHERE month = {month} RETURNING *)
                    INSERT INTO part_{month} TABLE moved;
                    ALTER TABLE orders ATTACH PARTITION part_{month}
                        FOR VALUES FROM ({month}) TO ({month + 1})""")
                node.execute("CREATE INDEX changing ON orders_1 (total)")
                node.execute("DROP INDEX changing")
        finally:
            is_stopping.set()
    assert node.fetch_value("SELECT sum(total) FROM orders") == sum(
        writer.result() for writer in writers)


@pytest.mark.parametrize("condition, partitions", [
    ("month = 2", "1 of 3: orders_2"), ("month >= 1 AND month < 3", "2 of 3: orders_1, orders_2"),
    ("month > 2", "2 of 3: orders_2, orders_rest"), ("month = NULL::int + 1", "0 of 3"),
    ("month = 1 OR month = 7", "2 of 3: orders_1, orders_rest"),
    ("month IN (1, 7)", "2 of 3: orders_1, orders_rest")])
def test_explain_names_the_remaining_partitions(node, condition, partitions):
    node.execute("CREATE TABLE orders_rest PARTITION OF orders DEFAULT")
    lines = node.execute(f"EXPLAIN SELECT * FROM orders WHERE {condition}")
    assert f"Partitions: {partitions}" in [line.strip() for line, in lines]


@pytest.mark.parametrize("query", [
    "SELECT * FROM orders WHERE month = (SELECT 2)",
    "SELECT * FROM orders ORDER BY month DESC LIMIT 1",
    "SELECT * FROM (VALUES (2)) v (n), LATERAL (SELECT * FROM orders WHERE month = n LIMIT 5) o"])
def test_query_reads_only_the_partition_that_it_needs(node, query):
    node.execute("CREATE INDEX ON orders (month)")
    scan_count = ("SELECT seq_scan + coalesce(idx_scan, 0) FROM pg_stat_user_tables "
                  "WHERE relname LIKE 'orders\\__' ORDER BY relname")
    (first_count,), (second_count,) = node.execute(scan_count)
    assert len(node.execute(query)) == 1
    assert node.execute(scan_count) == [(first_count,), (second_count + 1,)]


def test_partition_is_read_through_its_own_index(node):
    node.execute("CREATE INDEX only_second ON orders_2 (total)")
    assert "only_second" in str(node.execute("EXPLAIN SELECT * FROM orders WHERE total = 5"))


def test_partitioned_table_is_analyzed_automatically(node):
    node.execute("INSERT INTO orders SELECT n, 1 + n % 2 FROM generate_series(3, 1500) n")
    wait_until(lambda: node.fetch_value(
        "SELECT reltuples FROM pg_class WHERE relname = 'orders'") == 1500, "the statistics")


def test_reservable_column_of_a_partition_takes_no_row_lock(node):
    node.execute("ALTER TABLE orders ALTER total SET (reservable = true)")
    update = "UPDATE orders SET total = total + 1 WHERE id = 1 AND month = 1"
    with node.connect() as connection:
        connection.execute(f"BEGIN; {update}")
        node.execute(f"SET lock_timeout = '10s'; {update}")
        connection.execute("COMMIT")
    assert node.execute("SELECT total FROM orders_1") == [(2,)]


def test_only_the_named_table_needs_privileges(node):
    node.execute("CREATE ROLE partition_clerk; GRANT ALL ON orders TO partition_clerk")
    with node.connect() as connection:
        connection.execute("SET ROLE partition_clerk")
        for statement, state in [
                ("INSERT INTO orders VALUES (5, 1)", SUCCESS), ("TABLE orders_1", "42501"),
                ("UPDATE orders SET month = 2", SUCCESS), ("TRUNCATE orders", SUCCESS),
                ("DROP TABLE orders_1", "42501"), (ATTACH_MARCH, "42501"),
                ("ALTER TABLE orders DETACH PARTITION orders_1", "42501")]:
            assert capture_sql_state(connection, statement) == state, statement
        node.execute("ALTER TABLE orders OWNER TO partition_clerk")
        assert capture_sql_state(connection, "ALTER TABLE orders ADD extra int") == "42501"
    node.execute("DROP TABLE orders; DROP ROLE partition_clerk")


def test_cached_plan_outlives_the_planning_of_a_partial_index(node):
    node.execute("CREATE INDEX ON orders_2 (id) WHERE total > 5; ANALYZE orders")
    with node.connect() as connection:
        for total in [0, 7, -1] * 3:
            assert len(connection.execute(
                "SELECT * FROM orders WHERE total > %s AND id > 0", [total], prepare=True
            ).fetchall()) == 2 * (total < 0)


def test_partitions_survive_a_failover_and_a_backup(start_cluster, tmp_path):
    cluster = start_cluster(3)
    with start_gateway(cluster) as gateway, gateway.connect() as session:
        def insert_order(order_id):
            session.execute("INSERT INTO orders VALUES (%s, %s)", [order_id, order_id % 4],
                            prepare=True)

        session.execute("""
            CREATE TABLE orders (id int, month int, PRIMARY KEY (id, month))
                PARTITION BY RANGE (month);
            CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (1) TO (2);
            CREATE TABLE orders_rest PARTITION OF orders DEFAULT""")
        insert_order(1)
        session.execute("CHECKPOINT")
        session.execute(ADD_MARCH)
        insert_order(2)
        old_primary = cluster.get_primary()
        old_primary.kill()
        cluster.get_primary()
        insert_order(3)
        session.execute("UPDATE orders SET month = 1 WHERE id = 2")
    expected = [(1, "orders_1"), (2, "orders_1"), (3, "orders_3")]
    old_primary.start()
    cluster.wait_for_replay()
    assert list_locations(old_primary) == expected
    with restore_cluster(cluster.binary, create_backup(old_primary, tmp_path / "backup")) as copy:
        copy.get_primary().execute("INSERT INTO orders VALUES (4, 0)")
        assert list_locations(copy.get_primary()) == [*expected, (4, "orders_rest")]
