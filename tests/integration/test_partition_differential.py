"""Random schema changes and writes of partitioned tables give PostgreSQL's outcomes.

SQL_DIFFERENTIAL_SEED_COUNT multiplies the number of statements.
"""

import random

from tests.integration.sql_outcome import describe_difference, read_outcome
from tests.integration.test_sql_differential import SEED_COUNT

ROUND_COUNT = 3
STATEMENT_COUNT = 250
SCHEMA = """
CREATE TABLE heads (id int, part int, amount int CHECK (amount < 90), PRIMARY KEY (id, part))
    PARTITION BY RANGE (part);
CREATE TABLE lines (number int, id int, part int, FOREIGN KEY (id, part) REFERENCES heads
    ON UPDATE CASCADE ON DELETE {action}) PARTITION BY LIST (number);
CREATE TABLE lines_0 PARTITION OF lines FOR VALUES IN (0, NULL);
CREATE TABLE lines_1 (part int, id int, number int);
ALTER TABLE lines ATTACH PARTITION lines_1 DEFAULT;
CREATE TABLE events (description text);
CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO events VALUES (concat_ws(' ', TG_OP, TG_TABLE_NAME, OLD, NEW));
    RETURN coalesce(NEW, OLD); END $$"""
ROW = "id = {id} AND part = {part}"
# Each write changes at most one head, because the first of several errors depends on the row order.
WRITES = [
    *["INSERT INTO heads (id, part, amount) VALUES ({id}, {part}, {amount}) "
      "RETURNING tableoid::regclass, *"] * 4,
    "INSERT INTO p{table} (id, part) VALUES ({id}, {part})",
    "INSERT INTO heads (id, part) VALUES ({id}, {part}) ON CONFLICT DO NOTHING",
    "INSERT INTO heads (id, part) VALUES ({id}, {part}) ON CONFLICT (id, part) "
    "DO UPDATE SET amount = coalesce(heads.amount, 0) + 7 RETURNING *",
    f"UPDATE heads SET part = {{other}} WHERE {ROW} RETURNING tableoid::regclass, *",
    f"UPDATE heads SET amount = {{amount}}, id = id + 1 WHERE {ROW} AND id >= 0 RETURNING *",
    f"DELETE FROM heads WHERE {ROW} RETURNING *", f"DELETE FROM p{{table}} WHERE {ROW}",
    "INSERT INTO lines SELECT {table}, id, part FROM heads WHERE part = {part}",
    "INSERT INTO lines VALUES (0, {id}, {part})", "UPDATE lines SET number = 1 - number",
    "DELETE FROM lines WHERE part <= {part}",
    "SELECT tableoid::regclass, * FROM heads WHERE part BETWEEN {part} AND {other} OR id = {id}",
    "SELECT array(SELECT (amount, id, part) FROM heads ORDER BY amount DESC, id, part LIMIT 5)"]
BOUNDS = ["FOR VALUES FROM ({part}) TO ({part} + 3)", "FOR VALUES FROM ({part}) TO ({part} + 1)",
          "DEFAULT"]
CHANGES = [
    *(f"CREATE TABLE p{{table}} PARTITION OF heads {bound}" for bound in BOUNDS),
    *(f"ALTER TABLE heads ATTACH PARTITION p{{table}} {bound}" for bound in BOUNDS),
    "CREATE TABLE p{table} PARTITION OF heads FOR VALUES FROM ({part}) TO ({part} + 2) "
    "PARTITION BY HASH (id); "
    "CREATE TABLE p{table}_0 PARTITION OF p{table} FOR VALUES WITH (MODULUS 2, REMAINDER 0); "
    "CREATE TABLE p{table}_1 PARTITION OF p{table} FOR VALUES WITH (MODULUS 2, REMAINDER 1)",
    "CREATE TABLE p{table} (amount int, part int NOT NULL, id int NOT NULL, "
    "CONSTRAINT heads_amount_check CHECK (amount < 90))",
    "ALTER TABLE heads DETACH PARTITION p{table}", "DROP TABLE p{table}",
    "ALTER TABLE heads ADD extra int DEFAULT {amount}", "ALTER TABLE heads DROP extra",
    "ALTER TABLE heads ALTER amount TYPE int USING amount - 1",
    "CREATE INDEX by_amount ON heads (amount DESC)", "DROP INDEX by_amount",
    "CREATE INDEX ON p{table} (amount, id)", "ALTER TABLE p{table} ADD CHECK (amount <> {amount})",
    "CREATE TRIGGER record_event BEFORE INSERT OR UPDATE OR DELETE ON heads FOR EACH ROW "
    "EXECUTE FUNCTION record_event()", "DROP TRIGGER record_event ON heads"]
CONTENTS = ["SELECT tableoid::regclass, * FROM heads", "SELECT tableoid::regclass, * FROM lines",
            "TABLE events"]


def generate_statements(generator):
    yield SCHEMA.format(action=generator.choice(["CASCADE", "NO ACTION", "SET NULL"]))
    for _ in range(STATEMENT_COUNT):
        yield generator.choice(CHANGES if generator.random() < 0.25 else WRITES).format(
            table=generator.randrange(4), id=generator.randrange(3), part=generator.randrange(6),
            other=generator.randrange(6), amount=generator.randrange(100))
    yield from CONTENTS


def test_random_statements(connection, postgres):
    with postgres.connect() as reference:
        for seed in range(SEED_COUNT * ROUND_COUNT):
            for session in reference, connection:
                session.execute(f"CREATE SCHEMA round_{seed}; SET search_path = round_{seed}")
            for text in generate_statements(random.Random(seed)):
                expected, actual = (read_outcome(session, text.encode())
                                    for session in (reference, connection))
                assert actual == expected, (
                    f"seed {seed}: {describe_difference(text.encode(), expected, actual)}")
