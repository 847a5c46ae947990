"""Checks dumps of the tables against the requests, in arrays and on all cores."""

import re
import subprocess
import sys
from collections.abc import Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np

from harness.checker import Violation
from harness.checker.arrays import (Array, Chunk, classify_requests, find_maximum_by_key,
                                    find_members, get_signatures, pack_signatures, require_all,
                                    select_script, split_file, sum_by_key)
from harness.checker.history import SKU_COUNT, Interval, Records
from harness.checker.holds import compute_hold_bounds
from harness.checker.rows import LINE_COUNTS, check_constant_columns
from harness.server import Server
from harness.system import CommandError
from harness.workload import ORDER, SCAN, SCRIPTS, run_psql

# By table, the names and indexes of the integer columns that the checks read.
COLUMNS = {"inventory": {"key": 0, "counter": 3},
           "parcels": {"key": 0, "depot_id": 1, "counter": 2},
           "delivery_holds": {"key": 0, "counter": 2},
           "orders": {"key": 0, "customer_id": 1},
           "order_lines": {"key": 0, "line_number": 1, "sku": 2, "quantity": 3}}
DEPOT_COUNT = 400
AFTER_ALL_REQUESTS = sys.float_info.max, sys.float_info.max

# By table, the COLUMNS and the "digest" of each row, in key order.
TableArrays = dict[str, Records]


class Dump(NamedTuple):
    """A file of COPY text for each table, as of an unknown instant in `interval`."""

    directory: Path
    interval: Interval


def dump_tables(server: Server, directory: Path, snapshot_name: str | None = None) -> None:
    directory.mkdir()
    run_psql(server, "--command=BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY",
             *([f"--command=SET TRANSACTION SNAPSHOT '{snapshot_name}'"] if snapshot_name else []),
             *(f"--command=\\copy {table} to '{directory / table}'" for table in COLUMNS))


def fetch_relations(server: Server) -> list[tuple[int, str]]:
    """Returns the OID and name of each table."""
    rows = server.execute("SELECT oid, relname FROM pg_class WHERE relkind = 'r'")
    return [(oid, name) for oid, name in rows]


def sum_digests(lines: Iterable[bytes]) -> int:
    """Forked processes share the seed of hash()."""
    return sum(map(hash, lines))


def fetch_digest(dsn: str, table: str) -> int:
    with subprocess.Popen(["psql", dsn, "-X", f"--command=COPY {table} TO STDOUT"],
                          stdout=subprocess.PIPE) as process:
        digest = sum_digests(process.stdout or ())
    if process.returncode != 0:
        raise CommandError(f"COPY {table} TO STDOUT failed with status {process.returncode}")
    return digest


def check_replicas(dump: Dump, servers: Sequence[Server]) -> None:
    """Checks that `servers` have the rows of `dump`, in any order."""
    with ProcessPoolExecutor() as pool:
        digests = {(server, table): pool.submit(fetch_digest, server.dsn, table)
                   for table in COLUMNS for server in servers}
        for table in COLUMNS:
            with (dump.directory / table).open("rb") as file:
                expected = sum_digests(file)
            for server in servers:
                if digests[server, table].result() != expected:
                    raise Violation(f"{table} on {server.name} differs from the first node's")


def parse_text(table: str, text: str) -> Records:
    rows = [tuple(line.split("\t")) for line in text.splitlines()]
    for row in rows:
        check_constant_columns(table, row)
    records = np.empty(len(rows), [(name, "i8") for name in (*COLUMNS[table], "digest")])
    for name, index in COLUMNS[table].items():
        records[name] = [int(row[index]) for row in rows]
    records["digest"] = list(map(hash, rows))
    return records


def parse_rows(chunk: Chunk) -> Records:
    return parse_text(chunk.path.name, chunk.read_bytes().decode())


def sort_rows(table: str, rows: Records) -> Records:
    fields = ["line_number", "key"] if table == "order_lines" else ["key"]
    return np.asarray(rows.take(np.lexsort([rows[field] for field in fields])))


def read_dump(directory: Path) -> TableArrays:
    tables = {}
    with ProcessPoolExecutor() as pool:
        for table in COLUMNS:
            chunks = split_file(directory / table, re.compile(b"\n"))
            tables[table] = sort_rows(table, np.concatenate(list(pool.map(parse_rows, chunks))))
    return tables


def check_keys(tables: TableArrays, parcel_count: int) -> None:
    for table, rows in tables.items():
        is_unique = np.diff(rows["key"], prepend=0) > 0
        if table == "order_lines":
            is_unique |= np.diff(rows["line_number"], prepend=0) > 0
        require_all(is_unique, rows, f"{table} has a duplicate key")
    for table, row_count in ("inventory", SKU_COUNT), ("parcels", parcel_count):
        if not np.array_equal(tables[table]["key"], np.arange(1, row_count + 1)):
            raise Violation(f"the keys of {table} are not 1 to {row_count}")
    lines = tables["order_lines"]
    order_ids, line_counts = np.unique(lines["key"], return_counts=True)
    if not np.array_equal(tables["orders"]["key"], order_ids):
        raise Violation("an order is in only one of orders and order_lines")
    require_all(np.isin(line_counts, LINE_COUNTS)
                & (lines["line_number"][line_counts.cumsum() - 1] == line_counts),
                tables["orders"], "an order lacks one of its lines")


def get_orders_of_lines(tables: TableArrays) -> Records:
    """Returns the row of orders for each row of order_lines."""
    orders = tables["orders"]
    return orders.take(orders["key"].searchsorted(tables["order_lines"]["key"]))


def check_orders(tables: TableArrays, requests: Records, interval: Interval) -> None:
    lines, inventory = tables["order_lines"], tables["inventory"]
    is_certain, is_possible = classify_requests(requests, interval)
    sent = get_signatures(requests)
    stored = pack_signatures(SCRIPTS.index(ORDER), lines["sku"], lines["quantity"],
                             get_orders_of_lines(tables)["customer_id"])
    require_all(find_members(sent[is_certain], np.sort(stored)), requests.compress(is_certain),
                "an acknowledged order is lost")
    require_all(find_members(stored, np.sort(sent[is_possible])), lines,
                "a stored order was not sent")
    require_all(sum_by_key(lines["sku"], lines["quantity"], SKU_COUNT)[1:] == inventory["counter"],
                inventory, "inventory.reserved differs from the quantities in order_lines")


def check_counters(table: str, rows: Records, minimums: Array, maximums: Array) -> None:
    """Keys index the bounds. The counter of a missing row is 0."""
    key_count = len(minimums) - 1
    require_all(rows["key"] <= key_count, rows, f"a key of {table} exceeds {key_count}")
    counters = sum_by_key(rows["key"], rows["counter"], key_count)
    require_all((minimums <= counters) & (counters <= maximums), np.arange(key_count + 1),
                f"a counter of {table} differs from the requests")


def check_parcels(parcels: Records, scans: Records, interval: Interval) -> None:
    is_certain, is_possible = classify_requests(scans, interval)
    keys = scans["key"]
    check_counters("parcels", parcels, sum_by_key(keys, is_certain, len(parcels)),
                   sum_by_key(keys, is_possible, len(parcels)))
    last_starts = find_maximum_by_key(keys[is_certain], scans["start"][is_certain], len(parcels))
    last_scans = scans.compress(is_possible & (scans["end"] >= last_starts[keys]))
    indexes = last_scans["key"] - 1
    is_valid = (parcels["counter"] == 0) & (parcels["depot_id"] == parcels["key"] % DEPOT_COUNT)
    is_valid[indexes[last_scans["value"] == parcels["depot_id"][indexes]]] = True
    require_all(is_valid, parcels, "depot_id in parcels is not that of the last scan")


def check_tables(tables: TableArrays, requests: Records, parcel_count: int,
                 interval: Interval = AFTER_ALL_REQUESTS) -> None:
    """`requests` is sorted by start time. Raises Violation."""
    requests = requests[:np.count_nonzero(requests["start"] <= interval[1])]
    check_keys(tables, parcel_count)
    check_orders(tables, select_script(requests, ORDER), interval)
    check_parcels(tables["parcels"], select_script(requests, SCAN), interval)
    check_counters("delivery_holds", tables["delivery_holds"],
                   *compute_hold_bounds(requests, interval))


def check_dump(dump: Dump, requests: Records, parcel_count: int) -> TableArrays:
    """Like check_tables, and returns the dump's rows."""
    try:
        tables = read_dump(dump.directory)
        check_tables(tables, requests, parcel_count, dump.interval)
    except Violation as error:
        raise Violation(f"{dump.directory.name}: {error}") from None
    return tables


def check_final_tables(servers: Sequence[Server], output_directory: Path, requests: Records,
                       parcel_count: int) -> TableArrays:
    """Like check_dump, for all `servers` after they have replayed the last request."""
    dump = Dump(output_directory, AFTER_ALL_REQUESTS)
    dump_tables(servers[0], dump.directory)
    check_replicas(dump, servers[1:])
    return check_dump(dump, requests, parcel_count)
