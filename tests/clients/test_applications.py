"""An order application gets the same results from Walshift and PostgreSQL with each driver."""

import asyncio
from datetime import datetime
from decimal import Decimal
from uuid import UUID

import asyncpg
import psycopg
import pytest
from psycopg.types.enum import EnumInfo, register_enum
from psycopg.types.json import Jsonb

from harness.system import run_command
from tests.clients.programs import (DIRECTORY, JAVA_COMMAND, make_environment, make_jdbc_url,
                                    make_url)

SCHEMA = """
    DROP TABLE IF EXISTS orders;
    DROP TYPE IF EXISTS status;
    CREATE TYPE status AS ENUM ('new', 'paid', 'shipped');
    CREATE TABLE orders (id bigserial PRIMARY KEY, token uuid UNIQUE, state status,
        history status[], total numeric(10, 2), placed_at timestamptz, details jsonb, label bytea)
"""
COLUMNS = ["token", "state", "history", "total", "placed_at", "details", "label"]
PLACED_AT = datetime.fromisoformat("2024-02-29T12:00:00.5+02:00")


def run_psycopg(server):
    with server.connect(autocommit=False, prepare_threshold=1) as connection:
        info = EnumInfo.fetch(connection, "status")
        register_enum(info, connection)
        status = info.enum
        rows = [(UUID(int=index), status.paid, [status.new, None], Decimal("19.995"), PLACED_AT,
                 Jsonb({"gift": True}), b"\0\xff") for index in range(9)]
        cursor = connection.cursor()
        for placeholder, batch in ("%t", rows[:3]), ("%b", rows[3:6]):
            insert = f"INSERT INTO orders VALUES (DEFAULT{f', {placeholder}' * len(COLUMNS)})"
            cursor.executemany(insert, batch)
        with cursor.copy(f"COPY orders ({', '.join(COLUMNS)}) FROM STDIN BINARY") as copy:
            for row in rows[6:]:
                copy.write_row(row)
        with pytest.raises(psycopg.errors.UniqueViolation), connection.transaction():
            cursor.execute(insert, rows[0])
        connection.commit()
        query = "SELECT * FROM orders WHERE state > %s ORDER BY id"
        with connection.cursor("named") as named_cursor:
            return repr([list(named_cursor.execute(query, [status.new])),
                         cursor.execute(query, [status.new], binary=True).fetchall()])


def run_asyncpg(server):
    async def run_statements():
        rows = [(UUID(int=index), "paid", ["new", None], Decimal("19.995"), PLACED_AT,
                 '{"gift": true}', b"\0\xff") for index in range(6)]
        insert = "INSERT INTO orders VALUES (DEFAULT, $1, $2, $3, $4, $5, $6, $7)"
        async with asyncpg.create_pool(make_url(server), min_size=1) as pool:
            await pool.executemany(insert, rows[:3])
            await pool.copy_records_to_table("orders", records=rows[3:], columns=COLUMNS)
            with pytest.raises(asyncpg.UniqueViolationError):
                await pool.execute(insert, *rows[0])
            async with pool.acquire() as connection, connection.transaction():
                await connection.execute("SELECT pg_advisory_xact_lock($1)", 1)
                return [tuple(row) async for row in connection.cursor(
                    "SELECT * FROM orders WHERE state = ANY ($1) ORDER BY id", ["paid"],
                    prefetch=2)]

    return asyncio.run(run_statements())


def run_pgjdbc(server):
    return run_command(*JAVA_COMMAND, DIRECTORY / "RunOrders.java", make_jdbc_url(server)).stdout


def run_node_postgres(server):
    return run_command("node", DIRECTORY / "run_orders.js", env=make_environment(server)).stdout


@pytest.mark.parametrize("run_application",
                         [run_psycopg, run_asyncpg, run_pgjdbc, run_node_postgres])
def test_results_equal_postgres(shared_node, postgres, run_application):
    results = []
    for server in postgres, shared_node:
        server.execute(SCHEMA)
        results.append((run_application(server), server.execute("TABLE orders ORDER BY id")))
    expected, actual = results
    assert all(expected)
    assert actual == expected


def test_database_name_is_configurable(start_cluster):
    node = start_cluster(1, {"database_name": "orders"}).nodes[0]
    for name in ["orders", "postgres"]:
        with node.connect(dbname=name) as connection:
            cursor = connection.execute("SELECT current_database(), datname FROM pg_database")
            assert cursor.fetchall() == [("orders", "orders")]
    with pytest.raises(psycopg.OperationalError, match='database "other" does not exist'):
        node.connect(dbname="other")
