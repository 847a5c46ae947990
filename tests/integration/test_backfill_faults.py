"""Strict consumers of backfills restart and change nodes, beside writes, DDL and failovers."""

import contextlib
import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import psycopg2

from harness.server import format_lsn
from harness.system import wait_until
from tests.integration.backfill_load import SCHEMA, TABLES, draw_statement
from tests.integration.strict_consumer import FORMATS, StrictConsumer

SEED = int(os.environ.get("WALSHIFT_FIRST_SEED", 0))
# Of a node's failure, or of a slot that its last session still holds.
TRANSIENT_STATES = ("08", "57P", "55006", "40001")


def is_transient(error):
    state = getattr(error, "sqlstate", None) or getattr(error, "pgcode", None)
    return (state is None or state.startswith(TRANSIENT_STATES)
            or "no longer holds replication slot" in str(error))


def run_writer(endpoint, slot_names, is_stopping, generator, statement_counts):
    while not is_stopping.wait(0.01):
        with (contextlib.suppress(psycopg.OperationalError, psycopg.errors.ReadOnlySqlTransaction),
              endpoint.connect() as connection):
            while not is_stopping.wait(0.005):
                with contextlib.suppress(psycopg.errors.UniqueViolation):
                    connection.execute(draw_statement(generator, slot_names))
                statement_counts.append(1)


def run_consumer(consumer, nodes, is_stopping, generator):
    def draw_confirmed_lsn():
        """Lags by a few transactions, and can lie inside one."""
        lsns = list(consumer.transactions)[-8:]
        return generator.choice(lsns) - generator.choice([0, 5]) if lsns else 0

    while not is_stopping.is_set():
        node, method = generator.choice(nodes), generator.randrange(5)
        try:
            if method == 0:
                consumer.poll(node, generator.choice(["get", "peek"]),
                              row_limit=generator.choice([None, 20]))
            elif method == 1 and consumer.applied_lsn:
                with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
                    node.execute("SELECT pg_replication_slot_advance(%s, %s)",
                                 [consumer.slot_name, format_lsn(draw_confirmed_lsn())])
            else:
                consumer.stream(node, lambda: generator.random() < 0.004 or is_stopping.is_set(),
                                generator.choice([0, consumer.applied_lsn]), draw_confirmed_lsn)
        except (psycopg.Error, psycopg2.Error) as error:
            if not is_transient(error):
                raise
            is_stopping.wait(0.02)


def test_consumers_end_equal_to_the_tables(start_cluster, monkeypatch):
    monkeypatch.setenv("WALSHIFT_HELD_POINT", "backfill_small_chunks")
    cluster = start_cluster(3, {"transaction_spill_threshold": "64kB"})
    cluster.get_primary().execute(SCHEMA)
    consumers = [StrictConsumer(name, name).create_slot(cluster.get_primary()) for name in FORMATS]
    # The two share decoded output whenever neither is copying.
    consumers.append(StrictConsumer("twin", "pgoutput").create_slot(cluster.get_primary()))
    shards = [StrictConsumer(f"shard_{index}", "pgoutput").create_slot(cluster.get_primary(),
                                                                       shard=f"{index}/2")
              for index in range(2)]
    consumers += shards
    generator, is_stopping, statement_counts = random.Random(SEED), threading.Event(), []

    def wait_for_progress():
        def has_progress():
            for future in futures:
                assert not future.done(), future.result()
            return len(statement_counts) > statement_count + 200 and all(
                len(consumer.transactions) > count + 50
                for consumer, count in zip(consumers, counts))

        statement_count = len(statement_counts)
        counts = [len(consumer.transactions) for consumer in consumers]
        wait_until(has_progress, "commits and deliveries")

    with ThreadPoolExecutor(len(consumers) + 2) as executor:
        futures = [executor.submit(run_consumer, consumer, cluster.nodes, is_stopping,
                                   random.Random(generator.random())) for consumer in consumers]
        futures += [executor.submit(run_writer, cluster.make_primary_endpoint(),
                                    [consumer.slot_name for consumer in consumers], is_stopping,
                                    random.Random(generator.random()), statement_counts)
                    for _ in range(2)]
        try:
            for fault in "kill primary", "switchover", "kill standby", "kill primary":
                wait_for_progress()
                standby = generator.choice(cluster.get_standbys())
                node = cluster.get_primary() if fault == "kill primary" else standby
                if fault == "switchover":
                    cluster.switch_primary(node)
                    continue
                if generator.random() < 0.5:
                    node.execute("CHECKPOINT")
                node.kill()
                node.start()
                cluster.wait_for_recovery()
            wait_for_progress()
        finally:
            is_stopping.set()
    for future in futures:
        future.result()

    wait_until(lambda: not cluster.get_primary().execute(
        "SELECT 1 FROM pg_replication_slots WHERE active"), "the release of the slots")
    for consumer in consumers:
        consumer.drain(generator.choice(cluster.nodes))
        if consumer not in shards:
            consumer.check_tables(cluster.get_primary(), *TABLES)
    for index, consumer in enumerate(shards):
        consumer.check_tables(cluster.get_primary(), *(
            (table, f"SELECT * FROM {table} WHERE walshift_compute_shard(2, id) = {index}")
            for table in ("items", "parts")))
    assert sum(consumer.repeated_chunk_count for consumer in consumers) > 0
