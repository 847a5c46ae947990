"""Runs seeded schedules of reservations and ordinary statements against a serial model.

A statement that changed a row must have the same outcome when its transaction runs alone at its
commit. Any other outcome must be that of a state which existed while the statement ran.
"""

import collections
import os
import random
import re
import select
from decimal import ROUND_HALF_UP, Decimal
from typing import Callable, NamedTuple

import pytest
from psycopg.pq import DiagnosticField

SESSION_COUNT = 5
STEP_COUNT = 500
KEYS = [1, 2]
MAX_BIGINT = 2**63 - 1
NO_ROW, CHECK_VIOLATION, OVERFLOW = "no row", "23514", "22003"
INTERRUPTIONS = {"40001", "40P01", "57014"}
SCHEMA = """
    CREATE TABLE items (id int PRIMARY KEY, stock smallint CHECK (stock >= 0), held int,
                        total bigint, money numeric(4, 1) CHECK (money <> 13), cap int, note text,
                        CHECK (held BETWEEN 0 AND stock), CHECK (cap IS NULL OR held <= cap));
    CREATE INDEX ON items (note);
    ALTER TABLE items ALTER stock SET (reservable), ALTER held SET (reservable),
                      ALTER total SET (reservable), ALTER money SET (reservable);
    CREATE TABLE padding (filler text)"""


class Row(NamedTuple):
    stock: int = 12
    held: int = 2
    total: int = MAX_BIGINT - 8
    money: Decimal = Decimal("10.0")
    cap: int = 9
    note: str = "a"

    def format_values(self):
        return tuple(str(value + 0 if isinstance(value, Decimal) else value) for value in self)


class Statement(NamedTuple):
    text: str
    key: int | None = None
    # Returns the new row, None for a deletion, or an outcome that changes nothing.
    change_row: Callable = None
    returns_row: bool = False
    writes_row: bool = True


def check_row(row):
    row = row._replace(money=row.money.quantize(Decimal("0.1"), ROUND_HALF_UP))
    if not (-2**15 <= row.stock < 2**15 and -2**63 <= row.total < 2**63 and abs(row.money) < 1000):
        return OVERFLOW
    return row if 0 <= row.held <= min(row.stock, row.cap) and row.money != 13 else CHECK_VIOLATION


def draw_statement(generator, is_dense):
    """A dense schedule has nearly only reservations of one row's stock, so that many overlap."""
    key = KEYS[0] if is_dense else generator.choice(KEYS)
    n, note = generator.randint(1, 5), generator.choice("abc")
    large = generator.choice([-1, 1]) * generator.choice([n, MAX_BIGINT])
    amount = generator.choice([-1, 1]) * Decimal(generator.choice("1 3 0.25 0.26 9.95 600".split()))

    def update(assignments, compute, guard="true", is_match=lambda row: True):
        returns_row = generator.random() < 0.04
        return Statement(
            f"UPDATE items SET {assignments} WHERE id = {key} AND {guard}".removesuffix(" AND true")
            + " RETURNING *" * returns_row, key,
            lambda row: (check_row(row._replace(**compute(row))) if row and is_match(row)
                         else NO_ROW),
            returns_row)

    reservations = [
        update(f"stock = stock - {n}", lambda row: {"stock": row.stock - n}),
        update(f"stock = {n} + stock", lambda row: {"stock": row.stock + n}),
        update(f"stock = stock - {n}", lambda row: {"stock": row.stock - n},
               f"stock - held >= {n}", lambda row: row.stock - row.held >= n),
        update(f"stock = stock + {n}, note = '{note}'",
               lambda row: {"stock": row.stock + n, "note": note},
               "NOT stock >= 20", lambda row: row.stock < 20),
        update(f"held = held + {n}", lambda row: {"held": row.held + n},
               "(2 * held < stock OR stock > 15)",
               lambda row: 2 * row.held < row.stock or row.stock > 15),
        update("held = held + 1", lambda row: {"held": row.held + 1},
               f"note <> '{note}'", lambda row: row.note != note),
        update(f"held = held - {n}, stock = stock - {n}",
               lambda row: {"held": row.held - n, "stock": row.stock - n}),
        update(f"total = total + {large}", lambda row: {"total": row.total + large}),
        update("total = total + cap", lambda row: {"total": row.total + row.cap}),
        update(f"money = money + {amount}", lambda row: {"money": row.money + amount}),
    ]
    others = [
        update("stock = stock + 32750", lambda row: {"stock": row.stock + 32750}),
        update(f"stock = {3 * n}", lambda row: {"stock": 3 * n}),
        update("stock = stock / 2", lambda row: {"stock": row.stock // 2}),
        update("stock = stock + held", lambda row: {"stock": row.stock + row.held}),
        update(f"cap = {3 * n}", lambda row: {"cap": 3 * n}),
        update(f"cap = {2 * n}, total = total - 1",
               lambda row: {"cap": 2 * n, "total": row.total - 1}),
        update("stock = stock + 1", lambda row: {"stock": row.stock + 1},
               "stock % 2 = 0", lambda row: row.stock % 2 == 0),
        Statement(f"DELETE FROM items WHERE id = {key} AND held > 5", key,
                  lambda row: None if row and row.held > 5 else NO_ROW),
        *2 * [Statement(f"INSERT INTO items VALUES {key, *Row().format_values()} ON CONFLICT (id) "
                        "DO UPDATE SET stock = items.stock + 1", key,
                        lambda row: (check_row(row._replace(stock=row.stock + 1)) if row
                                     else Row()))],
        Statement(f"SELECT * FROM items WHERE id = {key} FOR "
                  + generator.choice(["UPDATE", "SHARE"]), key, lambda row: row or NO_ROW,
                  returns_row=True, writes_row=False),
        Statement("INSERT INTO padding SELECT repeat('x', 200) FROM generate_series(1, 500)"),
        Statement(f"ALTER TABLE items ALTER cap SET (reservable = {n > 2})"),
    ]
    if is_dense and generator.random() < 0.9:
        return generator.choice([reservation
                                 for reservation in reservations if "stock" in reservation.text])
    return generator.choice(reservations if generator.random() < 0.8 else others)


def run_serially(rows, statements):
    """Returns the new rows and the written versions by key, for (statement, returned row) pairs."""
    rows, versions = dict(rows), collections.defaultdict(list)
    for statement, returned_row in statements:
        row = rows[statement.key] = statement.change_row(rows[statement.key])
        assert not isinstance(row, str), f"{statement.text} succeeded, expected {row}"
        assert not statement.returns_row or returned_row == row.format_values(), statement.text
        if statement.writes_row:
            versions[statement.key].append(row.format_values() if row else ())
    return rows, versions


class Session:
    def __init__(self, node):
        self.connection = node.connect()
        self.pid = self.connection.execute("SELECT pg_backend_pid()").fetchone()[0]
        self.is_in_transaction = False
        self.snapshot = None  # Under REPEATABLE READ.
        self.statements = []
        self.savepoint_index = 0
        self.running_statement = None
        self.first_state_index = 0

    def is_busy(self):
        connection = self.connection.pgconn
        select.select([connection.socket], [], [], 0.001)
        connection.consume_input()
        return connection.is_busy()


class Schedule:
    def __init__(self, node, seed):
        self.generator = random.Random(seed)
        self.is_dense = seed % 2 == 1
        self.monitor = node.connect()
        self.sessions = [Session(node) for _ in range(SESSION_COUNT)]
        self.states = [{key: Row() for key in KEYS}]  # The rows after each commit.
        self.versions = collections.defaultdict(list)
        self.counts = collections.Counter()

    def finish_statement(self, session):
        *_, result = iter(session.connection.pgconn.get_result, None)
        statement, session.running_statement = session.running_statement, None
        outcome = (result.error_field(DiagnosticField.SQLSTATE) or b"").decode()
        if outcome:
            session.connection.execute("ROLLBACK TO statement")
        elif statement.key is None:
            return
        elif result.command_tuples == 1:
            returned_row = result.ntuples and tuple(
                result.get_value(0, index).decode() for index in range(1, result.nfields))
            self.counts["shared row"] += any(
                earlier.key == statement.key for other in self.sessions if other is not session
                for earlier, _ in other.statements)
            session.statements.append((statement, returned_row))
            return
        self.counts[outcome or NO_ROW] += 1
        if outcome not in INTERRUPTIONS:
            states = [session.snapshot] if session.snapshot else (
                self.states[session.first_state_index:])
            assert (outcome or NO_ROW) in [
                statement.change_row(run_serially(state, session.statements)[0][statement.key])
                for state in states], statement.text

    def wait_until_finished_or_blocked(self):
        for session in self.sessions:
            while session.running_statement:
                if not session.is_busy():
                    self.finish_statement(session)
                elif self.monitor.execute(f"SELECT pg_blocking_pids({session.pid})").fetchone()[0]:
                    break

    def check_read(self, session):
        rows, _ = run_serially(session.snapshot or self.states[-1], session.statements)
        first_note = self.generator.choice(["", "a", "b"])
        actual = session.connection.execute(
            "SELECT * FROM items" + f" WHERE note >= '{first_note}'" * bool(first_note)).fetchall()
        assert sorted((key, Row(*values)) for key, *values in actual) == [
            (key, row) for key, row in rows.items() if row and row.note >= first_note]

    def end_transaction(self, session, command):
        assert session.connection.execute(command).statusmessage == command
        if command == "COMMIT":
            rows, versions = run_serially(self.states[-1], session.statements)
            self.states.append(rows)
            for key in versions:
                self.versions[key] += versions[key]
        session.is_in_transaction, session.snapshot, session.statements = False, None, []

    def run_step(self):
        session, choice = self.generator.choice(self.sessions), self.generator.random()
        if session.running_statement:
            if choice < 0.4:
                self.monitor.execute(f"SELECT pg_cancel_backend({session.pid})")
                self.finish_statement(session)
        elif not session.is_in_transaction:
            session.snapshot = self.states[-1] if choice < 0.07 else None
            level = "REPEATABLE READ" if session.snapshot else "READ COMMITTED"
            session.connection.execute(f"BEGIN ISOLATION LEVEL {level}; SAVEPOINT chosen")
            session.is_in_transaction, session.savepoint_index = True, 0
            self.check_read(session)
        elif choice < 0.55:
            session.running_statement = draw_statement(self.generator, self.is_dense)
            session.first_state_index = len(self.states) - 1
            session.connection.execute("SAVEPOINT statement")
            session.connection.pgconn.send_query(session.running_statement.text.encode())
        elif choice < 0.65:
            self.check_read(session)
        elif choice < 0.68:
            session.connection.execute("SAVEPOINT chosen")
            session.savepoint_index = len(session.statements)
        elif choice < 0.72:
            session.connection.execute("ROLLBACK TO chosen")
            del session.statements[session.savepoint_index:]
        else:
            self.end_transaction(session, "ROLLBACK" if choice < 0.78 else "COMMIT")
        self.wait_until_finished_or_blocked()

    def close_connections(self):
        for connection in self.monitor, *(session.connection for session in self.sessions):
            connection.close()


def read_streamed_versions(node):
    versions = collections.defaultdict(list)
    for line, in node.execute("SELECT data FROM pg_logical_slot_get_changes('model', NULL, NULL) "
                              "WHERE data LIKE 'table public.items:%'"):
        key, *values = re.findall(r"\]:'?([^ ']+)", line)
        versions[int(key)].append(tuple(values))
    return versions


@pytest.fixture(scope="module")
def node(start_shared_cluster):
    node = start_shared_cluster(1, {"transaction_spill_threshold": "64kB"}).nodes[0]
    node.execute("SELECT pg_create_logical_replication_slot('model', 'test_decoding')")
    return node


@pytest.mark.parametrize("seed", range(int(os.environ.get("RESERVATION_SEEDS", 20))))
def test_schedule_matches_serial_model(node, seed):
    node.execute(f"DROP TABLE IF EXISTS items, padding; {SCHEMA}")
    for key in KEYS:
        node.execute(f"INSERT INTO items VALUES {key, *Row().format_values()}")
    read_streamed_versions(node)
    schedule = Schedule(node, seed)
    try:
        for _ in range(STEP_COUNT):
            schedule.run_step()
    finally:
        schedule.close_connections()
    assert read_streamed_versions(node) == schedule.versions
    assert schedule.counts["shared row"] > 0, schedule.counts
