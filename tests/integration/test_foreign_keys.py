"""Foreign keys under load and in COPY. sql_cases/ and test_isolation.py have the rest."""

import contextlib
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from bench.memory import MIB, read_peak_memory

SETUP = """
    DROP TABLE IF EXISTS parent, child;
    CREATE TABLE parent (id int PRIMARY KEY, amount int);
    CREATE TABLE child (id serial PRIMARY KEY,
        parent_id int REFERENCES parent ON DELETE {action} ON UPDATE {action} {deferral});
    CREATE INDEX ON child (parent_id)"""

WRITES = [
    "INSERT INTO parent VALUES ({0}, 0) ON CONFLICT (id) DO UPDATE SET amount = parent.amount + 1",
    "INSERT INTO child (parent_id) VALUES ({0})",
    "DELETE FROM parent WHERE id = {0}",
    "INSERT INTO child (parent_id) VALUES ({0}); UPDATE parent SET id = {0} WHERE id = {1}",
    "DELETE FROM parent WHERE id = {0}; DELETE FROM child WHERE parent_id = {0}",
    "DELETE FROM child WHERE parent_id = {0}",
    "UPDATE parent SET id = {1} WHERE id = {0}",
    "UPDATE child SET id = DEFAULT WHERE id = (SELECT min(id) FROM child WHERE parent_id = {0})",
]
READ_ORPHANS = "SELECT * FROM child WHERE parent_id NOT IN (SELECT id FROM parent)"


@pytest.mark.parametrize("action, deferral", [
    ("NO ACTION", ""), ("CASCADE", ""), ("NO ACTION", "INITIALLY DEFERRED")])
def test_concurrent_writes_leave_no_orphan(shared_node, action, deferral):
    def run_writer(seed):
        generator = random.Random(seed)
        level = ["read committed", "repeatable read"][seed % 2]
        with shared_node.connect() as session:
            session.execute(f"SET default_transaction_isolation = '{level}'")
            for _ in range(400):
                with contextlib.suppress(errors.ForeignKeyViolation, errors.UniqueViolation,
                                         errors.SerializationFailure, errors.DeadlockDetected):
                    session.execute(generator.choice(WRITES).format(*generator.sample(range(4), 2)))
                assert session.execute(READ_ORPHANS).fetchall() == []

    with shared_node.connect() as connection, ThreadPoolExecutor(6) as pool:
        connection.execute(SETUP.format(action=action, deferral=deferral))
        list(pool.map(run_writer, range(6)))


def test_copy_checks_keys_after_the_last_row(connection):
    def copy_rows(data):
        with connection.cursor().copy("COPY tree FROM STDIN") as copy:
            copy.write(data)

    connection.execute("CREATE TABLE tree (id int PRIMARY KEY, parent_id int REFERENCES tree)")
    copy_rows("1\t2\n2\t\\N\n")
    with pytest.raises(errors.ForeignKeyViolation) as failure:
        copy_rows("3\t1\n4\t5\n")
    diagnostic = failure.value.diag
    assert diagnostic.constraint_name == "tree_parent_id_fkey"
    assert diagnostic.message_detail == 'Key (parent_id)=(5) is not present in table "tree".'
    assert connection.execute("SELECT count(*) FROM tree").fetchone() == (2,)


def test_children_before_their_deferred_parents_take_linear_time(connection):
    """A scan of the unindexed child table for each missing parent would take minutes."""
    row_count = 50000
    with connection.transaction(force_rollback=True):
        connection.execute("""SET LOCAL statement_timeout = '30s';
            CREATE TABLE late_parents (id int PRIMARY KEY);
            CREATE TABLE early_children (parent_id int REFERENCES late_parents
                                         DEFERRABLE INITIALLY DEFERRED)""")
        with connection.cursor().copy("COPY early_children FROM STDIN") as copy:
            copy.write("".join(f"{key + 1}\n" for key in range(row_count)))
        connection.execute(f"INSERT INTO late_parents SELECT generate_series(2, {row_count})")
        with pytest.raises(errors.ForeignKeyViolation, match=r"\(parent_id\)=\(1\)"):
            connection.execute("SET CONSTRAINTS ALL IMMEDIATE")


def test_set_constraints_checks_each_violation_once(connection):
    with connection.transaction(force_rollback=True):
        connection.execute("""SET LOCAL statement_timeout = '30s';
            CREATE TABLE late_parents (id int PRIMARY KEY);
            CREATE TABLE early_children (parent_id int REFERENCES late_parents DEFERRABLE);
            DO 'BEGIN FOR n IN 1..20000 LOOP
                SET CONSTRAINTS ALL DEFERRED;
                INSERT INTO early_children VALUES (n); INSERT INTO late_parents VALUES (n);
                SET CONSTRAINTS ALL IMMEDIATE;
            END LOOP; END'""")


@pytest.mark.parametrize("statements", [
    "SAVEPOINT s; INSERT INTO items VALUES (2); SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s",
    "INSERT INTO items VALUES (3, NULL, 4); INSERT INTO items VALUES (4);"
    " SET CONSTRAINTS items_second_id_fkey IMMEDIATE",
    "INSERT INTO items VALUES (2); SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED;"
    " DELETE FROM items WHERE id = 2"])
def test_commit_finds_a_violation_after_set_constraints(connection, statements):
    connection.execute(f"""BEGIN; CREATE TABLE items (id int PRIMARY KEY,
        first_id int REFERENCES items INITIALLY DEFERRED,
        second_id int REFERENCES items INITIALLY DEFERRED);
        INSERT INTO items VALUES (1, 2); {statements}""")
    with pytest.raises(errors.ForeignKeyViolation, match="items_first_id_fkey"):
        connection.execute("COMMIT")


def test_cascade_has_no_depth_limit(connection):
    connection.execute("""
        CREATE TABLE chain (id int PRIMARY KEY, previous int REFERENCES chain ON DELETE CASCADE);
        CREATE INDEX ON chain (previous);
        INSERT INTO chain SELECT n, nullif(n - 1, 0) FROM generate_series(1, 20000) n""")
    connection.execute("DELETE FROM chain WHERE id = 2")
    assert connection.execute("SELECT id FROM chain").fetchall() == [(1,)]


def test_cascade_to_several_tables_spills_its_changes(start_cluster):
    node = start_cluster(1, {"memory_budget": "64MB"}).nodes[0]
    node.execute("CREATE TABLE parent (id text PRIMARY KEY);"
                 "INSERT INTO parent SELECT rpad(n::text, 8000) FROM generate_series(1, 1500) n")
    for name in "abcdefgh":
        node.execute(f"""
            CREATE TABLE {name} (id int PRIMARY KEY,
                                 parent_id text REFERENCES parent ON DELETE CASCADE);
            CREATE INDEX ON {name} (parent_id);
            INSERT INTO {name} SELECT id::int, id FROM parent""")
    initial_peak = read_peak_memory(node.pid)
    node.execute("BEGIN; DELETE FROM parent; ROLLBACK")
    assert read_peak_memory(node.pid) - initial_peak < 48 * MIB


def test_owner_needs_no_usage_of_the_schema(connection):
    with connection.transaction(force_rollback=True):
        connection.execute("""
            CREATE ROLE keeper; CREATE SCHEMA shop;
            CREATE TABLE shop.orders (id int PRIMARY KEY);
            CREATE TABLE shop.items (id int REFERENCES shop.orders ON DELETE CASCADE);
            ALTER TABLE shop.orders OWNER TO keeper; ALTER TABLE shop.items OWNER TO keeper;
            INSERT INTO shop.orders VALUES (1), (2); INSERT INTO shop.items VALUES (1), (2);
            DELETE FROM shop.orders WHERE id = 1""")
        assert connection.execute("TABLE shop.items").fetchall() == [(2,)]


def test_row_that_two_cascades_update_is_checked_in_its_final_state(shared_node, postgres):
    """PostgreSQL checks `next_id` before its own cascade, unless that check is deferred."""
    setup = """
        CREATE TABLE accounts (id int PRIMARY KEY);
        CREATE TABLE profiles (
            id int PRIMARY KEY REFERENCES accounts ON UPDATE CASCADE,
            owner_id int REFERENCES accounts ON UPDATE CASCADE,
            next_id int REFERENCES profiles ON UPDATE CASCADE DEFERRABLE);
        INSERT INTO accounts VALUES (1), (2);
        INSERT INTO profiles VALUES (1, 1, 2), (2, 2, NULL)"""
    update, query = "UPDATE accounts SET id = id + 10", "SELECT * FROM profiles ORDER BY id"
    for server in shared_node, postgres:
        server.execute(setup)
    with pytest.raises(errors.ForeignKeyViolation):
        postgres.execute(update)
    postgres.execute(f"BEGIN; SET CONSTRAINTS ALL DEFERRED; {update}; COMMIT")
    shared_node.execute(update)
    assert shared_node.execute(query) == postgres.execute(query) == [(11, 11, 12), (12, 12, None)]


def test_rollback_to_a_savepoint_discards_its_deferred_checks(connection):
    connection.execute("""
        CREATE TABLE parts (id int PRIMARY KEY, parent_id int);
        INSERT INTO parts VALUES (1, 9);
        ALTER TABLE parts ADD FOREIGN KEY (parent_id) REFERENCES parts
            INITIALLY DEFERRED NOT VALID""")
    rollback = "SAVEPOINT s; INSERT INTO parts VALUES (2, 9); ROLLBACK TO s"
    orphan = "INSERT INTO parts VALUES (3, 8)"
    connection.execute(f"BEGIN; {rollback}; COMMIT")
    connection.execute(f"BEGIN; {rollback}; {orphan}; DELETE FROM parts WHERE id = 3; COMMIT")
    for statements in [f"{orphan}; {rollback}", f"{rollback}; {orphan}"]:
        with pytest.raises(errors.ForeignKeyViolation, match=r"\(8\)"):
            connection.execute(f"BEGIN; {statements}; COMMIT")
