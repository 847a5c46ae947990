"""Bugs of logins, disks and recovery that stay open while a process runs release 0.2.0."""

import contextlib
import shutil

import psycopg
import pytest
from relay_support import RawSession
from test_exhausted_resources import list_problems
from test_former_primaries import wait_for_sessions
from test_interrupted_requests import abort_primary, read_outcome
from test_link_failures import get_old_binary
from test_session_resumption import start_proxied_gateway
from test_session_tokens import change_password, create_login
from test_tls import create_certificate
from test_wire_protocol import SYNC, encode_query

from harness.system import run_command, wait_until
from tests.conftest import generate_cluster_factory, run_cluster
from tests.integration.slot_support import CREATE_TABLE, capture_sql_state
from tests.integration.test_history_loss import replace_directory
from tests.known_issues.support import (CREATE_FILLER, FIRST_LSN, check_result, fill_disk,
                                        launch_node, mark_open_bug, poll_condition,
                                        restart_on_small_disk, restore_primary,
                                        try_remove_first_segment)


@pytest.fixture
def start_cluster():
    """Like the common fixture, with the previous release on all nodes."""
    yield from generate_cluster_factory(get_old_binary())


@pytest.fixture
def upgrade_node(walshift_binary):
    """upgrade_node(node) restarts it with the current binary, which later commands use too."""
    def restart_node(node):
        node.cluster.binary = walshift_binary
        node.restart()
        node.cluster.wait_for_recovery()

    return restart_node


def simulate_full_disk(node):
    node.execute("SELECT injection_points_attach('disk_full', 'hold')")
    wait_until(lambda: "disk_full" in list_problems(node), "the full disk")


def is_refused(open_session, message):
    try:
        open_session().execute("SELECT 1")
    except psycopg.Error as error:
        if message not in str(error):
            raise
        return True
    return False


@mark_open_bug("divergence-within-term-undetected", is_race=True)
@pytest.mark.parametrize("is_mixed", [False, True])
def test_standby_with_a_diverged_log_serves_no_rows(walshift_binary, stack, tmp_path, is_mixed):
    """All machines return to a snapshot, and later one of them gets its original disk back.

    Without `is_mixed`, that node serves its rows only until it has compared the logs.
    """
    def copy_directories(name):
        cluster.kill()
        for node in cluster.nodes:
            shutil.copytree(node.directory, tmp_path / name / node.name)

    def launch_copy(node, name):
        replace_directory(node, tmp_path / name / node.name)
        node.remove_witness()
        cluster.binary = first_binary if node is cluster.nodes[0] else walshift_binary
        launch_node(node)

    def try_start_term_2():
        cluster.kill()
        for node in cluster.nodes:
            launch_copy(node, "snapshot")
        cluster.wait_for_recovery()
        return cluster.get_primary().get_status()["term"] == 2

    def run_from_snapshot(note):
        if not poll_condition(try_start_term_2, 10):
            pytest.skip("further elections have passed term 2")
        # The nodes' join records vary in size, so a padding row gives both logs the same length.
        dump_command = [walshift_binary, "wal", "dump", cluster.get_primary().directory]
        poll_condition(lambda: run_command(*dump_command, check=False).stdout.partition(
            "term=2")[2].count(" join ") >= len(cluster.nodes), 3)
        padding = "x" * (FIRST_LSN + 8000 - cluster.get_wal_lsn())
        for row in (1, note), (2, padding), (3, "end"):
            cluster.get_primary().execute("INSERT INTO orders VALUES (%s, %s)", row)
        cluster.wait_for_replay()

    first_binary = get_old_binary() if is_mixed else walshift_binary
    cluster = stack.enter_context(run_cluster(first_binary, 3, None))
    cluster.get_primary().execute("CREATE TABLE orders (id int PRIMARY KEY, note text)")
    cluster.wait_for_replay()
    copy_directories("snapshot")
    run_from_snapshot("old")
    copy_directories("original")
    run_from_snapshot("new")
    standby = cluster.get_standbys()[-1]
    standby.kill()
    launch_copy(standby, "original")  # Trigger.
    wait_until(lambda: "history_conflict" in str(status := standby.get_status())
               or status["role"] == "standby", "the end of recovery")
    if is_mixed:
        poll_condition(lambda: "history_conflict" in str(standby.get_status()), 2)
    with contextlib.suppress(psycopg.OperationalError):
        check_result(standby.fetch_value("SELECT note FROM orders WHERE id = 1"), "new", "old")


@mark_open_bug("lagging-standby-accepts-old-password", is_race=True)
def test_login_on_a_standby_needs_the_current_password(start_cluster, upgrade_node, stack, connect):
    def change_password_before_proof(data):
        if b",p=" in data:
            change_password(primary, "clerk")  # Trigger.
        return data

    cluster = start_cluster(3)
    primary, standby = cluster.nodes[1:]
    for node in primary, standby:
        upgrade_node(node)
    restore_primary(primary)
    options = create_login(primary, "clerk")
    cluster.wait_for_replay()
    proxy, gateway = start_proxied_gateway(stack, standby)
    proxy.rewrite_input = change_password_before_proof
    assert is_refused(lambda: connect(gateway, **options), "has changed")


@mark_open_bug("resumption-ignores-require-ssl", is_race=True)
def test_moved_session_obeys_require_ssl(start_cluster, upgrade_node, stack, connect, tmp_path):
    node = start_cluster(2, create_certificate(tmp_path)).nodes[1]
    upgrade_node(node)
    restore_primary(node)
    proxy, gateway = start_proxied_gateway(stack, node)
    administrator, session = connect(node), connect(gateway)
    administrator.execute("ALTER SYSTEM SET require_ssl = on")
    administrator.execute("SELECT pg_reload_conf()")
    proxy.cut_link()  # Trigger.
    assert is_refused(lambda: session, "requires TLS")


@mark_open_bug("damaged-manifest-is-copied", is_race=True)
def test_reseed_ends_although_its_source_has_a_damaged_manifest(start_cluster, upgrade_node):
    cluster = start_cluster(3)
    primary, source, standby = cluster.nodes  # A reseed prefers a standby as its source.
    upgrade_node(standby)
    restore_primary(primary)
    primary.execute(CREATE_FILLER)
    for node in cluster.nodes:
        wait_until(lambda: try_remove_first_segment(node), "the removal of WAL")
    [path] = source.directory.glob("store/MANIFEST-*")
    offset = path.stat().st_size
    primary.execute(CREATE_TABLE)
    cluster.wait_for_replay()
    source.execute("CHECKPOINT")
    with path.open("r+b") as file:
        file.seek(offset + 5)  # The high byte of the length, after a checksum of 4 bytes.
        file.write(b"\x40")  # Trigger.
    standby.kill()
    shutil.rmtree(standby.directory)
    launch_node(standby)
    discarded_seed = standby.directory / "corrupt.3"
    wait_until(lambda: discarded_seed.exists() or standby.get_status()["role"] == "standby")
    assert not discarded_seed.exists()


@mark_open_bug("gateway-repeats-crashing-request", is_race=True)
def test_long_pipeline_of_an_old_gateway_is_not_repeated(walshift_binary, stack, connect,
                                                         monkeypatch):
    """With one of the paddings, a Sync ends exactly where a read of the next primary does."""
    cluster = stack.enter_context(run_cluster(walshift_binary, 3, None))
    primary, sync_count = cluster.get_primary(), 2000
    with monkeypatch.context() as patch:
        patch.setattr(cluster, "binary", get_old_binary())
        proxy, gateway = start_proxied_gateway(stack, primary)
    blocked_query = "SELECT pg_advisory_xact_lock(1)"
    connect(primary).execute(f"BEGIN; {blocked_query}")
    sessions = [RawSession(stack, gateway) for _ in range(len(SYNC))]
    proxy.drops_output = True
    for padding_size, session in enumerate(sessions):
        session.send_request(encode_query(" " * padding_size) + SYNC * sync_count  # Trigger.
                             + encode_query(blocked_query))
    wait_for_sessions(primary, "wait_event_type = 'Lock'", len(sessions))
    abort_primary(primary)
    last_outcomes = [[read_outcome(session) for _ in range(sync_count + 2)][-1]
                     for session in sessions]
    assert last_outcomes == [["40001", "I"]] * len(sessions)


@mark_open_bug("restart-promotes-full-standby", is_race=True)
def test_winner_with_a_full_disk_transfers_leadership(start_cluster, upgrade_node):
    cluster = start_cluster(3)
    primary, full_node, successor = cluster.nodes
    upgrade_node(full_node)
    restore_primary(primary)
    successor.stop()
    primary.execute(CREATE_TABLE)  # The longer log wins the election.
    simulate_full_disk(full_node)
    primary.kill()
    cluster.binary = get_old_binary()  # Trigger.
    launch_node(successor)
    cluster.get_primary()
    assert poll_condition(lambda: cluster.get_primary() is successor, 3)


@mark_open_bug("equally-full-disks-block-switchover", is_race=True)
def test_full_standby_succeeds_an_equally_full_primary(start_cluster, upgrade_node):
    primary, standby = start_cluster(2).nodes
    directory = restart_on_small_disk(primary, 256)  # Writes need 6.4 MiB of free space.
    upgrade_node(standby)
    restore_primary(primary)
    primary.execute("CREATE TABLE notes (body text)")
    fill_disk(directory, 4)
    wait_until(lambda: capture_sql_state(primary, "INSERT INTO notes VALUES ('')") == "53100",
               "the primary's full disk")
    simulate_full_disk(standby)
    assert poll_condition(lambda: capture_sql_state(standby, "SELECT pg_promote()") != "53100", 2)
