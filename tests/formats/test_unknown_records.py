"""A WAL record with a valid checksum and unknown contents is rejected, never skipped."""

import struct

import psycopg
import pytest

from harness.system import run_command
from tests.formats.test_formats import compute_checksum

RECORD_HEADER = struct.Struct("<IIB")
UNKNOWN_VALUE = 99


def find_record(node, type_name):
    """Returns the LSN and the size of the last record of that type."""
    dump = run_command(node.cluster.binary, "wal", "dump", node.directory).stdout
    lsn, _, size, *_ = [line for line in map(str.split, dump.splitlines())
                        if line[1] == type_name][-1]
    return int(lsn.partition("/")[2], 16), int(size.removeprefix("size="))


def encode_record(lsn, record_type, payload):
    checksum = int.from_bytes(compute_checksum(payload, record_type), "little")
    checksum ^= lsn * 0x9E3779B97F4A7C15 >> 32
    return RECORD_HEADER.pack(RECORD_HEADER.size + len(payload), checksum & 0xFFFFFFFF,
                              record_type) + payload


def modify_record(node, lsn, size, modify):
    """Replaces the type and the payload of a record with modify(type, payload)."""
    [path] = node.directory.glob("wal/*.wal")
    data = path.read_bytes()
    segment_header_size = 20
    record = data[segment_header_size + lsn - int(path.stem, 16):][:size]
    fields = RECORD_HEADER.unpack_from(record)[2], record[RECORD_HEADER.size:]
    assert encode_record(lsn, *fields) == record
    path.write_bytes(data.replace(record, encode_record(lsn, *modify(*fields))))


def replace_byte(payload, offset):
    return payload[:offset] + bytes([UNKNOWN_VALUE]) + payload[offset + 1:]


@pytest.fixture
def node(node):
    for statement in ("CREATE TABLE notes (note text PRIMARY KEY)", "INSERT INTO notes VALUES ('')",
                      "SELECT pg_create_logical_replication_slot('notes', 'test_decoding')",
                      "INSERT INTO notes VALUES ('rich')"):
        node.execute(statement)
    return node


@pytest.mark.parametrize("type_name, modify, message", [
    ("rich_transaction", lambda _, payload: (UNKNOWN_VALUE, payload), "has unknown type 99"),
    ("lean_transaction", lambda kind, payload: (kind, replace_byte(payload, 0)),
     "has unknown entry type 99"),
    ("slot", lambda kind, payload: (kind, replace_byte(payload, 5)),
     "cannot decode a slot operation: field 1 has unknown value 99"),
    ("status", lambda kind, payload: (kind, replace_byte(payload, 0)), "has unknown value 99"),
    ("cluster_version", lambda kind, payload: (kind, replace_byte(payload, 0)),
     "has cluster version 99")], ids=["type", "entry", "operation", "status", "version"])
def test_recovery_and_the_wal_commands_stop_at_it(node, type_name, modify, message):
    node.kill()
    modify_record(node, *find_record(node, type_name), modify)
    for arguments in (["serve", "--config", node.directory.with_suffix(".toml")],
                      ["wal", "verify", node.directory], ["wal", "dump", node.directory]):
        result = run_command(node.cluster.binary, *arguments, check=False, timeout=30)
        assert result.returncode != 0 and message in result.stderr, arguments


def test_decoding_stops_at_it(node):
    node.execute("CHECKPOINT")  # Recovery then does not read the record.
    node.stop()
    modify_record(node, *find_record(node, "rich_transaction"),
                  lambda _, payload: (UNKNOWN_VALUE, payload))
    node.start()
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="has unknown type 99"):
        node.execute("SELECT * FROM pg_logical_slot_get_changes('notes', NULL, NULL)")
