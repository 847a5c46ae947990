"""Every version must open, read and decode the archives that generate_fixture.py has written."""

import ctypes
import json
import re
import shutil
from pathlib import Path

import psycopg
import pytest

from harness.system import run_command, wait_until
from tests.integration.archive_support import restore_cluster

FORMAT_VERSIONS = [1, 2, 3, 4]
ARCHIVE_NAMES = [f"version_{version}.tar.xz" for version in FORMAT_VERSIONS]


def remove_repeated_descriptions(rows):
    """Omits each pgoutput Relation or Type message that equals the last one for its OID."""
    descriptions, result = {}, []
    for lsn, message in rows:
        kind_and_oid = bytes.fromhex(message)[:5]
        if descriptions.get(kind_and_oid) != message:
            result.append([lsn, message])
        if kind_and_oid.startswith((b"R", b"Y")):
            descriptions[kind_and_oid] = message
    return result


def check_results(node, results):
    """While a migration runs, two catalogs also list its copies of indexes and checks."""
    for query, expected_rows in results.items():
        # Releases before format 4 did not list NOT NULL constraints.
        query = query.replace("FROM pg_constraint ORDER",
                              "FROM pg_constraint WHERE contype <> 'n' ORDER")

        def fetch_rows():
            return [list(row) for row in node.execute(query)]

        if re.search(r"FROM pg_(indexes|constraint) ", query):
            assert [row for row in fetch_rows()
                    if not re.fullmatch(r"pg_unicode_\d+", row[0])] == expected_rows, query
            wait_until(lambda: fetch_rows() == expected_rows, f"the migration to end: {query}")
        elif "peek_binary_changes" in query:
            # Releases differ in which changes of a publication repeat a description.
            assert (remove_repeated_descriptions(fetch_rows())
                    == remove_repeated_descriptions(expected_rows)), query
        else:
            assert fetch_rows() == expected_rows, query


def restore_archive(archive_name, node, tmp_path):
    """Restarts `node` on the archive's directory, and returns the expected rows by query."""
    node.stop()
    shutil.rmtree(node.directory)
    shutil.unpack_archive(Path(__file__).with_name(archive_name), tmp_path)
    shutil.move(tmp_path / node.name, node.directory)
    expected = json.loads((tmp_path / "expected.json").read_text())
    path = node.directory.with_suffix(".toml")
    path.write_text(re.sub(r'(?<=system_identifier = ")\d+', str(expected["system_identifier"]),
                           path.read_text()))
    node.start()
    return expected["results"]


@pytest.fixture(params=ARCHIVE_NAMES)
def expected_results(request, node, tmp_path):
    return restore_archive(request.param, node, tmp_path)


def test_tables_and_backlog_survive_recovery_and_a_checkpoint(node, expected_results):
    summary = run_command(node.cluster.binary, "wal", "verify", node.directory).stdout
    assert {"lean_transaction", "rich_transaction", "chunk", "slot"} <= set(summary.split())
    check_results(node, expected_results)
    node.execute("CHECKPOINT")
    node.restart()
    check_results(node, expected_results)


def test_cluster_version_rises_to_the_newest(node, expected_results):
    version = node.get_status()["supported_version"]
    wait_until(lambda: node.fetch_value("SELECT walshift_cluster_version()") == version)
    node.restart()
    assert node.get_status()["cluster_version"] == version == FORMAT_VERSIONS[-1]


def test_roles_constraints_sequences_and_slots_continue(node, expected_results):
    with node.connect(user="consumer", password="example") as connection:
        last_id = connection.execute("SELECT max(id) FROM parcels").fetchone()[0]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("SELECT * FROM samples")
    for statement in ("INSERT INTO parcels (code) VALUES ('b')",
                      "INSERT INTO parcels (weight) VALUES (-1)",
                      "INSERT INTO audit.scans (parcel_id) VALUES (-1)"):
        with pytest.raises(psycopg.IntegrityError):
            node.execute(statement)
    assert node.fetch_value("SELECT nextval('audit.scan_numbers') > max(number) FROM audit.scans")
    assert node.fetch_value("INSERT INTO parcels (code) VALUES ('new') RETURNING id") > last_id
    rows = node.execute("SELECT data FROM pg_logical_slot_get_changes('cluster_slot', NULL, NULL)")
    assert "code[text]:'new'" in rows[-2][0]


@pytest.mark.parametrize("version", FORMAT_VERSIONS)
def test_backup_is_restored_whole(walshift_binary, tmp_path, version):
    shutil.unpack_archive(Path(__file__).with_name(f"backup_{version}.tar.xz"), tmp_path)
    results = json.loads((tmp_path / "expected.json").read_text())["results"]
    # A restore invalidates the slots, and a new cluster has its own settings.
    results = {query: rows for query, rows in results.items()
               if not re.search(r"_slots?\b|^SHOW ", query)}
    run_command(walshift_binary, "backup", "verify", "--backup-directory", tmp_path / "backup")
    with restore_cluster(walshift_binary, tmp_path / "backup", node_count=2) as cluster:
        cluster.wait_for_recovery()
        cluster.wait_for_replay()
        assert cluster.get_wal_lsn() > 1 << 44, "the LSNs have not jumped"
        for node in cluster.nodes:
            check_results(node, results)
            wait_until(lambda: node.get_status()["cluster_version"] == FORMAT_VERSIONS[-1])


def compute_checksum(data, seed=0):
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    function.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
    function.restype = ctypes.c_uint64
    return function(data, len(data), seed).to_bytes(8, "little")


def set_format_version(path, version):
    data, version_bytes = path.read_bytes(), version.to_bytes(4, "little")
    if path.name == "vote" or path.suffix == ".wal":
        checksum_offset = 12 if path.suffix == ".wal" else len(data) - 8
        header = version_bytes + data[4:checksum_offset]
        header += compute_checksum(header)
    else:
        header = compute_checksum(data[12:], version) + version_bytes
    path.write_bytes(header + data[len(header):])


@pytest.mark.parametrize("pattern", ["control", "vote", "local_slots", "wal/terms", "wal/*.wal"])
def test_newer_format_is_refused_without_loss(node, expected_results, pattern):
    node.stop()
    path = max(node.directory.glob(pattern))
    original_data = path.read_bytes()
    set_format_version(path, 1000)
    result = node.cluster.run_command("up", check=False)
    assert result.returncode == 1
    assert f'{path.name}" has format version 1000' in result.stderr
    assert "Run the Walshift release that wrote the file" in result.stderr
    path.write_bytes(original_data)
    node.start()
    check_results(node, expected_results)
