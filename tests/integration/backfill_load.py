"""Tables, and random statements that move keys, rewrite tables and restart backfills."""

TABLES = ["items", "parts", "keyless"]
SCHEMA = """
    CREATE TABLE items (id int PRIMARY KEY, amount int, body text);
    CREATE TABLE parts (id int PRIMARY KEY, amount int,
                        item_id int REFERENCES items ON UPDATE CASCADE ON DELETE SET NULL);
    CREATE TABLE keyless (amount int);
    ALTER TABLE keyless REPLICA IDENTITY FULL;
    INSERT INTO items SELECT 2 * n, n FROM generate_series(1, 300) n;
    INSERT INTO parts SELECT id, id, id FROM items;
    INSERT INTO keyless SELECT id / 4 FROM items;
    CREATE PUBLICATION published FOR TABLE items, parts, keyless"""
# By weight.
STATEMENTS = {
    "INSERT INTO items VALUES ({a}, {b}), ({b}, {a}) ON CONFLICT DO NOTHING": 40,
    "INSERT INTO parts VALUES ({a}, {b}, NULL) ON CONFLICT DO NOTHING": 20,
    "UPDATE items SET amount = {b} WHERE id BETWEEN {a} AND {a} + 20": 40,
    "UPDATE items SET body = repeat(md5('{b}'), {b} % 200) || 'x' WHERE id = {a}": 40,
    "UPDATE items SET id = {b} WHERE id = {a}": 60,
    "UPDATE parts SET id = {b} WHERE id = {a}; DELETE FROM items WHERE id = {b}": 40,
    "INSERT INTO keyless VALUES ({a} / 4), ({a} / 4); DELETE FROM keyless WHERE amount = {b}": 20,
    "UPDATE keyless SET amount = {b} / 4 WHERE amount = {a} / 4": 20,
    # It exceeds transaction_spill_threshold.
    "UPDATE items SET amount = amount + 1; UPDATE parts SET amount = {a}": 3,
    "ALTER TABLE parts ALTER amount TYPE bigint USING amount + 1": 1,
    "ALTER TABLE parts DROP IF EXISTS added, ADD added int DEFAULT {a}": 1,
    "ALTER TABLE keyless ALTER amount TYPE int USING amount % 150 + 1": 1,
    "TRUNCATE keyless; INSERT INTO keyless SELECT id / 4 FROM items": 1,
    "ALTER PUBLICATION published DROP TABLE parts; UPDATE parts SET amount = 0 WHERE id < {a};"
    "ALTER PUBLICATION published ADD TABLE parts": 1,
    "SELECT walshift_resync_table('{slot}', 'items')": 4}


def draw_statement(generator, slot_names, statements=STATEMENTS):
    [statement] = generator.choices(list(statements), list(statements.values()))
    return statement.format(a=generator.randrange(600), b=generator.randrange(600, 0, -1),
                            slot=generator.choice(slot_names))
