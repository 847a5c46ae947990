"""After a restore or a forced election, clients see no LSN of the lost commits again."""

import contextlib
import json
import re
import shutil
import struct

import psycopg2
import pytest

from harness.server import format_lsn, parse_lsn
from harness.system import run_command, wait_until
from tests.integration.archive_support import (create_archive, create_backup, force_primary,
                                               restore_cluster, wait_for_archive, write_wal)
from tests.integration.slot_support import (CREATE_TABLE, capture_sql_state, create_slot,
                                            get_slot_column, insert_items, open_cursor, open_stream,
                                            peek_item_ids)
from tests.integration.test_backup import format_create_command
from tests.integration.test_history_loss import replace_directory
from tests.known_issues.support import launch_node

FILLER = "SELECT pg_logical_emit_message(true, 'filler', repeat('x', %s))"


def write_lost_commits(node):
    """Returns the LSNs after each, and others between them."""
    lsns = []
    for item_id in range(10, 15):
        insert_items(node, item_id)
        lsns += [node.cluster.get_wal_lsn() - distance for distance in (0, 1, 7)]
    return lsns


@pytest.fixture(scope="module", params=["restore", "second-restore", "force-primary"])
def loss(request, start_shared_cluster, walshift_binary, tmp_path_factory):
    """The primary after a loss, with a slot that has been used, a kept LSN and the lost ones."""
    directory = tmp_path_factory.mktemp("loss")
    cluster = start_shared_cluster(2 if request.param == "force-primary" else 1)
    node = cluster.get_primary()
    node.execute(CREATE_TABLE)
    kept_lsn = cluster.get_wal_lsn()
    with contextlib.ExitStack() as stack:
        if request.param == "force-primary":
            [standby] = cluster.get_standbys()
            cluster.wait_for_replay()
            standby.stop()
            shutil.copytree(standby.directory, directory / "standby")
            standby.start()
            lost_lsns = write_lost_commits(node)
            cluster.kill()
            shutil.rmtree(node.directory)
            replace_directory(standby, directory / "standby")
            standby.remove_boot_state()
            launch_node(standby)
            standby.pid = None  # The command restarts it.
            wait_until(lambda: cluster.run_command(
                "force-primary", "--to", standby.name, "--accept-data-loss",
                check=False).returncode == 0, "the forced election")
            cluster.start()
            cluster.wait_for_recovery()
        else:
            run_command(*format_create_command(node, directory / "backup"))
            lost_lsns = write_lost_commits(node)
            if request.param == "second-restore":
                with restore_cluster(walshift_binary, directory / "backup") as first:
                    lost_lsns = write_lost_commits(first.get_primary())
            cluster = stack.enter_context(restore_cluster(walshift_binary, directory / "backup"))
        primary = cluster.get_primary()
        create_slot(primary, "orders")
        peek_item_ids(primary, "orders")
        insert_items(primary, 1)
        primary.execute(FILLER, [10000])  # The WAL passes the lost positions.
        yield primary, kept_lsn, lost_lsns


def test_lost_position_is_refused(loss):
    primary, _, lost_lsns = loss
    for lsn in lost_lsns:
        with pytest.raises(psycopg2.Error, match="not part of this cluster's history"):
            with open_stream(primary, lsn):
                pass
        wait_until(lambda: not get_slot_column(primary, "orders", "active"), "the slot's release")
        for statement in ["SELECT pg_replication_slot_advance('orders', '{}')",
                          "SELECT pg_logical_slot_get_changes('orders', '{}', NULL)",
                          "WAIT FOR LSN '{}' WITH (MODE 'primary_flush')"]:
            assert capture_sql_state(primary, statement.format(format_lsn(lsn))) == "55000"
    assert peek_item_ids(primary, "orders")[0] == 1


def test_kept_position_is_accepted(loss):
    primary, kept_lsn, _ = loss
    assert primary.fetch_value(
        f"WAIT FOR LSN '{format_lsn(kept_lsn)}' WITH (MODE 'primary_flush')") == "success"
    with open_stream(primary, kept_lsn) as stream:
        assert wait_until(stream.read_message).payload.startswith("BEGIN")


def test_every_interface_has_the_same_lsns(loss):
    primary, _, lost_lsns = loss
    first_lsn = primary.cluster.get_wal_lsn()
    assert first_lsn > max(lost_lsns) + 10**8
    primary.execute("CREATE PUBLICATION feed FOR ALL TABLES")
    lsns = [primary.fetch_value("SELECT lsn FROM pg_create_logical_replication_slot(%s, %s)",
                                [plugin, plugin]) for plugin in ("pgoutput", "wal2json")]
    lsns.append(primary.fetch_value(FILLER, [1]))
    insert_items(primary, 2)
    for lsn, data in primary.execute("""SELECT lsn, data FROM pg_logical_slot_peek_changes(
            'wal2json', NULL, NULL, 'include-lsn', '1', 'format-version', '2')"""):
        lsns += [lsn, json.loads(data)["lsn"]]
    with open_cursor(primary) as cursor:
        cursor.execute("IDENTIFY_SYSTEM")
        lsns.append(cursor.fetchone()[2])
        cursor.execute("CREATE_REPLICATION_SLOT scratch TEMPORARY LOGICAL pgoutput")
        lsns.append(cursor.fetchone()[1])
        cursor.start_replication("pgoutput", start_lsn=first_lsn,
                                 options={"proto_version": "1", "publication_names": "feed"})
        begin = wait_until(cursor.read_message)
        commit = wait_until(lambda: (message := cursor.read_message())
                            and message.payload[:1] == b"C" and message)
        lsns += map(format_lsn, [begin.data_start, commit.data_start, cursor.wal_end,
                                 *struct.unpack_from("!Q", begin.payload, 1),
                                 *struct.unpack_from("!QQ", commit.payload, 2)])
        cursor.send_feedback(flush_lsn=commit.data_start, force=True)
        wait_until(lambda: parse_lsn(get_slot_column(primary, "pgoutput", "confirmed_flush_lsn"))
                   >= commit.data_start, "the confirmation")
        lsns += primary.execute("""SELECT sent_lsn, flush_lsn FROM pg_stat_replication
                                   WHERE pid IS NOT NULL""")[0]
    lsns.append(primary.fetch_value(
        "SELECT end_lsn FROM pg_replication_slot_advance('wal2json', pg_current_wal_lsn())"))
    lsns += [get_slot_column(primary, "wal2json", "restart_lsn"),
             primary.fetch_value("SELECT pg_current_wal_insert_lsn()")]
    primary.cluster.wait_for_replay()
    primary.restart()
    last_lsn = primary.cluster.get_wal_lsn()
    assert last_lsn < first_lsn + 10**5
    assert [lsn for lsn in lsns if not first_lsn <= parse_lsn(lsn) <= last_lsn] == []


def test_client_lsn_is_a_restore_target(node, walshift_binary, tmp_path):
    node.execute(CREATE_TABLE)
    run_command(*format_create_command(node, tmp_path / "first"))
    archive = tmp_path / "archive"
    archive.mkdir()
    with restore_cluster(walshift_binary, tmp_path / "first",
                         f"--set=wal_archive_directory={archive}") as restored:
        primary = restored.get_primary()
        first_lsn = restored.get_wal_lsn()
        output = run_command(*format_create_command(primary, tmp_path / "second")).stdout
        assert parse_lsn(output.split("LSN ")[1].split(".")[0]) >= first_lsn
        insert_items(primary, 1)
        target = format_lsn(restored.get_wal_lsn())
        insert_items(primary, 2)
        wait_for_archive(primary)
    with restore_cluster(walshift_binary, tmp_path / "second", "--archive-directory", archive,
                         "--target-lsn", target) as restored:
        assert restored.get_primary().execute("SELECT id FROM items") == [(1,)]


def test_lost_position_is_no_restore_target(start_cluster, tmp_path):
    archive = create_archive(tmp_path)
    cluster = start_cluster(3, {"wal_archive_directory": archive})
    primary, standby, survivor = cluster.nodes
    primary.execute(CREATE_TABLE)
    backup = create_backup(primary, tmp_path / "backup")
    cluster.wait_for_replay()
    survivor.stop()
    lost_lsn = format_lsn(write_lost_commits(primary)[-1])
    cluster.kill([primary, standby])
    for lost_node in primary, standby:
        shutil.rmtree(lost_node.directory)
    force_primary(survivor)
    write_wal(survivor, 1)  # The WAL passes the lost position.
    insert_items(survivor, 1)
    wal_position = survivor.get_status()["applied_lsn"]
    insert_items(survivor, 2)
    wait_for_archive(survivor)

    def get_refusal(target):
        result = run_command(cluster.binary, "backup", "verify", "--backup-directory", backup,
                             "--archive-directory", archive, "--target-lsn", target, check=False)
        assert result.returncode == 1 and "not part of this cluster's history" in result.stderr
        return result.stderr

    get_refusal(lost_lsn)
    client_lsn = re.search(r"use (\S+) instead", get_refusal(wal_position))[1]
    with restore_cluster(cluster.binary, backup, "--archive-directory", archive,
                         "--target-lsn", client_lsn) as restored:
        assert restored.get_primary().execute("SELECT id FROM items") == [(1,)]
