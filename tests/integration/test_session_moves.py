"""Sessions continue across a change of primary, both directly and through a gateway."""

import asyncio
import contextlib
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import asyncpg
import psycopg
import psycopg2.extras
import pytest
from psycopg.conninfo import conninfo_to_dict
from slot_support import hold_injection_point

from harness.gateway import get_client_address, start_gateway
from harness.system import wait_until

SETUP = """
    DROP TABLE IF EXISTS counters;
    CREATE TABLE counters (id serial PRIMARY KEY, amount int NOT NULL DEFAULT 0);
    INSERT INTO counters (amount) SELECT 0 FROM generate_series(1, 8)"""
INCREMENT = "UPDATE counters SET amount = amount + 1 WHERE id = %s RETURNING amount"
READ_TOTAL = "SELECT sum(amount) FROM counters"


@pytest.fixture(scope="module")
def tls_cluster(start_shared_cluster):
    return start_shared_cluster(hosts=[f"127.0.0.{number}" for number in range(1, 5)])


@pytest.fixture(params=["direct", "gateway"])
def endpoint(request, tls_cluster):
    tls_cluster.get_primary().execute(SETUP)
    if request.param == "direct":
        yield tls_cluster.get_primary()
        return
    # It must learn the other members from a standby.
    with start_gateway(tls_cluster, [get_client_address(tls_cluster.get_standbys()[0])]) as gateway:
        yield gateway


def rotate_primary(cluster):
    """Yields after each switchover. The last one returns to the first primary."""
    index = cluster.nodes.index(cluster.get_primary())
    for node in cluster.nodes[index + 1:] + cluster.nodes[:index + 1]:
        cluster.switch_primary(node)
        yield node


def test_session_keeps_its_state(tls_cluster, endpoint):
    endpoint.execute("DROP ROLE IF EXISTS clerks; CREATE ROLE clerks SUPERUSER")
    with endpoint.connect(application_name="orders", options="-c lock_timeout=7s") as connection:
        connection.execute("""
            SET ROLE clerks; SET lock_timeout = '9s'; SET app.tenant = 'north';
            SET TIME ZONE 'Asia/Tokyo'; SELECT nextval('counters_id_seq');
            PREPARE read_epoch AS SELECT extract(epoch FROM timestamptz '1970-01-01 09:00');
            SET TIME ZONE 'Europe/Riga'""")
        for primary in rotate_primary(tls_cluster):
            *state, process_id = connection.execute("""
                SELECT current_user, session_user, current_setting('application_name'),
                    current_setting('lock_timeout'), current_setting('app.tenant'),
                    current_setting('TimeZone'), lastval(), pg_is_in_recovery(), %s::int,
                    pg_backend_pid()""", [5], prepare=True).fetchone()
            assert state == ["clerks", "postgres", "orders", "9s", "north", "Europe/Riga", 9, False,
                             5]
            assert connection.execute("EXECUTE read_epoch").fetchone() == (0,)
            assert primary.execute("SELECT 1 FROM pg_stat_activity WHERE pid = %s", [process_id])
        connection.execute("RESET ALL")
        assert connection.execute("SHOW lock_timeout").fetchone() == ("7s",)


@pytest.mark.parametrize("query_mode", ["simple", "prepared"])
def test_pgbench_survives_switchovers(tls_cluster, endpoint, postgres_binary_directory,
                                      tmp_path, query_mode):
    script_path = tmp_path / "script.sql"
    script_path.write_text("BEGIN;\nUPDATE counters SET amount = amount + 1 WHERE id = 1;\nEND;\n")
    with subprocess.Popen([postgres_binary_directory / "pgbench", "-n", "-c8", "-T600", "-R200",
                           "--verbose-errors", "-M", query_mode, "-f", script_path, endpoint.dsn],
                          stderr=subprocess.PIPE, text=True) as pgbench:
        try:
            wait_until(lambda: endpoint.fetch_value(READ_TOTAL), "pgbench to start")
            for primary in rotate_primary(tls_cluster):
                total = primary.fetch_value(READ_TOTAL)
                wait_until(lambda: primary.fetch_value(READ_TOTAL) > total + 20, "more commits")
        finally:
            pgbench.kill()
        assert pgbench.stderr.read() == ""


def test_switchover_ends_only_what_cannot_move(tls_cluster, endpoint):
    with endpoint.connect() as writer, contextlib.closing(endpoint.connect()) as lock_holder:
        writer.execute("BEGIN; DELETE FROM counters")
        lock_holder.execute("SELECT pg_advisory_lock(1)")
        tls_cluster.switch_primary(tls_cluster.get_standbys()[0])
        with pytest.raises(psycopg.errors.SerializationFailure):
            writer.execute("SELECT count(*) FROM counters")
        writer.execute("ROLLBACK")
        assert writer.execute(INCREMENT, [1]).fetchone() == (1,)
        with pytest.raises(psycopg.OperationalError):
            lock_holder.execute("SELECT 1")
        assert lock_holder.closed


def test_response_is_delivered_when_a_session_returns_to_its_node(tls_cluster):
    node = tls_cluster.get_primary()

    def run_requests(connection):
        # A former primary answers SHOW, so a response is in flight when the session moves.
        with pytest.raises(psycopg.errors.SerializationFailure):
            while True:
                connection.execute("SHOW lock_timeout")

    with ThreadPoolExecutor(4) as executor, contextlib.ExitStack() as stack:
        connections = [stack.enter_context(contextlib.closing(node.connect())) for _ in range(4)]
        tls_cluster.switch_primary(tls_cluster.get_standbys()[0])
        for connection in connections:
            connection.execute("SET idle_in_transaction_session_timeout = '30s'")
            connection.execute("BEGIN")
        results = executor.map(run_requests, connections)
        tls_cluster.switch_primary(node)
        assert list(results) == [None] * 4


def test_stream_continues_through_a_switchover(tls_cluster, endpoint):
    with contextlib.closing(psycopg2.connect(
            endpoint.dsn, connection_factory=psycopg2.extras.LogicalReplicationConnection)) as link:
        cursor = link.cursor()
        cursor.execute("CREATE_REPLICATION_SLOT moved TEMPORARY LOGICAL test_decoding")
        cursor.start_replication("moved", decode=True)
        tls_cluster.switch_primary(tls_cluster.get_standbys()[0])
        tls_cluster.get_primary().execute("DELETE FROM counters WHERE id = 3")
        messages = [wait_until(cursor.read_message, "a change").payload for _ in range(3)]
        assert messages[1] == "table public.counters: DELETE: id[integer]:3"
    tls_cluster.wait_for_wal_level("replica")


def test_commit_that_a_killed_primary_has_not_reported_succeeds(cluster):
    primary = cluster.get_primary()
    primary.execute(SETUP)
    standby = cluster.get_standbys()[0]
    with (start_gateway(cluster) as gateway, gateway.connect() as connection,
          ThreadPoolExecutor() as executor):
        cluster.wait_for_replay()
        with hold_injection_point(primary, "commit_before_response") as wait_for_hits:
            result = executor.submit(lambda: connection.execute(INCREMENT, [1]).fetchall())
            wait_for_hits()
            wait_until(lambda: standby.fetch_value(READ_TOTAL), "the commit")
            primary.kill()
        assert result.result() == [(1,)]
        assert connection.execute(READ_TOTAL).fetchone() == (1,)


def test_each_increment_applies_once_through_faults_and_a_rolling_restart(cluster):
    cluster.get_primary().execute(SETUP)
    is_stopping = threading.Event()
    amounts = dict.fromkeys(range(1, 9), 0)

    def run_increments(counter_id):
        with gateway.connect() as connection:
            while not is_stopping.wait(0.002):
                [(amount,)] = connection.execute(INCREMENT, [counter_id])
                assert amount == amounts[counter_id] + 1
                amounts[counter_id] = amount

    def wait_for_progress():
        before = dict(amounts)
        wait_until(lambda: all(future.result() if future.done() else amounts[key] > before[key] + 1
                               for key, future in futures.items()), "all sessions to commit")

    with start_gateway(cluster) as gateway, ThreadPoolExecutor(len(amounts)) as executor:
        futures = {key: executor.submit(run_increments, key) for key in amounts}
        try:
            for begin_fault, end_fault in [("kill", "start"), ("pause", "resume"),
                                           ("stop", "start")]:
                wait_for_progress()
                primary = cluster.get_primary()
                getattr(primary, begin_fault)()
                wait_for_progress()
                getattr(primary, end_fault)()
                cluster.wait_for_recovery()
            cluster.restart_nodes()
            wait_for_progress()
        finally:
            is_stopping.set()
    assert [future.result() for future in futures.values()] == [None] * len(amounts)
    assert dict(cluster.get_primary().execute("SELECT * FROM counters")) == amounts


def test_session_that_polls_a_local_slot_does_not_move(tls_cluster):
    primary = tls_cluster.get_primary()
    primary.execute("SET logical_slot_scope = local;"
                    "SELECT pg_create_logical_replication_slot('own', 'test_decoding')")
    with contextlib.closing(primary.connect()) as connection:
        connection.execute("SELECT pg_logical_slot_get_changes('own', NULL, NULL)")
        tls_cluster.switch_primary(tls_cluster.get_standbys()[0])
        with pytest.raises(psycopg.OperationalError):
            connection.execute("SELECT 1")
        assert connection.closed
    primary.execute("SELECT pg_drop_replication_slot('own')")


def test_idle_asyncpg_statement_survives_switchovers(tls_cluster, endpoint):
    async def run_session():
        options = conninfo_to_dict(endpoint.dsn)
        connection = await asyncpg.connect(**{
            name: options.get(name) for name in ("host", "port", "user", "password", "passfile")})
        # This ends with Flush instead of Sync.
        statement = await connection.prepare(INCREMENT % "$1")
        amounts = [await statement.fetchval(1) for _ in rotate_primary(tls_cluster)]
        await connection.close()
        return amounts

    assert asyncio.run(run_session()) == [1, 2, 3, 4]


@pytest.mark.parametrize("is_relayed", [False, True])
def test_stopping_standby_ends_a_busy_session_between_transactions(tls_cluster, is_relayed):
    node = tls_cluster.get_primary() if is_relayed else tls_cluster.get_standbys()[0]
    with contextlib.closing(node.connect()) as connection, ThreadPoolExecutor() as executor:
        if is_relayed:
            tls_cluster.switch_primary(tls_cluster.get_standbys()[0])
        connection.execute("BEGIN")
        with contextlib.closing(node.connect()) as controller:
            controller.execute("BEGIN; SELECT injection_points_attach('closure_requested', 'hold')")
            stop = executor.submit(node.stop)
            wait_until(lambda: controller.execute(
                "SELECT injection_points_hit_count('closure_requested')").fetchone()[0])
            connection.execute("SELECT 1")
            connection.execute("COMMIT")
            with pytest.raises(psycopg.OperationalError):
                connection.execute("SELECT 1")
            with contextlib.suppress(psycopg.OperationalError):
                controller.execute("SELECT injection_points_detach('closure_requested')")
        stop.result()
    node.start()
    tls_cluster.wait_for_recovery()
