"""Checks that the tables hold every acknowledged transaction, whole, and nothing unsent."""

import functools
import hashlib
import sys
from collections import Counter

from bench.checker import Violation
from bench.checker.history import SKU_COUNT, UNACKNOWLEDGED, History, Signature
from bench.checker.parsers import TextRow
from bench.server import Server
from bench.workload import HOLD, ORDER, SCAN, run_psql

ADDRESS = "Unit 14, 220 Harbour Ring Road, North Freight Terminal, 40112"
# The rows that the workload has written.
WRITTEN_ROWS = {"inventory": "reserved <> 0", "orders": "true", "order_lines": "true",
                "parcels": "scan_count <> 0", "delivery_holds": "true"}
# By script, the table whose counter it increments and the counter's column index.
COUNTERS = {ORDER: ("inventory", 3), SCAN: ("parcels", 2), HOLD: ("delivery_holds", 2)}
AFTER_ALL_REQUESTS = sys.float_info.max, sys.float_info.max

# Rows by table and first column.
Tables = dict[str, dict[int, TextRow]]


def fetch_tables(server: Server, parcel_count: int) -> Tables:
    tables: Tables = {}
    for table, condition in WRITTEN_ROWS.items():
        lines = run_psql(server, "-c", f"SELECT * FROM {table} WHERE {condition}").splitlines()
        rows = (tuple(line.split("|")) for line in lines)
        tables[table] = {int(row[0]): row for row in rows}
        if len(tables[table]) != len(lines):
            raise Violation(f"{table} on {server.name} has a duplicate key")
    for table, expected in ("inventory", SKU_COUNT), ("parcels", parcel_count):
        if (row_count := server.fetch_value(f"SELECT count(*) FROM {table}")) != expected:
            raise Violation(f"{table} on {server.name} has {row_count} rows, expected {expected}")
    return tables


@functools.lru_cache(maxsize=1 << 18)
def join_digests(key: str, *prefixes: str) -> str:
    return "".join([hashlib.md5((prefix + key).encode()).hexdigest() for prefix in prefixes])


def check_constant_columns(table: str, row: TextRow) -> None:
    """Checks the column count, and the values that depend on nothing but the key."""
    match table, row:
        case "parcels", (key, _, _, label, _) if label == join_digests(key, *"abcdef"):
            return
        case "inventory", (key, description, price, _) if (
                description == join_digests(key, "", "-")
                and price == f"{(int(key) % 9000 + 100) / 100:.2f}"):
            return
        case "orders", (_, _, "placed", address, _) if address == ADDRESS:
            return
        case ("order_lines", (_, "1", _, _)) | ("delivery_holds", (_, "recipient unavailable", _)):
            return
    raise Violation(f"wrong value in {table} row {row}")


def get_order_signature(order: TextRow, line: TextRow) -> Signature:
    return ORDER, int(line[2]), int(line[3]), int(order[1])


def check_orders(tables: Tables, history: History) -> None:
    orders, lines = tables["orders"], tables["order_lines"]
    if partial_ids := orders.keys() ^ lines.keys():
        raise Violation(f"order {min(partial_ids)} is in only one of orders and order_lines")
    stored = Counter(get_order_signature(order, lines[key]) for key, order in orders.items())
    requests = [request for request in history.requests if request[0][0] == ORDER]
    acknowledged = Counter(signature for signature, (_, end) in requests if end != UNACKNOWLEDGED)
    if lost := acknowledged - stored:
        raise Violation(f"{lost.total()} acknowledged orders are lost, such as {min(lost)}")
    if unsent := stored - Counter(signature for signature, _ in requests):
        raise Violation(f"{unsent.total()} stored orders were never sent, such as {min(unsent)}")
    reserved: Counter[int] = Counter()
    for _, sku, quantity, _ in stored.elements():
        reserved[sku] += quantity
    if reserved != {sku: int(row[3]) for sku, row in tables["inventory"].items()}:
        raise Violation("inventory.reserved differs from the quantities in order_lines")


def check_depot(row: TextRow, history: History) -> None:
    """Checks that depot_id comes from a scan that can have been the parcel's last."""
    requests = history.get_requests(SCAN, int(row[0]))
    last_start = max((start for _, (start, end) in requests if end != UNACKNOWLEDGED), default=0)
    if not any(signature[3] == int(row[1]) and end >= last_start
               for signature, (_, end) in requests):
        raise Violation(f"depot_id in parcels row {row} is not that of the last scan")


def check_tables(tables: Tables, history: History) -> None:
    for table, rows in tables.items():
        for row in rows.values():
            check_constant_columns(table, row)
    check_orders(tables, history)
    for script, (table, column_index) in COUNTERS.items():
        for key in history.get_keys(script) | tables[table].keys():
            value = int(tables[table][key][column_index]) if key in tables[table] else 0
            minimum, maximum = history.get_counter_bounds(script, key, AFTER_ALL_REQUESTS)
            if not minimum <= value <= maximum:
                raise Violation(f"the counter of {table} row {key} is {value}, "
                                f"expected {minimum} to {maximum}")
    for row in tables["parcels"].values():
        check_depot(row, history)
