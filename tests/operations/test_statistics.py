"""PostgreSQL's statistics views, postgres_exporter and the slow statement log."""

import datetime
import re
import subprocess
import urllib.request

import pytest
from psycopg.rows import dict_row

from harness.server import parse_lsn
from harness.system import wait_until
from tests.integration.slot_support import (create_slot, drop_all_slots, hold_injection_point,
                                            open_stream)

MIN_LAG = datetime.timedelta(milliseconds=300)


def read_row(server, relation):
    with server.connect(row_factory=dict_row) as session:
        (row,) = session.execute(f"SELECT * FROM {relation}")
    return row


def test_table_counts_match_postgresql(shared_node, postgres):
    query = ("SELECT seq_scan, seq_tup_read, idx_scan, idx_tup_fetch, n_tup_ins, n_tup_upd,"
             " n_tup_del FROM pg_stat_user_tables WHERE relname = 'counted'")
    for server in shared_node, postgres:
        server.execute("CREATE TABLE counted (id int PRIMARY KEY, amount int)")
    wait_until(lambda: postgres.execute(query)[0][0] == 1, "the scan that built the index")
    postgres.execute("SELECT pg_stat_reset()")
    for server in shared_node, postgres:
        with server.connect() as session:
            with session.cursor().copy("COPY counted FROM STDIN") as copy:
                copy.write("1\t1\n2\t2\n")
            for statement in [
                    "INSERT INTO counted SELECT n, n FROM generate_series(3, 100) n",
                    "INSERT INTO counted VALUES (101, 0)", "SELECT * FROM counted WHERE id = 5",
                    "SELECT * FROM counted WHERE id = 500", "SELECT sum(amount) FROM counted",
                    "UPDATE counted SET amount = amount + 1 WHERE id = 7",
                    "DELETE FROM counted WHERE id = 9", "DELETE FROM counted WHERE amount > 90"]:
                session.execute(statement)
    assert shared_node.execute(query) == [(2, 201, 4, 3, 101, 1, 11)]
    wait_until(lambda: postgres.execute(query) == shared_node.execute(query), "equal counts")
    shared_node.execute("ANALYZE counted")
    row = read_row(shared_node, "pg_stat_user_tables WHERE relname = 'counted'")
    assert row["n_live_tup"] == 90


def test_reserved_update_is_counted(connection, shared_node):
    connection.execute("CREATE TABLE stock (id int PRIMARY KEY, amount int NOT NULL);"
                       " ALTER TABLE stock ALTER amount SET (reservable = true)")
    connection.execute("INSERT INTO stock VALUES (1, 5)")
    connection.execute("BEGIN; UPDATE stock SET amount = amount - 1 WHERE id = 1; COMMIT")
    row = read_row(shared_node, "pg_stat_user_tables WHERE relname = 'stock'")
    assert (row["n_tup_upd"], row["idx_scan"], row["idx_tup_fetch"]) == (1, 1, 1)


def test_database_counts_include_dropped_tables(connection):
    query = "SELECT xact_commit, xact_rollback, tup_inserted FROM pg_stat_database"
    before = connection.execute(query).fetchone()
    connection.execute("CREATE TABLE dropped (id int); INSERT INTO dropped VALUES (1), (2)")
    connection.execute("DROP TABLE dropped")
    connection.execute("BEGIN; ROLLBACK")
    connection.execute("CHECKPOINT")
    after = connection.execute(query).fetchone()
    assert [new - old for old, new in zip(before, after)] == [4, 1, 2]


def test_slow_statement_is_logged_on_one_line_without_passwords(start_cluster):
    node = start_cluster(1, {"log_min_duration_statement": "1h"}).nodes[0]
    node.execute("SELECT 'fast'")
    for threshold, statement in [("50ms", "SELECT\npg_sleep(0.05)"),
                                 ("0", "CREATE ROLE clerk PASSWORD 'secret'")]:
        node.execute(f"ALTER SYSTEM SET log_min_duration_statement = '{threshold}'")
        node.execute("SELECT pg_reload_conf()")
        node.execute(statement)
    log = node.read_log()
    assert float(re.search(r"duration: (\S+) ms  statement: SELECT\\x0apg_sleep", log)[1]) >= 50
    assert "statement: CREATE ROLE" in log and "secret'" not in log and "fast" not in log


@pytest.mark.parametrize("is_rich", [False, True], ids=["lean", "rich"])
def test_standbys_report_their_stream_and_last_commit(shared_cluster, is_rich):
    primary = shared_cluster.get_primary()
    drop_all_slots(shared_cluster)
    if is_rich:
        create_slot(primary, "orders")
    start_time = primary.fetch_value("SELECT now() - interval '100 ms'")
    primary.execute(f"CREATE TABLE replayed_{is_rich} AS SELECT 1 AS id")
    [(end_time, lsn)] = primary.execute("SELECT now(), pg_current_wal_lsn()")
    wait_until(lambda: primary.fetch_value(
        "SELECT count(*) FROM pg_stat_replication WHERE sent_lsn >= flush_lsn AND replay_lsn >= %s"
        " AND flush_lag >= '0' AND replay_lag >= '0' AND reply_time > %s", [lsn, start_time]) == 3)
    assert primary.execute("TABLE pg_stat_wal_receiver") == []
    addresses = dict(primary.execute("SELECT name, peer_address FROM walshift_members"))
    for standby in shared_cluster.get_standbys():
        commit_time = standby.fetch_value("SELECT pg_last_xact_replay_timestamp()")
        assert start_time <= commit_time <= end_time
        row = read_row(standby, "pg_stat_wal_receiver")
        assert row["status"] == "streaming" and parse_lsn(row["latest_end_lsn"]) >= parse_lsn(lsn)
        assert (f"{row['sender_host']}:{row['sender_port']}"
                == addresses[standby.get_status()["upstream"]])


def test_lag_grows_while_replay_is_stalled(shared_cluster):
    primary, standby = shared_cluster.get_primary(), shared_cluster.get_cascading_standby()
    relation = f"pg_stat_replication WHERE application_name = '{standby.name}'"
    drop_all_slots(shared_cluster)
    with hold_injection_point(standby, "replay_before_status") as wait_for_hits:
        create_slot(primary, "orders")
        wait_for_hits()
        wait_until(lambda: (row := read_row(primary, relation))["replay_lag"] > MIN_LAG
                   and parse_lsn(row["flush_lsn"]) > parse_lsn(row["replay_lsn"]))


def test_lag_of_a_consumer_lasts_until_it_confirms(shared_cluster):
    primary = shared_cluster.get_primary()
    relation = "pg_stat_replication WHERE sync_state = 'async'"
    drop_all_slots(shared_cluster)
    create_slot(primary, "orders")
    with open_stream(primary) as stream:
        stream.send_feedback(flush_lsn=1, force=True)
        primary.execute("SELECT pg_logical_emit_message(true, 'a', 'b')")
        *_, commit = (wait_until(stream.read_message) for _ in range(3))
        wait_until(lambda: (read_row(primary, relation)["flush_lag"] or MIN_LAG) > MIN_LAG)
        stream.send_feedback(flush_lsn=commit.data_start, force=True)
        wait_until(lambda: read_row(primary, relation)["flush_lag"]
                   == read_row(primary, relation)["flush_lag"], "a constant lag")
        assert read_row(primary, relation)["replay_lag"] is None


@pytest.mark.parametrize("is_standby", [False, True], ids=["primary", "standby"])
def test_postgres_exporter_scrapes_without_errors(shared_cluster, base_port, tmp_path, is_standby):
    def fetch_metrics():
        try:
            return urllib.request.urlopen(f"http://127.0.0.1:{base_port}/metrics").read().decode()
        except urllib.error.URLError:
            return None

    node = shared_cluster.get_standbys()[0] if is_standby else shared_cluster.get_primary()
    # For each slot, version 0.11 calls pg_current_wal_lsn, which fails on any standby.
    drop_all_slots(shared_cluster)
    if not is_standby:
        create_slot(node, "orders")
    url = f"postgresql://postgres:{node.password}@127.0.0.1:{node.port}/postgres?sslmode=disable"
    log_path = tmp_path / "exporter.log"
    with log_path.open("w") as log, subprocess.Popen(
            ["prometheus-postgres-exporter", f"--web.listen-address=127.0.0.1:{base_port}"],
            env={"DATA_SOURCE_NAME": url}, stderr=log) as exporter:
        try:
            metrics = wait_until(fetch_metrics, "the exporter")
        finally:
            exporter.terminate()
    assert not re.findall(r".*(?:level=error|err=).*", log_path.read_text())
    assert {"pg_up 1", "pg_exporter_last_scrape_error 0"} <= set(metrics.splitlines())
    assert re.search(r"^pg_stat_database_xact_commit\S+ [1-9]", metrics, re.MULTILINE)
    lags = re.findall(r"^pg_stat_replication_pg_wal_lsn_diff\S+ -?\d", metrics, re.MULTILINE)
    assert len(lags) == (0 if is_standby else 3)
