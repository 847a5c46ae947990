"""Times the reseed of a standby that has lost its directory, with four nodes on this machine.

The whole time runs from `walshift cluster up` until the node answers queries, and that of the
download is from the node's log. The node's rows are then checked.
"""

import os
import re
import shutil
from datetime import datetime
from pathlib import Path

import numpy as np

from bench.bulk_load import CREATE_TABLE, check_rows, copy_lines, make_lines
from harness.checker import Violation
from harness.clock import read_clock
from harness.cluster import Cluster, start_walshift
from harness.program import add_count_option, create_parser, print_progress, run_program

TRANSACTION_ROW_COUNT = 2_000_000


def evict_files(directory: Path) -> None:
    for path in directory.rglob("*.sst"):
        try:
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except FileNotFoundError:  # A compaction has replaced it.
            continue


def measure_reseed(cluster: Cluster, is_cached: bool, row_count: int) -> None:
    node = cluster.get_standbys()[-1]
    log_offset = len(node.read_log())
    node.kill()
    shutil.rmtree(node.directory)
    os.sync()
    if not is_cached:
        evict_files(cluster.directory)
    start_time = read_clock()
    node.start()
    cluster.wait_for_recovery()
    cluster.wait_for_replay()
    seconds = read_clock() - start_time
    times = re.findall(r"^(\S+) .*(?:reseeding from|received a seed)",
                       node.read_log()[log_offset:], re.MULTILINE)
    if not times:
        raise Violation(f"{node.name} caught up from the WAL; use more --rows")
    download_seconds = (datetime.fromisoformat(times[-1])
                        - datetime.fromisoformat(times[0])).total_seconds()
    size = sum(path.stat().st_size for path in node.directory.glob("store/*.sst"))
    print_progress(f"{'cached' if is_cached else 'uncached'}: {size / 1e9:.2f} GB of table files "
                   f"in {seconds:.2f} s, {size / seconds / 1e6:.0f} MB/s; the download took "
                   f"{download_seconds:.2f} s, {size / download_seconds / 1e6:.0f} MB/s")
    check_rows(node, np.arange(row_count), has_index=False)


def main() -> None:
    parser = create_parser("bench.reseed", __doc__)
    add_count_option(parser, "--rows", 30_000_000, "rows of 200 bytes each")
    add_count_option(parser, "--repeats", 3, "reseeds with and without the page cache")
    options = parser.parse_args()
    with start_walshift(options.binary) as cluster:
        primary = cluster.get_primary()
        primary.execute(CREATE_TABLE)
        for start in range(0, options.rows, TRANSACTION_ROW_COUNT):
            ids = np.arange(start, min(start + TRANSACTION_ROW_COUNT, options.rows))
            copy_lines(primary, [make_lines(ids)])
        cluster.wait_for_replay(cluster.nodes, 600)
        for node in cluster.nodes:
            node.execute("CHECKPOINT")
        for is_cached in [True] * options.repeats + [False] * options.repeats:
            measure_reseed(cluster, is_cached, options.rows)


if __name__ == "__main__":
    run_program(main)
