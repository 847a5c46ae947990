"""The clients and checks of `--bulk-loads`: large inserts into partitions, and notifications.

The loads of a partition compete for the same keys, and reuse those of deleted and aborted loads.
It needs cluster version 4.
"""

import io
import math
import random
import select
import time

import psycopg2.errors

from tests.fault.history import ERROR, SUCCESS, BulkLoad, CargoRead, Listening, Violation

PARTITION_COUNT = 2
# The rows after the first 8 MB become sorted blocks, and most loads have enough for a table file.
MIN_ROW_COUNT, MAX_ROW_COUNT = 10_000, 20_000
LABEL_SIZE = 768
MAX_FIRST_ID = 40_000
SCHEMA = """
    CREATE TABLE loads (id bigint PRIMARY KEY, lane int, first_id int, row_count int);
    CREATE INDEX ON loads (id) WHERE row_count > 0;
    CREATE TABLE cargo (lane int, id int, code int, load_id bigint, label text,
                        PRIMARY KEY (lane, id), UNIQUE (lane, code)) PARTITION BY LIST (lane);
    CREATE INDEX ON cargo (load_id)""" + "".join(
    f"; CREATE TABLE cargo_{lane} PARTITION OF cargo FOR VALUES IN ({lane})"
    for lane in range(PARTITION_COUNT))
SUMMARIZE_CARGO = ("SELECT load_id, right(tableoid::regclass::text, 1)::int, count(*)::int, "
                   "sum(id)::bigint FROM cargo WHERE {} GROUP BY 1, 2 ORDER BY 1, 2")
# The planner cannot see that the bounds of an index include all rows.
CONDITIONS = ["label IS NOT NULL", "load_id BETWEEN (SELECT 0) AND (SELECT 9e18::bigint)",
              f"lane IN {tuple(range(PARTITION_COUNT))} "
              "AND code BETWEEN (SELECT 0) AND (SELECT 2e9::int)"]
CONFLICT_ERRORS = (psycopg2.errors.UniqueViolation, psycopg2.errors.DeadlockDetected)


def insert_cargo(session, load, ids):
    # Only an insert into the partition itself uses sorted blocks.
    table = random.choice([f"cargo_{load.lane}"] * 5 + ["cargo"])
    if random.random() < 0.5:
        session.execute(f"INSERT INTO {table} SELECT %s, id, id * 7919 %% 1000003, %s, "
                        "repeat('x', %s) FROM generate_series(%s, %s) id",
                        load.lane, load.id, LABEL_SIZE, ids[0], ids[-1])
        return
    if random.random() < 0.3:
        random.shuffle(ids)
    session.cursor.copy_expert(f"COPY {table} FROM STDIN", io.StringIO("".join(
        f"{load.lane}\t{row_id}\t{row_id * 7919 % 1000003}\t{load.id}\t{'x' * LABEL_SIZE}\n"
        for row_id in ids)), size=1 << 16)


def write_load(workload, session, is_empty):
    """An empty load only notifies."""
    time.sleep(random.uniform(0, 0.1 if is_empty else 6) * workload.slowdown)
    if not session.is_on_primary():
        return
    with session.record(BulkLoad(
            id=random.getrandbits(62), lane=random.randrange(PARTITION_COUNT),
            first_id=random.randrange(MAX_FIRST_ID),
            row_count=0 if is_empty else random.randint(MIN_ROW_COUNT, MAX_ROW_COUNT))) as load:
        session.execute("BEGIN")
        session.execute("INSERT INTO loads VALUES (%s, %s, %s, %s); NOTIFY loads, %s",
                        load.id, load.lane, load.first_id, load.row_count, str(load.id))
        ids = list(range(load.first_id, load.first_id + load.row_count))
        # The blocks of a statement enter the store as soon as lower keys follow them.
        statement_size = random.choice([MAX_ROW_COUNT, 3000])
        try:
            for index in reversed(range(0, len(ids), statement_size)):
                insert_cargo(session, load, ids[index:index + statement_size])
            if ids and statement_size < MAX_ROW_COUNT:
                session.execute("SET LOCAL application_name = 'cancelable'")
        except CONFLICT_ERRORS:
            load.outcome = ERROR
            session.execute("ROLLBACK")
        else:
            session.end_transaction(load)


def cancel_commits(workload, session):
    """Kills alone seldom abort a load whose rows are already in the store."""
    time.sleep(random.uniform(0, 1) * workload.slowdown)
    if session.is_on_primary():
        session.execute("SELECT pg_cancel_backend(pid) FROM pg_stat_activity "
                        "WHERE application_name = 'cancelable' AND query = 'COMMIT'")


def delete_or_move_load(workload, session):
    time.sleep(random.uniform(0, 6) * workload.slowdown)
    if not session.is_on_primary():
        return
    load_ids = session.execute("SELECT id FROM loads WHERE row_count > 0")
    session.execute("BEGIN")
    for load_id, lane in session.execute(
            "SELECT id, lane FROM loads WHERE id = %s AND row_count > 0 FOR UPDATE",
            *random.choice(load_ids or [[0]])):
        # The readers need a load that stays.
        if len(load_ids) > 1 and random.random() < 0.8:
            session.execute("DELETE FROM cargo WHERE load_id = %s; "
                            "UPDATE loads SET row_count = 0 WHERE id = %s", load_id, load_id)
        else:
            for table, column in ("cargo", "load_id"), ("loads", "id"):
                session.execute(f"UPDATE {table} SET lane = %s WHERE {column} = %s",
                                (lane + 1) % PARTITION_COUNT, load_id)
    session.execute("COMMIT")


def read_cargo(session, is_final=False):
    with session.record(CargoRead(is_final=is_final)) as read:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        read.loads = session.execute(
            f"SELECT * FROM loads WHERE {'true' if is_final else 'row_count > 0'} ORDER BY id")
        for condition in CONDITIONS if is_final else random.sample(CONDITIONS, 2):
            read.summaries.append(session.execute(SUMMARIZE_CARGO.format(condition)))
            time.sleep(0 if is_final else random.uniform(0, 1))
        session.execute("COMMIT")


def read_after_pause(workload, session):
    time.sleep(random.uniform(0, 2) * workload.slowdown)
    read_cargo(session)


def read_final_cargo(session):
    read_cargo(session, is_final=True)


def receive_notifications(workload, session):
    """Continues until the session fails or the workload stops."""
    session.execute("LISTEN loads")
    with session.record(Listening()) as listening:
        while not workload.is_stopping("writers"):
            select.select([session.connection], [], [], 0.2)
            if random.random() < 0.1:
                session.execute("SELECT 1")
            session.connection.poll()
            listening.load_ids += [int(notify.payload) for notify in session.connection.notifies]
            session.connection.notifies.clear()


CLIENTS = [(write_load, False), (write_load, True), (cancel_commits,), (delete_or_move_load,),
           (read_after_pause,), (receive_notifications,)]


def check_bulk_loads(history):
    loads = {load.id: load for load in history.select(BulkLoad)}
    final_reads = [read for read in history.select(CargoRead, SUCCESS) if read.is_final]
    if not loads and not final_reads:
        return
    if len({repr(read.loads) for read in final_reads}) != 1:
        yield Violation("equal data", "the nodes do not end with the same loads")
        return
    committed_ids = {load_id for load_id, *_ in final_reads[0].loads}
    for load in loads.values():
        if load.outcome == SUCCESS and load.id not in committed_ids:
            yield Violation("no lost commit", f"{load} is not in the final state")
    commits = {load.id: load for load in loads.values()
               if load.id in committed_ids and load.commit_time and load.outcome != ERROR}
    for load_id in committed_ids - commits.keys():
        yield Violation("no phantom commit", f"the final state has load {load_id}; the client "
                        f"recorded {loads.get(load_id)}")
    for read in history.select(CargoRead, SUCCESS):
        yield from check_cargo_read(read, commits)
    for listening in history.select(Listening):
        yield from check_notifications(listening, commits)
    yield from check_notification_order(history.select(Listening))


def check_cargo_read(read, commits):
    expected = [[load_id, lane, row_count, sum(range(first_id, first_id + row_count))]
                for load_id, lane, first_id, row_count in read.loads if row_count]
    if any(list(map(list, summary)) != expected for summary in read.summaries):
        yield Violation("consistent snapshots", f"{read} has other cargo than {expected}")
    for load_id, *_ in [] if read.is_final else read.loads:
        if load_id not in commits or commits[load_id].commit_time > read.end_time:
            yield Violation("no dirty read", f"{read} has the uncommitted load {load_id}")


def check_notifications(listening, commits):
    """A listener has each commit from its start to its last notification, once."""
    ids = set(listening.load_ids)
    if len(ids) != len(listening.load_ids):
        yield Violation("notifications", f"{listening} repeats a notification")
    if uncommitted_ids := ids - commits.keys():
        yield Violation("notifications", f"{listening} has the uncommitted {uncommitted_ids}")
    last_time = max((commits[load_id].commit_time for load_id in ids & commits.keys()),
                    default=-math.inf)
    if missing_ids := [load.id for load in commits.values()
                       if load.outcome == SUCCESS and load.id not in ids
                       and listening.start_time < load.commit_time and load.end_time < last_time]:
        yield Violation("notifications", f"{listening} lacks {missing_ids}")


def check_notification_order(listenings):
    successors = {}
    for listening in listenings:
        for load_id, next_id in zip(listening.load_ids, listening.load_ids[1:]):
            if successors.setdefault(load_id, next_id) != next_id:
                yield Violation("notifications", f"{listening} has {next_id} after {load_id}, and "
                                f"another listener has {successors[load_id]}")
