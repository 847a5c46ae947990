"""Wait events, commit phases and pg_stat_statements."""

import re
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.system import wait_until
from tests.integration.slot_support import hold_injection_point

PHASES = "append", "local_sync", "quorum", "apply", "wakeup"


def read_metric(node, name, labels=""):
    [value] = re.findall(rf"^walshift_{name}{{.*{re.escape(labels)}}} (.*)",
                         node.fetch_text("/metrics"), re.M)
    return float(value)


def read_phase_seconds(node, bound="+Inf"):
    return {phase: read_metric(node, "commit_phase_seconds_total",
                               f'phase="{phase}",max_duration="{bound}"') for phase in PHASES}


def wait_for_event(observer, node, session, event_type, event):
    """Waits for the view to show the event, and for the metric to gain 0.3 s of it."""
    def read_seconds():
        return read_metric(node, "wait_seconds_total",
                           f'class="transaction",type="{event_type}",event="{event}"')

    wait_until(lambda: observer.execute(
        "SELECT wait_event_type, wait_event FROM pg_stat_activity WHERE pid = %s",
        [session.info.backend_pid]).fetchone() == (event_type, event), event)
    initial_seconds = read_seconds()
    wait_until(lambda: read_seconds() > initial_seconds + 0.3, f"samples of {event}")


@pytest.mark.parametrize("lock, event", [("UPDATE stock SET count = 2", "tuple"),
                                         ("LOCK TABLE stock", "object")])
def test_lock_wait_and_its_idle_holder(node, lock, event):
    node.execute("CREATE TABLE stock (id int PRIMARY KEY, count int); INSERT INTO stock VALUES (1)")
    with (node.connect() as observer, node.connect() as waiter, ThreadPoolExecutor() as executor,
          node.connect(autocommit=False) as holder):
        holder.execute(lock)
        executor.submit(waiter.execute, "UPDATE stock SET count = 3")
        wait_for_event(observer, node, waiter, "Lock", event)
        wait_for_event(observer, node, holder, "Client", "ClientRead")


def test_idle_sessions_are_not_sampled(node):
    with node.connect() as observer, node.connect() as sleeper, ThreadPoolExecutor() as executor:
        sleeping = executor.submit(sleeper.execute, "SELECT pg_sleep(60)")
        wait_for_event(observer, node, sleeper, "Timeout", "PgSleep")
        assert observer.execute("SELECT wait_event FROM pg_stat_activity "
                                "WHERE pid = pg_backend_pid()").fetchone() == (None,)
        sleeper.cancel()
        assert isinstance(sleeping.exception(), psycopg.errors.QueryCanceled)
    assert read_metric(node, "wait_seconds_total",
                       'class="transaction",type="Client",event="ClientRead"') == 0


@pytest.mark.parametrize("phase, event_type, event", [("local_sync", "IO", "WalSync"),
                                                      ("quorum", "IPC", "SyncRep"),
                                                      ("apply", "IPC", "WalApply")])
def test_slow_commit_is_attributed_to_its_phase(start_cluster, phase, event_type, event):
    cluster = start_cluster(2 if phase == "quorum" else 1)
    primary = cluster.get_primary()
    primary.execute("CREATE TABLE stock (id int PRIMARY KEY)")
    held_node = cluster.get_standbys()[0] if phase == "quorum" else primary
    point = "replay_before_publication" if phase == "apply" else "wal_before_sync"
    with (primary.connect() as observer, primary.connect() as writer,
          ThreadPoolExecutor() as executor):
        initial_seconds = read_phase_seconds(primary)
        fast_seconds = read_phase_seconds(primary, "0.05")
        with hold_injection_point(held_node, point):
            executor.submit(writer.execute, "INSERT INTO stock VALUES (1)")
            wait_for_event(observer, primary, writer, event_type, event)
    seconds = read_phase_seconds(primary)
    assert seconds[phase] - initial_seconds[phase] > 0.05
    assert read_phase_seconds(primary, "0.05") == fast_seconds
    assert sum(seconds.values()) == pytest.approx(
        read_metric(primary, "commit_duration_seconds_sum"))


def fetch_statements(connection, pattern, columns="calls, rows"):
    return connection.execute(f"SELECT query, {columns} FROM pg_stat_statements "
                              "WHERE query LIKE %s ORDER BY 1", [pattern]).fetchall()


def test_statements_are_counted_across_protocols_and_sessions(shared_node):
    shared_node.execute("CREATE TABLE items (id int PRIMARY KEY, count int)")
    shared_node.execute("INSERT INTO items SELECT generate_series(1, 10), 0")

    def run_updates(_):
        with shared_node.connect() as session:
            for key in range(1, 11):
                session.execute(f"UPDATE items SET count = {key} WHERE id = {key}")
                for is_prepared in False, True:
                    session.execute("UPDATE items SET count = %s WHERE id = %s", [key, key + 1],
                                    prepare=is_prepared)
            with pytest.raises(psycopg.errors.NumericValueOutOfRange):
                session.execute("UPDATE items SET count = 9999999999 WHERE id = 1")

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(run_updates, range(8)))
    with shared_node.connect() as connection:
        assert fetch_statements(connection, "UPDATE items%") == [
            ("UPDATE items SET count = $1 WHERE id = $2", 240, 224)]
        assert fetch_statements(connection, "INSERT INTO items%") == [
            ("INSERT INTO items SELECT generate_series($1, $2), $3", 1, 10)]


def test_statement_times_and_resets(shared_node):
    columns = "calls, min_exec_time, max_exec_time, mean_exec_time, stddev_exec_time, queryid"
    with shared_node.connect() as connection:
        connection.execute("SELECT pg_sleep(0)")
        connection.execute("SELECT pg_sleep(0.1)")
        [(_, calls, minimum, maximum, mean, deviation, query_id)] = fetch_statements(
            connection, "SELECT pg_sleep%", columns)
        assert calls == 2 and maximum >= 100
        assert (mean - deviation, mean + deviation) == pytest.approx((minimum, maximum), abs=1e-3)
        connection.execute("SELECT pg_stat_statements_reset(minmax_only => true)")
        assert fetch_statements(connection, "SELECT pg_sleep%", columns) == [
            ("SELECT pg_sleep($1)", 2, 0, 0, mean, deviation, query_id)]
        connection.execute("SELECT pg_stat_statements_reset(0, 0, %s)", [query_id])
        assert not fetch_statements(connection, "SELECT pg_sleep%")
        assert fetch_statements(connection, "%minmax_only%")
        connection.execute("SELECT pg_stat_statements_reset()")
        assert not fetch_statements(connection, "%minmax_only%")


def test_statements_reveal_no_secret(node):
    node.execute("CREATE EXTENSION pg_stat_statements; CREATE ROLE clerk PASSWORD 'secret'")
    with node.connect() as connection:
        assert fetch_statements(connection, "CREATE ROLE%") == [
            ("CREATE ROLE clerk PASSWORD $1", 1, 0)]
        connection.execute("SET ROLE clerk")
        connection.execute("SELECT 1 AS own")
        assert set(connection.execute("SELECT query, queryid IS NULL FROM pg_stat_statements")) == {
            ("<insufficient privilege>", True), ("SET ROLE clerk", False),
            ("SELECT $1 AS own", False)}
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("SELECT pg_stat_statements_reset()")


def test_frequent_statement_survives_many_distinct_ones(node):
    with node.connect() as connection:
        for start in range(0, 6000, 500):
            connection.execute("; ".join(f"SELECT 1 AS column{number}"
                                         for number in range(start, start + 500)))
            connection.execute("SELECT 1 AS frequent")
        assert fetch_statements(connection, "%frequent") == [("SELECT $1 AS frequent", 12, 12)]
    assert 4750 <= node.fetch_value("SELECT count(*) FROM pg_stat_statements(false)") <= 5000
    assert node.fetch_value("SELECT dealloc FROM pg_stat_statements_info") == 5
