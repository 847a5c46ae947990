"""Rows with external values, which the WAL of an update or a delete only refers to."""

import random

from tests.fault.datasets.model import FULL_RANGE, Step, compute_md5

TABLE = "wide_rows"
KEY_COUNT = 24
COLUMNS = {"id": "int", "counter": "int", "document": "text", "note": "text"}
# In units of 32 bytes: inline, external only beside a larger value, medium and large.
REPEAT_COUNTS = [2, 10, 70, 250, 1500]
PAUSE_SECONDS = 0.2
QUERIES = [(TABLE, f"SELECT id, counter, md5(document) AS document, md5(note) AS note FROM {TABLE} "
            + condition) for condition in ("", f"WHERE counter {FULL_RANGE}")]


def create_table(model):
    model.create_table(TABLE, **COLUMNS)
    model.tables[TABLE].has_full_identity = True


SETUP = [Step(f"CREATE TABLE {TABLE} (id int PRIMARY KEY, counter int, document text, note text)",
              create_table),
         Step(f"ALTER TABLE {TABLE} REPLICA IDENTITY FULL"),
         Step(f"CREATE INDEX ON {TABLE} (counter)")]


def generate_text(generator):
    """Returns an SQL expression and its value."""
    seed, repeat_count = generator.getrandbits(60), generator.choice(REPEAT_COUNTS)
    return f"repeat(md5('{seed}'), {repeat_count})", compute_md5(str(seed)) * repeat_count


def plan_upsert(key, generator):
    (document_sql, document), (note_sql, note) = generate_text(generator), generate_text(generator)
    return Step(
        f"INSERT INTO {TABLE} VALUES ({key}, 0, {document_sql}, {note_sql}) ON CONFLICT (id) "
        "DO UPDATE SET counter = 0, document = excluded.document, note = excluded.note",
        lambda model: model.tables[TABLE].upsert_row(key, counter=0, document=document, note=note))


def plan_update(keys, assignments, compute_values):
    def update_rows(model):
        table = model.tables[TABLE]
        for key in table.rows.keys() & keys:
            table.upsert_row(key, **compute_values(table.rows[key]))

    return Step(f"UPDATE {TABLE} SET {assignments} WHERE id = ANY(ARRAY{keys})", update_rows)


def plan_delete(key):
    def delete_row(model):
        if key in model.tables[TABLE].rows:
            model.tables[TABLE].delete_row(key)

    return Step(f"DELETE FROM {TABLE} WHERE id = {key}", delete_row)


def plan_writes(generator):
    keys = generator.sample(range(KEY_COUNT), 4)
    match generator.randrange(8):
        case 0:
            return [plan_update(keys[:1], "document = note, note = document",
                                lambda row: {"document": row["note"], "note": row["document"]})]
        case 1:
            return [plan_delete(keys[1]),
                    plan_update(keys[:1], f"id = {keys[1]}", lambda row: {"id": keys[1]})]
        case 2:
            return [Step("SAVEPOINT discarded"), Step(plan_upsert(keys[0], generator).statement),
                    Step(plan_delete(keys[1]).statement), Step("ROLLBACK TO discarded")]
        case 3 | 4:
            return [plan_update(keys, "counter = counter + 1",
                                lambda row: {"counter": row["counter"] + 1})]
        case _:
            return [plan_upsert(keys[0], generator)]


def plan_alteration(clause, compute_values):
    return Step(f"ALTER TABLE {TABLE} {clause}",
                lambda model: model.tables[TABLE].alter_columns(COLUMNS, compute_values))


def plan_change(version, change_id):
    """Every eighth version drops values in bulk, between writes whose WAL refers to them."""
    generator = random.Random(change_id)
    cycle = [
        [plan_alteration("ALTER document TYPE text USING document || 'x'",
                         lambda row: {"document": row["document"] + "x"})],
        [Step(f"ALTER TABLE {TABLE} DROP note"),
         plan_alteration("ADD note text DEFAULT repeat('a', 40)", lambda row: {"note": "a" * 40})],
        [Step(f"TRUNCATE {TABLE}", lambda model: model.tables[TABLE].truncate_rows())],
        [Step(f"DROP TABLE {TABLE}"), *SETUP]]
    first_writes, last_writes = (plan_writes(generator) + plan_writes(generator) for _ in range(2))
    schema_change = cycle[version // 8 % len(cycle)] if version % 8 == 7 else []
    return first_writes + schema_change + last_writes
