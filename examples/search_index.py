#!/usr/bin/python3
"""Keeps a SQLite full-text index of orders.address current, through failovers and restarts."""

import argparse
import contextlib
import json
import select
import sqlite3
import sys
import time
from collections.abc import Iterator
from typing import Any

import psycopg2.errors  # type: ignore[import]
import psycopg2.extras  # type: ignore[import]

SLOT_NAME = "search_index"
RETRY_INTERVAL_SECONDS = 0.2
TIMEOUT_SECONDS = 5
# The position commits together with the rows, so each transaction takes effect exactly once.
INDEX_SCHEMA = """
    PRAGMA journal_mode = WAL;
    CREATE VIRTUAL TABLE IF NOT EXISTS orders USING fts5 (address);
    CREATE TABLE IF NOT EXISTS position (lsn NOT NULL);
"""
INSERT_ORDER = "INSERT INTO orders (rowid, address) VALUES (?, ?)"


def poll_connection(connection: Any, timeout_seconds: float) -> bool:
    """Completes the pending request, or returns False after `timeout_seconds` of silence."""
    while (state := connection.poll()) != psycopg2.extensions.POLL_OK:
        writers = [connection] if state == psycopg2.extensions.POLL_WRITE else []
        if not any(select.select([connection], writers, [], timeout_seconds)):
            return False
    return True


@contextlib.contextmanager
def monitor_node(node_dsn: str) -> Iterator[None]:
    """Lets a request wait only while its node accepts new connections."""
    def wait_for_reply(connection: Any) -> None:
        while not poll_connection(connection, 1):
            with contextlib.closing(psycopg2.connect(node_dsn, async_=True)) as probe:
                if not poll_connection(probe, TIMEOUT_SECONDS):
                    raise psycopg2.OperationalError(f"no reply within {TIMEOUT_SECONDS} s")

    psycopg2.extensions.set_wait_callback(wait_for_reply)
    try:
        yield
    finally:
        psycopg2.extensions.set_wait_callback(None)


def copy_snapshot(node_dsn: str, cursor: Any, index: sqlite3.Connection) -> None:
    """Creates the slot, and copies the rows that its stream will not contain."""
    with contextlib.suppress(psycopg2.errors.UndefinedObject):
        cursor.drop_replication_slot(SLOT_NAME)
    cursor.create_replication_slot(SLOT_NAME, output_plugin="wal2json")
    _, start_lsn, snapshot_name, _ = cursor.fetchone()
    print(f"copying the snapshot at {start_lsn}", flush=True)

    # A snapshot exists only on the node that exported it.
    with contextlib.closing(psycopg2.connect(node_dsn)) as reader:
        reader.set_session(isolation_level="REPEATABLE READ")
        reader.cursor().execute("SET TRANSACTION SNAPSHOT %s", [snapshot_name])
        rows = reader.cursor("snapshot_rows")
        rows.execute("SELECT order_id, address FROM orders")
        index.execute("DELETE FROM orders")
        index.executemany(INSERT_ORDER, rows)
    index.execute("INSERT INTO position VALUES (?)", [start_lsn])
    index.commit()


def apply_message(message: Any, index: sqlite3.Connection) -> None:
    # A logical message, which the index ignores, can contain any bytes.
    change = json.loads(message.payload.decode(errors="replace"))
    old_row, new_row = ({column["name"]: column["value"] for column in change.get(key, [])}
                        for key in ("identity", "columns"))
    if old_row:
        index.execute("DELETE FROM orders WHERE rowid = ?", [old_row["order_id"]])
    if new_row:
        index.execute(INSERT_ORDER, [new_row["order_id"], new_row["address"]])
    if change["action"] == "T":  # Truncate
        index.execute("DELETE FROM orders")
    if change["action"] == "C":  # Commit
        index.execute("UPDATE position SET lsn = ?", [message.data_start])
        index.commit()
        message.cursor.send_feedback(flush_lsn=message.data_start)


def consume_stream(cursor: Any, index: sqlite3.Connection) -> None:
    """Unlike the driver's method, this one notices a node that hangs with its connection open."""
    while True:
        if message := cursor.read_message():
            apply_message(message, index)
        elif not select.select([cursor], [], [], 1)[0]:
            cursor.send_feedback(reply=True)
            if not select.select([cursor], [], [], TIMEOUT_SECONDS)[0]:
                raise psycopg2.OperationalError(f"no reply within {TIMEOUT_SECONDS} s")


def update_index(dsn: str, index: sqlite3.Connection) -> None:
    """Runs until the connection fails."""
    with contextlib.closing(psycopg2.extras.LogicalReplicationConnection(dsn)) as connection:
        cursor: Any = connection.cursor()
        if index.execute("SELECT lsn FROM position").fetchone() is None:
            node = connection.info
            node_dsn = psycopg2.extensions.make_dsn(dsn, host=node.host, port=node.port)
            with monitor_node(node_dsn):
                copy_snapshot(node_dsn, cursor, index)
        [(start_lsn,)] = index.execute("SELECT lsn FROM position")
        cursor.start_replication(SLOT_NAME, start_lsn=start_lsn,
                                 options={"format-version": "2", "add-tables": "public.orders"})
        print(f"streaming from {connection.info.host}:{connection.info.port}", flush=True)
        consume_stream(cursor, index)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dsn", help="a connection string that lists all nodes")
    parser.add_argument("index_path", help="the SQLite file")
    arguments = parser.parse_args()
    dsn = psycopg2.extensions.make_dsn(arguments.dsn, connect_timeout=TIMEOUT_SECONDS)
    index = sqlite3.connect(arguments.index_path)
    index.executescript(INDEX_SCHEMA)
    while True:
        try:
            update_index(dsn, index)
        except psycopg2.Error as error:
            print(f"retrying after an error: {error}".strip(), file=sys.stderr)
            index.rollback()
            if isinstance(error, (psycopg2.errors.UndefinedObject,
                                  psycopg2.errors.ObjectNotInPrerequisiteState)):
                # The slot was dropped or invalidated, so the index needs a new snapshot.
                index.execute("DELETE FROM position")
                index.commit()
            time.sleep(RETRY_INTERVAL_SECONDS)


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        main()
