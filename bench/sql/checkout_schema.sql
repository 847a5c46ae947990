-- A shop with UUID keys and foreign keys, for load_generator's checkouts. The UUID of row i has a
-- hash of i in its first digits, and i in its last.
CREATE TABLE shoppers (
    id           uuid PRIMARY KEY,
    email        text NOT NULL UNIQUE
);

CREATE TABLE products (
    id           uuid PRIMARY KEY,
    name         text NOT NULL,
    price_cents  integer NOT NULL,
    stock        bigint NOT NULL CHECK (stock >= 0)
);

CREATE TABLE checkouts (
    id           uuid PRIMARY KEY,
    shopper_id   uuid NOT NULL REFERENCES shoppers,
    total_cents  integer NOT NULL DEFAULT 0,
    created_at   timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON checkouts (shopper_id);

CREATE TABLE checkout_items (
    id           uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    checkout_id  uuid NOT NULL REFERENCES checkouts,
    product_id   uuid NOT NULL REFERENCES products,
    quantity     integer NOT NULL,
    price_cents  integer NOT NULL
);
CREATE INDEX ON checkout_items (checkout_id);

INSERT INTO shoppers
SELECT (lpad(to_hex(i * 2654435761 % 4294967296), 8, '0') || '-0000-4000-8000-'
        || lpad(to_hex(i), 12, '0'))::uuid, 'shopper' || i || '@example.com'
FROM generate_series(1, 100000) AS i;

INSERT INTO products
SELECT (lpad(to_hex(i * 2654435761 % 4294967296), 8, '0') || '-0000-4000-8000-'
        || lpad(to_hex(i), 12, '0'))::uuid, md5(i::text), i % 9000 + 100, 1000000000
FROM generate_series(1, 100000) AS i;
