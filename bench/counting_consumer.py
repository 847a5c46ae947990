"""A pgoutput client that only finds Commit messages, so that it limits neither server."""

import os
import re
import select
import time
from collections.abc import Iterator
from contextlib import closing

from harness.consumer import DRAIN_TIMEOUT, drop_slot
from harness.server import Server
from harness.system import CommandError

POSTGRES_EPOCH = 946_684_800
READ_SIZE = 1 << 20
# CopyData, XLogData and Commit. The group is the commit time.
COMMIT_PATTERN = re.compile(rb"d\x00\x00\x00\x37w.{24}C\x00.{16}(.{8})", re.DOTALL)
COMMIT_FRAME_SIZE = 56


class CountingConsumer:
    """Creates its slot on construction, and never confirms a position."""

    def __init__(self, server: Server, slot_name: str = "counting") -> None:
        self._server = server
        self._slot_name = slot_name
        server.execute("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [slot_name])

    def is_encrypted(self) -> bool:
        """This client reads the socket directly, so it cannot stream over TLS."""
        with self._server.connect() as connection:
            return connection.pgconn.ssl_in_use

    def drop_slot(self) -> None:
        drop_slot(self._server, self._slot_name)

    def count_transactions(self) -> int:
        return sum(map(len, self._read_commit_times()))

    def measure_drain_rate(self) -> float:
        """Returns transactions/s, including the connection's startup."""
        start_time = time.monotonic()
        return self.count_transactions() / (time.monotonic() - start_time)

    def measure_delivery_ms(self) -> list[float]:
        """Returns the time from each transaction's commit timestamp until its receipt."""
        delays_ms = []
        for commit_times in self._read_commit_times():
            now_ms = (time.time() - POSTGRES_EPOCH) * 1000
            delays_ms += [now_ms - int.from_bytes(commit_time, "big") / 1000
                          for commit_time in commit_times]
        return delays_ms

    def _read_commit_times(self) -> Iterator[list[bytes]]:
        """Yields the commits of each read, up to the Relation message of the first marker."""
        with closing(self._server.connect(replication="database",
                                          options="-c wal_sender_timeout=0")) as connection:
            # libpq sends the command; the stream is then read from its socket.
            connection.pgconn.send_query(
                f"START_REPLICATION SLOT {self._slot_name} LOGICAL 0/0 "
                "(proto_version '1', publication_names 'all_tables')".encode())
            data = b""
            while b"\0stream_markers\0" not in data:
                if not (select.select([connection], [], [], DRAIN_TIMEOUT)[0]
                        and (chunk := os.read(connection.fileno(), READ_SIZE))):
                    raise CommandError(
                        f"slot {self._slot_name} on {self._server.name} delivered no marker")
                data = data[1 - COMMIT_FRAME_SIZE:] + chunk
                yield COMMIT_PATTERN.findall(data)
