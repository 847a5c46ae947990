"""Tables in memory, and the digests by which they are compared with reads and streams."""

import collections
import hashlib
import zlib
from collections.abc import Callable
from typing import NamedTuple

TYPE_OIDS = {"bigint": 20, "int": 23, "text": 25}
MD5_LENGTH = 32

# The planner cannot see that these bounds include all rows, so it reads them through an index.
FULL_RANGE = "BETWEEN (SELECT 0) AND (SELECT 9223372036854775807)"


class Step(NamedTuple):
    """A statement, and apply(model), which has the same effect."""

    statement: str
    apply: Callable = lambda model: None
    copy_data: str | None = None


def compute_md5(text):
    return hashlib.md5(text.encode()).hexdigest()


def compute_row_checksum(values):
    """A long value counts as its MD5, so that a query may return that instead."""
    texts = (text if len(text) <= MD5_LENGTH else compute_md5(text) for text in map(str, values))
    return zlib.crc32("|".join(texts).encode())


def format_columns(columns):
    """`columns` has (name, type OID) pairs."""
    return ",".join(f"{name}:{type_oid}" for name, type_oid in columns)


def format_table_digest(columns, row_checksums):
    return f"{len(row_checksums)} rows of {format_columns(columns)}, sum {sum(row_checksums)}"


class ChangeDigest:
    """Covers the order of each row's changes and of truncations, which is all that SQL defines."""

    def __init__(self):
        self._counts = collections.Counter()
        self._checksums = collections.defaultdict(int)

    def add_change(self, table, operation, key=None, columns="", row_checksum=0, old_checksum=None):
        """`operation` is pgoutput's message type, and `key` the row's id before the change."""
        self._counts[table, operation] += 1
        row = table, self._counts[table, "T"], str(key)
        self._checksums[row] = zlib.crc32(
            f"{row} {operation} {columns} {row_checksum} {old_checksum}".encode(),
            self._checksums[row])

    def __str__(self):
        return f"{sorted(self._counts.items())}, sum {sum(self._checksums.values())}"


class Table:
    """Rows are dictionaries, with the primary key in the first column, `id`."""

    def __init__(self, model, name, column_types):
        self._model, self._name = model, name
        self.rows = {}
        self.has_full_identity = False  # If true, consumers get whole old rows.
        self.alter_columns(column_types)

    def alter_columns(self, column_types, compute_values=lambda row: {}):
        """Rewrites each row with compute_values(row). Consumers get no change for that."""
        self.column_types = column_types
        self._columns = [(name, TYPE_OIDS[type_name]) for name, type_name in column_types.items()]
        self._formatted_columns = format_columns(self._columns)
        self._checksums = {}
        for row in list(self.rows.values()):
            self._store_row(row | compute_values(row))

    def upsert_row(self, key, **values):
        """An `id` in `values` changes the primary key."""
        old_row = self.rows.pop(key, None)
        old_checksum = self._remove_checksum(key)
        checksum = self._store_row((old_row or {"id": key}) | values)
        self._model.changes.add_change(self._name, "U" if old_row else "I", key,
                                       self._formatted_columns, checksum, old_checksum)

    def delete_row(self, key):
        del self.rows[key]
        self._model.changes.add_change(self._name, "D", key,
                                       old_checksum=self._remove_checksum(key))

    def truncate_rows(self):
        self.rows, self._checksums = {}, {}
        self._model.changes.add_change(self._name, "T")

    def find_keys(self, column, value):
        return [key for key, row in self.rows.items() if row[column] == value]

    def format_digest(self):
        return format_table_digest(self._columns, self._checksums.values())

    def _remove_checksum(self, key):
        """Returns the checksum of the old row that a consumer gets, if it gets one."""
        checksum = self._checksums.pop(key, None)
        return checksum if self.has_full_identity else None

    def _store_row(self, values):
        row = self.rows[values["id"]] = {name: values.get(name) for name in self.column_types}
        self._checksums[row["id"]] = compute_row_checksum(row.values())
        return self._checksums[row["id"]]


class Model:
    def __init__(self):
        self.tables = {}
        self.changes = ChangeDigest()

    def create_table(self, name, **column_types):
        self.tables[name] = Table(self, name, column_types)

    def apply_steps(self, steps):
        """Returns the digest of the changes that a consumer must receive."""
        self.changes = ChangeDigest()
        for step in steps:
            step.apply(self)
        return str(self.changes)
