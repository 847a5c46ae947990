"""The workload class of each kind of work."""

from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness.system import wait_until
from tests.operations.test_time_accounting import read_metric

ENDLESS_QUERY = "SELECT count(*) FROM generate_series(1, 1000000000000)"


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
