"""Runs the code blocks of docs/clients.md."""

import re
import shlex
import subprocess
import sys

import pytest

from harness.cluster import REPOSITORY
from harness.system import run_command, wait_until
from tests.clients.programs import DIRECTORY, JAVA_COMMAND, make_environment, make_jdbc_url

PAGE_PATH = REPOSITORY / "docs/clients.md"
JAVA_TEMPLATE = """
import java.nio.charset.StandardCharsets;
import org.postgresql.PGConnection;
import org.postgresql.replication.PGReplicationStream;

class Recipe {
  public static void main(String[] arguments) throws Exception {
    var connection = java.sql.DriverManager.getConnection(arguments[0]);
    %s
  }
}
"""


def read_recipe(heading, pattern=r"```\w+\n(.*?)```"):
    return re.search(f"^## {heading}.*?{pattern}", PAGE_PATH.read_text(), re.M | re.S)[1]


@pytest.fixture
def publisher(node):
    node.execute("CREATE TABLE parcels (label text); CREATE PUBLICATION all_tables FOR ALL TABLES")
    return node


def assert_streams_insert(publisher, *command):
    publisher.execute("INSERT INTO parcels VALUES ('parcel-1')")
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, cwd=DIRECTORY,
                          env=make_environment(publisher)) as process:
        try:
            assert any("parcel-1" in line for line in process.stdout)
            assert any("commit" in line.lower() for line in process.stdout)
        finally:
            process.kill()


def test_pg_recvlogical_recipe(publisher):
    create_command, stream_command, drop_command = map(
        shlex.split, read_recipe("pg_recvlogical").replace("$DSN", publisher.dsn).splitlines())
    run_command(*create_command)
    assert_streams_insert(publisher, *stream_command)
    wait_until(lambda: publisher.fetch_value("SELECT NOT active FROM pg_replication_slots"))
    run_command(*drop_command)


def test_consumer_role_gets_existing_rows(node):
    node.execute("CREATE TABLE parcels (label text); INSERT INTO parcels VALUES ('parcel-0')")
    node.execute(re.search(r"```sql\n(.*?)```", PAGE_PATH.read_text(), re.S)[1])
    with node.connect(user="consumer", password="change-me") as connection:
        connection.execute("SELECT pg_create_logical_replication_slot('audit', 'test_decoding')")
        changes = connection.execute(
            "SELECT data FROM pg_logical_slot_get_changes('audit', NULL, NULL)").fetchall()
    assert ("table public.parcels: INSERT: label[text]:'parcel-0'",) in changes


def test_psycopg2_recipe(publisher):
    publisher.execute("SELECT pg_create_logical_replication_slot('audit', 'test_decoding')")
    assert_streams_insert(publisher, sys.executable, "-uc",
                          f"dsn = {publisher.dsn!r}\n{read_recipe('psycopg2')}")


def test_pgjdbc_recipe(publisher, tmp_path):
    publisher.execute("SELECT pg_create_logical_replication_slot('audit', 'test_decoding')")
    (tmp_path / "Recipe.java").write_text(JAVA_TEMPLATE % read_recipe("pgjdbc"))
    assert_streams_insert(publisher, *JAVA_COMMAND, tmp_path / "Recipe.java",
                          f"{make_jdbc_url(publisher)}&{read_recipe('pgjdbc', '`(.*?)`')}")


def test_npm_client_recipe(publisher):
    publisher.execute(read_recipe("pg-logical-replication", "`(.*?)`"))
    assert_streams_insert(publisher, "node", "--eval", read_recipe("pg-logical-replication"))


def test_npm_client_recipe_confirms_nothing_behind_a_pending_write(publisher):
    publisher.execute(read_recipe("pg-logical-replication", "`(.*?)`"))
    publisher.execute("INSERT INTO parcels VALUES ('parcel-1')")
    commit_lsn = publisher.fetch_value("SELECT pg_current_wal_lsn()")
    script = read_recipe("pg-logical-replication").replace(
        "console.log(message);", "await new Promise(() => {});")
    # The second heartbeat follows the commit. Its reply, if any, precedes the connection's end.
    script += """let count = 0;
        service.on("heartbeat", () => { if (++count == 2) setImmediate(() => service.stop()); });"""
    with subprocess.Popen(["node", "--eval", script], cwd=DIRECTORY,
                          env=make_environment(publisher)) as process:
        def write_until_exit():
            publisher.execute("INSERT INTO parcels VALUES ('parcel-2')")
            return process.poll() is not None

        wait_until(write_until_exit, "two heartbeats")
    wait_until(lambda: publisher.fetch_value("SELECT NOT active FROM pg_replication_slots"))
    assert process.returncode == 0
    assert publisher.fetch_value("SELECT confirmed_flush_lsn < %s FROM pg_replication_slots",
                                 [commit_lsn])


def test_npm_client_recipe_replies_behind_a_pending_write(publisher):
    publisher.execute(read_recipe("pg-logical-replication", "`(.*?)`"))
    publisher.execute("INSERT INTO parcels VALUES ('parcel-1')")
    script = read_recipe("pg-logical-replication").replace(
        "console.log(message);", "await new Promise(() => {});")
    with subprocess.Popen(["node", "--eval", script], cwd=DIRECTORY,
                          env=make_environment(publisher)) as process:
        try:
            wait_until(lambda: publisher.execute("SELECT 1 FROM pg_stat_replication WHERE"
                                                 " flush_lsn > '0/0'"), "a reply", timeout=20)
        finally:
            process.kill()
