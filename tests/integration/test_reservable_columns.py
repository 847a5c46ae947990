"""Reservable columns: the option, the statements that reserve, and those that lock instead."""

import contextlib
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import psycopg
import pytest

from harness.system import wait_until
from tests.integration.slot_support import hold_injection_point

SCHEMA = """
    DROP TABLE IF EXISTS lines, stock;
    CREATE TABLE stock (
        sku int PRIMARY KEY, code text UNIQUE, quantity int NOT NULL CHECK (quantity >= 0),
        sold bigint DEFAULT 0, revenue numeric(8, 2) DEFAULT 0, capacity int DEFAULT 1000,
        note text NOT NULL DEFAULT 'm', updated_at timestamptz, CHECK (quantity <= capacity));
    CREATE INDEX stock_note ON stock (note);
    CREATE TABLE lines (sku int REFERENCES stock, count int);
    INSERT INTO stock SELECT i, 'c' || i, 100 FROM generate_series(1, 3) AS i;
    INSERT INTO lines VALUES (1, 2);
    ALTER TABLE stock ALTER COLUMN quantity SET (reservable = true),
        ALTER sold SET (reservable), ALTER revenue SET (reservable = 'on')"""
SELL = "UPDATE stock SET quantity = quantity - 2 WHERE sku = 1"
QUANTITY = "SELECT quantity FROM stock WHERE sku = 1"
OPTIONS = ("SELECT attoptions FROM pg_attribute "
           "WHERE attrelid = 'stock'::regclass AND attname = 'quantity'")


@pytest.fixture
def begin(shared_node):
    """Opens a transaction on new tables. Its lock waits fail at once, unless `should_wait`."""
    def begin_transaction(should_wait=False):
        session = stack.enter_context(contextlib.closing(shared_node.connect()))
        session.execute(f"SET lock_timeout = {60_000 if should_wait else 1}; BEGIN")
        return session

    shared_node.execute(SCHEMA)
    with contextlib.ExitStack() as stack:
        yield begin_transaction


def fetch_value(session, query):
    return session.execute(query).fetchone()[0]


def capture_sqlstate(session, statement):
    with pytest.raises(psycopg.Error) as error:
        session.execute(statement)
    return error.value.sqlstate


@contextlib.contextmanager
def run_blocked(node, session, statement):
    """Yields the future of `statement` once it waits for a lock."""
    query = f"SELECT pg_blocking_pids({fetch_value(session, 'SELECT pg_backend_pid()')})"
    with ThreadPoolExecutor() as executor:
        future = executor.submit(session.execute, statement)
        wait_until(lambda: node.fetch_value(query), "the lock wait")
        yield future


@pytest.mark.parametrize("statement", [
    SELL,
    SELL + " AND quantity >= 2",
    SELL + " AND quantity + 1 BETWEEN 3 AND 500 AND quantity <> 7 AND note = 'm'",
    SELL + " AND quantity IS NOT NULL AND (quantity - sold > 1.5 OR capacity < 0)",
    SELL + " RETURNING sku, upper(code)",
    "UPDATE stock SET quantity = -2 + quantity WHERE code = 'c1'",
    "UPDATE stock SET quantity = COALESCE(quantity, 0) - 2::bigint WHERE sku IN (1, 2)",
    "UPDATE stock SET quantity = quantity - 1.9",
    "UPDATE stock SET quantity = quantity - capacity / 500 WHERE sku = 1",
    "UPDATE stock SET quantity = quantity - 2, sold = sold + 2, revenue = revenue + 2 * 1.199, "
    "updated_at = now(), note = 'sold' WHERE sku = 1",
    "UPDATE stock SET quantity = quantity - 2, updated_at = clock_timestamp() WHERE sku = 1",
    "UPDATE stock SET quantity = quantity - count FROM lines WHERE lines.sku = stock.sku",
    "UPDATE stock SET quantity = quantity - n FROM (VALUES (1, 2), (1, 2), (2, 1)) AS v (id, n) "
    "WHERE sku = id AND quantity >= n",
    "UPDATE stock SET quantity = quantity - (SELECT sum(count) FROM lines) "
    "WHERE sku IN (SELECT sku FROM lines)",
])
def test_statement_reserves(shared_node, begin, statement):
    first, second, third = begin(), begin(), begin()
    for session in first, second, third:
        assert session.execute(statement).rowcount >= 1
        assert fetch_value(session, QUANTITY) == 98
    assert shared_node.fetch_value(QUANTITY) == 100
    third.execute("COMMIT")
    second.execute("ROLLBACK")
    assert fetch_value(first, "SELECT min(quantity) FROM stock") == 96
    first.execute("COMMIT")
    assert shared_node.fetch_value(QUANTITY) == 96


def test_pipelined_prepared_statements_reserve_rows_in_any_order(shared_node, begin):
    sessions = {begin(): [1, 2, 3, 1], begin(): [3, 2, 1]}
    for session, skus in sessions.items():
        with session.pipeline():
            for sku in skus:
                session.execute("UPDATE stock SET quantity = quantity - %(n)s WHERE sku = %(sku)s "
                                "AND quantity >= %(n)s", {"n": 30, "sku": sku}, prepare=True)
    for session in sessions:
        session.execute("COMMIT")
    assert shared_node.execute("SELECT quantity FROM stock ORDER BY sku") == [(10,), (40,), (40,)]


LOCKING_STATEMENTS = [
    (SELL + " RETURNING quantity", 96),
    (SELL + " AND quantity % 2 = 0", 96),
    ("UPDATE stock SET quantity = 7 WHERE sku = 1", 7),
    ("UPDATE stock SET quantity = quantity * 2 WHERE sku = 1", 196),
    ("UPDATE stock SET quantity = quantity - 0.5 WHERE sku = 1", 98),
    ("UPDATE stock SET capacity = 100 WHERE sku = 1", 98),
    ("UPDATE stock SET capacity = 100, quantity = quantity - 2 WHERE sku = 1", 96),
    ("UPDATE stock SET code = 'new', quantity = quantity - 2 WHERE sku = 1", 96),
    ("INSERT INTO stock VALUES (1, '', 0) ON CONFLICT (sku) "
     "DO UPDATE SET quantity = stock.quantity + 1", 99),
    ("DELETE FROM lines; DELETE FROM stock WHERE sku = 1; INSERT INTO stock VALUES (1, '', 5)", 5),
    (QUANTITY + " FOR UPDATE", 98),
    (QUANTITY + " FOR SHARE", 98),
    ("ALTER TABLE stock ALTER quantity TYPE bigint USING quantity * 10", 980),
    ("ALTER TABLE stock DROP note, ADD CHECK (sku > 1 OR quantity < 99)", 98),
    ("TRUNCATE stock CASCADE; INSERT INTO stock VALUES (1, '', 5);" + SELL, 3),
]


@pytest.mark.parametrize("statement, expected", LOCKING_STATEMENTS)
def test_statement_locks_and_includes_own_reservation(shared_node, begin, statement, expected):
    holder, other = begin(), begin()
    holder.execute(SELL)
    assert capture_sqlstate(other, statement) == "55P03"
    holder.execute(f"SAVEPOINT s; {statement}; ROLLBACK TO s")
    assert fetch_value(holder, QUANTITY) == 98
    other.execute(f"ROLLBACK; BEGIN; {SELL}; ROLLBACK")
    holder.execute(statement)
    assert fetch_value(holder, QUANTITY) == expected
    holder.execute("COMMIT")
    assert shared_node.fetch_value(QUANTITY) == expected


def test_repeatable_read_locks(begin):
    holder, other = begin(), begin()
    holder.execute(SELL)
    other.execute("ROLLBACK; SET lock_timeout = 1")
    other.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM stock; SAVEPOINT s")
    assert capture_sqlstate(other, SELL) == "55P03"
    holder.execute("COMMIT")
    assert capture_sqlstate(other, f"ROLLBACK TO s; {SELL}") == "40001"


@pytest.mark.parametrize("command, expected_count", [("COMMIT", 0), ("ROLLBACK", 1)])
def test_last_units_wait_for_the_outcome(shared_node, begin, command, expected_count):
    statement = "UPDATE stock SET quantity = quantity - 60 WHERE sku = 1 AND quantity >= 60"
    holder = begin()
    holder.execute(statement)
    with run_blocked(shared_node, begin(should_wait=True), statement) as future:
        holder.execute(command)
        assert future.result().rowcount == expected_count


def test_guard_includes_own_and_other_reservations(begin):
    session = begin()
    session.execute(SELL)
    begin().execute(SELL)
    assert capture_sqlstate(session, SELL + " AND quantity >= 97") == "55P03"


def test_later_reservation_keeps_an_earlier_guard_true(begin):
    holder, other = begin(), begin()
    holder.execute(SELL + " AND quantity >= 98")
    other.execute(SELL + "; SAVEPOINT s")
    assert capture_sqlstate(other, SELL) == "55P03"
    holder.execute("COMMIT; BEGIN;" + SELL)
    other.execute("ROLLBACK TO s;" + SELL)


@pytest.mark.parametrize("assignment, sqlstate", [
    ("quantity = quantity - 101", "23514"), ("quantity = quantity + 901", "23514"),
    ("quantity = quantity + NULL", "23502"), ("quantity = quantity + 1, note = NULL", "23502"),
    ("quantity = quantity + 2147483647 - 2147483647", "22003"),
    ("revenue = revenue - 999999.996", "22003"), ("quantity = quantity + 1 / (sku - 1)", "22012")])
def test_errors_come_from_the_update(begin, assignment, sqlstate):
    assert capture_sqlstate(begin(), f"UPDATE stock SET {assignment} WHERE sku = 1") == sqlstate


@pytest.mark.parametrize("value, expected", [("NULL", "None"), ("'NaN'", "NaN"), ("1", "2.50")])
def test_special_values(shared_node, begin, value, expected):
    shared_node.execute(f"UPDATE stock SET revenue = {value}")
    shared_node.execute("UPDATE stock SET revenue = revenue + 1.5")
    assert str(shared_node.fetch_value("SELECT revenue FROM stock WHERE sku = 1")) == expected


def test_own_reads_through_an_index_and_a_cursor(shared_node, begin):
    shared_node.execute("INSERT INTO stock (sku, quantity, note) "
                        "SELECT i, 0, 'z' FROM generate_series(4, 3000) AS i")
    session = begin()
    session.execute(f"DECLARE earlier CURSOR FOR {QUANTITY}")
    for sku, note in (1, "x"), (3, "a"):
        session.execute(f"UPDATE stock SET quantity = quantity - 1, revenue = revenue + 0.1, "
                        f"note = '{note}' WHERE sku = {sku}")
    assert fetch_value(session, "FETCH earlier") == 100
    for command in "SELECT", "COMMIT":
        session.execute(command)
        assert fetch_value(session, "SELECT sum(revenue) FROM stock") == Decimal("0.2")
        for clause, expected in [("note = 'm'", [2]), ("note = 'x'", [1]),
                                 ("note BETWEEN 'a' AND 'y' ORDER BY note LIMIT 5", [3, 2, 1]),
                                 ("note BETWEEN 'b' AND 'y' ORDER BY note DESC LIMIT 5", [1, 2])]:
            query = f"SELECT sku FROM stock WHERE {clause}"
            assert "stock_note" in str(session.execute(f"EXPLAIN {query}").fetchall())
            assert [sku for sku, in session.execute(query)] == expected


def test_update_of_more_rows_than_can_be_reserved(shared_node, begin):
    shared_node.execute("INSERT INTO stock SELECT i, i, 100 FROM generate_series(4, 6000) AS i")
    holder = begin()
    holder.execute(SELL)
    begin().execute("UPDATE stock SET quantity = quantity + 1; COMMIT")
    holder.execute("COMMIT")
    assert shared_node.fetch_value("SELECT sum(quantity) FROM stock") == 6000 * 101 - 2


@pytest.mark.parametrize("statement", [
    "UPDATE stock SET sold = 0 WHERE sku = 1", QUANTITY + " FOR UPDATE", QUANTITY + " FOR SHARE",
    "CREATE INDEX ON stock (updated_at)"])
def test_overlapping_reservations_starve_nobody(shared_node, begin, statement):
    """Each transaction ends only after the next one has its reservation, or waits for it."""
    order = "INSERT INTO lines VALUES (1, 1); UPDATE stock SET sold = sold + 1 WHERE sku = 1"
    older, newer = begin(), begin()
    older.execute(order)
    with run_blocked(shared_node, begin(should_wait=True), statement) as future:
        with pytest.raises(psycopg.errors.LockNotAvailable):
            for _ in range(200):
                newer.execute(order)
                older.execute("COMMIT; BEGIN")
                older, newer = newer, older
        older.execute("COMMIT")
        future.result()


def test_concurrent_transfers_never_deadlock(shared_node, begin):
    def transfer(skus):
        session = begin(should_wait=True)
        barrier.wait()
        for _ in range(50):
            for sku, amount in zip(skus, [1, -1]):
                session.execute("UPDATE stock SET sold = sold + %s WHERE sku = %s", [amount, sku])
            assert fetch_value(session, "SELECT sum(sold) FROM stock") == 0
            session.execute("COMMIT; BEGIN")

    pairs = [(1, 2), (2, 1), (2, 3), (3, 1), (1, 3), (1, 2)]
    barrier = threading.Barrier(len(pairs))
    with ThreadPoolExecutor(len(pairs)) as executor:
        list(executor.map(transfer, pairs))
    assert shared_node.execute("SELECT sold FROM stock ORDER BY sku") == [(50,), (0,), (-50,)]


def test_option_changes_beside_open_transactions(shared_node, begin):
    holder, session = begin(), begin()
    holder.execute(SELL)
    assert fetch_value(session, OPTIONS) == ["reservable=true"]
    with shared_node.connect(application_name="pg_dump") as dump_session:
        assert fetch_value(dump_session, OPTIONS) is None
    session.execute("ALTER TABLE stock ALTER quantity RESET (reservable); COMMIT")
    assert fetch_value(session, OPTIONS) is None
    assert capture_sqlstate(session, SELL) == "55P03"
    assert capture_sqlstate(
        session, "UPDATE stock SET sold = sold + 1, quantity = 0 WHERE sku = 1") == "55P03"
    session.execute("ALTER TABLE stock ALTER quantity SET (reservable = true)")
    session.execute(SELL)
    holder.execute("COMMIT")
    assert fetch_value(session, QUANTITY) == 96


def test_option_change_fails_no_repeatable_read_writer(shared_node, begin):
    session = begin()
    session.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT FROM stock")
    shared_node.execute("ALTER TABLE stock ALTER quantity RESET (reservable)")
    assert session.execute(SELL).rowcount == 1


def test_large_values_beside_the_delta(shared_node, begin):
    shared_node.execute("ALTER TABLE stock ADD manual text;"
                        "UPDATE stock SET manual = repeat(code, 5000)")
    statement = "UPDATE stock SET quantity = quantity - 1, manual = {} WHERE sku = 1"
    query = "SELECT quantity, manual FROM stock WHERE sku = 1"
    first, second = begin(), begin()
    first.execute(statement.format("repeat('a', 9000)") + ";" + SELL)
    second.execute(SELL + ";" + statement.format("repeat('b', 9000)") + "; COMMIT")
    assert shared_node.execute(query) == [(97, "b" * 9000)]
    assert first.execute(query).fetchall() == [(94, "a" * 9000)]
    first.execute(statement.format("(SELECT manual FROM stock WHERE sku = 2)"))
    first.execute("DELETE FROM stock WHERE sku = 2; COMMIT")
    assert shared_node.execute(query) == [(93, "c2" * 5000)]


def test_reservations_pass_queued_writers_to_avoid_a_deadlock(shared_node, begin):
    """Each holder needs the other's row, for which a writer has waited too long to be passed."""
    add = "UPDATE stock SET sold = sold + 1 WHERE sku = {}".format
    holders = {sku: begin(should_wait=True) for sku in (1, 2)}
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
        futures = []
        for sku, holder in holders.items():
            earlier = begin()
            earlier.execute(add(sku))
            futures.append(stack.enter_context(run_blocked(
                shared_node, begin(should_wait=True),
                f"UPDATE stock SET note = '' WHERE sku = {sku}; COMMIT")))
            holder.execute(f"{add(sku)}; ROLLBACK; BEGIN;" * 110 + add(sku))
            earlier.execute("ROLLBACK")
        futures += [executor.submit(holder.execute, f"{add(3 - sku)}; COMMIT")
                    for sku, holder in holders.items()]
        for future in futures:
            future.result()
    assert shared_node.fetch_value("SELECT sum(sold) FROM stock") == 4


@pytest.mark.parametrize("statement, sqlstate", [
    ("ALTER TABLE stock ALTER sku SET (reservable)", "42P16"),
    ("ALTER TABLE lines ALTER sku SET (reservable)", "42P16"),
    ("ALTER TABLE stock ALTER updated_at SET (reservable)", "42804"),
    ("ALTER TABLE stock ALTER sold TYPE float8", "42804"),
    ("ALTER TABLE stock ALTER missing SET (reservable)", "42703"),
    ("ALTER TABLE stock ALTER sold SET (reservable = maybe)", "22023"),
    ("ALTER TABLE stock ALTER sold SET (reserved = true)", "22023"),
    ("ALTER TABLE stock ALTER sold RESET (reservable = true)", "42601"),
    ("ALTER TABLE stock ADD FOREIGN KEY (quantity) REFERENCES stock NOT VALID", "42P16"),
    ("CREATE INDEX ON stock (sold)", "42P16"),
    ("CREATE INDEX ON stock (sku) WHERE sold > 0", "42P16")])
def test_invalid_definition(begin, statement, sqlstate):
    assert capture_sqlstate(begin(), statement) == sqlstate


def test_operator_finds_the_awaited_row(shared_node, begin):
    def read_wait_seconds():
        return sum(map(float, re.findall(
            r'^walshift_lock_wait_seconds_total{.*table="public.stock"} (.*)',
            shared_node.fetch_text("/metrics"), re.M)))

    holder, waiter, observer = begin(), begin(should_wait=True), begin()
    holder_pid, waiter_pid = (fetch_value(connection, "SELECT pg_backend_pid()")
                              for connection in (holder, waiter))
    holder.execute(SELL + "; SELECT pg_advisory_xact_lock_shared(7, 8)")
    assert read_wait_seconds() == 0
    with run_blocked(shared_node, waiter, "UPDATE stock SET quantity = 0 WHERE sku = 1") as future:
        assert set(observer.execute(
            "SELECT locktype, relation::regclass::text, row_key, pid, mode, granted, "
            f"waitstart IS NULL FROM pg_locks WHERE pid IN {holder_pid, waiter_pid}")) == {
                ("relation", "stock", None, holder_pid, "RowExclusiveLock", True, True),
                ("relation", "stock", None, waiter_pid, "RowExclusiveLock", True, True),
                ("tuple", "stock", "(sku)=(1)", holder_pid, "ReservationLock", True, True),
                ("tuple", "stock", "(sku)=(1)", waiter_pid, "ExclusiveLock", False, False),
                ("advisory", None, None, holder_pid, "ShareLock", True, True)}
        assert observer.execute("SELECT classid, objid, objsubid FROM pg_locks "
                                "WHERE locktype = 'advisory'").fetchall() == [(7, 8, 2)]
        assert fetch_value(observer, f"SELECT pg_blocking_pids({waiter_pid})") == [holder_pid]
        assert fetch_value(observer, f"SELECT pg_blocking_pids({holder_pid})") == []
        observer.execute("CREATE ROLE outsider; SET ROLE outsider")
        assert observer.execute("SELECT count(*), count(row_key) FROM pg_locks "
                                "WHERE locktype = 'tuple'").fetchone() == (2, 0)
        holder.execute("COMMIT")
        future.result()
    assert read_wait_seconds() > 0


@pytest.mark.parametrize("removal", ["DELETE FROM stock", "UPDATE stock SET sku = 4"])
@pytest.mark.parametrize("condition", ["sku = 2", "code = 'c2'"])
def test_waiter_of_a_removed_row_does_not_wait_for_a_new_one(shared_node, begin, removal,
                                                             condition):
    remover, inserter, waiter = begin(), begin(should_wait=True), begin(should_wait=True)
    waiter.execute("SET lock_timeout = '10s'")
    remover.execute(f"{removal} WHERE sku = 2")
    with (run_blocked(shared_node, inserter, "INSERT INTO stock VALUES (2, 'new', 100)"),
          run_blocked(shared_node, waiter,
                      f"UPDATE stock SET quantity = quantity - 2 WHERE {condition}") as update):
        remover.execute("COMMIT")
        is_followed = removal.startswith("UPDATE") and condition.startswith("code")
        assert update.result().rowcount == int(is_followed)
    assert fetch_value(inserter, "SELECT quantity FROM stock WHERE code = 'new'") == 100


@contextlib.contextmanager
def hold_commit(node, statement):
    """Keeps the commit of `statement` unconfirmed, and yields an executor."""
    node.execute("SELECT pg_current_xact_id()")
    with ThreadPoolExecutor() as executor:
        with hold_injection_point(node, "wal_before_sync") as wait_for_hits:
            commit = executor.submit(node.execute, statement)
            wait_for_hits()
            yield executor
        commit.result()


RESTOCK = "UPDATE stock SET quantity = quantity + 100"
# Makes the transaction depend on the commit, so that a later condition is not tested on a snapshot.
UPDATE_OTHER = "UPDATE stock SET updated_at = now() WHERE sku = 2"
SELL_OTHER = SELL.replace("sku = 1", "sku = 2")


@pytest.mark.parametrize("unconfirmed_write, statements", [
    (RESTOCK, [UPDATE_OTHER, SELL + " AND quantity >= 120"]),
    (RESTOCK, [SELL.replace("2", "120")]),
    (RESTOCK, [SELL.replace("2", "90")] * 2),
    ("UPDATE stock SET note = 'new'", [SELL_OTHER, SELL + " AND note = 'new'"]),
    ("UPDATE stock SET capacity = 2000", [SELL.replace("- 2", "+ 1500")]),
])
def test_reservation_that_needs_an_unconfirmed_commit_waits_for_it(shared_node, begin,
                                                                   unconfirmed_write, statements):
    session = begin()
    with hold_commit(shared_node, unconfirmed_write) as executor:
        for statement in statements[:-1]:
            session.execute(statement)
        update = executor.submit(session.execute, statements[-1])
        with pytest.raises(TimeoutError):
            update.result(timeout=0.2)
    assert update.result().rowcount == 1


def test_reservation_that_holds_on_the_confirmed_row_does_not_wait(shared_node, begin):
    session = begin()
    session.execute("SET statement_timeout = '30s'")
    with hold_commit(shared_node, RESTOCK):
        assert session.execute(SELL_OTHER).rowcount == 1
        assert session.execute(SELL + " AND quantity >= 2 AND note = 'm'").rowcount == 1


def test_read_waits_for_no_unconfirmed_reservation_of_its_row(shared_node, begin):
    session = begin()
    session.execute("SET statement_timeout = '30s'")
    with hold_commit(shared_node, SELL.replace("- 2", "- 5, updated_at = now()")):
        session.execute(SELL + " AND quantity >= 2 AND note = 'm'; INSERT INTO lines VALUES (1, 2)")
        assert fetch_value(session, QUANTITY) == 98
    assert fetch_value(session, QUANTITY) == 93


@pytest.mark.parametrize("unconfirmed_writes, statement, expected_quantities", [
    # Without the wait, a read between the two commits would show a negative quantity.
    ([SELL.replace("- 2", "- 99"), SELL.replace("- 2", "+ 90")], SELL, {89}),
    ([SELL.replace("- 2", "- 1, updated_at = now()")], SELL + " RETURNING updated_at", {97}),
    (["UPDATE stock SET quantity = 50 WHERE sku = 1", SELL], SELL, {46}),
    # The foreign key depends only on the first write.
    (["UPDATE stock SET quantity = 50 WHERE sku = 1", SELL], "INSERT INTO lines VALUES (1)",
     {48, 50})])
def test_read_waits_for_other_unconfirmed_writes_of_its_row(shared_node, begin, unconfirmed_writes,
                                                            statement, expected_quantities):
    session = begin()
    with hold_commit(shared_node, unconfirmed_writes[0]) as executor:
        for write in unconfirmed_writes[1:]:
            writer = begin()
            pid = fetch_value(writer, "SELECT pg_backend_pid()")
            writer.execute(write)
            executor.submit(writer.execute, "COMMIT")
            wait_until(lambda: shared_node.execute(
                f"SELECT FROM pg_stat_activity WHERE pid = {pid} AND wait_event = 'WalSync'"),
                "the append")
        read = executor.submit(
            lambda: session.execute(statement) and fetch_value(session, QUANTITY))
        with pytest.raises(TimeoutError):
            read.result(timeout=0.2)
    assert read.result() in expected_quantities


def test_oversized_index_key_fails_the_update_and_not_the_commit(begin):
    assert capture_sqlstate(begin(), "UPDATE stock SET quantity = quantity - 2, "
                                     "note = repeat('x', 70000) WHERE sku = 1") == "54000"


@pytest.mark.parametrize("assignments, columns", [
    ("capacity = capacity + 1, updated_at = now()", ["capacity"]),
    ("capacity = 1 + capacity, sold = sold - 2", ["capacity", "sold"]),
    ("capacity = capacity * 2", []), ("capacity = 500", []), ("sku = sku + 0", []),
    ("capacity = capacity + 1, note = note || 'x'", [])])
def test_view_names_awaited_row_and_columns_to_reserve(shared_node, begin, assignments, columns):
    query = ("SELECT row_key, waiter_count, wait_count, wait_seconds > 0, suggestion "
             "FROM walshift_row_waits WHERE relation = 'stock'::regclass")
    shared_node.execute("ALTER TABLE stock ALTER sold RESET (reservable), "
                        "DROP CONSTRAINT stock_check")
    update = f"UPDATE stock SET {assignments} WHERE sku = 2"
    holder, waiter = begin(), begin(should_wait=True)
    holder.execute(update)
    assert shared_node.execute(query) == []
    with run_blocked(shared_node, waiter, update) as future:
        assert shared_node.execute(query) == [("(sku)=(2)", 1, 0, False, None)]
        holder.execute("COMMIT")
        future.result()
    waiter.execute("COMMIT")
    commands = ", ".join(f"ALTER COLUMN {column} SET (reservable = true)"
                         for column in sorted(columns, reverse=True))
    suggestion = f"ALTER TABLE public.stock {commands}" if columns else None
    assert shared_node.execute(query) == [("(sku)=(2)", 0, 1, True, suggestion)]
    if suggestion:
        shared_node.execute(suggestion)
        for session in begin(), begin():
            session.execute(update)
        assert shared_node.execute(query) == [("(sku)=(2)", 0, 1, True, None)]
