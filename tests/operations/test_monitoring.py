"""Metrics, alerts, health checks and event logs, with a real Prometheus and HAProxy."""

import contextlib
import http.client
import json
import re
import socket
import ssl
import subprocess
import urllib.parse
from pathlib import Path

import psycopg
import pytest

from harness.cluster import REPOSITORY
from harness.system import run_command, wait_until

MONITORING_DIRECTORY = REPOSITORY / "packaging/monitoring"
AUTHORITY_PATH = "cluster1/certificates/ca.crt"
CREATE_SLOT = "SELECT pg_create_logical_replication_slot(%s, 'pgoutput')"
WRITE_WAL = "SELECT pg_logical_emit_message(true, 'padding', repeat('x', 1500000))"


def send_request(address, path, method="GET", token=None):
    """Returns the status code and the body."""
    with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
        connection.request(method, path,
                           headers={} if token is None else {"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        return response.status, response.read().decode()


def read_metric(node, name, label=""):
    """Returns the values of the series of `name` whose labels contain `label`."""
    text = node.fetch_text("/metrics")
    return [float(value) for value in re.findall(rf"^{name}{{.*{label}.*}} (.*)", text, re.M)]


@contextlib.contextmanager
def run_server(*arguments):
    with subprocess.Popen(arguments) as process:
        try:
            yield
        finally:
            process.kill()


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=[f"127.0.0.{number}" for number in range(1, 5)])


@pytest.fixture
def query_prometheus(cluster, base_port, tmp_path):
    """Runs a query on a Prometheus that has scraped every node of `cluster`."""
    address = f"127.0.0.1:{base_port}"

    def run_query(expression):
        with contextlib.suppress(ConnectionRefusedError):
            status, body = send_request(
                address, "/api/v1/query?" + urllib.parse.urlencode({"query": expression}))
            if status != http.HTTPStatus.SERVICE_UNAVAILABLE:
                assert status == http.HTTPStatus.OK, body
                return json.loads(body)["data"]["result"]
        return []

    (tmp_path / "prometheus.yml").write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "500ms"},
        "rule_files": [str(MONITORING_DIRECTORY / "alerts.yml")],
        "scrape_configs": [{
            "job_name": "walshift", "scheme": "https",
            "authorization": {"credentials_file": str(cluster.nodes[0].token_path)},
            "tls_config": {"ca_file": str(cluster.directory / AUTHORITY_PATH),
                           "server_name": "walshift"},
            "static_configs": [{"targets": [node.http_address for node in cluster.nodes]}]}]}))
    with run_server("prometheus", f"--config.file={tmp_path}/prometheus.yml",
                    f"--storage.tsdb.path={tmp_path}/data", f"--web.listen-address={address}"):
        wait_until(lambda: len(run_query("up == 1")) == len(cluster.nodes), "the first scrapes")
        yield run_query


def test_alert_rules():
    run_command("promtool", "test", "rules", REPOSITORY / "tests/operations/alert_cases.yml")


def test_abandoned_slot_in_alerts_and_dashboard(cluster, query_prometheus):
    def wait_for_alert(name):
        wait_until(lambda: query_prometheus(
            f'ALERTS{{alertname="{name}", alertstate="firing", slot="abandoned"}}'), name)

    primary = cluster.get_primary()
    primary.execute("ALTER SYSTEM SET max_slot_wal_keep_size = '2MB'")
    primary.execute("SELECT pg_reload_conf()")
    primary.execute(CREATE_SLOT, ["abandoned"])
    primary.execute(WRITE_WAL)
    wait_for_alert("WalshiftSlotNearInvalidation")
    assert primary.fetch_value("SELECT invalidation_reason FROM pg_replication_slots") is None
    primary.execute(WRITE_WAL)
    wait_for_alert("WalshiftSlotInvalidated")
    primary.execute(CREATE_SLOT, ["valid"])

    identifier = primary.get_status()["system_identifier"]
    for panel in json.loads((MONITORING_DIRECTORY / "dashboard.json").read_text())["panels"]:
        for target in panel["targets"]:
            query = target["expr"].replace("$system_identifier", identifier).replace(
                "$__rate_interval", "5m")
            wait_until(lambda: any(series["value"][1] != "NaN"
                                   for series in query_prometheus(query)), query)

    text = primary.fetch_text("/metrics")
    run_command("promtool", "check", "metrics", input=text)
    name_pattern = re.compile(r"\b(?:walshift|process)_\w+")
    assert (set(name_pattern.findall((MONITORING_DIRECTORY / "alerts.yml").read_text()))
            <= set(name_pattern.findall(text)))
    assert (set(re.findall(r"# TYPE (\w+)", text))
            <= set(name_pattern.findall((REPOSITORY / "docs/monitoring.md").read_text())))


def test_commit_histogram_counts_only_committed_writes(node):
    node.execute("CREATE TABLE parcels (parcel_id int PRIMARY KEY)")
    with node.connect() as first, node.connect() as second:
        for parcel_id, session in enumerate([first, second] * 5):
            session.execute("INSERT INTO parcels VALUES (%s)", [parcel_id])
            session.execute("SELECT count(*) FROM parcels")
            session.execute("BEGIN; DELETE FROM parcels; ROLLBACK")
    assert read_metric(node, "walshift_commit_duration_seconds_count") == [11]
    assert read_metric(node, "walshift_commit_duration_seconds_sum")[0] > 0


@pytest.mark.parametrize("scope", ["cluster", "local"])
def test_switches_and_invalidations_are_logged_and_counted(start_cluster, scope):
    node = start_cluster(1, {"logical_slot_scope": scope, "max_slot_wal_keep_size": 1}).nodes[0]
    for name, statement in [("first", "SELECT pg_drop_replication_slot('first')"),
                            ("second", WRITE_WAL)]:
        node.execute(CREATE_SLOT, [name])
        assert read_metric(node, "walshift_effective_wal_level", "logical") == [1]
        node.execute(statement)
        node.cluster.wait_for_wal_level("replica")
    assert read_metric(node, "walshift_slot_invalidated", f'{scope}",reason="wal_removed') == [1]
    assert read_metric(node, "walshift_wal_level_switch_duration_seconds_count") == [2, 2]
    assert re.findall(r"effective_wal_level is (\w+) from LSN \S+ (.*)", node.read_log()) == [
        ("logical", 'slot "first" was requested'),
        ("replica", 'the primary has no valid slot after slot "first" was dropped'),
        ("logical", 'slot "second" was requested'),
        ("replica", 'the primary has no valid slot after slot "second" was invalidated')]
    assert re.findall(r'slot "(\w+)" was invalidated at .*max_slot_wal_keep_size',
                      node.read_log()) == ["second"]


def test_health_checks(start_cluster):
    def check_status_codes(node, expected):
        for method in ("GET", "HEAD", "OPTIONS"):
            assert [send_request(node.http_address, path, method)[0]
                    for path in ("/health", "/primary", "/replica")] == expected

    cluster = start_cluster(3)
    standby = cluster.get_standbys()[0]
    check_status_codes(cluster.get_primary(), [200, 200, 503])
    check_status_codes(standby, [200, 503, 200])
    assert json.loads(send_request(standby.http_address, "/primary")[1])["role"] == "standby"
    assert send_request(standby.http_address, "/replica?lag=1MB")[0] == 400
    assert send_request(standby.http_address, "/unknown")[0] == 404
    with socket.create_connection(tuple(standby.http_address.split(":"))) as client:
        client.sendall(b"HEAD /health HTTP/1.0\r\n\r\n")
        assert client.makefile("rb").read().endswith(b"\r\n\r\n")

    # Without a quorum, a restarted node stays in recovery.
    cluster.kill()
    with run_server(cluster.binary, "serve", "--config", standby.directory.with_suffix(".toml")):
        wait_until(lambda: standby.get_status()["role"] == "recovering")
        check_status_codes(standby, [503, 503, 503])
        assert read_metric(standby, "walshift_role", "recovering") == [1]


def test_standby_without_a_primary_is_no_replica(start_cluster):
    cluster = start_cluster(3)
    standby = cluster.get_standbys()[0]
    cluster.kill([node for node in cluster.nodes if node is not standby])
    wait_until(lambda: send_request(standby.http_address, "/replica")[0] == 503, timeout=20)
    assert [send_request(standby.http_address, path)[0]
            for path in ("/read-only", "/health", "/liveness")] == [503, 200, 200]
    cluster.start()
    if cluster.get_primary() is standby:  # Any node can win the election.
        cluster.switch_primary(cluster.get_standbys()[0])
    wait_until(lambda: send_request(standby.http_address, "/replica")[0] == 200)


def test_only_the_monitoring_token_reveals_names(node):
    node.execute(CREATE_SLOT, ["secret_project"])
    peer_secret = node.directory.with_name("peer_secret").read_text().strip()
    for path in "/status", "/metrics":
        for token in None, "", node.password, peer_secret:
            status, body = send_request(node.http_address, path, token=token)
            assert status == 401 and "secret_project" not in body
        assert "secret_project" in node.fetch_text(path)
    for path in "/", "/primary", "/replica", "/read-only", "/health", "/liveness":
        assert json.loads(send_request(node.http_address, path)[1]) == {"role": "primary"}

    old_token = node.token_path.read_text().strip()
    assert send_request(node.http_address, "/promote", "POST", old_token)[0] == 403
    node.token_path.write_text("replacement\r\n")
    assert [send_request(node.http_address, "/status", token=token)[0]
            for token in (old_token, "replacement")] == [401, 200]
    node.token_path.write_text("")
    assert send_request(node.http_address, "/status", token="")[0] == 500


def test_directory_without_a_token_gets_the_same_one_on_every_node(start_cluster):
    cluster, tokens = start_cluster(2), set()
    for node in cluster.nodes:
        node.token_path.unlink(missing_ok=True)
        assert node.get_status()["role"] != "down"
        assert send_request(node.http_address, "/status")[0] == 401
        node.restart()
        tokens.add(node.token_path.read_text())
        assert "walshift_role" in node.fetch_text("/metrics")
    assert len(tokens) == 1 and node.directory.with_name("peer_secret").read_text() not in tokens


def test_expiry_is_that_of_the_loaded_certificate(start_cluster, tmp_path):
    def generate_certificate(day_count):
        """Returns the expiry."""
        run_command("openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=db",
                    "-days", day_count, "-keyout", tmp_path / "key", "-out", tmp_path / "crt")
        text = run_command("openssl", "x509", "-in", tmp_path / "crt", "-noout", "-enddate").stdout
        return ssl.cert_time_to_seconds(text.strip().removeprefix("notAfter="))

    name = "walshift_certificate_expiry_timestamp_seconds"
    first_expiry = generate_certificate(3)
    [node] = start_cluster(1, {"ssl_cert_file": tmp_path / "crt",
                               "ssl_key_file": tmp_path / "key"}, hosts=["127.0.0.1"]).nodes
    second_expiry = generate_certificate(90)
    assert read_metric(node, name, "client") == [first_expiry]
    node.execute("SELECT pg_reload_conf()")
    assert read_metric(node, name, "client") == [second_expiry]
    assert read_metric(node, name, "member") == [
        ssl.cert_time_to_seconds("Dec 31 23:59:59 9999 GMT")]


def test_oversized_chunk_header_is_refused(node):
    with socket.create_connection(tuple(node.http_address.split(":"))) as client:
        client.sendall(b"GET /health HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0;"
                       + b"x" * 50_000 + b"\r\n\r\n")
        with contextlib.suppress(ConnectionResetError):
            assert client.recv(1) == b""
    assert send_request(node.http_address, "/health")[0] == 200


def test_haproxy_follows_failover_and_switchover(cluster, base_port, tmp_path):
    def execute_through_proxy(statement):
        """Returns the directory of the node that ran the idempotent `statement`, or None."""
        with (contextlib.suppress(psycopg.OperationalError, psycopg.errors.ReadOnlySqlTransaction),
              first_primary.connect(host="127.0.0.1", port=base_port,
                                    password=first_primary.password) as session):
            session.execute(statement)
            return Path(session.execute("SHOW data_directory").fetchone()[0])

    def check_routing(primary, parcel_id):
        statement = f"INSERT INTO parcels VALUES ({parcel_id}) ON CONFLICT DO NOTHING"
        assert wait_until(lambda: execute_through_proxy(statement)) == primary.directory
        # Round robin would reach any other node that passes the check.
        wait_until(lambda: all(execute_through_proxy("SELECT 1") == primary.directory
                               for _ in cluster.nodes))
        assert primary.fetch_value("SELECT count(*) FROM parcels") == parcel_id
        assert read_metric(primary, "walshift_elections_won_total")[0] >= 1

    first_primary = cluster.get_primary()
    first_primary.execute("CREATE TABLE parcels (parcel_id int PRIMARY KEY)")
    example = (MONITORING_DIRECTORY / "haproxy.cfg").read_text().replace(
        "/etc/haproxy/walshift-ca.crt", str(cluster.directory / AUTHORITY_PATH))
    (tmp_path / "haproxy.cfg").write_text(
        example[:example.index("    server ")].replace(":5000", f":{base_port}") + "".join(
            f"    server {node.name} {node.get_status()['listen_address']} check port "
            f"{node.http_address.rpartition(':')[2]}\n" for node in cluster.nodes))
    with run_server("/usr/sbin/haproxy", "-db", "-n", "100", "-f", tmp_path / "haproxy.cfg"):
        check_routing(first_primary, 1)
        first_primary.kill()
        check_routing(cluster.get_primary(), 2)
        first_primary.start()
        cluster.switch_primary(first_primary)
        check_routing(first_primary, 3)
    logs = "".join(node.read_log() for node in cluster.nodes)
    assert set(re.findall(r"elected primary in term \d+: (.*)", logs)) == {
        "no primary was found after startup", "no heartbeat from the previous primary",
        "the previous primary transferred leadership"}


def test_standby_metrics_and_view_follow_the_membership(start_cluster):
    cluster = start_cluster(3)
    primary = cluster.get_primary()
    cluster.remove_node(cluster.get_standbys()[0])
    assert len(read_metric(primary, "walshift_standby_reachable")) == 1
    assert primary.fetch_value("SELECT count(*) FROM pg_stat_replication") == 1
    learner = cluster.add_node("--host", "127.0.0.2")
    assert read_metric(primary, "walshift_standby_reachable", f'standby="{learner.name}"') == [0]
