"""The plain output of PostgreSQL's pg_dump restores through psql."""

import pytest

from harness.system import run_command
from tests.clients.programs import DIRECTORY

QUERIES = [
    *(f"SELECT t::text FROM {name} t"
      for name in ["customers", "orders", "order_lines", "shipping.parcels", "revenue"]),
    "SELECT indexname FROM pg_indexes WHERE schemaname <> 'pg_catalog'",
    "SELECT conname FROM pg_constraint WHERE conrelid >= 16384 AND contype <> 'n'",
    "SELECT description FROM pg_description WHERE objoid >= 16384",
    "INSERT INTO customers (email) VALUES ('new@example.com') RETURNING id, country, tier",
    "INSERT INTO orders (customer_id) VALUES (1) RETURNING id, number, status",
    "INSERT INTO customers (email) VALUES ('c1@example.com') ON CONFLICT DO NOTHING RETURNING id",
    "DELETE FROM orders WHERE id < 10 RETURNING id",
    "SELECT count(*), count(order_id) FROM shipping.parcels",
]


def run_script(binary_directory, server, path):
    run_command(binary_directory / "psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--file", path,
                server.dsn)


def run_queries(server):
    with server.connect() as connection, connection.transaction(force_rollback=True):
        return [sorted(connection.execute(query)) for query in QUERIES]


@pytest.fixture(scope="module")
def source(postgres, postgres_binary_directory):
    run_script(postgres_binary_directory, postgres, DIRECTORY / "order_schema.sql")
    return postgres


@pytest.mark.parametrize("options, restore_count", [
    ("", 1), ("--column-inserts --rows-per-insert=100 --clean --if-exists", 2)])
def test_restored_database_is_equal(source, node, postgres_binary_directory, tmp_path, options,
                                    restore_count):
    path = tmp_path / "dump.sql"
    run_command(postgres_binary_directory / "pg_dump", *options.split(), "--file", path, source.dsn)
    for _ in range(restore_count):
        run_script(postgres_binary_directory, node, path)
    assert run_queries(node) == run_queries(source)
