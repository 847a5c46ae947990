"""Compares the tables of sql/checkout_schema.sql with load_generator's attempts."""

import uuid
from collections import Counter

from bench.drill.load import COMMITTED, FAILED, KEY_FIELDS
from harness.checker import Violation
from harness.checker.arrays import select_script
from harness.checker.history import SKU_COUNT, Records
from harness.server import Server
from harness.workload import CHECKOUT, run_psql

INITIAL_STOCK = 1_000_000_000

# The shopper, the total, and the product, quantity and price of each item, in ascending order.
Checkout = tuple[int, int, list[tuple[int, int, int]]]


def fetch_rows(server: Server, table: str, columns: str) -> list[list[str]]:
    return [line.split("\t") for line in run_psql(
        server, f"--command=COPY {table} ({columns}) TO STDOUT").splitlines()]


def parse_key(row_uuid: str) -> int:
    return int(row_uuid[-12:], 16)


def fetch_checkouts(server: Server) -> dict[str, Checkout]:
    checkouts: dict[str, Checkout] = {
        checkout_id: (parse_key(shopper_id), int(total), []) for checkout_id, shopper_id, total
        in fetch_rows(server, "checkouts", "id, shopper_id, total_cents")}
    for checkout_id, product_id, quantity, price in fetch_rows(
            server, "checkout_items", "checkout_id, product_id, quantity, price_cents"):
        if checkout_id not in checkouts:
            raise Violation(f"{server.name} has an item of the missing checkout {checkout_id}")
        checkouts[checkout_id][2].append((parse_key(product_id), int(quantity), int(price)))
    for _, _, items in checkouts.values():
        items.sort()
    return checkouts


def check_stock(server: Server, checkouts: dict[str, Checkout]) -> None:
    sold_counts: Counter[int] = Counter()
    for _, _, items in checkouts.values():
        for key, quantity, _ in items:
            sold_counts[key] += quantity
    stock = {parse_key(product_id): int(count)
             for product_id, count in fetch_rows(server, "products", "id, stock")}
    if stock != {key: INITIAL_STOCK - sold_counts[key] for key in range(1, SKU_COUNT + 1)}:
        raise Violation(f"products.stock on {server.name} differs from the checkouts' items")


def check_checkouts(server: Server, attempts: Records) -> None:
    """`server` must have replayed all attempts. Raises Violation."""
    stored = fetch_checkouts(server)
    check_stock(server, stored)
    fields = ["order_id", "outcome", "value", "increment", *KEY_FIELDS]
    for number, outcome, shopper, quantity, *keys in select_script(
            attempts.compress(attempts["outcome"] != FAILED), CHECKOUT)[fields].tolist():
        checkout_id = str(uuid.UUID(int=number << 64))
        items = [(key, quantity, key % 9000 + 100) for key in keys if key != 0]
        expected = shopper, sum(quantity * price for _, _, price in items), items
        found = stored.pop(checkout_id, None)
        if found != expected and (found or outcome == COMMITTED):
            raise Violation(f"checkout {checkout_id} on {server.name} is {found}, "
                            f"expected {expected}")
    if stored:
        raise Violation(f"checkout {next(iter(stored))} on {server.name} was not committed")
