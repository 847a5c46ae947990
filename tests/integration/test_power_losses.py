"""What a power loss can leave of the WAL, and what a command must have synced before it returns."""

import struct

import pytest

from harness.system import CommandError, run_command
from tests.formats.test_unknown_records import compute_checksum

SEGMENT_HEADER_SIZE = TRAILER_SIZE = 20


def trace_command(node, environment, *arguments):
    """Returns the command's syncs and removals, as lines of an operation and a path."""
    return run_command(node.cluster.binary, *arguments,
                       env={**environment, "WALSHIFT_TRACE_SYNCS": "1"}).stderr.splitlines()


def append_torn_record(node, origin):
    """Ends the WAL of the stopped `node` in a partial record whose last bytes form a trailer."""
    def encode_trailer(synced_lsn):
        fields = struct.pack("<IQ", 0, synced_lsn)
        checksum = int.from_bytes(compute_checksum(fields, 0), "little")
        return fields + struct.pack("<Q", checksum | 1 << 56)

    [path] = node.directory.glob("wal/*.wal")
    contents = path.read_bytes().rstrip(b"\0")
    records, real_trailer = contents[:-TRAILER_SIZE], contents[-TRAILER_SIZE:]
    end_lsn = int(path.stem, 16) + len(records) - SEGMENT_HEADER_SIZE
    trailer = {"computed": encode_trailer(end_lsn + 100), "copied": real_trailer,
               "later": encode_trailer(end_lsn + 2**24)}[origin]
    path.write_bytes(records + struct.pack("<I", 2**23) + b"x" * 2000 + trailer)


@pytest.mark.parametrize("origin", ["computed", "copied", "later"])
def test_bytes_of_a_torn_record_are_no_trailer(node, origin):
    node.execute("CREATE TABLE items AS SELECT 1 AS id")
    node.stop()
    append_torn_record(node, origin)
    node.start()
    assert node.fetch_value("SELECT id FROM items") == 1


def test_only_voter_detects_damage_to_its_last_commit(node, restart_with_faults, monkeypatch):
    monkeypatch.setenv("WALSHIFT_TRACE_SYNCS", "1")
    restart_with_faults(node)
    marker_path = node.directory / "wal/synced"
    node.execute("CREATE TABLE items (label text)")
    durable_marker, log_size = marker_path.read_bytes(), len(node.read_log())
    node.execute("INSERT INTO items VALUES (repeat('x', 3000))")
    node.kill()
    if f"sync {marker_path}" not in node.read_log()[log_size:]:
        marker_path.write_bytes(durable_marker)
    node.remove_boot_state()
    (node.directory / "committed").unlink(missing_ok=True)
    [path] = node.directory.glob("wal/*.wal")
    contents = path.read_bytes()
    damage_offset = contents.index(b"x" * 2000)  # The disk loses the sectors from there on.
    path.write_bytes(contents[:damage_offset].ljust(len(contents), b"\0"))
    with pytest.raises(CommandError, match="corrupt or missing"):
        node.start()


def test_backup_is_synced_before_its_manifest(node, tmp_path, fault_environment):
    directory = tmp_path / "backup"
    calls = trace_command(node, fault_environment, "backup", "create", "--dsn", node.dsn,
                          "--output-directory", directory)
    calls = calls[:calls.index(f"sync {directory}/backup_manifest.tmp")]
    assert [path.name for path in directory.rglob("*")
            if f"sync {path}" not in calls] == ["backup_manifest"]


def test_removal_of_a_configuration_is_synced(start_cluster, fault_environment):
    cluster = start_cluster(3)
    for node in cluster.nodes[:0:-1]:
        calls = trace_command(node, fault_environment, "cluster", "remove-node", "--node",
                              node.name, "--data-directory", cluster.directory)
        cluster.nodes.remove(node)
        assert calls[calls.index(f"remove {node.directory}.toml") + 1] == (
            f"sync {node.directory.parent}")
