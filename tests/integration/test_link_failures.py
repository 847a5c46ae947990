"""Requests and session state that a gateway's link to its node loses at a bad moment."""

import contextlib
import re
import signal
import socket
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg.pq import DiagnosticField
from relay_support import LinkProxy, RawSession, find_last_token, read_sql_states
from test_tls import create_certificate
from test_wire_protocol import (SYNC, encode_bind, encode_copy, encode_execute, encode_message,
                                encode_parse, encode_query, encode_statement, join_message_types)

from harness.gateway import start_gateway
from harness.server import parse_lsn
from harness.system import wait_until

INSERT = "INSERT INTO items VALUES (1)"
READ_MODES = """SELECT current_setting('transaction_isolation'),
    current_setting('transaction_read_only'), current_setting('transaction_deferrable')"""
# The node sends the first rows, and then waits for the lock that block_requests holds.
BLOCKED_ROWS = """SELECT repeat('x', 1000), CASE WHEN id = 100 THEN pg_advisory_xact_lock(1) END
    FROM generate_series(1, 100) id"""


@pytest.fixture
def stack(shared_node):
    shared_node.execute("DROP TABLE IF EXISTS items; CREATE TABLE items (id int)")
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


@pytest.fixture
def proxy(shared_node, stack):
    return stack.enter_context(contextlib.closing(LinkProxy(shared_node)))


@pytest.fixture
def gateway(shared_node, proxy, stack):
    return stack.enter_context(start_gateway(shared_node.cluster, [proxy.address]))


def move_sessions(proxy, gateway):
    move_count = gateway.fetch_metric("session_moves_total")
    proxy.cut_link()
    wait_until(lambda: gateway.fetch_metric("session_moves_total") > move_count, "the move")


def block_requests(stack, node):
    blocker = stack.enter_context(node.connect())
    blocker.execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
    return blocker


def read_final_sql_states(session):
    """Reads until the session ends."""
    return re.findall(rb"\0C(\w{5})\0", session.stream.read())


def wait_for_lock_wait(node):
    wait_until(lambda: node.execute(
        "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"), "the lock wait")


@pytest.mark.parametrize("move_count", [1, 2])
def test_commit_fails_after_the_driver_has_consumed_the_error(proxy, gateway, stack, move_count):
    connection = stack.enter_context(gateway.connect(autocommit=False))
    connection.execute(INSERT)
    with contextlib.suppress(KeyError), connection.transaction():
        proxy.cut_link()
        raise KeyError
    if move_count == 2:
        move_sessions(proxy, gateway)
    with pytest.raises(psycopg.errors.SerializationFailure):
        connection.commit()


@pytest.mark.parametrize("statements", [
    ["BEGIN ISOLATION LEVEL REPEATABLE READ"], ["BEGIN", "SET TRANSACTION READ ONLY"],
    ["BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE"],
    ["BEGIN READ ONLY", "COMMIT", "BEGIN", "SAVEPOINT a", "SET TRANSACTION READ ONLY"]])
def test_lost_block_chains_its_modes(shared_node, proxy, gateway, stack, statements):
    relayed, direct = RawSession(stack, gateway), RawSession(stack, shared_node)
    for statement in statements:
        assert relayed.exchange_messages(statement) == direct.exchange_messages(statement)
    for _ in range(2):
        move_sessions(proxy, gateway)
        relayed.exchange_messages("SELECT 1")
    for statement in ["ROLLBACK AND CHAIN", READ_MODES]:
        assert relayed.exchange_messages(statement) == direct.exchange_messages(statement)


@pytest.mark.parametrize("define, statement, remove", [
    ("BEGIN; DECLARE source CURSOR FOR SELECT {}", "FETCH source", "ROLLBACK"),
    ("PREPARE source AS SELECT {}", "EXECUTE source", "DEALLOCATE source")])
def test_moved_statement_checks_its_columns(proxy, gateway, stack, define, statement, remove):
    session = RawSession(stack, gateway)
    for request in [define.format("1 AS a"), encode_parse(statement, "reader") + SYNC, remove]:
        session.exchange_messages(request)
    move_sessions(proxy, gateway)
    for value, expected in [("1.5::float4", ["0A000"]), ("2", [])]:
        session.exchange_messages(define.format(f"{value} AS a"))
        assert read_sql_states(session.exchange_messages(
            encode_bind(statement="reader") + encode_execute() + SYNC)) == expected
        session.exchange_messages(remove)


def test_first_replication_command_is_not_repeated(shared_node, proxy, gateway, stack):
    connection = stack.enter_context(contextlib.closing(gateway.connect(replication="database")))
    proxy.drop_trigger = b"consistent_point"
    connection.pgconn.send_query(b"CREATE_REPLICATION_SLOT feed LOGICAL test_decoding")
    wait_until(lambda: proxy.drops_output, "the response")
    proxy.cut_link()
    assert connection.pgconn.get_result().error_field(DiagnosticField.SQLSTATE) == b"08007"
    wait_until(lambda: not shared_node.execute("TABLE pg_replication_slots"), "the slot's removal")


@pytest.mark.parametrize("call", [
    "pg_replication_slot_advance('own', pg_current_wal_lsn())", "pg_drop_replication_slot('own')",
    "pg_copy_logical_replication_slot('own', 'copy')"])
def test_session_that_has_used_a_local_slot_ends(shared_node, proxy, gateway, stack, call):
    shared_node.execute("SET logical_slot_scope = local;"
                        "SELECT pg_create_logical_replication_slot('own', 'test_decoding')")
    stack.callback(shared_node.execute,
                   "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
    session = RawSession(stack, gateway)
    session.exchange_messages(f"SELECT {call}")
    proxy.cut_link()
    assert b"C57P01" in session.stream.read()


@pytest.mark.parametrize("earlier_request, request_bytes, final_status", [
    (encode_copy("FROM STDIN", b"x\n"), BLOCKED_ROWS, b"I"),
    ("SELECT 1", encode_statement(BLOCKED_ROWS) + SYNC, b"I"),
    ("SELECT 1", f"BEGIN; {INSERT}; {BLOCKED_ROWS}", b"E"),
    ("BEGIN", encode_statement(INSERT) + encode_statement(BLOCKED_ROWS) + SYNC, b"E")],
    ids=["after_failed_copy", "extended_query", "new_block", "open_block"])
def test_partly_answered_request_fails_on_a_usable_connection(
        shared_node, proxy, gateway, stack, earlier_request, request_bytes, final_status):
    block_requests(stack, shared_node)
    session = RawSession(stack, gateway)
    session.exchange_messages(earlier_request)
    session.send_request(request_bytes)
    wait_for_lock_wait(shared_node)
    session.stream.peek()
    proxy.cut_link()
    response = session.read_response()
    assert (read_sql_states(response), response[-1]) == (["40001"], (b"Z", final_status))
    session.exchange_messages("ROLLBACK")
    assert join_message_types(session.exchange_messages("TABLE items")) == b"TCZ"


def test_partly_answered_request_keeps_its_statements(shared_node, proxy, gateway, stack):
    block_requests(stack, shared_node)
    session = RawSession(stack, gateway)
    session.exchange_messages(encode_parse("SELECT 1", "old") + SYNC)
    session.send_request(encode_message("C", "Sold") + encode_parse("SELECT 2", "new")
                         + encode_statement(BLOCKED_ROWS) + encode_parse("SELECT 3", "late") + SYNC)
    session.stream.peek()
    proxy.cut_link()
    assert read_sql_states(session.read_response()) == ["40001"]
    assert [read_sql_states(session.exchange_messages(encode_bind(statement=name) + SYNC))
            for name in ("old", "new", "late")] == [["26000"], [], ["26000"]]


def test_parse_in_a_lost_transaction_removes_the_unnamed_statement(proxy, gateway, stack):
    session = RawSession(stack, gateway)
    session.send_request(encode_statement(INSERT) + encode_message("H"))
    session.stream.peek()
    move_sessions(proxy, gateway)
    assert [read_sql_states(session.exchange_messages(message + SYNC))
            for message in (encode_parse("SELECT 1"), encode_bind())] == [["40001"], ["26000"]]


def test_session_whose_client_has_seen_its_lock_ends(shared_node, proxy, gateway, stack):
    block_requests(stack, shared_node)
    session = RawSession(stack, gateway)
    session.send_request(f"SELECT pg_advisory_lock(2), * FROM ({BLOCKED_ROWS}) blocked")
    session.stream.peek()
    proxy.cut_link()
    assert b"C08007" in session.stream.read()


def test_recovery_does_not_depend_on_local_settings(shared_node, proxy, gateway, stack):
    shared_node.execute("CREATE SCHEMA sales; CREATE TABLE sales.orders (id int)")
    stack.callback(shared_node.execute, "DROP SCHEMA sales CASCADE")
    session = RawSession(stack, gateway)
    request = (encode_statement("SELECT set_config('search_path', 'sales', true)")
               + encode_parse("INSERT INTO orders VALUES (1)", "add")
               + encode_bind(statement="add") + encode_execute() + SYNC)
    proxy.drops_output = True
    session.send_request(request)
    wait_until(lambda: shared_node.execute("TABLE sales.orders"), "the commit")
    proxy.cut_link()
    assert join_message_types(session.read_response()) == b"12TDC12CZ"
    session.exchange_messages("SET search_path = sales")
    assert join_message_types(session.exchange_messages(
        encode_bind(statement="add") + encode_execute() + SYNC)) == b"2CZ"


@pytest.mark.parametrize("is_long", [False, True])
def test_request_outlasts_a_checkpoint(shared_node, proxy, gateway, stack, is_long):
    blocker = block_requests(stack, shared_node)
    session = RawSession(stack, gateway)
    session.send_request(f"SELECT pg_advisory_xact_lock(1); {INSERT}")
    wait_for_lock_wait(shared_node)
    start_lsn = shared_node.fetch_value("SELECT pg_current_wal_lsn()")
    shared_node.execute(
        "CREATE TABLE filler AS SELECT repeat('x', 1000) a FROM generate_series(1, 20000)")
    shared_node.execute("DROP TABLE filler")

    def is_start_removed():
        shared_node.execute("CHECKPOINT")
        return parse_lsn(shared_node.get_status()["oldest_lsn"]) > parse_lsn(start_lsn)

    wait_until(lambda: is_start_removed() or not is_long, "the removal of WAL")
    move_sessions(proxy, gateway)
    blocker.execute("COMMIT")
    assert join_message_types(session.read_response()) == b"TDCCZ"


@pytest.mark.parametrize("statement", [f"{INSERT} RETURNING id", "SELECT 1"])
def test_refused_token_does_not_report_a_failure(shared_node, proxy, gateway, stack, statement):
    session = RawSession(stack, gateway)
    token = find_last_token(proxy)
    proxy.drop_trigger = b"C\0\0\0"
    session.send_request(statement)
    wait_until(lambda: proxy.drops_output, "the response")
    proxy.rewrite_input = lambda data: data.replace(token, bytes(len(token)))
    proxy.cut_link()
    assert b"C08007" in session.stream.read()


def test_session_survives_the_loss_of_its_new_token(proxy, gateway, stack):
    connection = stack.enter_context(gateway.connect())
    proxy.drop_trigger = b"#\0\0\0"
    proxy.cut_link()
    wait_until(lambda: proxy.drops_output, "the new token")
    proxy.cut_link()
    assert connection.execute("SELECT 1").fetchone() == (1,)


def test_cancel_request_applies_to_the_repeated_statement(shared_node, proxy, gateway, stack):
    blocker = block_requests(stack, shared_node)
    session = RawSession(stack, gateway)
    session.send_request(f"SELECT pg_advisory_xact_lock(1); {INSERT}")
    wait_for_lock_wait(shared_node)

    def lose_cancel_request(data):
        if struct.pack("!i", 80877102) in data:
            raise OSError("the link fails")
        return data

    proxy.rewrite_input = lose_cancel_request
    session.connection.cancel()
    wait_until(lambda: gateway.fetch_metric("session_moves_total"), "the move")
    blocker.execute("COMMIT")
    assert read_sql_states(session.read_response()) == ["57014"]
    assert join_message_types(session.exchange_messages("TABLE items")) == b"TCZ"


@pytest.mark.parametrize("request_bytes", [
    encode_query(INSERT), encode_query(INSERT + ", (2)" * 100), encode_statement(INSERT) + SYNC],
    ids=["one_row", "many_rows", "parse"])
def test_cancel_request_applies_to_a_repeated_template(shared_node, proxy, gateway, stack,
                                                       request_bytes):
    session = RawSession(stack, gateway)
    lost_input = bytearray()

    def lose_requests(data):
        if struct.pack("!i", 80877102) in data:
            proxy.rewrite_input = lambda later_data: later_data
            raise OSError("the link fails")
        lost_input.extend(data)
        return b""

    proxy.rewrite_input = lose_requests
    session.send_request(request_bytes)
    wait_until(lambda: request_bytes in lost_input, "the request")
    session.connection.cancel()
    assert read_sql_states(session.read_response()) == ["57014"]
    assert shared_node.execute("TABLE items") == []


def test_canceled_begin_does_not_commit_its_pipeline(shared_node, proxy, gateway, stack):
    session = RawSession(stack, gateway)

    def lose_requests(data):
        if struct.pack("!i", 80877102) in data:
            proxy.rewrite_input = lambda later_data: later_data
            raise OSError("the link fails")
        if b"BEGIN" in data:
            is_lost.set()
            return b""
        return data

    is_lost = threading.Event()
    proxy.rewrite_input = lose_requests
    session.send_request(encode_query("BEGIN") + encode_query(INSERT))
    assert is_lost.wait(30)
    session.connection.cancel()
    assert [read_sql_states(session.read_response()) for _ in range(2)] == [[], ["57014"]]
    assert session.exchange_messages("COMMIT") == [(b"C", b"ROLLBACK\0"), (b"Z", b"I")]
    assert shared_node.execute("TABLE items") == []


@pytest.mark.parametrize("is_committed", [False, True])
def test_statement_keeps_the_types_that_its_client_knows(shared_node, proxy, gateway, stack,
                                                         is_committed):
    shared_node.execute("CREATE SCHEMA sales; CREATE TABLE sales.items (id real)")
    stack.callback(shared_node.execute, "DROP SCHEMA sales CASCADE")
    block_requests(stack, shared_node)
    session = RawSession(stack, gateway)
    proxy.drops_output = is_committed
    session.send_request(
        encode_statement("SELECT set_config('search_path', 'sales', true)")
        + encode_parse("TABLE items", "read") + encode_bind(statement="read")
        + encode_message("D", "P") + encode_parse("INSERT INTO items VALUES ($1)", "add")
        + encode_message("D", "Sadd") + encode_statement(INSERT if is_committed else BLOCKED_ROWS)
        + SYNC)
    wait_until(lambda: shared_node.execute("TABLE sales.items") if is_committed
               else session.stream.peek(), "the request")
    proxy.cut_link()
    assert read_sql_states(session.read_response()) == ([] if is_committed else ["40001"])
    assert read_sql_states(session.exchange_messages(
        encode_bind(statement="read") + encode_execute() + SYNC)) == ["0A000"]
    session.exchange_messages(encode_bind(struct.pack("!f", 7), statement="add", formats=[1])
                              + encode_execute() + SYNC)
    assert shared_node.execute("TABLE items") == [(7,)]


@pytest.mark.parametrize("is_moved", [False, True])
@pytest.mark.parametrize("order, later_order, expected", [("MDY", "DMY", b"2024-01-02"),
                                                          ("DMY", "MDY", b"2024-02-01")])
def test_new_plan_keeps_the_date_order_of_its_literals(shared_node, proxy, gateway, stack, is_moved,
                                                       order, later_order, expected):
    connection = stack.enter_context(gateway.connect())
    connection.execute(f"SET DateStyle = {order}")
    connection.pgconn.prepare(b"day", b"SELECT date '01/02/2024'")
    connection.execute(f"SET DateStyle = {later_order}")
    if is_moved:
        move_sessions(proxy, gateway)
    else:
        shared_node.execute("ALTER TABLE items ADD remark text")
    assert connection.pgconn.exec_prepared(b"day", []).get_value(0, 0) == expected


def test_recovered_statement_keeps_its_literals(shared_node, proxy, gateway, stack):
    session = RawSession(stack, gateway)
    request = encode_bind(statement="add", result_formats=[1]) + encode_execute() + SYNC
    proxy.drops_output = True
    session.send_request(
        encode_parse(f"{INSERT} RETURNING timestamptz '2020-01-01 00:00'", "add") + request)
    wait_until(lambda: shared_node.execute("TABLE items"), "the commit")
    proxy.cut_link()
    expected = dict(session.read_response())[b"D"]
    session.exchange_messages("SET TimeZone = 'Asia/Tokyo'")
    assert dict(session.exchange_messages(request))[b"D"] == expected


def encode_execution(statement_name):
    return encode_bind(statement=statement_name) + encode_execute()


@pytest.mark.parametrize("response_part", ["nothing", "start", "all"])
@pytest.mark.parametrize("prefix", ["", "DECLARE times CURSOR FOR "])
def test_moved_statement_keeps_the_time_zone_of_its_parse(shared_node, proxy, gateway, stack,
                                                          response_part, prefix):
    block_requests(stack, shared_node)
    session = RawSession(stack, gateway)
    statement = f"{prefix}SELECT extract(epoch FROM timestamptz '1970-01-01 00:00')::int"
    proxy.drops_output = response_part == "nothing"
    session.send_request(
        encode_statement("SET TimeZone = 'UTC'") + encode_parse(statement, "utc")
        + encode_statement("SET LOCAL TimeZone = 'Asia/Tokyo'") + encode_parse(statement, "tokyo")
        + encode_statement("SET TIME ZONE -3") + encode_parse(statement, "offset")
        + encode_statement("SET TimeZone = 'Europe/Paris'")
        + encode_statement(BLOCKED_ROWS if response_part == "start" else INSERT) + SYNC)
    wait_until(lambda: shared_node.execute("TABLE items") if proxy.drops_output
               else session.stream.peek(), "the request")
    move_sessions(proxy, gateway)
    session.read_response()
    for name, expected in [("utc", b"0"), ("tokyo", b"-32400"), ("offset", b"10800")]:
        response = session.exchange_messages(
            encode_statement("BEGIN") + encode_execution(name)
            + (encode_statement("FETCH times") if prefix else b"") + encode_statement("END") + SYNC)
        assert dict(response)[b"D"] == struct.pack("!hi", 1, len(expected)) + expected


def lock_table_before_recovery(stack, node, proxy, gateway):
    """Returns a session whose committed request is being recovered, and the lock's holder."""
    session = RawSession(stack, gateway)
    proxy.drops_output = True
    session.send_request(encode_parse(INSERT, "add") + encode_parse("TABLE items", "read")
                         + encode_execution("add") + SYNC)
    wait_until(lambda: node.execute("TABLE items"), "the commit")
    holder = stack.enter_context(node.connect())
    holder.execute("BEGIN; LOCK items")
    proxy.cut_link()
    return session, holder


def test_recovered_response_does_not_wait_for_a_table_lock(shared_node, proxy, gateway, stack):
    session, holder = lock_table_before_recovery(stack, shared_node, proxy, gateway)
    assert join_message_types(session.read_response()) == b"112CZ"
    holder.execute("COMMIT")
    assert join_message_types(session.exchange_messages(
        encode_execution("add") + encode_execution("read") + SYNC)) == b"2C2DDCZ"


def test_bulk_output_exceeds_its_window_without_credit(shared_node, proxy, gateway, stack):
    query = "SELECT repeat('x', 1000) FROM generate_series(1, 1000000)"
    for _ in range(3):  # Each must return its part of the shared window.
        with contextlib.ExitStack() as session_stack:
            session = RawSession(session_stack, gateway)
            session.send_request(query)
            session.stream.read(1000)
    wait_until(lambda: not shared_node.execute(
        "SELECT FROM pg_stat_activity WHERE query = %s", [query]), "the end of the sessions")
    session = RawSession(stack, gateway)
    requests = []

    def drop_input_after_the_query(data):
        has_sent_query = b"generate_series" in b"".join(requests)
        requests.append(data)
        return b"" if has_sent_query else data

    proxy.rewrite_input = drop_input_after_the_query
    session.send_request(query)
    assert session.stream.read(900_000).count(b"x" * 1000) > 800


def test_bulk_input_exceeds_its_window_without_credit(shared_node, proxy, gateway, stack):
    blocker = stack.enter_context(shared_node.connect())
    blocker.execute("SELECT pg_advisory_lock(1)")
    sizes = []
    proxy.rewrite_input = lambda data: sizes.append(len(data)) or data
    for index in range(4):  # Each must return its part of the shared window.
        session_stack = stack.enter_context(contextlib.ExitStack())
        session = RawSession(session_stack, gateway)
        session.send_request("SELECT pg_advisory_xact_lock(1)")
        sizes.clear()
        session.send_request(f"SELECT length('{'x' * 900_000}')")
        wait_until(lambda: sum(sizes) > 900_000, "the input")
        if index < 3:
            session_stack.close()
    blocker.close()
    assert join_message_types(session.read_response()) == b"TDCZ"
    assert join_message_types(session.read_response()) == b"TDCZ"
    assert gateway.fetch_metric("session_moves_total") == 0


def test_many_sessions_get_their_own_outcomes(shared_node, proxy, gateway, stack):
    sessions = [RawSession(stack, gateway) for _ in range(40)]
    for round_number in 1, 2:
        proxy.drops_output = True
        for index, session in enumerate(sessions[:20]):
            session.send_request(f"INSERT INTO items SELECT generate_series(0, {index})")
        wait_until(lambda: shared_node.fetch_value("SELECT count(*) FROM items")
                   == 210 * round_number, "the commits")
        proxy.cut_link()
        for index, session in enumerate(sessions[:20]):
            assert f"INSERT 0 {index + 1}" in str(session.read_response())
        wait_until(lambda: gateway.fetch_metric("session_moves_total") == 40 * round_number,
                   "the moves of the idle sessions")
    assert shared_node.fetch_value("SELECT count(*) FROM items") == 420


def test_link_of_release_2_is_refused_with_the_upgrade_step(shared_node):
    with socket.create_connection(("127.0.0.1", shared_node.port)) as link:
        link.sendall(struct.pack("!I2sHB", 9, b"WL", 2, 0))
        reply = link.makefile("rb").read()
    assert reply.startswith(b"E") and b"upgrade that gateway to release 0.3.0" in reply


def test_cancel_request_ends_when_the_node_has_handled_it(shared_node, gateway, stack):
    connection = stack.enter_context(gateway.connect())
    shared_node.pause()
    with ThreadPoolExecutor() as executor:
        try:
            request = executor.submit(connection.cancel)
            with pytest.raises(TimeoutError):
                request.result(timeout=0.3)
        finally:
            shared_node.resume()
    request.result()


@pytest.mark.parametrize("is_inside_row", [False, True])
def test_stopping_gateway_sends_no_wrong_bytes(proxy, gateway, stack, is_inside_row):
    session = RawSession(stack, gateway)
    if is_inside_row:
        session.send_request("SELECT repeat('x', 15000000)")
        session.stream.peek()
        proxy.drops_output = True
    else:
        proxy.drop_trigger = b"INSERT 0 1"
        session.send_request(INSERT)
        wait_until(lambda: proxy.drops_output, "the response")
    output = stop_idle_gateway(session, gateway)
    assert (b"FATAL" in output, b"C08007" in output) == (not is_inside_row,) * 2


def stop_idle_gateway(session, gateway):
    """Stops `gateway` once it has nothing more to send. Returns all that it has sent."""
    output = b""
    session.socket.settimeout(0.3)
    with contextlib.suppress(TimeoutError):
        while chunk := session.socket.recv(1 << 20):
            output += chunk
    gateway.process.send_signal(signal.SIGINT)  # SIGTERM would wait for the request.
    session.socket.settimeout(30)
    while chunk := session.socket.recv(1 << 20):
        output += chunk
    return output


def test_resumption_needs_the_encryption_that_a_login_needs(start_cluster, stack, tmp_path):
    node = start_cluster(1, create_certificate(tmp_path)).nodes[0]
    administrator = stack.enter_context(node.connect())
    proxy = stack.enter_context(contextlib.closing(LinkProxy(node)))
    gateway = stack.enter_context(start_gateway(node.cluster, [proxy.address]))
    connection = stack.enter_context(contextlib.closing(gateway.connect()))
    administrator.execute("ALTER SYSTEM SET require_ssl = on")
    administrator.execute("SELECT pg_reload_conf()")
    proxy.cut_link()
    with pytest.raises(psycopg.Error, match="requires TLS"):
        connection.execute("SELECT 1")
