"""A consumer that receives the datasets' transactions between the transfers."""

import io
import struct

from harness.checker import Violation
from tests.fault.datasets import DATASETS
from tests.fault.datasets.clients import read_tables
from tests.fault.datasets.model import ChangeDigest, compute_row_checksum, format_columns
from tests.fault.history import DatasetDelivery, DatasetRead
from tests.fault.slot_clients import Consumer


class MessageReader(io.BytesIO):
    """Reads the fields of a pgoutput message."""

    def read_number(self, code):
        """`code` is a format of the struct module, with one value."""
        return struct.unpack("!" + code, self.read(struct.calcsize("!" + code)))[0]

    def read_string(self):
        return b"".join(iter(lambda: self.read(1), b"\0")).decode()

    def read_tuple(self):
        return [None if self.read(1) == b"n" else self.read(self.read_number("I")).decode()
                for _ in range(self.read_number("H"))]


class DatasetConsumer(Consumer):
    publication_names = "history,datasets"

    def _read_snapshot_tables(self, session):
        super()._read_snapshot_tables(session)
        for name in DATASETS:
            with session.record(DatasetRead(dataset=name, slot=self._creation.slot)) as read:
                read_tables(session, name, read)

    def _receive_messages(self, cursor, stream, is_finished):
        self._relations, self._changes, self._commit_row = {}, ChangeDigest(), None
        # A stream ends inside a transaction only after a delivery that was new to this consumer.
        # Otherwise a transaction that outlasts a stream would never be received.
        start_lsn = self._processed_lsn
        super()._receive_messages(cursor, stream, lambda _: is_finished(stream) and (
            self._processed_lsn > start_lsn or not stream.is_inside_transaction))

    def _consume_message(self, payload):
        kind, reader = chr(payload[0]), MessageReader(payload[1:])
        if kind == "R":
            return self._consume_relation(reader)
        if kind == "T":
            for _ in range(reader.read_number("Ix")):
                self._changes.add_change(self._relations[reader.read_number("I")][0], kind)
            return True
        if kind in "IUD" and (relation := self._relations.get(reader.read_number("I"))):
            self._consume_change(reader, kind, *relation)
            return True
        return False

    def _consume_relation(self, reader):
        oid, schema, table = reader.read_number("I"), reader.read_string(), reader.read_string()
        if schema != "datasets":
            return False
        columns = []
        for _ in range(reader.read_number("xH")):
            reader.read(1)
            columns.append((reader.read_string(), reader.read_number("I4x")))
        self._relations[oid] = table, format_columns(columns)
        return True

    def _consume_change(self, reader, kind, table, columns):
        tuples = []  # The old key or row, the new row, or both.
        old_checksum = None
        while tuple_kind := reader.read(1):
            tuples.append(reader.read_tuple())
            if tuple_kind == b"O":
                old_checksum = compute_row_checksum(tuples[-1])
        if self._commit_row:
            raise Violation(f"a change of {table} follows the last statement of {self._commit_row}")
        if table == "commits":
            [self._commit_row] = tuples
        elif kind == "D":
            self._changes.add_change(table, kind, tuples[0][0], old_checksum=old_checksum)
        else:
            self._changes.add_change(table, kind, tuples[0][0], columns,
                                     compute_row_checksum(tuples[-1]), old_checksum)

    def _process_delivery(self, cursor, stream, delivery):
        if self._commit_row:
            stream.dataset_deliveries.append(DatasetDelivery(
                delivery.time, delivery.end_lsn, int(self._commit_row[0]), str(self._changes)))
            self._advance_position(cursor, delivery.end_lsn, 0.5)
        if not self._commit_row or delivery.accounts or delivery.transfers:
            super()._process_delivery(cursor, stream, delivery)
        self._changes, self._commit_row = ChangeDigest(), None
