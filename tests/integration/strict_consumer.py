"""A consumer that keeps a replica of tables, and fails on a change that does not fit it.

A table is keyed by its column `id`. One without that column needs REPLICA IDENTITY FULL.
"""

import collections
import json
import re
import select
import struct

from psycopg2.extras import REPLICATION_LOGICAL

from harness.server import format_lsn, parse_lsn
from tests.integration.slot_support import open_cursor

BACKFILL_XID = 2
FORMATS = {
    "pgoutput": ("pgoutput", {"proto_version": "1", "publication_names": "published"}),
    "test_decoding": ("test_decoding", {}),
    "wal2json_1": ("wal2json", {"include-xids": "1", "numeric-data-types-as-string": "1"}),
    "wal2json_2": ("wal2json", {"include-xids": "1", "numeric-data-types-as-string": "1",
                                "format-version": "2"})}

# `kind` is one of "BIUDTC". The row of a "B" is its xid. Rows omit NULL.
Event = collections.namedtuple("Event", "kind table old_row row", defaults=[None, None, None])


def make_row(names, values):
    return {name: value for name, value in zip(names, values) if value is not None}


class PgoutputParser:
    def __init__(self):
        self._relations = {}

    def __call__(self, data):
        kind = chr(data[0])
        if kind == "B":
            return [Event("B", row=struct.unpack_from("!I", data, 17)[0])]
        if kind == "C":
            return [Event("C")]
        (number,) = struct.unpack_from("!I", data, 1)
        if kind == "T":
            return [Event("T", self._relations[oid][0])
                    for oid in struct.unpack_from(f"!{number}I", data, 6)]
        if kind == "R":
            _, table, rest = data[5:].split(b"\0", 2)
            names = re.findall(rb"(?s).([^\0]+)\0.{8}", rest[3:])
            self._relations[number] = table.decode(), [name.decode() for name in names]
            return []
        table, names = self._relations[number]
        rows, offset = {}, 5
        while offset < len(data):
            is_new, values = data[offset] == ord("N"), []
            offset += 3
            for _ in names:
                offset += 1
                if data[offset - 1] == ord("n"):
                    values.append(None)
                else:
                    end_offset = offset + 4 + struct.unpack_from("!I", data, offset)[0]
                    values.append(data[offset + 4:end_offset].decode())
                    offset = end_offset
            rows[is_new] = make_row(names, values)
        return [Event(kind, table, rows.get(False), rows.get(True))]


def parse_test_decoding(data):
    def parse_row(text):
        return {name: value.strip("'") for name, value in re.findall(r"(\w+)\[\w+\]:(\S+)", text)
                if value != "null"}

    line = data.decode()
    if not line.startswith("table "):
        return [Event(line[0], row=int(line.split()[1]))]
    names, action, rest = line.split(":", 2)
    tables, kind = re.findall(r"public\.(\w+)", names), action[1]
    if kind == "T":
        return [Event("T", table) for table in tables]
    old_text, _, new_text = rest.rpartition("new-tuple:")
    if kind == "D":
        return [Event("D", tables[0], parse_row(rest))]
    return [Event(kind, tables[0], parse_row(old_text) or None, parse_row(new_text))]


def parse_wal2json_1(data):
    message = json.loads(data)
    events = [Event("B", row=message["xid"])]
    for change in message["change"]:
        keys = change.get("oldkeys")
        events.append(Event(change["kind"][0].upper(), change["table"],
                            keys and make_row(keys["keynames"], keys["keyvalues"]),
                            make_row(change.get("columnnames", []),
                                     change.get("columnvalues", []))))
    return events + [Event("C")]


def parse_wal2json_2(data):
    message = json.loads(data)
    if message["action"] in "BC":
        return [Event(message["action"], row=message["xid"])]
    old_row, row = ({column["name"]: column["value"] for column in message.get(field, [])
                     if column["value"] is not None} for field in ("identity", "columns"))
    return [Event(message["action"], message["table"], old_row or None, row)]


class StrictConsumer:
    def __init__(self, slot_name, output_format="test_decoding", options=None):
        self.slot_name = slot_name
        self.plugin, default_options = FORMATS[output_format]
        self.options = {**default_options, **(options or {})}
        parsers = {"pgoutput": PgoutputParser(), "test_decoding": parse_test_decoding,
                   "wal2json_1": parse_wal2json_1, "wal2json_2": parse_wal2json_2}
        self._parse = parsers[output_format]
        self._tables = collections.defaultdict(dict)  # The rows with each key.
        self._events = []
        self.transactions = {}  # The (LSN, event) pairs, by end LSN.
        self.applied_lsn = 0
        self.repeated_chunk_count = 0

    def create_slot(self, node, has_backfill=True, shard=""):
        with node.connect(options=f"-c logical_slot_backfill={has_backfill} "
                                  f"-c logical_slot_shard={shard}") as connection:
            connection.execute("SELECT pg_create_logical_replication_slot(%s, %s)",
                               [self.slot_name, self.plugin])
        return self

    def retain_rows(self, table, keys):
        self._tables[table] = {key: rows for key, rows in self._tables[table].items()
                               if key in keys}

    def list_rows(self, table, column_names):
        return [tuple(map(row.get, column_names))
                for rows in self._tables[table].values() for row in rows]

    def is_inside_transaction(self):
        return bool(self._events) and self._events[-1][1].kind != "C"

    def list_events(self, kind):
        return [event for events in self.transactions.values() for _, event in events
                if event.kind == kind]

    def receive_message(self, lsn, data):
        for event in self._parse(bytes(data)):
            if event.kind == "B":
                self._events = []
            self._events.append((lsn, event))
            if event.kind == "C":
                self._apply_transaction(lsn, self._events)

    def _apply_transaction(self, end_lsn, events):
        is_backfill = events[0][1].row == BACKFILL_XID
        if end_lsn <= self.applied_lsn:
            assert events == self.transactions.get(end_lsn), f"{format_lsn(end_lsn)} differs"
            self.repeated_chunk_count += is_backfill
            return
        self.transactions[end_lsn], self.applied_lsn = events, end_lsn
        for _, event in events[1:-1]:
            self._apply_event(event)

    def _apply_event(self, event):
        def get_key(row):
            return row.get("id") or tuple(sorted(row.items()))

        table = self._tables[event.table]
        if event.kind == "T":
            table.clear()
        if event.kind in "UD":
            rows = table.get(get_key(event.old_row or event.row))
            assert rows, f"{self.slot_name} lacks the row of {event}"
            rows.pop()
        if event.kind in "IU":
            rows = table.setdefault(get_key(event.row), [])
            assert not rows or "id" not in event.row, f"{self.slot_name} has the key of {event}"
            rows.append(event.row)

    def poll(self, node, verb="get", upto_lsn=None, row_limit=None):
        """Returns the number of messages. `node` can also be a connection."""
        options = [text for option in self.options.items() for text in option]
        messages = list(node.execute(
            f"SELECT lsn::text, data FROM pg_logical_slot_{verb}_binary_changes("
            "%s, %s::pg_lsn, %s::int, VARIADIC %s::text[])",
            [self.slot_name, upto_lsn, row_limit, options]))
        for lsn, data in messages:
            self.receive_message(parse_lsn(lsn), data)
        return len(messages)

    def drain(self, node):
        while self.poll(node):
            pass

    def stream(self, node, should_stop, start_lsn=0, get_confirmed_lsn=None):
        """Streams until should_stop(), possibly inside a transaction."""
        with open_cursor(node, connect_timeout=5) as cursor:
            cursor.start_replication(self.slot_name, REPLICATION_LOGICAL, start_lsn,
                                     options=self.options)
            while not should_stop():
                if message := cursor.read_message():
                    self.receive_message(message.data_start, message.payload)
                    continue
                if get_confirmed_lsn:
                    cursor.send_feedback(flush_lsn=get_confirmed_lsn(), force=True)
                select.select([cursor], [], [], 0.02)

    def check_tables(self, node, *sources):
        """Each source is a table, or a pair of a table and the query that it must equal."""
        for source in sources:
            table, query = (source, f"TABLE {source}") if isinstance(source, str) else source
            with node.connect() as connection:
                cursor = connection.execute(query)
                names = [column.name for column in cursor.description]
                expected = [tuple(None if value is None else str(value) for value in row)
                            for row in cursor]
            actual = self.list_rows(table, names)
            assert collections.Counter(actual) == collections.Counter(expected), table
