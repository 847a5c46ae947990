"""What the sessions of a former primary may still do, and how gateways find its successor."""

import contextlib
import ctypes
import os
import re
import shutil
import signal
from pathlib import Path

import psycopg
import psycopg2.extras
import pytest
from relay_support import LinkProxy, RawSession, read_sql_states
from test_wire_protocol import (SYNC, encode_bind, encode_execute, encode_message, encode_parse,
                                encode_query, encode_statement, join_message_types)

from harness.gateway import get_client_address, start_gateway
from harness.system import wait_until


@pytest.fixture
def stack():
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


@pytest.fixture
def primary(shared_cluster):
    node = shared_cluster.get_primary()
    node.execute("DROP TABLE IF EXISTS items; CREATE TABLE items (id int)")
    return node


def switch_primary(cluster):
    cluster.switch_primary(successor := cluster.get_standbys()[0])
    return successor


def wait_for_sessions(node, condition, count=1):
    wait_until(lambda: node.fetch_value(
        f"SELECT count(*) FROM pg_stat_activity WHERE {condition} AND pid <> pg_backend_pid()")
        == count, f"{count} sessions with {condition}")


def test_former_primary_grants_no_advisory_lock(primary, stack):
    RawSession(stack, primary).exchange_messages("SELECT pg_advisory_lock(1)")
    holder = RawSession(stack, primary)
    holder.exchange_messages("BEGIN; SELECT pg_advisory_xact_lock(2)")
    waiters = {function: RawSession(stack, primary) for function in [
        "pg_advisory_lock", "pg_advisory_xact_lock", "pg_advisory_lock_shared"]}
    for function, waiter in waiters.items():
        waiter.send_request(f"SELECT {function}(1)")
    wait_for_sessions(primary, "wait_event_type = 'Lock'", len(waiters))
    switch_primary(primary.cluster)
    for waiter in waiters.values():
        assert read_sql_states(waiter.read_response()) == ["40001"]
    assert read_sql_states(holder.exchange_messages("COMMIT")) == ["40001"]


@pytest.mark.parametrize("statement", [
    "SELECT pg_advisory_lock(1)", "BEGIN; SELECT pg_advisory_xact_lock(1)"])
def test_replication_connection_ends_with_its_advisory_lock(primary, stack, statement):
    connection = stack.enter_context(contextlib.closing(primary.connect(replication="database")))
    connection.execute(statement)
    switch_primary(primary.cluster)
    with pytest.raises(psycopg.OperationalError):
        connection.execute("SELECT 1")
    assert connection.closed


@pytest.mark.parametrize("is_reelected", [False, True])
def test_session_that_is_never_idle_moves(primary, stack, is_reelected):
    sessions = {retry: RawSession(stack, primary)
                for retry in ["ROLLBACK AND CHAIN", "ROLLBACK; BEGIN READ ONLY"]}
    for session in sessions.values():
        session.exchange_messages("BEGIN READ ONLY; SAVEPOINT a")
    switch_primary(primary.cluster)
    if is_reelected:
        primary.cluster.switch_primary(primary)
    for retry, session in sessions.items():
        assert [read_sql_states(session.exchange_messages(request)) for request in [
            "TABLE items", "ROLLBACK TO a", retry, "TABLE items", "INSERT INTO items VALUES (1)"
        ]] == [["40001"], ["40001"], [], [], ["25006"]]


def test_relayed_session_does_not_use_the_local_slot_of_another_node(primary, stack):
    connection = stack.enter_context(contextlib.closing(primary.connect()))
    successor = switch_primary(primary.cluster)
    successor.execute("SET logical_slot_scope = local;"
                      "SELECT pg_create_logical_replication_slot('own', 'test_decoding')")
    stack.callback(successor.execute, "SELECT pg_drop_replication_slot('own')")
    with pytest.raises(psycopg.OperationalError, match="local slot belongs to one node"):
        connection.execute("SELECT pg_replication_slot_advance('own', pg_current_wal_lsn())")


def test_relayed_session_is_not_told_that_its_local_slot_is_missing(primary, stack):
    sessions = {call: RawSession(stack, primary) for call in [
        "pg_logical_slot_peek_changes('own', NULL, NULL)", "pg_drop_replication_slot('own')",
        "pg_logical_slot_get_binary_changes('own', NULL, NULL)",
        "pg_replication_slot_advance('own', '0/1')",
        "pg_copy_logical_replication_slot('own', 'copy')"]}
    primary.execute("SET logical_slot_scope = local;"
                    "SELECT pg_create_logical_replication_slot('own', 'test_decoding')")
    stack.callback(primary.execute, "SELECT pg_drop_replication_slot('own')")
    switch_primary(primary.cluster)
    for call, session in sessions.items():
        assert read_sql_states(session.exchange_messages(
            f"SELECT * FROM {call.replace('own', 'missing')}")) == ["42704"]
        session.send_request(encode_query(f"SELECT * FROM {call}") + encode_message("X"))
        assert b"C57P01" in session.stream.read()


def test_sessions_that_wait_for_their_clients_outlast_a_switchover(primary, stack):
    gateway = stack.enter_context(start_gateway(primary.cluster))
    primary.execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
    stack.callback(wait_until, lambda: primary.execute(
        "SELECT pg_drop_replication_slot('feed') FROM pg_replication_slots WHERE NOT active"))
    cursor = stack.enter_context(contextlib.closing(psycopg2.connect(
        gateway.dsn, connection_factory=psycopg2.extras.LogicalReplicationConnection))).cursor()
    cursor.start_replication("feed", decode=True)
    preparer, reader, sleeper = (RawSession(stack, primary) for _ in range(3))
    preparer.exchange_messages("BEGIN")
    preparer.send_request(encode_parse("TABLE items") + encode_message("H"))
    reader.send_request("SELECT repeat('x', 10000) FROM generate_series(1, 5000)")
    preparer.stream.peek()
    reader.stream.peek()
    sleeper.send_request("SELECT pg_sleep(60)")
    wait_for_sessions(primary, "query LIKE '%pg_sleep%'")
    successor = switch_primary(primary.cluster)
    assert read_sql_states(sleeper.read_response()) == ["40001"]
    sleeper.exchange_messages("SELECT pg_sleep(1.5)")  # A hung session would now be disconnected.

    assert read_sql_states(preparer.exchange_messages(
        encode_bind() + encode_execute() + SYNC)) == ["40001"]
    assert read_sql_states(reader.read_response()) in ([], ["40001"])
    successor.execute("INSERT INTO items VALUES (1)")
    assert wait_until(cursor.read_message, "a change").payload.startswith("BEGIN")


def test_gateway_waits_for_responses_that_only_the_former_primary_has(primary, stack):
    gateway = stack.enter_context(start_gateway(primary.cluster))
    committer, pipeline = RawSession(stack, gateway), RawSession(stack, gateway)
    committer.send_request("BEGIN; INSERT INTO items VALUES (0); COMMIT; SELECT pg_sleep(60)")
    request_count = 3000
    pipeline.send_request(
        encode_query("INSERT INTO items VALUES (1) RETURNING repeat('x', 7000)") * request_count)
    wait_for_sessions(primary, "query LIKE '%pg_sleep%'")
    switch_primary(primary.cluster)
    assert join_message_types(committer.read_response()) == b"CCCEZ"
    responses = [join_message_types(pipeline.read_response()) for _ in range(request_count)]
    assert primary.cluster.get_primary().fetch_value("SELECT sum(id) FROM items") == (
        responses.count(b"TDCZ"))


def test_gateway_login_on_a_standby_reports_a_primary(primary):
    standby_address = get_client_address(primary.cluster.get_standbys()[0])
    with (start_gateway(primary.cluster, [standby_address]) as gateway,
          gateway.connect(target_session_attrs="read-write") as connection):
        assert connection.execute("SELECT pg_is_in_recovery()").fetchone() == (False,)


@pytest.mark.parametrize("restarts_standby", [False, True])
def test_terminated_session_does_not_resume_on_another_node(start_cluster, stack, restarts_standby):
    cluster = start_cluster(3)
    node, standbys = cluster.get_primary(), cluster.get_standbys()
    proxy = stack.enter_context(contextlib.closing(LinkProxy(node)))
    gateway = stack.enter_context(
        start_gateway(cluster, [proxy.address, *map(get_client_address, standbys)]))
    wait_until(lambda: gateway.fetch_metric("has_primary"), "a login through the proxy")
    connection = stack.enter_context(contextlib.closing(gateway.connect()))
    proxy.drops_output = True
    assert node.fetch_value("SELECT pg_terminate_backend(%s)", [connection.info.backend_pid])
    wait_for_sessions(node, f"pid = {connection.info.backend_pid}", 0)
    if restarts_standby:  # It forgets the revocation, and must learn it again.
        standbys[0].restart()
        cluster.wait_for_recovery()
    cluster.switch_primary(standbys[0])
    with pytest.raises(psycopg.Error, match="revoked"):
        connection.execute("SELECT pg_sleep(10)")


@pytest.mark.parametrize("restarts_nodes", [False, True])
def test_idle_gateway_finds_a_primary_on_an_added_host(start_cluster, restarts_nodes):
    cluster = start_cluster(3, hosts=[f"127.0.0.{number}" for number in range(1, 4)])
    with start_gateway(cluster) as gateway:
        gateway.execute("SELECT 1")
        node = cluster.get_primary()
        switch_primary(cluster)
        if restarts_nodes:
            node.restart()  # No link of the gateway has then had a login.
            cluster.wait_for_recovery()
        added_node = cluster.add_node("--host", "127.0.0.5")
        added_node.start()
        wait_until(lambda: cluster.get_primary().execute(
            "SELECT DISTINCT state FROM walshift_members") == [("voter",)], "the new voter")
        cluster.switch_primary(added_node)
        wait_until(gateway.is_healthy, "the gateway's health", 10)
        assert gateway.fetch_value("SELECT pg_is_in_recovery()") is False


def test_suspended_portal_fails_on_a_former_primary(primary, stack):
    query = "SELECT pg_is_in_recovery() FROM generate_series(1, 3)"
    sessions = {text: RawSession(stack, primary) for text in [query, "EXECUTE a", "FETCH ALL b"]}
    fetch_row = encode_execute("rows", 1) + SYNC
    for text, session in sessions.items():
        session.exchange_messages(f"BEGIN; PREPARE a AS {query}; DECLARE b CURSOR FOR {query}")
        session.exchange_messages(encode_parse(text) + encode_bind(portal="rows") + fetch_row)
    switch_primary(primary.cluster)
    for session in sessions.values():
        assert read_sql_states(session.exchange_messages(fetch_row)) == ["40001"]


def test_sync_fails_after_the_loss_of_its_locks(primary, stack):
    primary.execute("INSERT INTO items VALUES (1)")
    sessions = {text: RawSession(stack, primary)
                for text in ["SELECT pg_advisory_xact_lock(1)", "TABLE items FOR UPDATE"]}
    for text, session in sessions.items():
        session.send_request(encode_statement(text) + encode_message("H"))
        session.stream.peek()
    switch_primary(primary.cluster)
    for session in sessions.values():
        assert read_sql_states(session.exchange_messages(SYNC)) == ["40001"]


def test_gateway_follows_a_cluster_that_returns_to_an_earlier_term(start_cluster, stack, tmp_path):
    cluster = start_cluster(3)
    cluster.stop()
    for node in cluster.nodes:
        shutil.copytree(node.directory, tmp_path / node.name)
    cluster.start()
    with start_gateway(cluster) as gateway:
        for _ in range(6):
            cluster.wait_for_recovery()
            switch_primary(cluster)
        session = RawSession(stack, gateway)
        session.exchange_messages("SELECT 1")
        cluster.stop()
        for node in cluster.nodes:
            shutil.rmtree(node.directory)
            shutil.copytree(tmp_path / node.name, node.directory)
            node.remove_boot_state()
        cluster.start()
        wait_until(gateway.is_healthy, "the gateway's health", 10)
        assert gateway.fetch_value("SELECT 1") == 1
        session.socket.settimeout(10)
        assert re.search(b"C57P01.*lost its earlier commits", session.stream.read())


def test_stopping_node_finishes_the_transaction_of_a_relayed_stream(node, stack):
    gateway = stack.enter_context(start_gateway(node.cluster))
    node.execute("CREATE TABLE items (body text)")
    node.execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
    node.execute("INSERT INTO items SELECT repeat('x', 10000) FROM generate_series(1, 1200)")
    session = RawSession(stack, gateway, replication="database")
    session.send_request("START_REPLICATION SLOT feed LOGICAL 0/0")
    session.stream.read(100_000)
    os.kill(node.pid, signal.SIGTERM)
    wait_until(lambda: "shutting down" in node.read_log(), "the shutdown")
    assert re.search(b"COMMIT.*C57P01", session.stream.read()[-1000:], re.DOTALL)
    node.wait_for_exit()


def find_running_session_thread(node):
    for path in Path(f"/proc/{node.pid}/task").glob("*/stat"):
        thread_id, name, state = path.read_text().split()[:3]
        if name.startswith("(session") and state == "R":
            return int(thread_id)
    return None


def test_request_that_crashes_the_primary_is_not_repeated(start_cluster, stack):
    cluster = start_cluster(3)
    node = cluster.get_primary()
    node.execute("CREATE TABLE items (id int)")
    gateway = stack.enter_context(start_gateway(cluster))
    crashing_session, other_session = RawSession(stack, gateway), RawSession(stack, gateway)
    RawSession(stack, node).exchange_messages("BEGIN; LOCK items")
    other_session.send_request("INSERT INTO items VALUES (1)")
    wait_for_sessions(node, "wait_event_type = 'Lock'")
    crashing_session.send_request(
        "SELECT FROM (SELECT generate_series(1, 1e12)) numbers WHERE random() > 1")
    wait_for_sessions(node, "query LIKE '%generate_series%'")
    thread_id = wait_until(lambda: find_running_session_thread(node), "the busy thread")
    ctypes.CDLL(None).tgkill(node.pid, thread_id, signal.SIGSEGV)
    node.wait_for_exit()
    node.log_path.write_text("")  # The crash is expected.

    # The signal can have come between two time slices, and then implicates every running request.
    if not read_sql_states(other_session.read_response()):
        assert b"C08007" in crashing_session.stream.read()
        assert gateway.fetch_value("SELECT count(*) FROM items") == 1
    else:
        assert read_sql_states(crashing_session.read_response()) == ["40001"]


def test_relayed_sessions_keep_their_input_and_state_within_the_budget(start_cluster, stack):
    cluster = start_cluster(3, {"memory_budget": "256MB"})
    node = cluster.get_primary()
    sessions = [RawSession(stack, node) for _ in range(100)]
    statements = b"".join(encode_parse(f"SELECT {name} -- {'x' * 50_000}", str(name))
                          for name in range(80))
    for index, session in enumerate(sessions):
        session.exchange_messages(
            statements + encode_parse(f"SELECT {index} -- {'x' * 50_000}", "index") + SYNC)
    blocker = RawSession(stack, switch_primary(cluster))
    blocker.exchange_messages("BEGIN; SELECT pg_advisory_xact_lock(1)")
    for index, session in enumerate(sessions):
        values = [b"%d %d" % (index, number) + b"x" * 30_000 for number in range(30)]
        session.send_request(
            b"".join(encode_statement("SELECT length($1)", value) for value in values)
            + encode_statement("SELECT pg_advisory_xact_lock_shared(1)") + SYNC)
    wait_for_sessions(cluster.get_primary(), "wait_event_type = 'Lock'", len(sessions))
    cluster.switch_primary(node)
    for index, session in enumerate(sessions):
        assert read_sql_states(session.read_response()) in ([], ["40001"])
        response = session.exchange_messages(encode_bind(
            statement="index") + encode_execute() + SYNC)
        assert dict(response)[b"D"][6:] == b"%d" % index
    # They retain 500 MB, and the node may use 1.5 times its budget.
    peak_kib = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1]
    assert int(peak_kib) < 384 * 1024 + 128 * len(sessions)


def test_request_is_not_repeated_after_two_primaries_died(start_cluster, stack):
    cluster = start_cluster(3)
    session = RawSession(stack, stack.enter_context(start_gateway(cluster)))
    session.send_request("SELECT pg_sleep(600)")
    for _ in range(2):
        node = cluster.get_primary()
        wait_for_sessions(node, "query LIKE '%pg_sleep%'")
        node.kill()
        node.start()
        cluster.wait_for_recovery()
    assert read_sql_states(session.read_response()) == ["40001"]
