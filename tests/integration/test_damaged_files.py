"""A node whose files are missing, truncated, corrupt or older never drops a commit silently."""

import shutil

import pytest

from harness.server import parse_lsn
from harness.system import CommandError, wait_until
from tests.integration.node_support import flip_bit, remove_parity

ROW_COUNT = 40
LIST_ROWS = "SELECT id, label FROM items ORDER BY id"
EXPECTED_ROWS = [(index, f"label{index:04}") for index in range(ROW_COUNT)]
PATTERNS = ["control", "vote", "committed", "wal", "wal/terms", "wal/synced", "wal/*.wal", "store",
            "store/CURRENT", "store/MANIFEST-*", "store/*.sst"]


def insert_rows(cluster, rows):
    with cluster.get_primary().connect() as session:
        session.execute("CREATE TABLE IF NOT EXISTS items (id int PRIMARY KEY, label text)")
        for row in rows:
            session.execute("INSERT INTO items VALUES (%s, %s)", row)
    cluster.wait_for_replay()


def prepare_node(node, older_directory):
    """Kills `node` with a quarter of the rows in an older copy, and half in its checkpoint."""
    insert_rows(node.cluster, EXPECTED_ROWS[:10])
    node.execute("CHECKPOINT")
    node.kill()
    shutil.copytree(node.directory, older_directory)
    node.start()
    insert_rows(node.cluster, EXPECTED_ROWS[10:20])
    node.execute("CHECKPOINT")
    insert_rows(node.cluster, EXPECTED_ROWS[20:])
    node.kill()


def damage_path(directory, pattern, damage, older_directory):
    """Returns False if `damage` does not apply to the last path that matches `pattern`."""
    path = max(directory.glob(pattern), default=None)
    if path is None or (path.is_dir() and damage in ("truncated", "corrupt")):
        return False
    if damage in ("missing", "older"):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
        if damage == "older" and (older_path := max(older_directory.glob(pattern), default=None)):
            (shutil.copytree if older_path.is_dir() else shutil.copy)(older_path, path)
    elif damage == "truncated":
        contents = path.read_bytes().rstrip(b"\0")
        path.write_bytes(contents[:len(contents) * 9 // 10])
    else:
        # Nothing reads the middle of a table file at startup, but its first block has the LSN.
        size = len(path.read_bytes().rstrip(b"\0"))
        flip_bit(path, 5 if path.suffix == ".sst" else size * 9 // 10)
    return True


def read_data_files(directory):
    return {path.name: path.read_bytes().rstrip(b"\0")[:-20]  # Without a segment's trailer.
            for pattern in ("wal/*.wal", "store/*.sst") for path in directory.glob(pattern)}


def flip_row(node, index):
    path = max(node.directory.glob("wal/*.wal"))
    flip_bit(path, path.read_bytes().index(EXPECTED_ROWS[index][1].encode()))


def wait_for_released_quarantine(node):
    wait_until(lambda: not any(node.directory.glob("corrupt*")), "the end of the quarantine")


def check_unrecovered_wal(node):
    wait_for_released_quarantine(node)
    [path] = node.directory.glob("unrecovered/wal/*.wal")
    assert EXPECTED_ROWS[-1][1].encode() in path.read_bytes()


@pytest.mark.parametrize("damage", ["missing", "truncated", "corrupt", "older"])
def test_single_node_has_every_commit_or_keeps_its_files(node, tmp_path, damage):
    prepare_node(node, tmp_path / "older")
    failed_patterns = []
    for pattern in PATTERNS:
        shutil.copytree(node.directory, tmp_path / "intact")
        if damage_path(node.directory, pattern, damage, tmp_path / "older"):
            remove_parity(node)
            node.remove_boot_state()  # The files alone must reveal the damage.
            damaged_files = read_data_files(node.directory)
            try:
                node.start()
                is_correct = node.execute(LIST_ROWS) == EXPECTED_ROWS
            except CommandError:
                is_correct = read_data_files(node.directory) == damaged_files
            failed_patterns += [] if is_correct else [pattern]
            node.kill()
        shutil.rmtree(node.directory)
        shutil.move(tmp_path / "intact", node.directory)
    assert failed_patterns == []


@pytest.mark.parametrize("damage, patterns", [
    ("missing", ["store/*.sst", "store", "store/CURRENT", "wal/*.wal", "wal", "control"]),
    ("truncated", ["store/*.sst", "wal/*.wal"]),
    ("older", ["store", "wal/terms", "wal/*.wal"])])
def test_standby_repairs_itself(start_cluster, tmp_path, damage, patterns):
    cluster = start_cluster(3)
    node, other_standby = cluster.get_standbys()
    prepare_node(node, tmp_path / "older")
    cluster.switch_primary(other_standby)
    node.start()
    for pattern in patterns:
        node.execute("CHECKPOINT")
        node.kill()
        remove_parity(node)
        assert damage_path(node.directory, pattern, damage, tmp_path / "older")
        node.start()
        assert node.execute(LIST_ROWS) == EXPECTED_ROWS, pattern
        wait_for_released_quarantine(node)
    # Without its term history, a WAL cannot be compared with the recovered one.
    assert len(list(node.directory.glob("unrecovered*"))) == patterns.count("wal/terms")


@pytest.mark.parametrize("index", [20, ROW_COUNT - 1])
def test_single_node_refuses_corrupt_wal_until_it_is_restored(node, tmp_path, index):
    prepare_node(node, tmp_path / "older")
    flip_row(node, index)
    with pytest.raises(CommandError):
        node.start()
    assert "is corrupt or missing at" in node.read_log()
    path = max(node.directory.glob("wal/*.wal"))
    path.write_bytes(path.read_bytes().replace(b"mabel", b"label"))
    node.start()
    assert node.execute(LIST_ROWS) == EXPECTED_ROWS


def test_forced_single_node_continues_before_corrupt_wal(node, tmp_path):
    prepare_node(node, tmp_path / "older")
    flip_row(node, 30)
    node.cluster.run_command("force-primary", "--to", node.name, "--accept-data-loss")
    node.pid = node.get_status()["pid"]
    assert node.execute(LIST_ROWS) == EXPECTED_ROWS[:30]
    check_unrecovered_wal(node)


def test_forced_single_node_keeps_wal_that_its_row_store_has(node, tmp_path):
    prepare_node(node, tmp_path / "older")
    damage_path(node.directory, "control", "older", tmp_path / "older")
    flip_row(node, 15)
    damaged_files = read_data_files(node.directory)
    with pytest.raises(CommandError):
        node.cluster.run_command("force-primary", "--to", node.name, "--accept-data-loss")
    assert read_data_files(node.directory) == damaged_files


def test_single_node_detects_older_wal_that_covers_its_checkpoint(node, tmp_path):
    insert_rows(node.cluster, EXPECTED_ROWS[:10])
    node.stop()
    shutil.copytree(node.directory, tmp_path / "older")
    node.start()
    insert_rows(node.cluster, EXPECTED_ROWS[10:])
    committed_path = node.directory / "committed"
    end_lsn = parse_lsn(node.fetch_value("SELECT pg_current_wal_lsn()"))
    wait_until(lambda: end_lsn.to_bytes(8, "little") in committed_path.read_bytes(),
               "the saved commit LSN")
    node.kill()
    node.remove_boot_state()
    damage_path(node.directory, "wal", "older", tmp_path / "older")
    with pytest.raises(CommandError):
        node.start()
    assert [problem["code"] for problem in node.get_status()["problems"]] == ["outdated_disk"]


def test_single_node_needs_no_wal_before_its_checkpoint(node, tmp_path):
    prepare_node(node, tmp_path / "older")
    flip_row(node, 5)
    node.start()
    assert node.execute(LIST_ROWS) == EXPECTED_ROWS


@pytest.mark.parametrize("pattern", ["control", "wal/*.wal"])
def test_quarantine_keeps_commits_that_a_forced_primary_lacks(start_cluster, pattern):
    cluster = start_cluster(3)
    node = cluster.get_primary()
    survivor, lost_node = cluster.get_standbys()
    for member in cluster.nodes:  # The survivor must have each member's join record.
        member.execute("CHECKPOINT")
    insert_rows(cluster, EXPECTED_ROWS[:10])
    survivor.kill()
    insert_rows(cluster, EXPECTED_ROWS[10:])
    cluster.kill([node, lost_node])
    flip_bit(node.directory / pattern) if pattern == "control" else flip_row(node, 10)
    survivor.start()
    cluster.run_command("force-primary", "--to", survivor.name, "--accept-data-loss")
    survivor.pid = survivor.get_status()["pid"]
    node.start()
    check_unrecovered_wal(node)
