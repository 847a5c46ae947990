"""Writers and readers. Each stays with one node, so a deposed primary keeps getting requests."""

import hashlib
import random
import time

import psycopg2.errors

from tests.fault.history import ACCOUNT_COUNT, ERROR, FinalState, Listing, Read, Transfer
from tests.fault.session import RETRY_INTERVAL

SCHEMA = f"""
    CREATE TABLE accounts (id int PRIMARY KEY, version bigint, balance bigint, transfer_id bigint,
                           previous_transfer_id bigint);
    CREATE TABLE transfers (id bigint PRIMARY KEY, source int, target int, amount bigint);
    CREATE INDEX ON transfers (source);
    CREATE TABLE padding (id int PRIMARY KEY, payload text);
    INSERT INTO accounts SELECT i, 0, 0, 0, 0 FROM generate_series(0, {ACCOUNT_COUNT - 1}) i;
    INSERT INTO padding SELECT i, '' FROM generate_series(0, 15) i;
    CREATE PUBLICATION history FOR TABLE accounts, transfers"""
UPDATE_ACCOUNT = ("UPDATE accounts SET version = {}, balance = {} + {}, transfer_id = {}, "
                  "previous_transfer_id = transfer_id WHERE id = {}")
MAX_WRITER_COUNT = 1000


def get_transfer_time(transfer_id):
    return transfer_id // MAX_WRITER_COUNT / 1e6


def generate_transfer(writer_index):
    # Account 0 is hot. Locking in ascending order rules out deadlocks.
    source = random.choice([0, random.randrange(ACCOUNT_COUNT - 1)])
    return Transfer(id=time.monotonic_ns() // 1000 * MAX_WRITER_COUNT + writer_index, source=source,
                    target=random.randrange(source + 1, ACCOUNT_COUNT),
                    amount=random.randrange(1, 10**9))


def format_insert(transfer):
    return f"INSERT INTO transfers VALUES {tuple(transfer.get_row())}"


def run_blind_transfer(session, transfer):
    """Returns no data, so the server may build on versions that are not yet committed."""
    updates = [UPDATE_ACCOUNT.format("version + 1", "balance", change, transfer.id, account_id)
               for account_id, change in transfer.get_balance_changes().items()]
    transfer.commit_time = time.monotonic()
    session.execute("; ".join(["BEGIN", *updates, format_insert(transfer), "COMMIT"]))


def run_interactive_transfer(session, transfer):
    is_computed_by_client = transfer.is_repeatable_read = random.random() < 0.3
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ" if is_computed_by_client else "BEGIN")
    for account_id, change in transfer.get_balance_changes().items():
        operands = "version + 1", "balance"
        if is_computed_by_client:
            [operands] = session.execute(
                "SELECT version + 1, balance FROM accounts WHERE id = %s", account_id)
            operands = operands[0], f"({operands[1]})::bigint"
        transfer.accounts += session.execute(
            UPDATE_ACCOUNT.format(*operands, change, transfer.id, account_id) + " RETURNING *")
    session.execute(format_insert(transfer))
    session.end_transaction(transfer)


def write_transfer(workload, session, writer_index):
    time.sleep(random.uniform(0, 0.01) * workload.slowdown)
    if not session.is_on_primary():
        return
    try:
        with session.record(generate_transfer(writer_index)) as transfer:
            random.choice([run_blind_transfer, run_interactive_transfer])(session, transfer)
    except psycopg2.errors.SerializationFailure:
        session.execute("ROLLBACK")
    except psycopg2.errors.DiskFull:
        workload.report_progress("disk full", session.node, transfer.start_time)
        raise
    if transfer.outcome != ERROR:
        workload.report_progress("commit", session.node, transfer.start_time)


def format_padding_update():
    """The statement writes 256 KiB, so that segments are removed and empty nodes need a seed."""
    return (f"UPDATE padding SET payload = repeat('{random.randbytes(512).hex()}', 256) "
            f"WHERE id = {random.randrange(16)}")


def write_padding(workload, session):
    time.sleep(0.1 * workload.slowdown)
    if session.is_on_primary():
        session.execute(format_padding_update())


def list_slots(session):
    with session.record(Listing()) as listing:
        listing.slots = [name for name, in session.execute(
            "SELECT slot_name FROM pg_replication_slots WHERE invalidation_reason IS NULL")]
    return listing.slots


def read_snapshot(workload, session):
    """Sometimes idles first, so that a read can begin while its deposed primary is paused."""
    session.is_on_primary()
    time.sleep(random.uniform(0, 3) if random.random() < 0.05
               else RETRY_INTERVAL * workload.slowdown)
    with session.record(Read()) as read:
        if random.random() < 0.5:
            read.accounts = session.execute("SELECT * FROM accounts")
        else:
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            for condition in "id = 0", "id BETWEEN 1 AND 7", "id > 7":
                read.accounts += session.execute(f"SELECT * FROM accounts WHERE {condition}")
            session.execute("COMMIT")
    if random.random() < 0.2:
        list_slots(session)


def read_final_state(session):
    with session.record(FinalState()) as state:
        state.accounts = session.execute("SELECT * FROM accounts ORDER BY id")
        for source in range(ACCOUNT_COUNT):
            state.transfers += session.execute(
                "SELECT * FROM transfers WHERE source = %s ORDER BY id", source)
        state.digests = compute_digests(session)
        state.slots = session.execute("SELECT slot_name FROM pg_replication_slots")
        state.level = session.fetch_value("SHOW effective_wal_level")


def compute_digests(session):
    tables = session.execute("SELECT tablename FROM pg_tables WHERE schemaname = 'public'")
    return {table: hashlib.sha256(
        repr(sorted(session.execute(f"SELECT * FROM {table}"))).encode()).hexdigest()
        for table, in tables}
