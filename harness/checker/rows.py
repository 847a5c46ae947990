"""Interprets the rows and transactions of the order workload."""

import functools
import hashlib
import itertools
from collections.abc import Sequence
from datetime import datetime

from harness.checker import Violation
from harness.checker.history import Signature
from harness.checker.parsers import Change, TextRow
from harness.workload import HOLD, ORDER, RELEASE, SCAN

ADDRESS = "Unit 14, 220 Harbour Ring Road, North Freight Terminal, 40112"
LINE_COUNTS = 1, 3  # Of an order and of a basket.
NOT_WHOLE_MESSAGE = "the changes are not one whole transaction of the workload"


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
        case "order_lines", (_, "1" | "2" | "3", _, _):
            return
        case "delivery_holds", (_, "recipient unavailable", _):
            return
    raise Violation(f"wrong value in {table} row {row}")


def get_marker(changes: Sequence[Change]) -> str | None:
    match changes:
        case [("stream_markers", "I", (marker,))]:
            return marker
    return None


def interpret_order(changes: Sequence[Change]) -> list[tuple[Signature, int, float]]:
    """Like interpret_changes, for each line. Reservations of one row may arrive as one update."""
    order_id, customer_id, _, _, timestamp = changes[0][2]
    lines = [row for table, operation, row in changes if (table, operation) == ("order_lines", "I")]
    updates = changes[1 + len(lines):]
    if len(lines) not in LINE_COUNTS or any(change[:2] != ("inventory", "U") for change in updates):
        raise Violation(NOT_WHOLE_MESSAGE)
    counters: dict[str, list[int]] = {}
    for table, _, row in updates:
        check_constant_columns(table, row)
        counters.setdefault(row[0], []).append(int(row[3]))
    if (set(counters) != {line[2] for line in lines} or any(
            line[:2] != (order_id, str(number)) for number, line in enumerate(lines, 1))):
        raise Violation(NOT_WHOLE_MESSAGE)
    for sku, values in counters.items():
        quantities = [int(line[3]) for line in lines if line[2] == sku]
        counters[sku] = list(itertools.accumulate(quantities,
                                                  initial=values[-1] - sum(quantities)))[1:]
        if len(values) > 1 and values != counters[sku]:
            raise Violation(NOT_WHOLE_MESSAGE)
    seconds = datetime.fromisoformat(timestamp).timestamp()
    return [((ORDER, int(sku), int(quantity), int(customer_id)), counters[sku].pop(0), seconds)
            for _, _, sku, quantity in lines]


def interpret_changes(changes: Sequence[Change]) -> tuple[Signature, int, float | None]:
    """Returns a transaction's signature, the new value of its counter and its now(), if any."""
    timestamp = ""
    match changes:
        case [("parcels", "U", (key, depot_id, counter, _, timestamp))]:
            signature = SCAN, int(key), 1, int(depot_id)
        case [("delivery_holds", operation, (key, _, counter))] if (
                operation == ("I" if counter == "1" else "U")):
            signature = HOLD, int(key), 1, 0
        case [("delivery_holds", "D", (key,))]:
            return (RELEASE, int(key), 1, 0), 0, None
        case _:
            raise Violation(NOT_WHOLE_MESSAGE)
    table, _, row = changes[-1]
    check_constant_columns(table, row)
    seconds = datetime.fromisoformat(timestamp).timestamp() if timestamp else None
    return signature, int(counter), seconds
