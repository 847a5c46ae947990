"""ALTER SYSTEM, pg_reload_conf() and SIGHUP."""

import contextlib
import shutil
import signal

import psycopg
import psycopg2.extras
import pytest

from harness.system import send_signal, wait_until

RELOAD = "SELECT pg_reload_conf()"


def alter_system(node, **settings):
    for name, value in settings.items():
        node.execute(f"ALTER SYSTEM SET {name} = '{value}'")
    node.execute(RELOAD)


def show_setting(connection, name):
    return connection.execute(f"SHOW {name}").fetchone()[0]


def edit_configuration(node, original, replacement):
    """Saves the file as a Windows editor does. Returns the line number of `original`."""
    path = node.directory.with_suffix(".toml")
    text = path.read_text("utf-8-sig")
    path.write_text(text.replace(original, replacement).rstrip(), "utf-8-sig", newline="\r\n")
    return text[:text.index(original)].count("\n") + 1


def test_reload_changes_only_inherited_session_settings(node):
    with (node.connect() as inheriting, node.connect() as overriding, node.connect() as resetting,
          node.connect(options="-c timezone=Asia/Tokyo") as with_option):
        overriding.execute("SET timezone = 'Europe/Oslo'")
        resetting.execute("SET timezone = 'Europe/Oslo'; RESET timezone")
        node.execute("ALTER SYSTEM SET timezone = 'Europe/Rome'")
        assert show_setting(inheriting, "timezone") == "UTC"
        node.execute(RELOAD)
        query = "SELECT setting, source FROM pg_settings WHERE name = 'TimeZone'"
        assert [session.execute(query).fetchone()
                for session in (inheriting, resetting, overriding, with_option)] == [
            ("Europe/Rome", "configuration file"), ("Europe/Rome", "configuration file"),
            ("Europe/Oslo", "session"), ("Asia/Tokyo", "client")]
        assert inheriting.info.parameter_status("TimeZone") == "Europe/Rome"
        overriding.execute("RESET timezone")
        assert show_setting(overriding, "timezone") == "Europe/Rome"


def test_alter_system_overrides_file_and_survives_restart(start_cluster):
    node = start_cluster(1, {"lock_timeout": "5s"}).nodes[0]
    text = "a'' \" \\ \n[b]"
    alter_system(node, lock_timeout="6s", memory_budget="300MB", application_name=text)
    pending_query = "SELECT name FROM pg_settings WHERE pending_restart"
    assert node.execute(pending_query) == [("memory_budget",)]
    assert node.fetch_value("SHOW memory_budget") != "300MB"
    node.kill()
    node.start()
    assert node.execute(pending_query) == []
    assert node.fetch_value("SHOW memory_budget") == "300MB"
    assert node.fetch_value("SHOW lock_timeout") == "6s"
    assert node.fetch_value("SHOW application_name") == "a' \" \\ ?[b]"
    node.execute("ALTER SYSTEM RESET lock_timeout")
    node.execute(RELOAD)
    assert node.fetch_value("SHOW lock_timeout") == "5s"
    node.execute("ALTER SYSTEM RESET ALL")
    node.execute(RELOAD)
    assert node.fetch_value("SHOW application_name") == ""


def test_standby_keeps_its_own_overrides_through_reseed(start_cluster):
    cluster = start_cluster(3)
    standby = cluster.get_standbys()[0]
    alter_system(standby, lock_timeout="6s")
    assert cluster.get_primary().fetch_value("SHOW lock_timeout") == "0"
    standby.execute("CHECKPOINT")
    standby.stop()
    shutil.rmtree(standby.directory / "wal")
    standby.start()
    assert standby.fetch_value("SHOW lock_timeout") == "6s"


@pytest.mark.parametrize("statement, sqlstate", [
    ("ALTER SYSTEM SET no_such_setting = 1", "42704"),
    ("ALTER SYSTEM RESET no_such_setting", "42704"),
    ("ALTER SYSTEM SET max_wal_size = 'large'", "22023"),
    ("ALTER SYSTEM SET wal_level = logical", "55P02"),
    ("ALTER SYSTEM SET role = postgres", "55P02"),
    ("SET max_wal_size = '1GB'", "55P02"),
    ("BEGIN; ALTER SYSTEM RESET ALL", "25001"),
])
def test_invalid_statements(connection, statement, sqlstate):
    with pytest.raises(psycopg.Error) as error:
        connection.execute(statement)
    assert error.value.sqlstate == sqlstate


def test_alter_system_needs_superuser(connection):
    connection.execute("CREATE ROLE clerk; SET ROLE clerk")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute("ALTER SYSTEM RESET ALL")


def test_alter_system_warns_of_inconsistent_settings(connection):
    warnings = []
    connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    connection.execute("ALTER SYSTEM SET require_ssl = on")
    connection.execute("ALTER SYSTEM SET require_ssl TO DEFAULT")
    assert len(warnings) == 1 and "both ssl_cert_file and ssl_key_file" in warnings[0]


def test_invalid_file_changes_nothing(start_cluster):
    node = start_cluster(1, {"lock_timeout": "5s", "max_wal_size": "1GB"}).nodes[0]
    edit_configuration(node, '"5s"', "'6s'")
    valid_line = 'max_wal_size = "1GB"'
    for invalid_line, cause in [("max_wal_size = 'large'", "invalid value for parameter"),
                                ("max_wal_sise = '1GB'", "unrecognized configuration parameter"),
                                ("max_wal_size = 1GB", "Error while parsing")]:
        message = f"line {edit_configuration(node, valid_line, invalid_line)}: {cause}"
        with pytest.raises(psycopg.errors.ConfigFileError, match=message):
            node.execute(RELOAD)
        send_signal(node.pid, signal.SIGHUP)
        wait_until(lambda: message in node.read_log())
        assert node.fetch_value("SHOW lock_timeout") == "5s"
        edit_configuration(node, invalid_line, valid_line)
    send_signal(node.pid, signal.SIGHUP)
    wait_until(lambda: node.fetch_value("SHOW lock_timeout") == "6s")


def test_reload_changes_password_and_connection_limit(node):
    with node.connect() as connection:
        (node.directory.parent / "password").write_text("changed\r\n", "utf-8-sig")
        connection.execute(RELOAD)
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            node.connect()
        connection.execute("ALTER SYSTEM SET max_connections = 1")
        connection.execute("ALTER SYSTEM SET worker_threads = 1")
        connection.execute(RELOAD)
        with pytest.raises(psycopg.OperationalError, match="too many clients"):
            node.connect(password="changed")


def test_reload_changes_slot_limits(node):
    for name, reason in [("max_slot_wal_keep_size", "wal_removed"),
                         ("idle_replication_slot_timeout", "idle_timeout")]:
        node.execute("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [name])
        node.execute("SELECT pg_logical_emit_message(true, 'padding', repeat('x', 2000000))")
        alter_system(node, **{name: 1})
        assert wait_until(lambda: node.fetch_value(
            "SELECT invalidation_reason FROM pg_replication_slots WHERE slot_name = %s",
            [name])) == reason
        alter_system(node, max_slot_wal_keep_size=-1)


@pytest.mark.parametrize("name", ["checkpoint_timeout", "max_wal_size"])
def test_reload_changes_checkpoint_schedule(node, name):
    node.execute("SELECT pg_create_logical_replication_slot('rich', 'pgoutput')")
    node.execute("SELECT pg_logical_emit_message(true, 'padding', repeat('x', 2000000))")
    control_path = node.directory / "control"
    previous_control = control_path.read_bytes()
    alter_system(node, **{name: 1})
    wait_until(lambda: control_path.read_bytes() != previous_control)


def test_reload_changes_transaction_size_limit(node):
    statement = "INSERT INTO notes SELECT repeat('x', 1000) FROM generate_series(1, 3000)"
    node.execute("CREATE TABLE notes (content text)")
    node.execute(statement)
    alter_system(node, transaction_spill_threshold="64kB", max_transaction_size="1MB")
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        node.execute(statement)


def test_reload_changes_timeout_of_running_stream(node):
    node.execute("SELECT pg_create_logical_replication_slot('silent', 'test_decoding')")
    alter_system(node, wal_sender_timeout=0)
    with contextlib.closing(psycopg2.extras.LogicalReplicationConnection(node.dsn)) as consumer:
        cursor = consumer.cursor()
        cursor.start_replication("silent")
        assert node.fetch_value("SELECT active FROM pg_replication_slots")
        alter_system(node, wal_sender_timeout="100ms")
        node.execute("SELECT pg_logical_emit_message(true, 'prefix', 'content')")
        wait_until(lambda: not node.fetch_value("SELECT active FROM pg_replication_slots"))
