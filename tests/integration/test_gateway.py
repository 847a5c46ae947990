"""A gateway in front of one node: its protocol, its options, and the loss of its link."""

import contextlib
import re
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from relay_support import LinkProxy, RawSession, find_last_token
from test_wire_protocol import (INSERT_ITEM, SCENARIOS, SELECT_ITEMS, SYNC, encode_bind,
                                encode_execute, encode_message, encode_parse, encode_query,
                                encode_statement, join_message_types, run_scenario)

from harness.gateway import start_gateway
from harness.system import run_command, wait_until

RESET_ITEMS = """
    DROP TABLE IF EXISTS items;
    CREATE TABLE items (id serial PRIMARY KEY, name text)"""
INSERT = "INSERT INTO items (name) VALUES ('a')"
READ_STATE = "SELECT lastval(), current_setting('a.b', true)"


@pytest.fixture(scope="module")
def proxy(shared_node):
    with contextlib.closing(LinkProxy(shared_node)) as link_proxy:
        yield link_proxy


@pytest.fixture(scope="module")
def gateway(shared_node, proxy):
    with start_gateway(shared_node.cluster, [proxy.address]) as running_gateway:
        yield running_gateway


@pytest.fixture
def stack(shared_node):
    shared_node.execute(RESET_ITEMS)
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


def wait_for_commit(node):
    wait_until(lambda: node.execute(SELECT_ITEMS), "the commit")


def wait_for_lock_wait(node):
    wait_until(lambda: node.execute(
        "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"), "the lock wait")


@pytest.mark.parametrize("name", SCENARIOS)
def test_responses_equal_those_of_a_direct_session(shared_node, gateway, name):
    steps = [*SCENARIOS[name], SELECT_ITEMS]
    assert list(run_scenario(gateway, steps)) == list(run_scenario(shared_node, steps))


def test_large_values_and_copy(gateway, stack):
    connection = stack.enter_context(gateway.connect())
    value = "0123456789" * 500_000
    assert connection.execute("SELECT %s::text", [value]).fetchone() == (value,)
    data = b"".join(b"%d\t%s\n" % (index, b"x" * 100) for index in range(30_000))
    with connection.cursor().copy("COPY items FROM STDIN") as copy:
        copy.write(data)
    with connection.cursor().copy("COPY items TO STDOUT") as copy:
        assert b"".join(map(bytes, copy)) == data


def test_client_that_does_not_read_blocks_no_other_session(gateway, stack):
    sessions = [RawSession(stack, gateway) for _ in range(3)]
    for session in sessions:
        session.send_request("SELECT repeat('x', 100000) FROM generate_series(1, 300)")
        session.stream.peek()
    assert gateway.fetch_value("SELECT count(*) FROM pg_stat_activity WHERE state = 'active'") == 4
    assert join_message_types(sessions[0].read_response()) == b"T" + b"D" * 300 + b"CZ"


# The requests before the lost one, that request, and those after it.
LOST_RESPONSES = {
    "commit": (["BEGIN", INSERT, "SET a.b = 'c'"], "COMMIT", []),
    "extended_commit": (["BEGIN", INSERT], encode_statement("END") + SYNC, []),
    "autocommit": ([], INSERT + " RETURNING id, set_config('a.b', 'd', false)", []),
    "whole_block": ([], f"BEGIN; {INSERT}; SET LOCAL a.b = 'e'; COMMIT", []),
    "preparation": ([encode_parse("SELECT 1", "old") + SYNC],
                    encode_message("C", "Sold") + encode_parse(INSERT, "new")
                    + encode_statement(INSERT_ITEM, b"7", b"x") + SYNC,
                    [encode_bind(b"8", b"y") + encode_execute() + SYNC,
                     *(encode_bind(statement=name) + encode_execute() + SYNC
                       for name in ("old", "new"))]),
    "read_after_commit": ([], b"".join(map(encode_statement,
                                           ["BEGIN", INSERT, "COMMIT", SELECT_ITEMS])) + SYNC, []),
}


@pytest.mark.parametrize("is_rich", [False, True])
@pytest.mark.parametrize("name", LOST_RESPONSES)
def test_lost_response_of_a_commit_is_recovered(shared_node, proxy, gateway, stack, name, is_rich):
    earlier_requests, lost_request, later_requests = LOST_RESPONSES[name]
    if is_rich:
        stack.enter_context(shared_node.connect()).execute(
            "SELECT pg_create_logical_replication_slot(%s, 'test_decoding', true)", [name])

    def run_requests(server):
        shared_node.execute(RESET_ITEMS)
        session = RawSession(stack, server)
        responses = list(map(session.exchange_messages, earlier_requests))
        proxy.drops_output = server is gateway
        session.send_request(lost_request)
        wait_for_commit(shared_node)
        if server is gateway:
            proxy.cut_link()
        responses.append(session.read_response())
        return responses + list(map(session.exchange_messages,
                                    [*later_requests, READ_STATE, SELECT_ITEMS]))

    assert run_requests(gateway) == run_requests(shared_node)


def test_uncommitted_request_runs_exactly_once(shared_node, proxy, gateway, stack):
    blocker = stack.enter_context(shared_node.connect())
    blocker.execute("BEGIN; LOCK items")
    session = RawSession(stack, gateway)
    session.send_request(INSERT)
    for _ in range(3):
        wait_for_lock_wait(shared_node)
        move_count = gateway.fetch_metric("session_moves_total")
        proxy.cut_link()
        wait_until(lambda: gateway.fetch_metric("session_moves_total") > move_count, "the move")
    blocker.execute("COMMIT")
    assert join_message_types(session.read_response()) == b"CZ"
    assert shared_node.fetch_value("SELECT count(*) FROM items") == 1


@pytest.mark.parametrize("statement", ["SELECT 1", "COMMIT", "ROLLBACK TO s"])
def test_open_transaction_fails_on_a_usable_connection(proxy, gateway, stack, statement):
    connection = stack.enter_context(gateway.connect())
    connection.execute("SET a.b = 'committed'")
    connection.execute(f"BEGIN; SET a.b = 'open'; {INSERT}; SAVEPOINT s")
    proxy.cut_link()
    with pytest.raises(psycopg.errors.SerializationFailure):
        connection.execute(statement)
    if statement != "COMMIT":
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")
    assert connection.info.transaction_status == psycopg.pq.TransactionStatus.IDLE
    assert connection.execute(READ_STATE).fetchall() == [(1, "committed")]
    assert connection.execute(SELECT_ITEMS).fetchall() == []


def test_pipeline_that_has_returned_a_result_is_not_repeated(proxy, gateway, stack):
    session = RawSession(stack, gateway)
    session.send_request(encode_statement(INSERT) + encode_message("H"))
    session.stream.peek()
    proxy.cut_link()
    assert join_message_types(session.exchange_messages(SYNC)) == b"12nCEZ"
    assert join_message_types(session.exchange_messages(SELECT_ITEMS)) == b"TCZ"


@pytest.mark.parametrize("request_bytes", [
    encode_query(f"{INSERT}; COMMIT; SELECT 1"), encode_query("SELECT 1") + encode_query(INSERT),
    encode_query(INSERT + " RETURNING repeat('x', 10000)")])
def test_commit_without_a_recoverable_response_closes_the_connection(shared_node, proxy, gateway,
                                                                     stack, request_bytes):
    session = RawSession(stack, gateway)
    proxy.drops_output = True
    session.send_request(request_bytes)
    wait_for_commit(shared_node)
    proxy.cut_link()
    assert re.fullmatch(b"E.*FATAL.*C08007.*", session.stream.read(), re.DOTALL)
    assert shared_node.fetch_value("SELECT count(*) FROM items") == 1


def test_request_with_a_side_effect_is_not_repeated(shared_node, proxy, gateway, stack):
    stack.enter_context(shared_node.connect()).execute("SELECT pg_advisory_lock(1)")
    session = RawSession(stack, gateway)
    session.send_request("SELECT setval('items_id_seq', 5), pg_advisory_xact_lock(1)")
    wait_for_lock_wait(shared_node)
    proxy.cut_link()
    assert b"C08007" in session.stream.read()


@pytest.mark.parametrize("statement", [
    "SELECT pg_advisory_lock(2)", "DECLARE held CURSOR WITH HOLD FOR SELECT 1",
    "SELECT pg_create_logical_replication_slot('temporary', 'test_decoding', true)"])
def test_session_whose_state_cannot_move_ends(proxy, gateway, stack, statement):
    session = RawSession(stack, gateway)
    session.exchange_messages(statement)
    proxy.cut_link()
    assert b"C57P01" in session.stream.read()


def test_slot_function_advances_once_the_client_has_its_rows(shared_node, gateway, stack):
    connection = stack.enter_context(gateway.connect())
    connection.execute("SELECT pg_create_logical_replication_slot('rows', 'test_decoding')")
    stack.callback(shared_node.execute, "SELECT pg_drop_replication_slot('rows')")
    connection.execute(INSERT)
    read_changes = "SELECT data FROM pg_logical_slot_get_changes('rows', NULL, NULL)"
    assert connection.execute(read_changes).fetchall()[1] == (
        "table public.items: INSERT: id[integer]:1 name[text]:'a'",)
    assert shared_node.execute(read_changes) == []


def test_cancel_request_reaches_a_session_that_has_moved(shared_node, proxy, gateway, stack):
    stack.enter_context(shared_node.connect()).execute("BEGIN; LOCK items")
    connection = stack.enter_context(gateway.connect())
    proxy.cut_link()
    result = stack.enter_context(ThreadPoolExecutor()).submit(connection.execute, INSERT)
    wait_for_lock_wait(shared_node)
    connection.cancel()
    with pytest.raises(psycopg.errors.QueryCanceled):
        result.result()


@pytest.fixture
def unprivileged_session(shared_node, proxy, gateway, stack):
    shared_node.execute("CREATE ROLE clerk LOGIN PASSWORD 'secret'; CREATE ROLE auditors;"
                        "GRANT auditors TO clerk")
    stack.callback(shared_node.execute, "DROP ROLE IF EXISTS clerk, auditors")
    stack.callback(setattr, proxy, "rewrite_input", proxy.rewrite_input)
    return stack.enter_context(contextlib.closing(gateway.connect(user="clerk", password="secret")))


def check_resumption_fails(proxy, connection, message):
    proxy.cut_link()
    with pytest.raises(psycopg.Error, match=message):
        connection.execute("SELECT 1")
    assert connection.closed


def test_changed_token_is_refused(proxy, unprivileged_session):
    token = find_last_token(proxy)
    proxy.rewrite_input = lambda data: data.replace(token, token[:-1] + bytes([token[-1] ^ 1]))
    check_resumption_fails(proxy, unprivileged_session, "invalid signature")


def test_used_token_is_refused(proxy, unprivileged_session):
    used_token = find_last_token(proxy)
    proxy.cut_link()
    assert unprivileged_session.execute("SELECT current_user").fetchone() == ("clerk",)
    token = find_last_token(proxy)
    proxy.rewrite_input = lambda data: data.replace(token, used_token)
    check_resumption_fails(proxy, unprivileged_session, "used or revoked")


def test_restored_role_passes_the_checks_of_set(proxy, unprivileged_session):
    unprivileged_session.execute("SET ROLE auditors")
    proxy.rewrite_input = lambda data: data.replace(b"auditors", b"postgres")
    check_resumption_fails(proxy, unprivileged_session, "permission denied to set role")


@pytest.mark.parametrize("statement", ["ALTER ROLE clerk NOLOGIN", "DROP ROLE clerk"])
def test_role_without_login_cannot_resume(shared_node, proxy, unprivileged_session, statement):
    shared_node.execute(statement)
    check_resumption_fails(proxy, unprivileged_session, "not permitted to log in")


def test_wrong_password_is_refused(gateway):
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        gateway.connect(password="wrong")


@pytest.mark.parametrize("listen_address, nodes, message", [
    ("0.0.0.0:1", "127.0.0.1:1", "listens only on a loopback address"),
    ("127.0.0.1:1", "node.invalid:1", "--ca-file is required"),
    ("127.0.0.1:1", "no-port", "no-port")])
def test_unsafe_or_invalid_options_are_refused(walshift_binary, listen_address, nodes, message):
    result = run_command(walshift_binary, "gateway", "--listen-address", listen_address,
                         "--nodes", nodes, check=False)
    assert result.returncode == 1 and message in result.stderr
