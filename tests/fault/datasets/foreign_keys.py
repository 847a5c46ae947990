"""Deferred checks and referential actions, and inserts that race with a parent's removal."""

import random
import time

import psycopg2.errors

from tests.fault.datasets.model import FULL_RANGE, Step
from tests.fault.history import ERROR, RacingInsert

PARENT_COUNT = 6
CHILD_COUNT = 40
PAUSE_SECONDS = 0.03
PARENT_REFERENCE = "parent_id int REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE"
QUERIES = [(table, f"SELECT * FROM {table}") for table in ("parents", "children", "grandchildren")]
QUERIES.append(("children", f"SELECT * FROM children WHERE parent_id {FULL_RANGE}"))
# The model's table stays empty.
QUERIES.append(("orphans", "SELECT * FROM public.racing_children "
                "WHERE parent_id NOT IN (SELECT id FROM parents)"))
SETUP = [
    Step("CREATE TABLE parents (id int PRIMARY KEY, change_id bigint)",
         lambda model: model.create_table("parents", id="int", change_id="bigint")),
    Step(f"CREATE TABLE children (id int PRIMARY KEY, {PARENT_REFERENCE} INITIALLY DEFERRED)",
         lambda model: model.create_table("children", id="int", parent_id="int")),
    Step("CREATE TABLE grandchildren (id int PRIMARY KEY, "
         "child_id int REFERENCES children ON DELETE SET NULL)",
         lambda model: model.create_table("grandchildren", id="int", child_id="int")),
    Step(f"CREATE TABLE public.racing_children (id bigserial PRIMARY KEY, {PARENT_REFERENCE})",
         lambda model: model.create_table("orphans", id="bigint", parent_id="int")),
    Step("CREATE INDEX ON children (parent_id)"),
    Step("CREATE INDEX ON public.racing_children (parent_id)")]


def plan_upsert(table, key, column, value):
    return Step(f"INSERT INTO {table} VALUES ({key}, {value}) "
                f"ON CONFLICT (id) DO UPDATE SET {column} = {value}",
                lambda model: model.tables[table].upsert_row(key, **{column: value}))


def plan_delete(parent_id):
    def delete_parent(model):
        if parent_id in model.tables["parents"].rows:
            model.tables["parents"].delete_row(parent_id)
        for child_id in model.tables["children"].find_keys("parent_id", parent_id):
            model.tables["children"].delete_row(child_id)
            for key in model.tables["grandchildren"].find_keys("child_id", child_id):
                model.tables["grandchildren"].upsert_row(key, child_id=None)

    return Step(f"DELETE FROM parents WHERE id = {parent_id}", delete_parent)


def plan_key_update(old_id, new_id):
    def update_key(model):
        parents, children = model.tables["parents"], model.tables["children"]
        if old_id in parents.rows and new_id not in parents.rows:
            parents.upsert_row(old_id, id=new_id)
            for key in children.find_keys("parent_id", old_id):
                children.upsert_row(key, parent_id=new_id)

    return Step(f"UPDATE parents SET id = {new_id} WHERE id = {old_id} "
                f"AND NOT EXISTS (SELECT FROM parents WHERE id = {new_id})", update_key)


def plan_change(version, change_id):
    generator = random.Random(change_id)
    parent_id, other_id = generator.sample(range(PARENT_COUNT), 2)
    child_ids = generator.sample(range(CHILD_COUNT), 4)
    return generator.choice([
        [*(plan_upsert("children", key, "parent_id", parent_id) for key in child_ids),
         plan_upsert("parents", parent_id, "change_id", change_id),
         plan_upsert("grandchildren", version % CHILD_COUNT, "child_id", child_ids[0])],
        [plan_delete(parent_id)],
        [plan_key_update(parent_id, other_id)]])


def insert_racing_child(workload, session):
    """Takes no lock on the version row, so only the foreign key orders it with a deletion."""
    time.sleep(random.uniform(0, 0.02) * workload.slowdown)
    if session.is_on_primary():
        with session.record(RacingInsert()) as insert:
            try:
                session.execute("INSERT INTO racing_children (parent_id) VALUES (%s); "
                                "SELECT pg_sleep(0.005)", random.randrange(PARENT_COUNT))
            except psycopg2.errors.ForeignKeyViolation:
                insert.outcome = ERROR
