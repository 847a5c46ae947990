"""TLS for SQL and replication clients."""

import signal
import ssl
import struct
import threading

import psycopg
import pytest

from harness.gateway import start_gateway
from harness.system import CommandError, run_command, send_signal, wait_until
from tests.integration.node_support import open_socket, read_until_closed

SSL_REQUEST = struct.pack("!II", 8, 80877103)


def create_certificate(directory, key_options=("ec", "-pkeyopt", "ec_paramgen_curve:P-256")):
    """Writes a self-signed certificate and its key, and returns the settings that name them."""
    certificate_path, key_path = directory / "server.crt", directory / "server.key"
    run_command("openssl", "req", "-x509", "-newkey", *key_options,
                "-nodes", "-subj", "/CN=127.0.0.1", "-out", certificate_path, "-keyout", key_path)
    return {"ssl_cert_file": certificate_path, "ssl_key_file": key_path}


def connect_with_verification(node, certificate_path):
    return node.connect(sslmode="verify-full", sslrootcert=str(certificate_path))


def fetch_certificate(node):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    with open_socket(node) as client:
        client.sendall(SSL_REQUEST)
        assert client.recv(1) == b"S"
        with context.wrap_socket(client) as encrypted_client:
            return ssl.DER_cert_to_PEM_cert(encrypted_client.getpeercert(binary_form=True))


@pytest.fixture
def tls_settings(tmp_path):
    return create_certificate(tmp_path)


@pytest.fixture
def tls_node(start_cluster, tls_settings):
    return start_cluster(1, tls_settings).nodes[0]


def test_queries_and_cancellation(tls_node, tls_settings):
    with connect_with_verification(tls_node, tls_settings["ssl_cert_file"]) as connection:
        assert connection.execute("SHOW ssl").fetchone() == ("on",)
        for size in (1, 16384, 20_000_000):
            text = ("0123456" * size)[:size]
            assert connection.execute("SELECT %s::text", [text]).fetchone() == (text,)

        def cancel_sleep():
            wait_until(lambda: tls_node.execute(
                "SELECT 1 FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(60)'"))
            connection.cancel()

        thread = threading.Thread(target=cancel_sleep)
        thread.start()
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute("SELECT pg_sleep(60)")
        thread.join()
    with tls_node.connect(sslmode="disable") as connection:
        assert not connection.pgconn.ssl_in_use


@pytest.mark.parametrize("key_options, channel_binding", [
    (["rsa:2048", "-sha256"], "require"), (["rsa:2048", "-sha384"], "require"),
    (["rsa:2048", "-sha256"], "disable"), (["ed25519"], "prefer")])
def test_channel_binding(start_cluster, tmp_path, key_options, channel_binding):
    node = start_cluster(1, create_certificate(tmp_path, key_options)).nodes[0]
    node.connect(sslmode="require", channel_binding=channel_binding).close()


def test_replication_stream(tls_node, postgres_binary_directory):
    row_count = 100_000
    tls_node.execute("CREATE TABLE items (id int PRIMARY KEY, body text)")
    tls_node.execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
    tls_node.execute("INSERT INTO items SELECT i, repeat('x', 100) FROM generate_series(1, %s) i",
                     [row_count])
    output = run_command(postgres_binary_directory / "pg_recvlogical", "--slot=feed", "--start",
                         f"--dbname={tls_node.dsn} sslmode=require", "--no-loop", "--file=-",
                         "--endpos", tls_node.fetch_value("SELECT pg_current_wal_lsn()")).stdout
    assert output.splitlines()[1:-1] == [
        f"table public.items: INSERT: id[integer]:{i + 1} body[text]:'{'x' * 100}'"
        for i in range(row_count)]


def test_gateway_follows_its_certificate_files(shared_node, tls_settings, tmp_path):
    certificate_path, key_path = tls_settings.values()
    options = ["--cert-file", certificate_path, "--key-file", key_path]
    first_path = tmp_path / "first.crt"
    first_path.write_text(certificate_path.read_text())
    with (start_gateway(shared_node.cluster, options=options) as gateway,
          connect_with_verification(gateway, first_path) as connection):
        certificate_path.write_text("invalid")
        wait_until(lambda: "stay in use" in gateway.log_path.read_text(), "the warning")
        connect_with_verification(gateway, first_path).close()

        create_certificate(tmp_path)
        wait_until(lambda: gateway.log_path.read_text().count("loaded the cert") > 1, "the reload")
        connect_with_verification(gateway, certificate_path).close()
        assert connection.execute("SELECT 1").fetchone() == (1,)


def test_certificate_reload(tls_node, tls_settings, tmp_path):
    certificate_path = tls_settings["ssl_cert_file"]
    with connect_with_verification(tls_node, certificate_path) as connection:
        first_certificate = certificate_path.read_text()
        create_certificate(tmp_path)
        assert fetch_certificate(tls_node) == first_certificate
        connection.execute("SELECT pg_reload_conf()")
        assert fetch_certificate(tls_node) == certificate_path.read_text()

        create_certificate(tmp_path)
        last_certificate = certificate_path.read_text()
        send_signal(tls_node.pid, signal.SIGHUP)
        wait_until(lambda: fetch_certificate(tls_node) == last_certificate)

        certificate_path.write_text(first_certificate)
        with pytest.raises(psycopg.errors.ConfigFileError, match="key values mismatch"):
            connection.execute("SELECT pg_reload_conf()")
        tls_settings["ssl_key_file"].chmod(0o644)
        send_signal(tls_node.pid, signal.SIGHUP)
        wait_until(lambda: "must have mode 0640" in tls_node.read_log())
        assert fetch_certificate(tls_node) == last_certificate


def test_require_ssl(start_cluster, tls_settings):
    node = start_cluster(1, {**tls_settings, "require_ssl": "on"}).nodes[0]
    node.connect(sslmode="require").close()
    with pytest.raises(psycopg.OperationalError, match="requires TLS"):
        node.connect(sslmode="disable")
    with pytest.raises(CommandError, match="both ssl_cert_file and ssl_key_file"):
        start_cluster(1, {"require_ssl": "on"})


def test_invalid_handshakes_are_closed(start_cluster, tls_settings):
    node = start_cluster(1, {**tls_settings, "authentication_timeout": "3s"}).nodes[0]
    with open_socket(node) as client:
        client.sendall(SSL_REQUEST + b"plaintext")
        assert b"unencrypted data after SSL request" in read_until_closed(client)
    for first_bytes in (b"not a ClientHello", b""):
        with open_socket(node) as client:
            client.sendall(SSL_REQUEST)
            assert client.recv(1) == b"S"
            client.sendall(first_bytes)
            assert b"FATAL" not in read_until_closed(client)
    assert node.fetch_value("SELECT 1") == 1
