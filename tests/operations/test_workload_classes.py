"""The workload class of each kind of work."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness.system import wait_until
from tests.operations.test_time_accounting import read_metric

ENDLESS_QUERY = "SELECT count(*) FROM generate_series(1, 1000000000000)"
PEEK_QUERY = "SELECT count(*) FROM pg_logical_slot_peek_changes('events', NULL, NULL)"


def wait_for_samples(node, workload_class, event_type, event):
    def read_seconds():
        return read_metric(node, "wait_seconds_total",
                           f'class="{workload_class}",type="{event_type}",event="{event}"')

    initial_seconds = read_seconds()
    wait_until(lambda: read_seconds() > initial_seconds, f"{event} in class {workload_class}")


def test_long_statement_is_background_work_until_it_ends(node):
    with node.connect() as session, ThreadPoolExecutor() as executor:
        for statement, *expected in [(ENDLESS_QUERY, "background", "CPU", "Cpu"),
                                     ("SELECT pg_sleep(60)", "transaction", "Timeout", "PgSleep")]:
            execution = executor.submit(session.execute, statement)
            try:
                wait_for_samples(node, *expected)
            finally:
                session.cancel()
            assert isinstance(execution.exception(), psycopg.errors.QueryCanceled)


def test_copy_is_background_work(node):
    node.execute("CREATE TABLE events (id int)")
    with node.connect() as session, session.cursor().copy("COPY events FROM STDIN"):
        wait_for_samples(node, "background", "Client", "ClientRead")


def test_busy_node_throttles_a_long_statement_but_no_polling_consumer(start_cluster, tmp_path):
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[-2:])
    try:
        # The background class has an eighth of the threads, which must exceed the throttled rate.
        [node] = start_cluster(1, {"worker_threads": 2}).nodes
    finally:
        os.sched_setaffinity(0, cores)
    node.execute("CREATE TABLE events (id int PRIMARY KEY)")
    node.execute("SELECT pg_create_logical_replication_slot('events', 'test_decoding')")
    for first_id in range(0, 100_000, 1000):
        node.execute(f"INSERT INTO events SELECT generate_series({first_id}, {first_id + 999})")
    script_path = tmp_path / "short.sql"
    script_path.write_text("SELECT count(*) FROM generate_series(1, 2000)")
    with (node.connect() as session, node.connect() as consumer, node.connect() as monitor,
          ThreadPoolExecutor() as executor,
          subprocess.Popen(["pgbench", node.dsn, "--no-vacuum", "--client=32", "--time=600",
                            f"--file={script_path}"]) as load):
        execution = executor.submit(session.execute, ENDLESS_QUERY)
        try:
            wait_for_samples(node, "background", "Scheduler", "Admission")
            poll = executor.submit(consumer.execute, PEEK_QUERY)
            while not poll.done():
                assert monitor.execute("SELECT wait_event FROM pg_stat_activity WHERE query = %s",
                                       [PEEK_QUERY]).fetchone() != ("Admission",)
        finally:
            load.kill()
            session.cancel()
        assert isinstance(execution.exception(), psycopg.errors.QueryCanceled)
        assert poll.result().fetchone() == (100_200,)
