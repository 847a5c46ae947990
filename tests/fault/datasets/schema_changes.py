"""A cycle of schema changes, each in one transaction with writes before and after it."""

import random

from tests.fault.datasets.model import FULL_RANGE, Step

TABLE = "altered_rows"
ROW_COUNT = 100
COLUMNS = {"id": "int", "change_id": "bigint", "quantity": "int"}
WIDE_COLUMNS = COLUMNS | {"quantity": "bigint"}
PAUSE_SECONDS = 0.1
QUERIES = [(TABLE, f"SELECT * FROM {TABLE} {condition}")
           for condition in ("", f"WHERE quantity {FULL_RANGE}", f"WHERE change_id {FULL_RANGE}")]
SETUP = [Step(f"CREATE TABLE {TABLE} (id int PRIMARY KEY, change_id bigint, quantity int)",
              lambda model: model.create_table(TABLE, **COLUMNS))]


def plan_upsert(keys, change_id, quantity):
    def upsert_rows(model):
        for key in keys:
            model.tables[TABLE].upsert_row(key, change_id=change_id, quantity=quantity + key)

    return Step(f"INSERT INTO {TABLE} (id, change_id, quantity) SELECT i, {change_id}, "
                f"{quantity} + i FROM unnest(ARRAY{keys}) i ON CONFLICT (id) DO UPDATE "
                "SET change_id = excluded.change_id, quantity = excluded.quantity", upsert_rows)


def plan_alteration(clause, *arguments):
    """`arguments` are those of Table.alter_columns."""
    return Step(f"ALTER TABLE {TABLE} {clause}",
                lambda model: model.tables[TABLE].alter_columns(*arguments))


def plan_change(version, change_id):
    cycle = [
        [Step(f"DROP TABLE {TABLE}"), *SETUP],
        [plan_alteration(f"ADD note text DEFAULT 'n{change_id}'", COLUMNS | {"note": "text"},
                         lambda row: {"note": f"n{change_id}"}),
         Step(f"ALTER TABLE {TABLE} ALTER note DROP DEFAULT")],
        [Step(f"CREATE INDEX altered_quantity ON {TABLE} (quantity)")],
        [plan_alteration("RENAME note TO remark", COLUMNS | {"remark": "text"},
                         lambda row: {"remark": row["note"]})],
        [plan_alteration("ALTER quantity TYPE bigint", WIDE_COLUMNS | {"remark": "text"})],
        [Step(f"ALTER TABLE {TABLE} ADD UNIQUE (change_id, id)")],
        [plan_alteration("ALTER remark TYPE int USING id * 2", WIDE_COLUMNS | {"remark": "int"},
                         lambda row: {"remark": row["id"] * 2})],
        [plan_alteration("DROP remark", WIDE_COLUMNS)],
        [plan_alteration("ALTER quantity TYPE int", COLUMNS)],
        [Step(f"TRUNCATE {TABLE}", lambda model: model.tables[TABLE].truncate_rows())],
        [Step("DROP INDEX altered_quantity")]]
    generator = random.Random(change_id)
    first_write, last_write = (
        plan_upsert(generator.sample(range(ROW_COUNT), 20), change_id, generator.randrange(10**6))
        for _ in range(2))
    return [first_write, *cycle[version % len(cycle)], last_write]
