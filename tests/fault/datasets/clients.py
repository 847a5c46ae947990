"""The writers and readers of the datasets."""

import io
import random
import time

from tests.fault.datasets import DATASETS, foreign_keys, large_transactions
from tests.fault.datasets.model import compute_row_checksum, format_table_digest
from tests.fault.history import DatasetChange, DatasetCommits, DatasetRead

SET_SEARCH_PATH = "SET LOCAL search_path = datasets"
SCHEMA = "; ".join([
    "BEGIN", "CREATE SCHEMA datasets", SET_SEARCH_PATH, "CREATE SEQUENCE change_numbers",
    "CREATE TABLE public.dataset_versions (dataset text PRIMARY KEY, version int)",
    f"INSERT INTO public.dataset_versions SELECT unnest(ARRAY{list(DATASETS)}), 0",
    "CREATE TABLE commits (id bigint PRIMARY KEY, dataset text, version int)",
    *(step.statement for dataset in DATASETS.values() for step in dataset.SETUP),
    "CREATE PUBLICATION datasets FOR TABLES IN SCHEMA datasets", "COMMIT"])


def write_change(workload, session, name):
    time.sleep(random.uniform(0, 2 * DATASETS[name].PAUSE_SECONDS) * workload.slowdown)
    if not session.is_on_primary():
        return
    with session.record(DatasetChange(dataset=name, id=random.getrandbits(62))) as change:
        [(change.version, change.sequence_value, change.xid)] = session.execute(
            f"BEGIN; {SET_SEARCH_PATH}; UPDATE public.dataset_versions SET version = version + 1 "
            "WHERE dataset = %s RETURNING version, nextval('change_numbers'), txid_current()", name)
        for step in DATASETS[name].plan_change(change.version, change.id):
            if step.copy_data:
                session.cursor.copy_expert(step.statement, io.StringIO(step.copy_data))
            else:
                session.execute(step.statement)
        session.execute("INSERT INTO commits VALUES (%s, %s, %s)", change.id, name, change.version)
        session.end_transaction(change)


def read_tables(session, name, read):
    """Fills `read` from the session's open transaction."""
    read.version = session.fetch_value(
        f"{SET_SEARCH_PATH}; SELECT version FROM public.dataset_versions WHERE dataset = %s", name)
    for _, query in DATASETS[name].QUERIES:
        checksums = list(map(compute_row_checksum, session.execute(query)))
        read.digests.append(format_table_digest(
            [column[:2] for column in session.cursor.description], checksums))


def read_dataset(session, name, is_final=False):
    with session.record(DatasetRead(dataset=name, is_final=is_final)) as read:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        read_tables(session, name, read)
        session.execute("COMMIT")


def read_after_pause(workload, session, name):
    session.is_on_primary()
    time.sleep(random.uniform(0, 12 * DATASETS[name].PAUSE_SECONDS) * workload.slowdown)
    read_dataset(session, name)


def read_final_datasets(session):
    for name in DATASETS:
        read_dataset(session, name, is_final=True)
    with session.record(DatasetCommits()) as commits:
        commits.rows = session.execute("SELECT * FROM datasets.commits ORDER BY dataset, version")


# What runs on each node, as a function and its arguments after the workload and the session.
CLIENTS = [(function, name) for function in (write_change, read_after_pause) for name in DATASETS]
CLIENTS += [(large_transactions.rebuild_index,)] + [(foreign_keys.insert_racing_child,)] * 2
