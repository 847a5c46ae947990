"""A logical slot and the pg_recvlogical processes that read it."""

import os
import re
import signal
import subprocess
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from harness.clock import read_clock
from harness.server import Server, parse_lsn
from harness.system import CommandError, wait_until

PLUGIN_OPTIONS: dict[str, list[str]] = {
    "pgoutput": ["proto_version=1", "publication_names=all_tables"], "test_decoding": []}
PLUGINS = list(PLUGIN_OPTIONS)
# What follows a marker's text up to the end of its transaction.
COMMIT_PATTERNS = {"pgoutput": rb"\nC.{25}\n", "test_decoding": rb"'\nCOMMIT \d+\n"}
MAX_MARKER_MATCH_SIZE = 128
DRAIN_TIMEOUT = 600


@dataclass
class Stream:
    """What a consumer received. An interval is the times of a request and of its response."""

    slot_name: str
    plugin: str
    start_lsn: int
    creation_interval: tuple[float, float]
    # The commit of the marker with which the stream ends.
    end_interval: tuple[float, float] = (0, 0)
    # The rows of stream_markers that the stream must contain.
    markers: list[str] = field(default_factory=list)
    # One file for each connection.
    paths: list[Path] = field(default_factory=list)
    # How far the wall clock, from which now() comes, has been from read_clock.
    max_wall_offset: float = 0


def wait_for_release(server: Server, slot_name: str) -> None:
    query = "SELECT NOT active FROM pg_replication_slots WHERE slot_name = %s"
    wait_until(lambda: bool(server.fetch_value(query, [slot_name])),
               f"the release of slot {slot_name}")


def drop_slot(server: Server, slot_name: str) -> None:
    wait_for_release(server, slot_name)
    server.execute("SELECT pg_drop_replication_slot(%s)", [slot_name])


class Consumer:
    """Creates its slot on construction, and passes the name of its snapshot to `read_snapshot`."""

    def __init__(self, server: Server, slot_name: str, plugin: str, output_directory: Path,
                 read_snapshot: Callable[[str], None] | None = None) -> None:
        self.server = server
        self._output_directory = output_directory
        self._log_path = output_directory / f"{slot_name}.log"
        self._process: subprocess.Popen[bytes] | None = None
        with server.connect(replication="database") as connection:
            request_time = read_clock()
            cursor = connection.execute(f"CREATE_REPLICATION_SLOT {slot_name} LOGICAL {plugin} "
                                        f"(SNAPSHOT '{'export' if read_snapshot else 'nothing'}')")
            creation_interval = request_time, read_clock()
            [(_, start_lsn, snapshot_name, _)] = cursor.fetchall()
            if read_snapshot:
                read_snapshot(snapshot_name)
        self.stream = Stream(slot_name, plugin, parse_lsn(start_lsn), creation_interval)

    def start(self, server: Server | None = None) -> None:
        """Streams from the slot's confirmed position, on `server` or on the previous node."""
        self.server = server or self.server
        stream = self.stream
        if stream.paths:
            wait_for_release(self.server, stream.slot_name)
        stream.paths.append(self._output_directory / f"{stream.slot_name}.{len(stream.paths)}")
        stream.paths[-1].touch()
        with self._log_path.open("w") as log:
            self._process = subprocess.Popen(
                ["pg_recvlogical", f"--dbname={self.server.dsn}", f"--slot={stream.slot_name}",
                 "--start", "--no-loop", "--fsync-interval=0", "--status-interval=1",
                 f"--file={stream.paths[-1]}",
                 *(f"--option={option}" for option in PLUGIN_OPTIONS[stream.plugin])], stderr=log)

    def stop(self, signal_number: int = signal.SIGTERM) -> None:
        if self._process:
            self._process.send_signal(signal_number)
            self._process.wait(60)
            self._process = None

    def get_output_size(self) -> int:
        return self.stream.paths[-1].stat().st_size

    def stop_at_marker(self, marker: str, commit_interval: tuple[float, float],
                       start_offset: int = 0) -> None:
        """Waits for `marker` after `start_offset`, and ends the stream with its transaction."""
        pattern = re.compile(marker.encode() + COMMIT_PATTERNS[self.stream.plugin], re.DOTALL)
        with self.stream.paths[-1].open("rb") as output:
            output.seek(start_offset)

            def find_end_offset() -> int | None:
                if self._process is None or self._process.poll() is not None:
                    raise CommandError(f"pg_recvlogical for slot {self.stream.slot_name} on "
                                       f"{self.server.name} exited: {self._log_path.read_text()}")
                offset = output.seek(max(0, output.tell() - MAX_MARKER_MATCH_SIZE))
                match = pattern.search(output.read())
                return offset + match.end() if match else None

            end_offset = wait_until(find_end_offset, f"slot {self.stream.slot_name} to deliver "
                                    f"marker {marker}", DRAIN_TIMEOUT)
        self.stop()
        os.truncate(self.stream.paths[-1], end_offset)
        self.stream.markers.append(marker)
        self.stream.end_interval = commit_interval

    def drop_slot(self) -> None:
        drop_slot(self.server, self.stream.slot_name)
