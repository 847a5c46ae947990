"""Keeps Debezium's events, and applies them to a copy of the tables."""

from collections import defaultdict

from harness.debezium import TIMEOUT_SECONDS, DebeziumProcess

HALT_STATUS = 9


class Engine(DebeziumProcess):
    def __init__(self, directory):
        super().__init__(directory, ["-XX:TieredStopAtLevel=1"])
        self._events = []

    @property
    def events(self):
        """The output of all runs."""
        self._events += self.read_new_events()
        return self._events

    def run_until_crash(self, server, event_count, properties=None):
        self.start(server, {**(properties or {}), "test.halt.event.count": event_count})
        assert self.process.wait(TIMEOUT_SECONDS) == HALT_STATUS
        self.stop()

    def wait_for_event_count(self, event_count):
        self.wait_until(lambda: len(self.events) >= event_count, f"{event_count} events")

    def list_events(self, table_name, operations="rcudt"):
        return [event for event in self.events
                if event["source"]["table"] == table_name and event["op"] in operations]

    def build_tables(self):
        """Returns each table's rows, sorted by the first column, which must be its key."""
        tables = defaultdict(dict)
        for event in self.events:
            rows = tables[event["source"]["table"]]
            if event["op"] == "t":
                rows.clear()
            elif event["op"] == "d":
                rows.pop(next(iter(event["before"].values())), None)
            elif event["op"] != "m":
                row = tuple(event["after"].values())
                rows[row[0]] = row
        return {name: sorted(rows.values()) for name, rows in tables.items()}
