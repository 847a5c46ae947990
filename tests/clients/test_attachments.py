"""An exported snapshot plus the slot's stream holds each transaction exactly once."""

import json
import select
from contextlib import ExitStack, closing

import psycopg2.extras

from harness.server import parse_lsn

ATTACHMENT_COUNT = 100


class Attachment:
    """A temporary slot, and a transaction that has imported the slot's snapshot."""

    def __init__(self, node, slot_name):
        self._slot_name = slot_name
        self._cursor = psycopg2.extras.LogicalReplicationConnection(node.dsn).cursor()
        self._cursor.execute(f"CREATE_REPLICATION_SLOT {slot_name} TEMPORARY LOGICAL wal2json")
        _, start_lsn, snapshot_name, _ = self._cursor.fetchone()
        self.start_lsn = parse_lsn(start_lsn)
        self._reader = node.connect()
        self._reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; "
                             f"SET TRANSACTION SNAPSHOT '{snapshot_name}'")

    def close(self):
        self._reader.close()
        self._cursor.connection.close()

    def read_tables(self):
        """Returns the rows of the snapshot by table name and primary key."""
        return {(table, row[0]): list(row) for table in ("orders", "events")
                for row in self._reader.execute(f"TABLE {table}").fetchall()}

    def start_stream(self):
        self._cursor.start_replication(self._slot_name, decode=True, options={"include-lsn": "on"})

    def read_changes(self, end_lsn):
        """Yields the changes up to end_lsn. Returns when a later transaction arrives."""
        while True:
            while (message := self._cursor.read_message()) is None:
                select.select([self._cursor], [], [])
            transaction = json.loads(message.payload)
            if parse_lsn(transaction["nextlsn"]) > end_lsn:
                return
            yield from transaction["change"]


def apply_changes(rows, changes):
    """Fails on a change that is repeated or whose predecessor is missing."""
    for change in changes:
        if change["kind"] == "delete":
            del rows[change["table"], change["oldkeys"]["keyvalues"][0]]
            continue
        values = change["columnvalues"]
        key = change["table"], values[0]
        if change["kind"] == "insert":
            assert key not in rows
        else:
            revision_index = change["columnnames"].index("revision")
            assert values[revision_index] == rows[key][revision_index] + 1
        rows[key] = values
    return rows


def test_snapshot_plus_stream_equals_tables(cluster, order_load):
    primary = cluster.get_primary()
    for index in range(ATTACHMENT_COUNT):
        if index % 10 == 0:
            primary.execute("DELETE FROM events")  # Bounds the size of a snapshot.
        node, other_node = (cluster.nodes[(index + offset) % 4] for offset in (0, 1))
        with closing(Attachment(node, f"consumer_{index}")) as attachment:
            order_load.wait_for_commits(6)
            with closing(Attachment(other_node, f"reference_{index}")) as reference:
                attachment.start_stream()
                changes = attachment.read_changes(reference.start_lsn)
                assert apply_changes(attachment.read_tables(), changes) == reference.read_tables()


def test_replay_cancels_neither_old_snapshot_nor_paused_consumer(cluster, order_load):
    primary, standby = cluster.get_primary(), cluster.get_cascading_standby()
    with ExitStack() as stack:
        attachment = stack.enter_context(closing(Attachment(standby, "paused")))
        initial_rows = attachment.read_tables()
        attachment.start_stream()
        order_load.wait_for_commits(50)
        order_load.stop()
        # More than the socket buffers hold, so that the stream blocks inside this transaction.
        primary.execute("INSERT INTO orders SELECT i, repeat('x', 1000000) "
                        "FROM generate_series(1001, 1020) AS i")
        reference = stack.enter_context(closing(Attachment(standby, "reference")))
        for statement in ("DELETE FROM orders", "ALTER TABLE orders DROP COLUMN address",
                          "ALTER TABLE orders ALTER revision TYPE text", "TRUNCATE orders",
                          "DROP TABLE events"):
            primary.execute(statement)
        cluster.wait_for_replay()
        standby.execute("CHECKPOINT")

        assert attachment.read_tables() == initial_rows
        changes = attachment.read_changes(reference.start_lsn)
        assert apply_changes(initial_rows, changes) == reference.read_tables()
