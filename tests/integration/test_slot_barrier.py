"""Writers that the log barrier catches. tests/run_switch_races runs the full counts."""

import collections
import contextlib
import json
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.system import wait_until
from tests.integration.slot_support import (DROP_SLOT, PEEK_CHANGES, USE_FULL_COUNTS, both_scopes,
                                            create_slot, hold_injection_point)

WRITER_COUNT = 800 if USE_FULL_COUNTS else 50
MAX_COMMIT_LATENCY_MS = 200
UPDATE = "UPDATE items SET amount = amount + 1 WHERE id = {}"


@pytest.fixture
def primary(cluster):
    node = cluster.get_primary()
    node.execute("CREATE TABLE items (id int PRIMARY KEY, amount int)")
    node.execute(f"INSERT INTO items SELECT id, 0 FROM generate_series(0, {WRITER_COUNT}) AS id")
    yield node
    cluster.verify_wal()


def get_rejection_count(node):
    return json.loads(node.fetch_text("/status"))["barrier_rejection_count"]


def read_amounts(node):
    return dict(node.execute("SELECT id, amount FROM items"))


def decode_amounts(node):
    amounts = collections.defaultdict(list)
    for (line,) in node.execute(PEEK_CHANGES, ["orders"])[1::3]:
        item_id, amount = map(int, re.findall(r"\]:(\d+)", line))
        amounts[item_id].append(amount)
    return amounts


@both_scopes
def test_transactions_encoded_before_the_barrier_are_decoded(primary, scope):
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(WRITER_COUNT) as executor:
        open_transaction = stack.enter_context(primary.connect(autocommit=False))
        open_transaction.execute(UPDATE.format(WRITER_COUNT))
        stalled_client = stack.enter_context(contextlib.closing(primary.connect()))
        stalled_client.pgconn.send_query(b"SELECT repeat('x', 100000) FROM items")
        with hold_injection_point(primary, "commit_after_lean_encoding") as wait_for_hits:
            futures = [executor.submit(primary.execute, UPDATE.format(index))
                       for index in range(WRITER_COUNT)]
            wait_for_hits(WRITER_COUNT)
            create_slot(primary, "orders", scope)
        for future in futures:
            future.result()
    assert decode_amounts(primary) == {index: [1] for index in range(WRITER_COUNT + 1)}
    assert get_rejection_count(primary) == WRITER_COUNT


def start_pgbench(node, script_path, item_id, *options):
    script_path.write_text(UPDATE.format(item_id) + ";\n")
    return subprocess.Popen(["pgbench", node.dsn, "--no-vacuum", f"--file={script_path}",
                             f"--time={30 if USE_FULL_COUNTS else 2}", *options],
                            stdout=subprocess.DEVNULL)


def check_switch_cycle(node, scope):
    create_slot(node, "orders", scope)
    first_amounts, last_amounts = read_amounts(node), read_amounts(node)
    decoded = decode_amounts(node)
    for item_id, first_amount in first_amounts.items():
        amounts = decoded[item_id]
        assert set(amounts) >= set(range(first_amount + 1, last_amounts[item_id] + 1))
        assert all(right == left + 1 for left, right in zip(amounts, amounts[1:]))
    node.execute(DROP_SLOT, ["orders"])
    wait_until(lambda: node.get_wal_level() == "replica", "lean mode")


@both_scopes
def test_switches_under_full_load(cluster, primary, scope, tmp_path):
    switch_count = 0
    while switch_count < (1000 if USE_FULL_COUNTS else 4):
        with (start_pgbench(primary, tmp_path / "writer.sql", ":client_id", "--protocol=prepared",
                            f"--client={WRITER_COUNT}", "--jobs=4",
                            "--log", f"--log-prefix={tmp_path}/log") as writers,
              start_pgbench(primary, tmp_path / "connect.sql", WRITER_COUNT, "--connect",
                            "--client=2") as connecting_writers):
            initial_amount = read_amounts(primary)[0]
            wait_until(lambda: read_amounts(primary)[0] > initial_amount
                       or writers.poll() is not None, "pgbench's first commits")
            while writers.poll() is None:
                node = cluster.nodes[switch_count // 2 % 4] if scope == "cluster" else primary
                check_switch_cycle(node, scope)
                switch_count += 2
        assert (writers.returncode, connecting_writers.returncode) == (0, 0)
    if USE_FULL_COUNTS:
        entries = [line.split()[1:3] for path in tmp_path.glob("log.*")
                   for line in path.read_text().splitlines()]
        latencies_ms = [int(latency) / 1000 for _, latency in entries]
        # pgbench prepares the statements of all sessions of a thread, one by one, before it reads
        # the first result. The two maxima tell that delay from a stall in the server.
        first_ms, later_ms = (
            max(int(latency) for number, latency in entries if (number == "1") == is_first) / 1000
            for is_first in (True, False))
        print(f"\n{scope} scope: {switch_count} switches, {len(latencies_ms)} commits, "
              f"{get_rejection_count(primary)} barrier rejections, maximum latency "
              f"{first_ms:.0f} ms in a session's first transaction and {later_ms:.0f} ms later")
        assert max(latencies_ms) <= MAX_COMMIT_LATENCY_MS
