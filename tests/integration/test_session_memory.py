"""Sessions share, evict, spill or wait for memory. bench.memory measures the resident result."""

import contextlib
import os
import select
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from bench.memory import read_peak_memory
from harness.system import wait_until
from tests.integration.sql_outcome import capture_outcome, make_outcome

MIB = 1 << 20


@pytest.fixture
def node(start_cluster):
    """Has 32 MiB of work memory, 16 MiB for running statements and 4 MiB for cached plans."""
    node = start_cluster(1, {"memory_budget": "64MB"}).nodes[0]
    node.execute("CREATE TABLE scans (id int, note text)")
    return node


@pytest.fixture
def connect(node):
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(contextlib.closing(node.connect()))


def format_list(length):
    return ", ".join(map(str, range(length)))


def format_insert(row_count):
    """Needs 3.2 KiB per row, because the differing E strings prevent a row template."""
    return "INSERT INTO scans VALUES " + ", ".join(f"({i}, E'{i % 2}')" for i in range(row_count))


def count_spill_files(node):
    descriptors = Path(f"/proc/{node.pid}/fd").iterdir()
    return sum("/spill/" in os.path.realpath(path) for path in descriptors)


def test_large_statements_wait_while_small_ones_and_the_lock_holder_run(node, connect):
    statement = format_insert(4000)
    holder, other = connect(), connect()
    holder.execute("BEGIN; LOCK scans")
    with ThreadPoolExecutor(6) as executor:
        try:
            outcomes = [executor.submit(capture_outcome, connect(), statement) for _ in range(6)]
            wait_until(lambda: node.fetch_value(
                "SELECT count(*) >= 2 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"))
            assert capture_outcome(other, f"SELECT 1 IN ({format_list(500)})") == [(True,)]
            other.execute("SET statement_timeout = '1s'")
            assert capture_outcome(other, f"SELECT 1 IN ({format_list(10_000)})") == "57014"
            holder.execute(statement)
        finally:
            holder.execute("COMMIT")
        assert [outcome.result() for outcome in outcomes] == ["INSERT 0 4000"] * 6


def test_idle_prepared_statements_and_portals_leave_the_memory_to_others(connect):
    """Each statement needs most of the memory that any statement can get."""
    statement = format_insert(12_000).encode()
    sessions = [connect() for _ in range(4)]
    for session, name in zip(sessions, [b"", b"named"] * 2):
        session.execute("BEGIN")
        assert "sql_state" not in make_outcome(session.pgconn.prepare(name, statement))
    for session, name in zip(sessions, [b"", b"named"] * 2):
        assert session.pgconn.exec_prepared(name, []).command_status == b"INSERT 0 12000"


def test_spilled_statements_keep_their_text_and_types(node, connect):
    session = connect()
    for index in range(60):
        session.execute(f"PREPARE query{index} (bigint) AS SELECT {index}, $1, id FROM scans "
                        f"WHERE id = $2 AND note <> '{'x' * 100_000}'")
    assert count_spill_files(node) == 1
    session.execute("INSERT INTO scans VALUES (7, ''); ALTER TABLE scans ADD weight int")
    for index in range(60):
        assert capture_outcome(session, f"EXECUTE query{index} (5, 7)") == [(index, 5, 7)]
    session.execute("ALTER TABLE scans ALTER id TYPE bigint")
    for index in range(60):
        assert capture_outcome(session, f"EXECUTE query{index} (5, 7)") == "0A000"
    session.execute("DEALLOCATE ALL")
    wait_until(lambda: count_spill_files(node) == 0, "the file to be closed")


def test_prepare_reports_the_position_in_its_own_text(connect):
    with pytest.raises(psycopg.errors.UndefinedColumn) as error:
        connect().execute('PREPARE "as" (int) AS SELECT missing')
    assert error.value.diag.statement_position == "30"


def test_small_query_runs_while_idle_transactions_hold_the_work_memory(connect):
    for row_count in [3000] * 12 + [500] * 8 + [150] * 8:
        connect().execute("BEGIN; INSERT INTO scans SELECT i, repeat('x', 800) "
                          f"FROM generate_series(1, {row_count}) AS i")
    query = "SELECT count(DISTINCT i) FROM generate_series(1, 5000) AS i"
    assert capture_outcome(connect(), query) == [(5000,)]


@pytest.mark.parametrize("template", [
    "SET app.value{} = '" + "x" * 100_000 + "'",
    "SAVEPOINT savepoint{}",
    "DECLARE cursor{} CURSOR FOR SELECT 1 IN (" + format_list(200) + ")",
], ids=["settings", "savepoints", "cursors"])
def test_session_state_is_bounded(connect, template):
    for _ in range(2):
        session = connect()
        session.execute(f"BEGIN; SET app.document = '{'x' * 100_000}'")
        for index in range(50):
            session.execute(template.format(index))
        with pytest.raises(psycopg.errors.OutOfMemory):
            for index in range(50, 500):
                session.execute(template.format(index))
        connect().execute("BEGIN; SET app.tenant = 1; SAVEPOINT a; DECLARE b CURSOR FOR SELECT 1")
        session.execute("ROLLBACK")


def test_client_that_stalls_inside_a_message_gives_up_its_memory(connect):
    stalled, other = connect(), connect()
    with socket.socket(fileno=os.dup(stalled.fileno())) as client:
        client.settimeout(60)
        # The kernel buffers less, so the node has admitted the message when sendall returns.
        client.sendall(b"Q" + struct.pack("!I", 40 * MIB) + b" " * 39 * MIB)
        assert other.execute("SELECT length(%b)", [b"x" * 8 * MIB]).fetchone() == (8 * MIB,)
        assert b"incomplete message" in client.recv(1000)


def test_client_that_stops_reading_a_large_row_gives_up_its_memory(node, connect):
    stalled, other = connect(), connect()
    stalled.pgconn.send_query(b"SELECT repeat('x', 30000000)")
    select.select([stalled], [], [], 60)
    assert capture_outcome(other, "SELECT repeat('x', 8000000)") == [("x" * 8_000_000,)]
    wait_until(lambda: not node.execute("SELECT 1 FROM pg_stat_activity WHERE pid = %s",
                                        [stalled.info.backend_pid]), "the session to end")


def test_idle_transactions_spill_their_last_large_row(node, connect):
    sessions = [connect() for _ in range(20)]
    for session in sessions:
        session.execute("BEGIN; INSERT INTO scans VALUES (1, repeat('x', 3000000))")
    assert count_spill_files(node) >= 8
    for session in sessions:
        session.execute("COMMIT")
    assert node.fetch_value("SELECT sum(length(note)) FROM scans") == 60_000_000


@pytest.mark.parametrize("statement", [
    "SELECT * FROM scans FOR UPDATE",
    f"UPDATE scans SET id = 1 WHERE id IN ({format_list(3000)})"], ids=["row", "text"])
def test_lock_waiters_leave_memory_for_the_holder(node, connect, statement):
    node.execute("INSERT INTO scans VALUES (1, repeat('x', 900000))")
    holder = connect()
    holder.execute(f"SET statement_timeout = '20s'; BEGIN; {statement}")

    def run_transaction(session):
        with session.transaction():
            session.execute(statement)
            session.execute(statement)

    def count_lock_waiters():
        return node.fetch_value(
            "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'")

    with ThreadPoolExecutor(20) as executor:
        transactions = [executor.submit(run_transaction, connect()) for _ in range(20)]
        try:
            wait_until(lambda: count_lock_waiters() >= 4)
            # Waiters that borrow work memory need 100 ms each.
            for _ in range(3):
                holder.execute("SELECT pg_sleep(0.5)")
                holder.execute(statement)
        finally:
            holder.execute("COMMIT")
        for transaction in transactions:
            transaction.result(timeout=50)


def test_equal_long_index_keys_do_not_stay_in_memory(node):
    node.execute("CREATE INDEX ON scans (note)")
    for _ in range(60):
        node.execute("INSERT INTO scans SELECT n, repeat('x', 8000) FROM generate_series(1, 100) n")
    node.execute("CHECKPOINT")
    node.restart()
    initial_peak = read_peak_memory(node.pid)
    assert node.fetch_value("SELECT count(*) FROM scans WHERE note = repeat('x', 8000)") == 6000
    assert read_peak_memory(node.pid) - initial_peak < 40 * MIB


@pytest.mark.parametrize("index", ["CREATE INDEX ON scans (note)",
                                   "ALTER TABLE scans ADD PRIMARY KEY (note)"])
def test_size_of_an_index_entry_is_limited(node, connect, index):
    session = connect()
    session.execute(f"{index}; INSERT INTO scans VALUES (1, repeat('x', 65000))")
    for statement in ("INSERT INTO scans VALUES (2, repeat('x', 66000))",
                      "UPDATE scans SET note = repeat('x', 66000)"):
        assert capture_outcome(session, statement) == "54000"


def test_commit_that_waits_for_row_memory_can_be_cancelled(node, connect):
    insert = "INSERT INTO scans VALUES ({}, repeat('x', 900000))"
    writer, blocker, reader = connect(), connect(), connect()
    writer.execute(f"BEGIN; {insert.format(1)}")
    blocker.execute("SELECT pg_advisory_lock(1)")
    reader.execute("SET statement_timeout = '1s'")
    for _ in range(16):
        connect().pgconn.send_query(
            f"{insert.format(2)} RETURNING pg_advisory_xact_lock(1)".encode())
    wait_until(lambda: capture_outcome(reader, insert.format(3)) == "57014")
    writer.execute("SET LOCAL statement_timeout = '500ms'")
    assert capture_outcome(writer, "COMMIT") == "57014"
    blocker.close()
    assert writer.execute("SELECT id FROM scans WHERE id = 1").fetchall() == []
