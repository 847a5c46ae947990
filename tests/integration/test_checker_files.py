"""The checker accepts a run on stock PostgreSQL, and rejects each corruption of its files."""

import contextlib
import dataclasses
import shutil
from types import SimpleNamespace

import numpy as np
import pytest

from harness.checker import Violation, arrays, table_ranges
from harness.checker.deliveries import DELIVERY, TRANSACTION_ENDS
from harness.checker.history import replay_runs
from harness.checker.parsers import parse_pgoutput
from harness.checker.streams import check_order, check_streams
from harness.checker.tables import AFTER_ALL_REQUESTS, Dump, check_dump, check_replicas, dump_tables
from harness.experiment import Experiment
from harness.postgres import start_postgres
from harness.server import Server
from harness.workload import RELEASE

FIRST_TABLES = ["orders", "parcels", "delivery_holds"]
PARCEL_COUNT = 5000


@pytest.fixture(scope="module")
def recording(postgres_binary_directory, tmp_path_factory):
    """A slot that exists for only the middle of the traffic."""
    with (start_postgres(postgres_binary_directory, settings={"fsync": "off"}) as cluster,
          Experiment(cluster, PARCEL_COUNT) as experiment):
        def run_traffic():
            commit_count = 0
            while commit_count < 500:
                commit_count += len(experiment.start_traffic(8, 1, rate=1000).wait_for_exit())

        server = cluster.get_primary()
        run_traffic()
        consumer = experiment.attach_consumer(server)
        run_traffic()
        experiment.detach_consumers(consumer)
        run_traffic()
        dump = Dump(tmp_path_factory.mktemp("recording") / "tables", AFTER_ALL_REQUESTS)
        dump_tables(server, dump.directory)
        requests = replay_runs(experiment.runs)
        yield SimpleNamespace(server=server, dump=dump, requests=requests, stream=consumer.stream,
                              tables=check_dump(dump, requests, PARCEL_COUNT),
                              relations=server.execute("SELECT oid, relname FROM pg_class"))


@pytest.fixture
def transactions(recording, monkeypatch):
    """The bytes of each transaction. Afterwards, files are split into several chunks."""
    monkeypatch.setattr(arrays, "CHUNK_SIZE", 1)
    chunks = list(arrays.split_file(recording.stream.paths[0], TRANSACTION_ENDS["pgoutput"]))
    monkeypatch.setattr(arrays, "CHUNK_SIZE", 50_000)
    return [chunk.read_bytes() for chunk in chunks]


@pytest.fixture
def check_transactions(recording, tmp_path):
    def check_file(transactions):
        path = tmp_path / "stream"
        path.write_bytes(b"".join(transactions))
        return check_streams([dataclasses.replace(recording.stream, paths=[path])],
                             recording.requests, recording.tables, recording.relations)

    return check_file


def find_transaction(recording, transactions, table):
    """Returns the index and changes of the first that begins with a new row of `table`."""
    parsed = parse_pgoutput(b"".join(transactions), recording.relations)
    return next((index, changes) for index, (_, _, changes) in enumerate(parsed)
                if changes[0][0] == table and changes[0][1] != "D")


def alter_value(value):
    """Keeps the length, and changes the first digit or letter."""
    return ("8" if value[0] == "9" else "9") + value[1:]


def test_accepts_correct_stream(transactions, check_transactions):
    assert check_transactions(transactions) == len(transactions) - 1 > 400


@pytest.mark.parametrize("table", [*FIRST_TABLES, "stream_markers"])
@pytest.mark.parametrize("copy_count", [0, 2])
def test_rejects_dropped_or_repeated_transaction(recording, transactions, check_transactions, table,
                                                 copy_count):
    index, _ = find_transaction(recording, transactions, table)
    transactions[index:index + 1] *= copy_count
    with pytest.raises(Violation):
        check_transactions(transactions)


def test_rejects_delayed_order_with_increasing_lsns(recording, transactions, check_transactions):
    index, _ = find_transaction(recording, transactions, "orders")
    begin_size, commit_size = 22, 27
    changes, marker = transactions.pop(index)[begin_size:-commit_size], transactions[-1]
    transactions.insert(-1, marker[:begin_size] + changes + marker[-commit_size:])
    with pytest.raises(Violation, match="began after it ended"):
        check_transactions(transactions)


@pytest.mark.parametrize("table", FIRST_TABLES)
def test_rejects_any_altered_value(recording, transactions, check_transactions, table):
    index, changes = find_transaction(recording, transactions, table)
    original, offset = transactions[index], 0
    for value in (value for _, _, row in changes for value in row):
        column = b"t" + len(value).to_bytes(4, "big") + value.encode()
        offset = original.index(column, offset) + len(column)
        transactions[index] = (original[:offset - len(value)] + alter_value(value).encode()
                               + original[offset:])
        with pytest.raises(Violation):
            check_transactions(transactions)


@pytest.mark.parametrize("is_written", [False, True])
@pytest.mark.parametrize("table, column_index", [
    (table, index) for table in [*FIRST_TABLES, "order_lines", "inventory"]
    for index in (None, 1, 2, 3) if (table, index) != ("delivery_holds", 3)])
def test_rejects_lost_or_altered_row(recording, tmp_path, table, column_index, is_written):
    dump = Dump(shutil.copytree(recording.dump.directory, tmp_path / "tables"), AFTER_ALL_REQUESTS)
    rows = [line.split("\t") for line in (dump.directory / table).read_text().splitlines()]
    released_keys = arrays.select_script(recording.requests, RELEASE)["key"]
    counter_index = {"inventory": 3, "parcels": 2}.get(table, 0) if is_written else 0
    row = next(row for row in rows
               if row[counter_index] != "0" and int(row[0]) not in released_keys)
    if column_index is None:
        rows.remove(row)
    else:
        row[column_index] = alter_value(row[column_index])
    (dump.directory / table).write_text("".join("\t".join(row) + "\n" for row in rows))
    with pytest.raises(Violation):
        check_dump(dump, recording.requests, PARCEL_COUNT)
    with pytest.raises(Violation, match=f"{table} on node1 differs"):
        check_replicas(dump, [recording.server])


def test_key_ranges_have_the_rows_of_the_dump(recording, monkeypatch):
    monkeypatch.setattr(table_ranges, "RANGE_KEY_COUNT", 20_000)
    tables = table_ranges.read_equal_tables([recording.server, recording.server])
    assert {table: rows.tolist() for table, rows in tables.items()} == {
        table: rows.tolist() for table, rows in recording.tables.items()}


@pytest.mark.parametrize("statement", [
    "DELETE FROM other.inventory WHERE sku = 50000",
    "UPDATE other.inventory SET reserved = reserved + 1 WHERE sku = 100000",
    "INSERT INTO other.inventory VALUES (-1, '', 0, 0)",
    "INSERT INTO other.inventory VALUES (900000, '', 0, 0)"])
def test_key_ranges_reject_a_different_replica(recording, monkeypatch, statement):
    monkeypatch.setattr(table_ranges, "RANGE_KEY_COUNT", 50_000)
    server = recording.server
    server.execute("DROP SCHEMA IF EXISTS other CASCADE; CREATE SCHEMA other; "
                   "CREATE TABLE other.inventory AS TABLE inventory; "
                   f"ALTER TABLE other.inventory REPLICA IDENTITY FULL; {statement}")
    replica = Server("replica", f"{server.dsn} options=-csearch_path=other,public")
    with pytest.raises(Violation, match="inventory on replica differs"):
        table_ranges.read_equal_tables([server, replica])


def test_rejects_snapshot_with_later_transactions(recording):
    with pytest.raises(Violation, match="not sent"):
        check_dump(recording.dump._replace(interval=recording.stream.creation_interval),
                   recording.requests, PARCEL_COUNT)


@pytest.mark.parametrize("now, is_valid", [
    (5, False), (15, True), (25, False), (35, True), (45, False), (np.nan, True)])
def test_now_must_be_inside_one_of_several_equal_requests(recording, now, is_valid):
    requests = np.zeros(3, recording.requests.dtype)
    requests[["key", "start", "end"]] = [(1, 0, np.inf), (2, 10, 20), (2, 30, 40)]
    deliveries = np.zeros(1, DELIVERY)
    deliveries[["key", "now", "end_lsn"]] = (2, now, 1)
    with contextlib.nullcontext() if is_valid else pytest.raises(Violation, match="now"):
        check_order(SimpleNamespace(start_lsn=0, max_wall_offset=0), deliveries, requests)
