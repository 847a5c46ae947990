"""Each replication client streams, confirms, disconnects and resumes on another node."""

import re
from contextlib import closing

import psycopg2.extras
import pytest

from harness.server import parse_lsn
from harness.system import run_command, wait_until
from tests.clients.programs import DIRECTORY, JAVA_COMMAND, make_environment, make_jdbc_url

SLOT_NAME = "consumer"


def run_java(program_name, node, *arguments):
    return run_command(*JAVA_COMMAND, DIRECTORY / f"{program_name}.java", make_jdbc_url(node),
                       *arguments, timeout=200).stdout


# Each of these returns the changes up to the commit at end_lsn as text, and confirms them.

def consume_with_pg_recvlogical(node, end_lsn):
    return run_command("/usr/bin/pg_recvlogical", "--dbname", node.dsn, "--slot", SLOT_NAME,
                       "--start", "--no-loop", "--endpos", end_lsn, "--file", "-").stdout


def consume_with_psycopg2(node, end_lsn):
    lines = []

    def consume_message(message):
        lines.append(message.payload)
        if message.payload.startswith("COMMIT"):
            message.cursor.send_feedback(flush_lsn=message.data_start, force=True)
            if message.data_start >= parse_lsn(end_lsn):
                raise psycopg2.extras.StopReplication

    with closing(psycopg2.extras.LogicalReplicationConnection(node.dsn)) as connection:
        cursor = connection.cursor()
        cursor.start_replication(SLOT_NAME, decode=True)
        with pytest.raises(psycopg2.extras.StopReplication):
            cursor.consume_stream(consume_message)
    return "\n".join(lines)


def consume_with_pgjdbc(node, end_lsn):
    return run_java("ConsumeChanges", node, SLOT_NAME, end_lsn)


def consume_with_npm_client(node, end_lsn):
    return run_command("node", DIRECTORY / "consume_changes.js", SLOT_NAME, end_lsn,
                       env=make_environment(node), timeout=200).stdout


@pytest.mark.parametrize("consume_changes, plugin", [
    (consume_with_pg_recvlogical, "test_decoding"), (consume_with_psycopg2, "test_decoding"),
    (consume_with_pgjdbc, "test_decoding"), (consume_with_npm_client, "pgoutput")])
def test_client_resumes_without_gap(cluster, consume_changes, plugin):
    primary, cascading_standby = cluster.get_primary(), cluster.get_cascading_standby()
    primary.execute("CREATE TABLE parcels (label text PRIMARY KEY);"
                    "CREATE PUBLICATION all_tables FOR ALL TABLES")
    with primary.connect() as connection:
        connection.execute("SELECT pg_create_logical_replication_slot(%s, %s)", [SLOT_NAME, plugin])
        connection.execute("SELECT pg_create_logical_replication_slot('all', 'test_decoding')")
        for index in range(0, 60, 2):
            connection.execute("INSERT INTO parcels VALUES (%s), (%s)",
                               [f"parcel-{index}", f"parcel-{index + 1}"])
    commit_lsns = [lsn for lsn, _, data in primary.execute(
        "SELECT * FROM pg_logical_slot_peek_changes('all', NULL, NULL)") if "COMMIT" in data]

    for step, node in enumerate([primary, cascading_standby, cluster.get_standbys()[0]]):
        end_lsn = commit_lsns[10 * step + 9]
        labels = re.findall(r"parcel-(\d+)", consume_changes(node, end_lsn))
        assert [int(label) for label in labels] == list(range(20 * step, 20 * step + 20))
        wait_until(lambda: node.fetch_value(
            "SELECT NOT active AND confirmed_flush_lsn >= %s FROM pg_replication_slots "
            "WHERE slot_name = %s", [end_lsn, SLOT_NAME]), f"the confirmation of {end_lsn}")
        if node is cascading_standby:
            primary.kill()
            cluster.wait_for_replay()


def test_debezium_sequence_delivers_each_row_once(cluster, order_load):
    primary, standby = cluster.get_primary(), cluster.get_cascading_standby()
    *event_ids, stored_lsn = run_java("DebeziumSequence", primary).split()
    primary.kill()
    order_load.wait_for_commits(50)
    order_load.stop()
    cluster.get_primary().execute("INSERT INTO events VALUES (0)")
    event_ids += run_java("DebeziumSequence", standby, stored_lsn).split()
    assert sorted((int(event_id),) for event_id in event_ids) == standby.execute(
        "SELECT event_id FROM events ORDER BY 1")
