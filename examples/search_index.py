#!/usr/bin/python3
"""Keeps a SQLite full-text index of orders.address current, through failovers and restarts."""

import argparse
import contextlib
import json
import select
import socket
import sqlite3
import sys
import threading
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


@contextlib.contextmanager
def enforce_timeout(connection: Any) -> Iterator[None]:
    """Fails the block's commands after TIMEOUT_SECONDS. The driver would wait for a hung node."""
    with socket.socket(fileno=socket.dup(connection.fileno())) as connection_socket:
        timer = threading.Timer(TIMEOUT_SECONDS, connection_socket.shutdown, [socket.SHUT_RDWR])
        timer.start()
        try:
            yield
        finally:
            timer.cancel()


def create_slot(cursor: Any, index: sqlite3.Connection) -> None:
    """The stream of a backfill slot also has the existing rows, so the index starts empty."""
    with enforce_timeout(cursor.connection):
        with contextlib.suppress(psycopg2.errors.UndefinedObject):
            cursor.drop_replication_slot(SLOT_NAME)
        cursor.execute("SET logical_slot_backfill = on")
        cursor.create_replication_slot(SLOT_NAME, output_plugin="wal2json")
    start_lsn = cursor.fetchone()[1]
    print(f"copying the table from {start_lsn}", flush=True)
    index.execute("DELETE FROM orders")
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
        index.execute("INSERT INTO orders (rowid, address) VALUES (:order_id, :address)", new_row)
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
            create_slot(cursor, index)
        [(start_lsn,)] = index.execute("SELECT lsn FROM position")
        with enforce_timeout(connection):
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
                # The slot was dropped or invalidated, so the index needs a new copy.
                index.execute("DELETE FROM position")
                index.commit()
            time.sleep(RETRY_INTERVAL_SECONDS)


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        main()
