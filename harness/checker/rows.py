"""Interprets the rows and transactions of the order workload."""

import functools
import hashlib
from collections.abc import Sequence
from datetime import datetime

from harness.checker import Violation
from harness.checker.history import Signature
from harness.checker.parsers import Change, TextRow
from harness.workload import HOLD, ORDER, RELEASE, SCAN

ADDRESS = "Unit 14, 220 Harbour Ring Road, North Freight Terminal, 40112"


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


def get_marker(changes: Sequence[Change]) -> str | None:
    match changes:
        case [("stream_markers", "I", (marker,))]:
            return marker
    return None


def interpret_changes(changes: Sequence[Change]) -> tuple[Signature, int, float | None]:
    """Returns a transaction's signature, the new value of its counter and its now(), if any."""
    timestamp = ""
    match changes:
        case [("parcels", "U", (key, depot_id, counter, _, timestamp))]:
            signature = SCAN, int(key), 1, int(depot_id)
        case [("orders", "I", (order_id, _, _, _, timestamp) as order), ("order_lines", "I", line),
              ("inventory", "U", (sku, _, _, counter))] if order_id == line[0] and line[2] == sku:
            signature = ORDER, int(sku), int(line[3]), int(order[1])
        case [("delivery_holds", operation, (key, _, counter))] if (
                operation == ("I" if counter == "1" else "U")):
            signature = HOLD, int(key), 1, 0
        case [("delivery_holds", "D", (key,))]:
            return (RELEASE, int(key), 1, 0), 0, None
        case _:
            raise Violation("the changes are not one whole transaction of the workload")
    table, _, row = changes[-1]
    check_constant_columns(table, row)
    seconds = datetime.fromisoformat(timestamp).timestamp() if timestamp else None
    return signature, int(counter), seconds
