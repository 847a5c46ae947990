"""Transactions above the default spill threshold, and small ones on the rows that they wrote."""

import random
import time

from tests.fault.datasets.model import FULL_RANGE, Step, compute_md5
from tests.fault.history import IndexBuild

TABLE = "bulk_rows"
KEY_COUNT = 12_000
# With 2 KiB each, these rows exceed the default transaction_spill_threshold of 8 MB.
LARGE_ROW_COUNT = 5000
PAYLOAD_REPEAT_COUNT = 64
PAUSE_SECONDS = 0.4
QUERIES = [(TABLE, f"SELECT id, change_id, bucket, md5(payload) AS payload FROM {TABLE} {condition}"
            ) for condition in ("", f"WHERE change_id {FULL_RANGE}", f"WHERE bucket {FULL_RANGE}")]
SETUP = [
    Step(f"CREATE TABLE {TABLE} (id int PRIMARY KEY, change_id bigint, bucket int, payload text)",
         lambda model: model.create_table(TABLE, id="int", change_id="bigint", bucket="int",
                                          payload="text")),
    Step(f"CREATE INDEX ON {TABLE} (change_id)")]


def compute_values(key, change_id):
    return {"change_id": change_id, "bucket": (change_id + key) % 1000,
            "payload": compute_md5(str(change_id + key)) * PAYLOAD_REPEAT_COUNT}


def plan_upsert(keys, change_id):
    def upsert_rows(model):
        for key in keys:
            model.tables[TABLE].upsert_row(key, **compute_values(key, change_id))

    return Step(
        f"INSERT INTO {TABLE} SELECT i, {change_id}, ({change_id} + i) % 1000, "
        f"repeat(md5(({change_id} + i)::text), {PAYLOAD_REPEAT_COUNT}) "
        f"FROM generate_series({keys[0]}, {keys[-1]}) i ON CONFLICT (id) DO UPDATE SET change_id = "
        "excluded.change_id, bucket = excluded.bucket, payload = excluded.payload", upsert_rows)


def plan_copy(keys, change_id):
    """None of `keys` may exist."""
    return Step(f"COPY {TABLE} FROM STDIN", plan_upsert(keys, change_id).apply, "".join(
        "{}\t{}\t{}\t{}\n".format(key, *compute_values(key, change_id).values()) for key in keys))


def plan_delete(keys):
    def delete_rows(model):
        for key in model.tables[TABLE].rows.keys() & keys:
            model.tables[TABLE].delete_row(key)

    return Step(f"DELETE FROM {TABLE} WHERE id BETWEEN {keys[0]} AND {keys[-1]}", delete_rows)


def plan_increment(keys):
    """Changes one column, which the row store keeps as a patch of the earlier row."""
    def increment_buckets(model):
        table = model.tables[TABLE]
        for key in table.rows.keys() & keys:
            table.upsert_row(key, bucket=table.rows[key]["bucket"] + 1)

    return Step(f"UPDATE {TABLE} SET bucket = bucket + 1 WHERE id BETWEEN {keys[0]} AND {keys[-1]}",
                increment_buckets)


def plan_change(version, change_id):
    """Every fourth version is large."""
    generator = random.Random(change_id)

    def choose_keys(row_count):
        first_key = generator.randrange(KEY_COUNT - row_count)
        return range(first_key, first_key + row_count)

    small_steps = [plan_increment(choose_keys(200)), plan_delete(choose_keys(20)),
                   plan_upsert(choose_keys(20), change_id)]
    if version % 4 != 1:
        return small_steps
    keys = choose_keys(LARGE_ROW_COUNT)
    match generator.choices(["upsert", "savepoint", "replace", "truncate"], [3, 2, 2, 1])[0]:
        case "upsert":
            steps = [plan_upsert(keys, change_id)]
        case "savepoint":
            steps = [plan_upsert(keys, change_id), Step("SAVEPOINT discarded"),
                     Step(plan_upsert(choose_keys(LARGE_ROW_COUNT), change_id + 1).statement),
                     Step("ROLLBACK TO discarded")]
        case "replace":
            steps = [plan_delete(keys), plan_copy(keys, change_id)]
        case _:
            steps = [Step(f"TRUNCATE {TABLE}", lambda model: model.tables[TABLE].truncate_rows()),
                     plan_copy(keys, change_id)]
    return steps + small_steps


def rebuild_index(workload, session):
    """Builds the index of the last of QUERIES while the transactions continue."""
    time.sleep(random.uniform(0, 8))
    if session.is_on_primary():
        with session.record(IndexBuild()):
            session.execute("DROP INDEX CONCURRENTLY IF EXISTS datasets.bulk_bucket")
            session.execute(f"CREATE INDEX CONCURRENTLY bulk_bucket ON datasets.{TABLE} (bucket)")
