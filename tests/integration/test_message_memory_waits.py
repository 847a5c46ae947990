"""Interrupts of a large client message that waits for memory."""

import contextlib
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest
from relay_support import RawSession, read_sql_states
from test_wire_protocol import (SYNC, encode_bind, encode_execute, encode_message, encode_parse,
                                encode_query)

from harness.gateway import start_gateway
from harness.system import wait_until

MIB = 1 << 20
VALUE = b"x" * 8 * MIB
LARGE_REQUEST = encode_bind(VALUE, statement="add") + encode_execute() + SYNC


@pytest.fixture
def node(start_cluster):
    node = start_cluster(1, {"memory_budget": "64MB"}).nodes[0]
    node.execute("CREATE TABLE sizes (size int)")
    return node


@pytest.fixture
def stack(node):
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


@pytest.fixture(params=["direct", "gateway"])
def session(request, node, stack):
    session = RawSession(stack, node if request.param == "direct"
                         else stack.enter_context(start_gateway(node.cluster)))
    session.exchange_messages(encode_parse("INSERT INTO sizes VALUES (length($1))", "add") + SYNC)
    return session


@pytest.fixture
def memory_holder(node, session, stack):
    holder = RawSession(stack, node)
    # The kernel buffers less, so the node has admitted the message when this returns.
    holder.send_request(b"Q" + struct.pack("!I", 40 * MIB) + b" " * 39 * MIB)
    return holder


def cancel_large_request(session, memory_holder, request):
    def cancel_request():
        memory_holder.send_request(b" ")  # A stalled client would lose its memory.
        session.connection.cancel()
        return response.done()

    with ThreadPoolExecutor() as executor:
        response = executor.submit(session.exchange_messages, request)
        wait_until(cancel_request, "the cancellation")
    assert read_sql_states(response.result()) == ["57014"]


def test_cancel_request_ends_the_wait(node, session, memory_holder):
    small_request = encode_bind(b"x", statement="add") + encode_execute()
    for request in [encode_query(f"INSERT INTO sizes VALUES (2) -- {VALUE.decode()}"),
                    LARGE_REQUEST, small_request + LARGE_REQUEST,
                    encode_bind(VALUE, statement="add") + LARGE_REQUEST]:
        cancel_large_request(session, memory_holder, request)
        assert read_sql_states(session.exchange_messages(small_request + SYNC)) == []
    assert node.execute("TABLE sizes") == [(1,)] * 4


def test_canceled_message_removes_the_statement_that_it_replaces(session, memory_holder):
    text = f"SELECT 2 -- {VALUE.decode()}"
    for request, expected in [(encode_query(text), ["26000"]),
                              (encode_parse(text) + SYNC, ["26000"]),
                              (encode_parse(text, "named") + SYNC, [])]:
        session.exchange_messages(encode_parse("SELECT 1") + SYNC)
        cancel_large_request(session, memory_holder, request)
        assert read_sql_states(session.exchange_messages(encode_bind() + SYNC)) == expected


@pytest.mark.parametrize("has_flush", [False, True])
def test_earlier_cancel_request_does_not_end_the_wait(node, session, memory_holder, has_flush):
    if has_flush:
        session.send_request(encode_parse("SELECT 1") + encode_message("H"))
        session.stream.peek()
    session.connection.cancel()
    session.send_request(LARGE_REQUEST[:100])
    node.execute("SELECT pg_sleep(0.1), pg_terminate_backend(%s)",
                 [memory_holder.connection.info.backend_pid])
    assert read_sql_states(session.exchange_messages(LARGE_REQUEST[100:])) == []
    assert node.execute("TABLE sizes") == [(len(VALUE),)]
