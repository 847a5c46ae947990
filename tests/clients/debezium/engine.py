"""Runs Debezium's embedded engine, and applies its events to a copy of the tables."""

import json
import subprocess
import threading
from collections import defaultdict
from pathlib import Path

from psycopg.conninfo import conninfo_to_dict

from harness.cluster import REPOSITORY
from harness.system import wait_until

LIBRARY_DIRECTORY = REPOSITORY / "build/debezium/dependency"
COMMAND = ["java", f"--class-path={LIBRARY_DIRECTORY}/*", "-XX:TieredStopAtLevel=1",
           "-XX:+UseSerialGC", "-Xmx512m", "-Dfile.encoding=UTF-8",
           str(Path(__file__).parent / "RunEngine.java")]
HALT_STATUS = 9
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
    # These only shorten the tests.
    "offset.flush.interval.ms": 0,
    "poll.interval.ms": 20,
    "status.update.interval.ms": 100,
    "retriable.restart.connector.wait.ms": 200,
    "slot.retry.delay.ms": 500,
    "slot.max.retries": 100,
}


class Engine:
    """`events` has the output of all runs, which share the stored offset."""

    def __init__(self, directory):
        self.events = []
        self.log_path = directory / "engine.log"
        self.log_path.touch()
        self._directory = directory
        self._process = self._reader = None

    def start(self, server, properties=None):
        assert LIBRARY_DIRECTORY.exists(), "run: mvn --file tests/clients/debezium"
        parameters = conninfo_to_dict(server.dsn)
        path = self._directory / "engine.properties"
        path.write_text("".join(f"{name}={value}\n" for name, value in {
            **PROPERTIES, "database.port": parameters["port"],
            "database.password": parameters.get("password") or server.password,
            "offset.storage.file.filename": self._directory / "offsets",
            **(properties or {})}.items()))
        with self.log_path.open("a") as log:
            self._process = subprocess.Popen([*COMMAND, path], stdin=subprocess.PIPE, stderr=log,
                                             stdout=subprocess.PIPE, encoding="utf-8")
        self._reader = threading.Thread(target=self._read_events)
        self._reader.start()

    def run_until_crash(self, server, event_count, properties=None):
        self.start(server, {**(properties or {}), "test.halt.event.count": event_count})
        assert self._process.wait(TIMEOUT_SECONDS) == HALT_STATUS
        self.stop()

    def stop(self):
        self._process.stdin.close()
        self._process.wait(TIMEOUT_SECONDS)
        self._reader.join()

    def kill(self):
        if self._process:
            self._process.kill()
            self.stop()

    def wait_until(self, condition, description):
        def check_condition():
            assert self._process.poll() is None, "Debezium exited"
            return condition()

        wait_until(check_condition, description, timeout=TIMEOUT_SECONDS)

    def wait_for_event_count(self, event_count):
        self.wait_until(lambda: len(self.events) >= event_count, f"{event_count} events")

    def list_events(self, table_name, operations="rcudt"):
        return [event for event in list(self.events)
                if event["source"]["table"] == table_name and event["op"] in operations]

    def build_tables(self):
        """Returns each table's rows, sorted by the first column, which must be its key."""
        tables = defaultdict(dict)
        for event in list(self.events):
            rows = tables[event["source"]["table"]]
            if event["op"] == "t":
                rows.clear()
            elif event["op"] == "d":
                rows.pop(next(iter(event["before"].values())), None)
            else:
                row = tuple(event["after"].values())
                rows[row[0]] = row
        return {name: sorted(rows.values()) for name, rows in tables.items()}

    def _read_events(self):
        with self._process.stdout as lines:
            for line in lines:
                if line.endswith("\n"):  # A kill can cut the last line.
                    self.events.append(json.loads(line))
