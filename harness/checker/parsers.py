"""Parsers for the files that pg_recvlogical writes. They omit an unfinished last transaction."""

import re
import struct
from collections.abc import Iterable, Iterator
from io import BytesIO
from typing import NamedTuple

from harness.checker import Violation

# Column values in text format. The workload has no NULL.
TextRow = tuple[str, ...]
# The table, "I", "U" or "D", and the new row or the deleted key.
Change = tuple[str, str, TextRow]

TEXT_CHANGE = re.compile(r"table public\.(\w+): (INSERT|UPDATE|DELETE):")
TEXT_COLUMN = re.compile(r" \w+\[[\w ]+\]:'?((?<=')[^']*|\S+)")
BEGIN_MESSAGE = struct.Struct("!xQqI")
COMMIT_MESSAGE = struct.Struct("!xxQQq")
CHANGE_HEADER = struct.Struct("!xIcH")
UINT32 = struct.Struct("!I")


class Transaction(NamedTuple):
    xid: int
    end_lsn: int | None  # test_decoding's output has no LSN.
    changes: tuple[Change, ...]


def parse_test_decoding(data: bytes) -> Iterator[Transaction]:
    xid = None
    changes: list[Change] = []
    for line in map(bytes.decode, BytesIO(data)):
        if not line.endswith("\n"):
            return
        if xid is not None and (match := TEXT_CHANGE.match(line)):
            changes.append((match[1], match[2][0], tuple(TEXT_COLUMN.findall(line, match.end()))))
        elif xid is None and line.startswith("BEGIN "):
            xid, changes = int(line[6:]), []
        elif xid is not None and line == f"COMMIT {xid}\n":
            yield Transaction(xid, None, tuple(changes))
            xid = None
        else:
            raise Violation(f"unexpected line {line!r} with open transaction {xid}")


def parse_relation(data: bytes, offset: int) -> tuple[int, str, int]:
    """Returns the OID, the name and the end offset of the Relation message at `offset`."""
    name_offset = data.index(0, offset + 5) + 1
    name_end = data.index(0, name_offset)
    end_offset = name_end + 4
    for _ in range(struct.unpack_from("!H", data, name_end + 2)[0]):
        end_offset = data.index(0, end_offset + 1) + 9
    return UINT32.unpack_from(data, offset + 1)[0], data[name_offset:name_end].decode(), end_offset


def parse_change(data: bytes, offset: int, tables: dict[int, str]) -> tuple[Change, int]:
    """Returns the Insert, Update or Delete message at `offset`, and its end offset."""
    operation = chr(data[offset])
    oid, tuple_kind, column_count = CHANGE_HEADER.unpack_from(data, offset)
    if oid not in tables or tuple_kind != (b"K" if operation == "D" else b"N"):
        raise Violation(f"unexpected relation {oid} or tuple kind {tuple_kind} at offset {offset}")
    offset += CHANGE_HEADER.size
    values = []
    for _ in range(column_count):
        column_kind = chr(data[offset])
        offset += 1
        if column_kind == "t":
            value_offset = offset + 4
            offset = value_offset + UINT32.unpack_from(data, offset)[0]
            values.append(data[value_offset:offset].decode(errors="replace"))
        elif column_kind != "n" or operation != "D":
            raise Violation(f"unexpected column kind {column_kind!r} at offset {offset}")
    return (tables[oid], operation, tuple(values)), offset


def parse_pgoutput(data: bytes,
                   known_tables: Iterable[tuple[int, str]] = ()) -> Iterator[Transaction]:
    """`known_tables` has the OIDs and names of the Relation messages that precede `data`."""
    tables = dict(known_tables)
    begin = None
    changes: list[Change] = []
    offset = 0
    while offset < len(data):
        kind = chr(data[offset])
        try:
            if kind in "IUD" and begin:
                change, offset = parse_change(data, offset, tables)
                changes.append(change)
            elif kind == "B" and not begin:
                begin, changes = BEGIN_MESSAGE.unpack_from(data, offset), []
                offset += BEGIN_MESSAGE.size
            elif kind == "C" and begin:
                commit_lsn, end_lsn, commit_time = COMMIT_MESSAGE.unpack_from(data, offset)
                if (commit_lsn, commit_time) != begin[:2] or end_lsn <= commit_lsn:
                    raise Violation(f"the Commit at offset {offset} does not match its Begin")
                yield Transaction(begin[2], end_lsn, tuple(changes))
                begin = None
                offset += COMMIT_MESSAGE.size
            elif kind == "R":
                oid, name, offset = parse_relation(data, offset)
                tables[oid] = name
            else:
                raise Violation(f"unexpected message {kind!r} at offset {offset}")
            if data[offset] != ord("\n"):
                raise Violation(f"message {kind!r} continues past offset {offset}")
        except (IndexError, ValueError, struct.error):
            return  # The file ends inside this message.
        offset += 1
