"""Statements of the manual that the tests of no single feature cover."""

import contextlib
import http.client
import re
import subprocess
import shutil
import socket

import psycopg
import pytest

from harness.cluster import REPOSITORY, Cluster
from harness.gateway import start_gateway
from harness.system import run_command, wait_until
from tests.integration.node_support import read_until_closed
from tests.integration.sql_outcome import read_outcome

HOSTS = [f"127.0.0.{number}" for number in range(1, 4)]


def test_readme_example_gives_the_results_in_its_comments(node):
    example = re.search(r"```sql\n(.*?)```", (REPOSITORY / "README.md").read_text(), re.S)[1]
    for line in example.splitlines():
        rows = node.execute(line)
        if line.startswith("SHOW"):
            assert rows == [(line.rpartition("-- ")[2],)]
        elif "get_changes" in line:
            assert "status[text]:'scanned'" in rows[1][0]
    node.cluster.wait_for_wal_level("replica")


def test_tutorial_backup_has_the_needed_privilege(node, tmp_path):
    text = (REPOSITORY / "docs/tutorial.md").read_text()
    node.execute(re.search(r'"(CREATE ROLE .*)"', text)[1])
    variable = re.search(r'backup create --dsn "\$(\w+)"', text)[1]
    options = re.search(rf'^{variable}="\$NODES (.*)"', text, re.M)[1]
    dsn = (f"host=127.0.0.1 port={node.port} dbname=postgres "
           + options.replace("$D", str(node.directory.parents[1])))
    subprocess.run([node.cluster.binary, "backup", "create", "--dsn", dsn, "--output-directory",
                    tmp_path / "backup"], check=True)


def test_each_check_in_the_list_of_promises_exists():
    paths = [*REPOSITORY.glob("tests/**/*.py"), *REPOSITORY.glob("tests/**/*_test.cc")]
    names = {name for path in paths
             for name in [path.stem, *re.findall(r"def (\w+)", path.read_text())]}
    text = (REPOSITORY / "docs/testing.md").read_text()
    assert not set(re.findall(r"`((?:test|check)_\w+|\w+_test)`", text)) - names


@pytest.mark.parametrize("template, limit, sqlstate", [
    ("SELECT count(set_config('app.s' || i, '', false)) FROM generate_series(1, {}) i", 1000,
     "54000"),
    ("SELECT count(pg_try_advisory_lock(i)) FROM generate_series(1, {}) i", 100_000, "53200"),
    ("SELECT 'a' ~ 'a{{{}}}'", 255, "2201B"),
    ("SELECT length(to_char(now(), repeat(' ', {})))", 64 << 10, "54000"),
    ("SELECT repeat('9', {})::numeric > 0", 131_072, "22003"),
    ("SELECT ('0.' || repeat('9', {}))::numeric > 0", 16_383, "22003"),
    ("SELECT 1::numeric({})", 1000, "22023"),
    ("SELECT ''::varchar({})", 10_485_760, "22023"),
    ("SELECT (repeat('[', {0}) || repeat(']', {0}))::jsonb", 100, "54001"),
])
def test_limit_is_exactly_the_documented_one(connection, template, limit, sqlstate):
    connection.execute(template.format(limit))
    assert read_outcome(connection, template.format(limit + 1).encode()) == {
        "sql_state": sqlstate.encode()}


def test_member_count_is_limited(node, base_port):
    def add_learner(member_id):
        node.execute(f"SELECT walshift_add_node({member_id}, 'node{member_id}', "
                     f"'127.0.0.1:{base_port + member_id}')")

    for member_id in range(2, 17):
        add_learner(member_id)
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        add_learner(17)


def test_excess_and_idle_http_connections_are_closed(node):
    host, port = node.http_address.split(":")
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(socket.create_connection((host, port), 60))
                   for _ in range(300)]
        assert {read_until_closed(client) for client in clients} == {b""}
    assert node.get_status()["role"] == "primary"


def test_promotion_by_http_needs_a_signature(shared_cluster):
    standby = shared_cluster.get_standbys()[0]
    for headers in {}, {"Authorization": "0" * 64}:
        with contextlib.closing(http.client.HTTPConnection(standby.http_address)) as client:
            client.request("POST", "/promote", headers=headers)
            assert client.getresponse().status == 403
    assert standby.get_status()["role"] == "standby"


def test_peer_beyond_loopback_needs_certificates(shared_node, walshift_binary):
    path = shared_node.directory.with_suffix(".edited")
    path.write_text(path.with_suffix(".toml").read_text()
                    + "[[members]]\nid = 2\nname = 'node2'\npeer_address = 'a.invalid:5447'\n")
    result = run_command(walshift_binary, "serve", "--config", path, check=False)
    assert '"certificate_directory" is required' in result.stderr


def test_offset_0_hides_the_rows_that_a_view_filters(connection):
    connection.execute("""
        CREATE TABLE codes (id int PRIMARY KEY, code text);
        INSERT INTO codes VALUES (1, '7'), (2, 'secret');
        CREATE VIEW public_codes AS SELECT * FROM codes WHERE id % 2 = 1 OFFSET 0""")
    assert not connection.execute(
        "SELECT * FROM public_codes WHERE id = 2 AND code::int = 0").fetchall()


def test_advisory_locks_exist_only_on_the_primary_and_end_with_its_term(cluster):
    primary, standby = cluster.get_primary(), cluster.get_standbys()[0]
    statement = "SELECT pg_try_advisory_lock(1)"
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        standby.execute(statement)
    with contextlib.closing(primary.connect()) as holder:
        holder.execute(statement)
        assert not primary.fetch_value(statement)
        for node in standby, primary:
            cluster.switch_primary(node)
            wait_until(lambda: node.fetch_value(statement), f"the lock on {node.name}")


def test_exclusive_lock_blocks_no_read_on_a_standby(shared_cluster):
    with shared_cluster.get_primary().connect() as connection:
        connection.execute("CREATE TABLE items AS SELECT 1 AS id")
        shared_cluster.wait_for_replay()
        connection.execute("BEGIN; ALTER TABLE items ALTER id TYPE text")
        assert shared_cluster.get_standbys()[0].fetch_value("TABLE items") == 1


def test_cluster_key_is_replaced_without_downtime(start_cluster, walshift_binary, tmp_path):
    cluster = start_cluster(len(HOSTS), hosts=HOSTS)
    Cluster(walshift_binary, tmp_path, 0).run_command("init", "--hosts",
                                                      cluster.directory / "hosts")
    directory, new_directory = (parent / "cluster1/certificates"
                                for parent in (cluster.directory, tmp_path))

    def restart_nodes():
        for node in cluster.nodes:
            node.stop()
            cluster.get_primary().execute("INSERT INTO restarts DEFAULT VALUES")
            node.start()
        assert session.execute("SELECT 1").fetchone() == (1,)

    cluster.get_primary().execute("CREATE TABLE restarts (id serial)")
    with start_gateway(cluster) as gateway, gateway.connect() as session:
        with (directory / "ca.crt").open("a") as authorities:
            authorities.write((new_directory / "ca.crt").read_text())
        restart_nodes()
        for names in ["member.crt", "member.key"], ["ca.crt"]:
            for name in names:
                shutil.copy(new_directory / name, directory)
            restart_nodes()
    cluster.wait_for_replay()
    assert {node.fetch_value("SELECT count(*) FROM restarts") for node in cluster.nodes} == {9}


@pytest.mark.parametrize("version", ["TLSv1.2", "TLSv1.3"])
def test_clients_can_use_each_tls_version(start_cluster, version):
    [node] = start_cluster(1, hosts=HOSTS[:1]).nodes
    node.connect(ssl_min_protocol_version=version, ssl_max_protocol_version=version).close()
