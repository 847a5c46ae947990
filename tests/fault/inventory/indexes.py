"""Sorted index builds and rewrites beside concurrent writers, and readers that compare indexes."""

import random
import time

from tests.fault.history import IndexRead

KEY_COUNT = 30_000  # The table exceeds the 1 MiB from which a build sorts its entries.
SCHEMA = f"""
    CREATE TABLE shelves (id int PRIMARY KEY, code int, serial_number int UNIQUE, label text);
    INSERT INTO shelves SELECT n, n, n, md5(n::text) FROM generate_series(1, {KEY_COUNT}) n;
    CREATE INDEX shelves_code ON shelves (code)"""
# By weight. The last has enough random keys for the helper threads of replay.
WRITES = {
    "UPDATE shelves SET code = {b} WHERE id BETWEEN {a} AND {a} + 5": 20,
    "UPDATE shelves SET serial_number = -serial_number WHERE id = {a}": 20,
    "UPDATE shelves SET id = -id WHERE id IN ({a}, -{a})": 20,
    "DELETE FROM shelves WHERE id = {a}": 10,
    "INSERT INTO shelves VALUES ({a}, {b}, {a}, '') ON CONFLICT DO NOTHING": 10,
    "UPDATE shelves SET code = id * 7919 % 30011 + {b} WHERE id BETWEEN {a} AND {a} + 3000": 1}
BUILDS = [
    ["DROP INDEX CONCURRENTLY IF EXISTS shelves_code",
     "CREATE INDEX CONCURRENTLY shelves_code ON shelves (code)"],
    ["DROP INDEX IF EXISTS shelves_code; CREATE INDEX shelves_code ON shelves (code)"],
    ["DROP INDEX IF EXISTS shelves_code_ccnew, shelves_serial_number_key_ccnew",
     "REINDEX TABLE CONCURRENTLY shelves"],
    ["REINDEX TABLE shelves"],
    ["ALTER TABLE shelves ALTER code TYPE int USING code % 30011 + 1"]]


def write_rows(workload, session):
    time.sleep(random.uniform(0, 0.04) * workload.slowdown)
    if session.is_on_primary():
        [statement] = random.choices(list(WRITES), list(WRITES.values()))
        session.execute(statement.format(a=random.randint(1, KEY_COUNT),
                                         b=random.randint(1, KEY_COUNT)))


def build_indexes(workload, session):
    time.sleep(random.uniform(0, 4) * workload.slowdown)
    if session.is_on_primary():
        for statement in random.choice(BUILDS):
            session.execute(statement)


def read_index(session, column):
    query = f"SELECT count(*), sum(id::bigint * {column})::text FROM shelves"
    # The planner cannot see that these bounds include all rows.
    index_query = f"{query} WHERE {column} BETWEEN (SELECT -2147483647) AND (SELECT 2147483647)"
    with session.record(IndexRead(column=column)) as read:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        read.table_result = session.execute(f"{query} WHERE label IS NOT NULL")
        read.uses_index = "Index" in str(session.execute(f"EXPLAIN {index_query}"))
        read.index_result = session.execute(index_query)
        session.execute("COMMIT")


def read_after_pause(workload, session):
    time.sleep(random.uniform(0, 2) * workload.slowdown)
    read_index(session, random.choice(["code", "serial_number"]))


CLIENTS = [(write_rows,), (write_rows,), (build_indexes,), (read_after_pause,)]
