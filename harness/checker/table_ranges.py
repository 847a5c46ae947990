"""Reads the tables of an idle cluster by key range, for data whose dump would not fit on a disk."""

import itertools
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from harness.checker import Violation
from harness.checker.history import Records
from harness.checker.tables import COLUMNS, TableArrays, parse_text, sort_rows
from harness.server import Server
from harness.system import run_command

KEY_COLUMNS = {"inventory": "sku", "parcels": "parcel_id", "delivery_holds": "parcel_id",
               "orders": "order_id", "order_lines": "order_id"}
RANGE_KEY_COUNT = 250_000


def list_conditions(server: Server, table: str) -> list[str]:
    """Returns conditions of which each possible row meets exactly one."""
    key = KEY_COLUMNS[table]
    # Sequences jump at failovers, so the keys can be sparse.
    bounds = [bound for bound, in server.execute(
        f"SELECT DISTINCT {key} / {RANGE_KEY_COUNT} * {RANGE_KEY_COUNT} FROM {table} ORDER BY 1")]
    lower_bounds = ["true", *(f"{key} >= {bound}" for bound in bounds[1:])]
    upper_bounds = [*(f"{key} < {bound}" for bound in bounds[1:]), "true"]
    return list(itertools.starmap("{} AND {}".format, zip(lower_bounds, upper_bounds)))


def read_range(servers: Sequence[Server], table: str, condition: str) -> Records:
    command = f"--command=COPY (SELECT * FROM {table} WHERE {condition}) TO STDOUT"
    expected = run_command("psql", servers[0].dsn, "-X", command).stdout
    for server in servers[1:]:
        text = run_command("psql", server.dsn, "-X", command).stdout
        if text != expected and sorted(text.splitlines()) != sorted(expected.splitlines()):
            raise Violation(f"{table} on {server.name} differs from the first node's "
                            f"where {condition}")
    return parse_text(table, expected)


def read_equal_tables(servers: Sequence[Server]) -> TableArrays:
    """Raises Violation unless all `servers` have the same rows."""
    servers = [Server(server.name, server.dsn) for server in servers]
    with ProcessPoolExecutor() as pool:
        return {table: sort_rows(table, np.concatenate(list(pool.map(
            partial(read_range, servers, table), list_conditions(servers[0], table)))))
            for table in COLUMNS}
