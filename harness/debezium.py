"""Runs Debezium's embedded engine, which writes its events to a file."""

import json
import subprocess
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from psycopg.conninfo import conninfo_to_dict

from harness.cluster import REPOSITORY
from harness.server import Server
from harness.system import CommandError, wait_until

LIBRARY_DIRECTORY = REPOSITORY / "build/debezium/dependency"
SOURCE_PATH = REPOSITORY / "tests/clients/debezium/RunEngine.java"
JAVA_COMMAND = ["java", f"--class-path={LIBRARY_DIRECTORY}/*", "-XX:+UseSerialGC", "-Xmx512m",
                "-Dfile.encoding=UTF-8"]
TIMEOUT_SECONDS = 120
PROPERTIES = {
    "name": "test",
    "topic.prefix": "test",
    "connector.class": "io.debezium.connector.postgresql.PostgresConnector",
    "plugin.name": "pgoutput",
    "database.hostname": "127.0.0.1",
    "database.user": "postgres",
    "database.dbname": "postgres",
    "converter.schemas.enable": "false",
    "tombstones.on.delete": "false",
    # These only shorten the waits.
    "offset.flush.interval.ms": 0,
    "poll.interval.ms": 20,
    "status.update.interval.ms": 100,
    "retriable.restart.connector.wait.ms": 200,
    "slot.retry.delay.ms": 500,
    "slot.max.retries": 100,
}
BACKFILL_PROPERTIES = {"snapshot.mode": "no_data", "skipped.operations": "none",
                       "database.options": "-c logical_slot_backfill=on"}

Event = dict[str, Any]


def make_shard_properties(index: int, count: int) -> dict[str, str]:
    return {**BACKFILL_PROPERTIES, "slot.name": f"shard_{index}", "database.options":
            f"{BACKFILL_PROPERTIES['database.options']} -c logical_slot_shard={index}/{count}"}


class DebeziumProcess:
    """All runs share the stored offset and the output file in `directory`, which it creates."""

    def __init__(self, directory: Path, java_options: Sequence[str] = ()) -> None:
        directory.mkdir()
        self.log_path, self.output_path = directory / "engine.log", directory / "events.jsonl"
        self.log_path.touch()
        self.output_path.touch()
        self.process: subprocess.Popen[bytes] | None = None
        self._directory = directory
        self._java_options = java_options
        self._read_offset = 0

    def start(self, server: Server, properties: Mapping[str, object] | None = None) -> None:
        if not LIBRARY_DIRECTORY.exists():
            raise CommandError(f"{LIBRARY_DIRECTORY} is missing; run: "
                               "mvn --file tests/clients/debezium")
        parameters = conninfo_to_dict(server.dsn)
        path = self._directory / "engine.properties"
        path.write_text("".join(f"{name}={value}\n" for name, value in {
            **PROPERTIES, "database.port": parameters["port"],
            "database.password": parameters.get("password") or getattr(server, "password"),
            "offset.storage.file.filename": self._directory / "offsets",
            **(properties or {})}.items()))
        with self.log_path.open("a") as log, self.output_path.open("a") as output:
            self.process = subprocess.Popen([*JAVA_COMMAND, *self._java_options, SOURCE_PATH, path],
                                            stdin=subprocess.PIPE, stdout=output, stderr=log)

    def stop(self) -> None:
        assert self.process and self.process.stdin
        self.process.stdin.close()
        self.process.wait(TIMEOUT_SECONDS)

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.stop()

    def wait_until(self, condition: Callable[[], object], description: str,
                   timeout: float = TIMEOUT_SECONDS) -> None:
        def check_condition() -> object:
            if not self.process or self.process.poll() is not None:
                raise CommandError(f"Debezium exited; see {self.log_path}")
            return condition()

        wait_until(check_condition, description, timeout)

    def read_new_events(self) -> Iterator[Event]:
        with self.output_path.open("rb") as output:
            output.seek(self._read_offset)
            while (line := output.readline()).endswith(b"\n"):  # The last line can be incomplete.
                self._read_offset += len(line)
                yield json.loads(line)
