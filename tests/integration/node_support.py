"""Access to a node's files and sockets that bypasses the drivers."""

import re
import socket

from harness.system import wait_until


def open_socket(node):
    return socket.create_connection(("127.0.0.1", node.port), timeout=60)


def read_until_closed(client):
    with client.makefile("rb") as reader:
        return reader.read()


def flip_bit(path, offset=None):
    """Corrupts the byte at `offset`, by default the middle one, without truncating the file."""
    offset = path.stat().st_size // 2 if offset is None else offset
    with path.open("r+b") as file:
        original_byte = file.read(offset + 1)[offset]
        file.seek(offset)
        file.write(bytes([original_byte ^ 1]))


def remove_parity(node):
    """Makes any later damage to the present table files exceed what `node` can repair alone."""
    for path in node.directory.glob("store/*.parity"):
        path.unlink(missing_ok=True)


def disable_repair(node):
    """Makes any later damage to the present table files cost a reseed, until `node` restarts."""
    node.execute("SELECT injection_points_attach('repair_by_key_range', 'hold')")
    remove_parity(node)  # Last, because a background scan replaces it until the damage is done.


def suspend_statistics(primary):
    """Prevents automatic analyses until `primary` restarts.

    An analysis caches a table's rows, on the standbys too, and its snapshot can cause a compaction.
    """
    primary.execute("SELECT injection_points_attach('statistics_before_analysis', 'hold')")


def write_stable_table_file(node):
    """Takes the node's first checkpoint, and returns a table file that no compaction will replace.

    RocksDB rewrites a bottommost file once no snapshot is older than it, which a later write
    causes. Damage to the first file would vanish with it.
    """
    def find_rewritten_file():
        metrics = node.fetch_text("/metrics")
        paths = list(node.directory.glob("store/*.sst"))
        return re.search(r"^walshift_compactions_total\S* [1-9]", metrics, re.M) and (
            len(paths) == 1 and paths[0])

    node.execute("CHECKPOINT")
    node.cluster.get_primary().execute("CREATE TABLE later_write (id int)")
    return wait_until(find_rewritten_file, "the rewrite of the first table file")
