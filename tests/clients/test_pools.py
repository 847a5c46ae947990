"""Busy connection pools get no error and lose no connection when the primary changes.

Each program takes a URL, a pool size, the SQL for a new connection, and a statement. It commits
that statement without retries until its input ends, and prints the number of commits.
SWITCHOVER_COUNT makes the run longer.
"""

import contextlib
import os
import subprocess
import sys
from types import SimpleNamespace

import pytest
from psycopg.conninfo import conninfo_to_dict

from harness.gateway import start_gateway
from harness.system import wait_until
from tests.clients.programs import DIRECTORY, JAVA_COMMAND, make_jdbc_url, make_url

POOL_SIZE = 3
SCHEMA = """
    DROP TABLE IF EXISTS connections, commits;
    CREATE TABLE connections (id serial);
    CREATE TABLE commits (driver text, tenant text NOT NULL CHECK (tenant = 'north'))"""
SETUP = "SET app.tenant = 'north'; INSERT INTO connections DEFAULT VALUES"
INSERT = "INSERT INTO commits SELECT $1::text, current_setting('app.tenant') FROM pg_sleep(0.02)"


def make_commands(server):
    return {"pgjdbc": [*JAVA_COMMAND, DIRECTORY / "UsePool.java", make_jdbc_url(server)],
            "node_postgres": ["node", DIRECTORY / "use_pool.js", make_url(server)],
            **{driver: [sys.executable, DIRECTORY / "use_pool.py", driver, make_url(server)]
               for driver in ("psycopg", "asyncpg")}}


def count_commits(cluster):
    return dict(cluster.get_primary().execute("SELECT driver, count(*) FROM commits GROUP BY 1"))


def wait_for_commits(cluster, processes):
    before = count_commits(cluster)

    def have_all_committed():
        assert [process.poll() for process in processes.values()] == [None] * len(processes)
        counts = count_commits(cluster)
        return all(counts.get(driver, 0) > before.get(driver, 0) + 4 * POOL_SIZE
                   for driver in processes)

    wait_until(have_all_committed, "commits of every driver")


@pytest.mark.parametrize("endpoint", ["direct", "gateway"])
def test_pools_survive_changes_of_primary(shared_cluster, endpoint):
    server = primary = shared_cluster.get_primary()
    targets = [*shared_cluster.get_standbys(), primary]
    primary.execute(SCHEMA)
    with contextlib.ExitStack() as stack:
        if endpoint == "gateway":
            gateway = stack.enter_context(start_gateway(shared_cluster))
            server = SimpleNamespace(**conninfo_to_dict(gateway.dsn))
        processes = {driver: stack.enter_context(subprocess.Popen(
            [*command, str(POOL_SIZE), SETUP, INSERT], stdin=subprocess.PIPE,
            stdout=subprocess.PIPE)) for driver, command in make_commands(server).items()}
        connection_count = POOL_SIZE * len(processes)
        wait_until(lambda: len(primary.execute("TABLE connections")) == connection_count,
                   "the pools to fill")
        wait_for_commits(shared_cluster, processes)
        for index in range(int(os.environ.get("SWITCHOVER_COUNT", len(targets)))):
            shared_cluster.switch_primary(targets[index % len(targets)])
            wait_for_commits(shared_cluster, processes)
        if endpoint == "gateway":
            shared_cluster.restart_nodes()
            wait_for_commits(shared_cluster, processes)
        counts = {driver: int(process.communicate()[0]) for driver, process in processes.items()}
    assert count_commits(shared_cluster) == counts
    assert len(shared_cluster.get_primary().execute("TABLE connections")) == connection_count
