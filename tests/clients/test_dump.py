"""pg_dump and pgcopydb copy a Walshift database into PostgreSQL.

pg_dump refuses a server that is newer than itself. With the binaries of PostgreSQL 18 in
POSTGRES_BINARY_DIRECTORY it connects directly; an older one connects through a proxy that reports
its own version. tool_statements/pg_dump.sql has the columns that only version 18 reads.
"""

import contextlib
import os
import re
import select
import socket
import socketserver
import threading

import pytest
from psycopg.conninfo import make_conninfo

from harness.server import Server
from harness.system import run_command
from tests.clients.programs import DIRECTORY
from tests.integration.slot_support import capture_sql_state

CAN_USE_PUBLIC = "SELECT has_schema_privilege('clerk', 'public', 'USAGE')"
LIST_RELATIONS = "SELECT oid::regclass::text FROM pg_class WHERE oid >= 16384 AND relkind = ANY(%s)"


@contextlib.contextmanager
def run_version_proxy(server_port, major_version):
    """Yields a port that forwards to `server_port`, and replaces the reported server_version."""
    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(("127.0.0.1", server_port)) as server:
                targets = {server: self.request, self.request: server}
                while data := (source := select.select(targets, [], [])[0][0]).recv(1 << 16):
                    data = data.replace(b"_version\x0018", b"_version\x00%d" % major_version)
                    # Before version 17, the default was -1 instead of NULL.
                    targets[source].sendall(data.replace(b"\na.attstattarget", b"-1 attstattarget"))

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever, args=[0.01]).start()
        try:
            yield proxy.server_address[1]
        finally:
            proxy.shutdown()


@pytest.fixture(scope="module")
def run_tool(postgres_binary_directory):
    return lambda name, *arguments: run_command(postgres_binary_directory / name, *arguments).stdout


@pytest.fixture
def get_dump_port(run_tool):
    version = int(re.search(r"\d+", run_tool("pg_dump", "--version"))[0])
    with contextlib.ExitStack() as stack:
        yield lambda node: (node.port if version >= 18
                            else stack.enter_context(run_version_proxy(node.port, version)))


@pytest.fixture(scope="module")
def source(start_shared_cluster, postgres, run_tool):
    """A cluster with the same objects as `postgres`."""
    cluster = start_shared_cluster(2)
    for server in cluster.get_primary(), postgres:
        server.execute("CREATE ROLE clerk")
        run_tool("psql", "-qX", "--set=ON_ERROR_STOP=1", server.dsn,
                 "--file", DIRECTORY / "order_schema.sql", "--file", DIRECTORY / "dump_schema.sql")
    cluster.wait_for_replay()
    return cluster


@contextlib.contextmanager
def create_database(postgres):
    postgres.execute("CREATE DATABASE target")
    yield Server("target", make_conninfo(postgres.dsn, dbname="target"))
    postgres.execute("DROP DATABASE target (FORCE)")


@pytest.fixture
def target(postgres):
    with create_database(postgres) as database:
        yield database


def read_rows(server):
    return {name: sorted(server.execute(f"SELECT t::text FROM {name} t"))
            for (name,) in server.execute(LIST_RELATIONS, ["{r,v}"])}


def read_sequences(server):
    return {name: server.execute(f"SELECT last_value, is_called FROM {name}")
            for (name,) in server.execute(LIST_RELATIONS, ["{S}"])}


def dump_definitions(run_tool, server):
    """Omits the owner and comment of the schema public, which differ in a new Walshift cluster."""
    lines = run_tool("pg_dump", "--schema-only", server.dsn).splitlines()
    return [line for line in lines
            if line and not line.startswith(("--", "\\")) and "SCHEMA public" not in line]


@pytest.fixture(scope="module")
def expected_definitions(source, postgres, run_tool, tmp_path_factory):
    """Those of PostgreSQL's own dump after a restore, which changes the text of some casts."""
    path = tmp_path_factory.mktemp("reference") / "dump"
    run_tool("pg_dump", "--format=custom", "--file", path, postgres.dsn)
    with create_database(postgres) as database:
        run_tool("pg_restore", "--dbname", database.dsn, path)
        return dump_definitions(run_tool, database)


@pytest.mark.parametrize("archive_format, uses_standby", [
    ("plain", False), ("custom", False), ("directory", False), ("directory", True)])
def test_dump_restores_into_postgresql(source, target, postgres, run_tool, get_dump_port, tmp_path,
                                       expected_definitions, archive_format, uses_standby):
    node = source.get_standbys()[0] if uses_standby else source.get_primary()
    path = tmp_path / "dump"
    run_tool("pg_dump", "--format", archive_format, "--file", path,
             "--jobs", 3 if archive_format == "directory" else 1,
             make_conninfo(node.dsn, port=get_dump_port(node), password=node.password))
    if archive_format == "plain":
        run_tool("psql", "-qX", "--set=ON_ERROR_STOP=1", "--file", path, target.dsn)
    else:
        run_tool("pg_restore", "--exit-on-error", "--jobs=4", "--dbname", target.dsn, path)
    assert read_rows(target) == read_rows(node)
    assert target.fetch_value(CAN_USE_PUBLIC)
    if uses_standby:  # It shows the table as logged, so that pg_dump includes the rows.
        target.execute("ALTER TABLE scratch SET UNLOGGED")
    assert dump_definitions(run_tool, target) == expected_definitions
    assert read_sequences(target) == read_sequences(node)
    assert uses_standby or read_sequences(target) == read_sequences(postgres)
    assert target.fetch_value("SELECT nextval('order_numbers') > max(number) FROM orders")


def test_dump_restores_into_walshift(source, node, run_tool, get_dump_port, tmp_path):
    primary = source.get_primary()
    run_tool("pg_dump", "--file", tmp_path / "dump", "--exclude-table-data=no_columns",
             make_conninfo(primary.dsn, port=get_dump_port(primary), password=primary.password))
    node.execute("CREATE ROLE clerk")
    run_tool("psql", "-qX", "--set=ON_ERROR_STOP=1", "--file", tmp_path / "dump", node.dsn)
    assert read_rows(node) == read_rows(primary)
    assert node.fetch_value(CAN_USE_PUBLIC)
    assert read_sequences(node) == read_sequences(primary)


def test_pgcopydb_clones_the_database(source, target, postgres, postgres_binary_directory,
                                      run_tool, get_dump_port, tmp_path):
    node = source.get_primary()
    run_command(
        "pgcopydb", "clone", "--dir", tmp_path / "work", "--table-jobs=2", "--index-jobs=2",
        f"--source=postgres://postgres:{node.password}@127.0.0.1:{get_dump_port(node)}/postgres",
        f"--target=postgres://postgres:{postgres.password}@127.0.0.1:{postgres.port}/target",
        env={**os.environ, "PATH": f"{postgres_binary_directory}:{os.environ['PATH']}",
             "XDG_DATA_HOME": str(tmp_path)},
        errors="replace",  # Its log has contained bytes that are not UTF-8.
        start_new_session=True)  # After an error, pgcopydb signals its process group.
    assert read_rows(target) == read_rows(node)
    assert read_sequences(target) == read_sequences(postgres)


def test_sequence_view_and_privileges_match_postgresql(source, postgres):
    query = "SELECT s::text FROM pg_sequences s ORDER BY sequencename"
    with source.get_primary().connect() as session, postgres.connect() as reference:
        for role in "postgres", "clerk":
            for connection in session, reference:
                connection.execute(f"SET ROLE {role}")
            assert session.execute(query).fetchall() == reference.execute(query).fetchall()
        assert capture_sql_state(session, "TABLE order_numbers") == "42501"
        assert capture_sql_state(session, "DELETE FROM order_numbers") == "0A000"


def test_subscription_survives_a_dump(start_cluster, run_tool, get_dump_port, tmp_path):
    original, restored = (start_cluster(1).nodes[0] for _ in range(2))
    original.execute("CREATE SUBSCRIPTION feed CONNECTION 'dbname=orders' PUBLICATION a, \"B\" "
                     "WITH (connect = false, slot_name = other, disable_on_error, streaming = on)")
    run_tool("pg_dump", "--file", tmp_path / "dump",
             make_conninfo(original.dsn, port=get_dump_port(original), password=original.password))
    run_tool("psql", "-qX", "--set=ON_ERROR_STOP=1", "--file", tmp_path / "dump", restored.dsn)
    [row], [expected_row] = (node.execute("TABLE pg_subscription") for node in (restored, original))
    assert row[1:] == expected_row[1:]
