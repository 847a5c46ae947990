"""A reseed continues after a kill, and needs no room for two copies."""

import re
import shutil

from harness.system import wait_until
from tests.integration.archive_support import read_metric
from tests.integration.node_support import flip_bit, suspend_statistics
from tests.integration.slot_support import hold_injection_point
from tests.known_issues.support import launch_node, restart_on_small_disk, try_remove_first_segment

MIB = 1 << 20
BODY = "(SELECT string_agg(md5((id * 100 + i)::text), '') FROM generate_series(1, 32) AS i)"
ROWS_PER_FILE = 10000
CHECK_ROWS = f"SELECT count(*) FROM notes WHERE body = {BODY}"


def create_notes(cluster, file_count):
    """Writes table files of 10 MB, and removes their WAL."""
    primary = cluster.get_primary()
    suspend_statistics(primary)
    primary.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)")
    for index in range(file_count):
        for start in range(index * ROWS_PER_FILE, (index + 1) * ROWS_PER_FILE, 500):
            primary.execute(f"INSERT INTO notes SELECT id, {BODY} "
                            f"FROM generate_series({start}, {start + 499}) AS id")
        cluster.wait_for_replay()
        for node in cluster.nodes:
            node.execute("CHECKPOINT")
    for node in cluster.nodes:
        wait_until(lambda: try_remove_first_segment(node), "the removal of WAL")


def test_killed_download_returns_to_its_source(start_cluster):
    cluster = start_cluster(3)
    create_notes(cluster, 3)
    primary, [other_standby, node] = cluster.get_primary(), cluster.get_standbys()
    node.kill()
    shutil.rmtree(node.directory)
    # The first choice is the other standby, so the download must come from the primary.
    (other_standby.directory / "seed.export").touch()
    with hold_injection_point(primary, "seed_before_wal") as wait_for_hits:
        launch_node(node)
        wait_for_hits()
        node.kill()
    (other_standby.directory / "seed.export").unlink()
    table_size = sum(path.stat().st_size for path in node.directory.glob("seed.partial/*/*.sst"))
    # Only a node that does not read its complete files again keeps this damage.
    flip_bit(max(node.directory.glob("seed.partial/*/*.sst"), key=lambda path: path.stat().st_size))
    node.start()
    [reused_size] = re.findall(r"\((\d+) bytes reused", node.read_log())
    assert int(reused_size) >= table_size > 25 * MIB
    assert node.fetch_value(CHECK_ROWS) == 3 * ROWS_PER_FILE
    assert read_metric(node, "walshift_repaired_sectors_total") == 1


def test_download_keeps_the_files_that_another_source_has_too(start_cluster):
    cluster = start_cluster(4)
    create_notes(cluster, 3)
    primary, [first_source, second_source, node] = cluster.get_primary(), cluster.get_standbys()
    second_source.kill()
    shutil.rmtree(second_source.directory)
    second_source.start()  # With the files of first_source.
    node.kill()
    shutil.rmtree(node.directory)
    with hold_injection_point(first_source, "seed_before_wal") as wait_for_hits:
        launch_node(node)
        wait_for_hits()
        first_source.kill()
    wait_until(lambda: "installed the seed" in node.read_log(), "the reseed")
    assert f"reseeding from {second_source.name}" in node.read_log()
    assert int(re.findall(r"\((\d+) bytes reused", node.read_log())[0]) > 25 * MIB
    first_source.start()
    cluster.wait_for_recovery()
    assert node.fetch_value(CHECK_ROWS) == primary.fetch_value(CHECK_ROWS) == 3 * ROWS_PER_FILE


def test_reseed_replaces_the_store_in_place_once_the_peers_are_healthy(start_cluster):
    cluster = start_cluster(3)
    create_notes(cluster, 5)
    primary, [other_standby, node] = cluster.get_primary(), cluster.get_standbys()
    directory = restart_on_small_disk(node, 100)  # The row store has 52 MB.
    other_standby.stop()
    max(directory.glob("store/MANIFEST-*")).unlink()
    wait_until(lambda: "keeps until its peers are healthy" in node.read_log(), "the refusal")
    assert "reopening" not in node.read_log()
    assert not any(directory.glob("seed.partial/*/*"))
    other_standby.start()
    wait_until(lambda: "installed the seed" in node.read_log(), "the reseed")
    cluster.wait_for_recovery()
    primary.execute("DELETE FROM notes WHERE id = 0")
    cluster.wait_for_replay()
    assert node.fetch_value(CHECK_ROWS) == 5 * ROWS_PER_FILE - 1
    wait_until(lambda: not any(directory.glob("corrupt*")), "the end of the quarantine")
    assert not any(directory.glob("unrecovered*"))


def test_standbys_discard_their_stores_one_at_a_time(start_cluster):
    def list_nodes(message):
        return [node for node in standbys if message in node.read_log()]

    cluster = start_cluster(3)
    create_notes(cluster, 5)
    primary, standbys = cluster.get_primary(), cluster.get_standbys()
    directories = [restart_on_small_disk(node, 100) for node in standbys]
    primary.execute("DELETE FROM notes WHERE id = 0")
    cluster.wait_for_replay()
    with hold_injection_point(primary, "seed_before_wal") as wait_for_download:
        with hold_injection_point(primary, "seed_before_sending") as wait_for_requests:
            for directory in directories:
                max(directory.glob("store/MANIFEST-*")).unlink()
            wait_for_requests(2)
        wait_until(lambda: len(list_nodes("does not fit beside")) == 2, "both decisions")
        wait_for_download()
        assert len(list_nodes("which this node discards")) == 1
    wait_until(lambda: len(list_nodes("installed the seed")) == 2, "both reseeds")
    cluster.wait_for_recovery()
    for node in standbys:
        assert node.fetch_value(CHECK_ROWS) == 5 * ROWS_PER_FILE - 1
