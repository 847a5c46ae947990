"""Writers that keep one reservable counter near its bounds, and readers of that counter.

The hot item changes twice a second, so that one statement can return all of its movements.
"""

import random
import time

import psycopg2.errors

from tests.fault.history import ERROR, Movement, StockRead

ITEMS_PER_SECOND = 2
INITIAL_QUANTITY = 6
MAX_QUANTITY = 12
SCHEMA = f"""
    CREATE TABLE stock (id int PRIMARY KEY,
                        quantity bigint CHECK (quantity BETWEEN 0 AND {MAX_QUANTITY}),
                        movement_count numeric, audit_count int DEFAULT 0);
    ALTER TABLE stock ALTER quantity SET (reservable = true),
                      ALTER movement_count SET (reservable = true),
                      ALTER audit_count SET (reservable = true);
    CREATE TABLE movements (item int REFERENCES stock, id bigint, PRIMARY KEY (item, id))"""
READ_STOCK = ("SELECT id, quantity, movement_count::int, "
              "ARRAY(SELECT id FROM movements WHERE item = stock.id), audit_count, "
              "ARRAY(SELECT id FROM audit_rows WHERE item = stock.id) FROM stock")
# The first two can take a reservation, and the others wait for the row's reservations.
UPDATE_SUFFIXES = {"": 8, f"AND quantity + %(amount)s BETWEEN 0 AND {MAX_QUANTITY}": 8,
                   "RETURNING quantity": 1, "AND quantity * quantity >= 0": 1}


def get_hot_item():
    return int(time.monotonic() * ITEMS_PER_SECOND)


def read_item(session, item, movement_id=None):
    with session.record(StockRead(movement_id=movement_id)) as read:
        read.rows = session.execute(f"{READ_STOCK} WHERE id = %s", item)


def update_stock(session, movement):
    """Returns whether the row was updated."""
    [suffix] = random.choices(list(UPDATE_SUFFIXES), list(UPDATE_SUFFIXES.values()))
    try:
        session.cursor.execute(
            "UPDATE stock SET quantity = quantity + %(amount)s, movement_count = movement_count + 1"
            f" WHERE id = %(item)s {suffix}", vars(movement))
    except psycopg2.errors.CheckViolation:
        return False
    return session.cursor.rowcount == 1


def write_movement(workload, session):
    time.sleep(random.uniform(0, 0.01) * workload.slowdown)
    if not session.is_on_primary():
        return
    item = get_hot_item()
    # Runs of one sign let reads pass the unconfirmed commits.
    sign = 1 if (int(time.monotonic() * 10) % 2 == 0) == (random.random() < 0.8) else -1
    with session.record(Movement(id=random.getrandbits(62), item=item,
                                 amount=sign * random.randint(1, 3))) as movement:
        session.execute("BEGIN")
        if not update_stock(session, movement):
            movement.outcome = ERROR
            session.execute("ROLLBACK")
            if not session.execute("SELECT 1 FROM stock WHERE id = %s", item):
                session.execute("INSERT INTO stock VALUES (%s, %s, 0) ON CONFLICT DO NOTHING",
                                item, INITIAL_QUANTITY)
            return
        session.execute("INSERT INTO movements VALUES (%s, %s)", item, movement.id)
        if random.random() < 0.5:
            read_item(session, item, movement.id)
        session.end_transaction(movement)


def read_hot_item(workload, session):
    session.is_on_primary()
    time.sleep(random.uniform(0, 0.1) * workload.slowdown)
    read_item(session, get_hot_item())


def read_final_stock(session):
    with session.record(StockRead(is_final=True)) as read:
        read.rows = session.execute(f"{READ_STOCK} ORDER BY id")


CLIENTS = [(write_movement,)] * 4 + [(read_hot_item,)]
