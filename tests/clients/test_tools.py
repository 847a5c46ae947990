"""pgbench, sysbench, psql and PgBouncer run unmodified."""

import os
import subprocess

import pytest
from psycopg.conninfo import make_conninfo

from harness.postgres import UNPRIVILEGED_USER
from harness.server import Server
from harness.system import run_command, wait_until

READ_BALANCES = """
    SELECT (SELECT sum(abalance) FROM pgbench_accounts),
        (SELECT sum(tbalance) FROM pgbench_tellers),
        (SELECT sum(bbalance) FROM pgbench_branches), sum(delta), count(*) FROM pgbench_history"""


@pytest.fixture(scope="module")
def run_pgbench(shared_node, postgres_binary_directory):
    """run_pgbench(dsn, *options) runs 200 transactions on the tables of `pgbench -i`."""
    def run_transactions(dsn, *options):
        result = run_command(pgbench, "--client=8", "--transactions=25", *options, dsn)
        assert "actually processed: 200/200" in result.stdout
        assert "error" not in result.stderr.lower()

    pgbench = postgres_binary_directory / "pgbench"
    run_command(pgbench, "-i", shared_node.dsn)
    assert shared_node.fetch_value("SELECT count(*) FROM pgbench_accounts") == 100_000
    return run_transactions


def check_tpcb_run(node, run_pgbench, dsn, *options):
    [old_balances] = node.execute(READ_BALANCES)
    run_pgbench(dsn, "--builtin=tpcb-like", *options)
    [(*balances, delta, history_count)] = node.execute(READ_BALANCES)
    assert balances == [balance + delta for balance in old_balances[:3]]
    assert history_count == 200


@pytest.mark.parametrize("protocol", ["simple", "extended", "prepared"])
def test_pgbench_builtin_scripts(shared_node, run_pgbench, protocol):
    check_tpcb_run(shared_node, run_pgbench, shared_node.dsn, f"--protocol={protocol}")
    for script in ["simple-update", "select-only"]:
        run_pgbench(shared_node.dsn, f"--protocol={protocol}", f"--builtin={script}")


def test_pgbench_initializes_on_the_server_with_foreign_keys(node, postgres_binary_directory):
    run_command(postgres_binary_directory / "pgbench", "-i", "--init-steps=dtGvpf", node.dsn)
    run_command(postgres_binary_directory / "pgbench", "--client=4", node.dsn)
    assert node.fetch_value("SELECT count(*) FROM pg_constraint WHERE contype = 'f'") == 5
    assert node.fetch_value("SELECT count(*) FROM pgbench_history") == 40


def test_sysbench_read_write(shared_node):
    for command in ["prepare", "run"]:
        run_command("sysbench", "oltp_read_write", "--db-driver=pgsql", "--pgsql-host=127.0.0.1",
                    f"--pgsql-port={shared_node.port}", "--pgsql-user=postgres",
                    f"--pgsql-password={shared_node.password}", "--pgsql-db=postgres",
                    "--table-size=10000", "--threads=4", "--events=100", "--time=0", command)
    assert shared_node.execute("SELECT count(*), max(id) FROM sbtest1") == [(10_000, 10_000)]


@pytest.mark.parametrize("options", ["", "CSV HEADER", "(FORMAT binary)"])
def test_psql_copies_to_and_from_a_file(shared_node, postgres_binary_directory, tmp_path, options):
    script = rf"""
        BEGIN;
        CREATE TYPE size AS ENUM ('S', 'L');
        CREATE TABLE boxes (note text, sizes size[]);
        INSERT INTO boxes VALUES (E'a,"b"\n', '{{L,S}}'), (NULL, NULL);
        \copy boxes TO 'boxes.dat' {options}
        \copy boxes FROM 'boxes.dat' {options}
        SELECT count(*) FROM boxes GROUP BY note, sizes;"""
    result = run_command(postgres_binary_directory / "psql", "-XAtq", "--set=ON_ERROR_STOP=1",
                         shared_node.dsn, input=script, cwd=tmp_path)
    assert result.stdout.split() == ["2", "2"]


@pytest.fixture
def pgbouncer(shared_node, postgres_binary_directory, base_port, tmp_path):
    """PgBouncer in transaction mode, with two server connections."""
    (tmp_path / "users").write_text(f'"postgres" "{shared_node.password}"\n')
    (tmp_path / "pgbouncer.ini").write_text(f"""
        [databases]
        postgres = host=127.0.0.1 port={shared_node.port}
        [pgbouncer]
        listen_addr = 127.0.0.1
        listen_port = {base_port}
        unix_socket_dir =
        auth_type = scram-sha-256
        auth_file = users
        pool_mode = transaction
        default_pool_size = 2
    """)
    tmp_path.chmod(0o755)
    user_options = ["--user", UNPRIVILEGED_USER] if os.geteuid() == 0 else []
    dsn = make_conninfo(host="127.0.0.1", port=base_port, user="postgres",
                        password=shared_node.password)
    with subprocess.Popen(["/usr/sbin/pgbouncer", *user_options, "pgbouncer.ini"],
                          cwd=tmp_path) as process:
        try:
            wait_until(lambda: run_command(postgres_binary_directory / "pg_isready", "--dbname",
                                           dsn, check=False).returncode == 0, "PgBouncer")
            yield Server("pgbouncer", dsn)
        finally:
            process.kill()


def test_pgbouncer_shares_connections_between_transactions(shared_node, run_pgbench, pgbouncer):
    for protocol in ["simple", "extended"]:
        check_tpcb_run(shared_node, run_pgbench, pgbouncer.dsn, f"--protocol={protocol}")
    with pgbouncer.connect() as first, pgbouncer.connect() as second:
        first.execute("SET TimeZone = 'Asia/Tokyo'")
        for connection, expected in 2 * [(second, "UTC"), (first, "Asia/Tokyo")]:
            assert connection.execute("SHOW TimeZone").fetchone() == (expected,)
