-- A multi-merchant shop, with the keys and indexes that ORMs' migrations create. The psql variable
-- order_count sets the size. The data is deterministic, so that servers can be compared, and skewed:
-- low merchant, customer and product IDs are the busiest, and only recent orders are open.
CREATE TABLE merchants (id serial PRIMARY KEY, slug varchar(40) NOT NULL UNIQUE, name varchar(100));
CREATE TABLE customers (
    id bigserial PRIMARY KEY, email varchar(254) NOT NULL, name varchar(100) NOT NULL,
    country varchar(2) NOT NULL, deleted_at timestamptz);
CREATE TABLE products (
    id bigserial PRIMARY KEY, sku varchar(32) NOT NULL UNIQUE, title varchar(200) NOT NULL,
    category varchar(40) NOT NULL, price numeric(10,2) NOT NULL, properties jsonb NOT NULL);
CREATE TABLE stock_levels (
    id bigserial PRIMARY KEY, product_id bigint NOT NULL, warehouse varchar(10) NOT NULL,
    quantity integer NOT NULL, UNIQUE (product_id, warehouse));
CREATE TABLE orders (
    id bigserial PRIMARY KEY, number varchar(20) NOT NULL UNIQUE, merchant_id integer NOT NULL,
    customer_id bigint, state varchar(16) NOT NULL, total numeric(12,2) NOT NULL,
    metadata jsonb NOT NULL, placed_at timestamptz NOT NULL, deleted_at timestamptz,
    lock_version integer NOT NULL DEFAULT 0);
CREATE TABLE line_items (
    id bigserial PRIMARY KEY, order_id bigint NOT NULL, product_id bigint NOT NULL,
    quantity integer NOT NULL, price numeric(10,2) NOT NULL);
CREATE TABLE payments (
    id uuid PRIMARY KEY, order_id bigint NOT NULL, provider varchar(16) NOT NULL,
    state varchar(16) NOT NULL, amount numeric(12,2) NOT NULL, created_at timestamptz NOT NULL);
CREATE TABLE outbox_events (
    id bigserial PRIMARY KEY, topic varchar(40) NOT NULL, payload jsonb NOT NULL,
    priority integer NOT NULL DEFAULT 0, attempts integer NOT NULL DEFAULT 0,
    run_at timestamptz NOT NULL, published_at timestamptz);

-- Multiples of irrational numbers, modulo 1, stand in for uniform random numbers.
CREATE VIEW order_seeds AS
SELECT i, timestamptz '2026-07-01 00:00Z' - (:order_count - i) * interval '30 s' AS placed_at,
    i * 618033989 % 1000000007 / 1000000007::float8 AS first_fraction,
    i * 414213563 % 1000000007 / 1000000007::float8 AS second_fraction
FROM generate_series(1::bigint, :order_count) AS i;

INSERT INTO merchants (slug, name)
SELECT 'merchant-' || i, 'Merchant ' || i FROM generate_series(1, 200) AS i;
INSERT INTO customers (email, name, country, deleted_at)
SELECT 'User' || i || '@example.com', 'Name ' || substr(md5(i::text), 1, 10),
    CASE WHEN i % 211 = 0 THEN 'IS' WHEN i % 7 = 0 THEN 'FR' WHEN i % 3 = 0 THEN 'DE' ELSE 'US' END,
    CASE WHEN i % 53 = 0 THEN timestamptz '2026-06-01 00:00Z' END
FROM generate_series(1, :order_count / 8) AS i;
INSERT INTO products (sku, title, category, price, properties)
SELECT 'SKU-' || lpad(i::text, 7, '0'), 'Product ' || md5('p' || i), 'category-' || i % 7 * (i % 5),
    (i * 37 % 20000 + 99) / 100.0,
    jsonb_build_object('color', 'color-' || i % 12, 'tags', jsonb_build_array('tag-' || i % 90))
FROM generate_series(1, :order_count / 20) AS i;
INSERT INTO stock_levels (product_id, warehouse, quantity)
SELECT i / 3, 'depot-' || i % 3, i * 31 % 500 FROM generate_series(3, :order_count / 20 * 3 + 2) AS i;
INSERT INTO orders (number, merchant_id, customer_id, state, total, metadata, placed_at, deleted_at)
SELECT 'R' || lpad(i::text, 9, '0'), 1 + floor(200 * power(first_fraction, 5)),
    CASE WHEN i % 19 <> 0 THEN 1 + floor(:order_count / 9 * power(second_fraction, 3)) END,
    CASE WHEN i > :order_count - 150 THEN 'pending' WHEN i > :order_count - 900 THEN 'paid'
        WHEN i % 997 = 0 THEN 'disputed' WHEN i % 23 = 0 THEN 'cancelled' ELSE 'complete' END,
    (i * 7919 % 50000 + 500) / 100.0,
    jsonb_build_object('channel', CASE WHEN i % 5 = 0 THEN 'app' ELSE 'web' END,
        'reference', 'ref-' || i, 'coupon', CASE WHEN i % 41 = 0 THEN 'SALE' || i % 9 END),
    placed_at, CASE WHEN i % 101 = 0 THEN placed_at + interval '1 hour' END
FROM order_seeds;
INSERT INTO line_items (order_id, product_id, quantity, price)
SELECT i / 4, 1 + floor(:order_count / 21 * power(i * 732050807 % 1000000007 / 1000000007::float8, 3)),
    1 + i % 3, (i * 37 % 20000 + 99) / 100.0
FROM generate_series(4::bigint, :order_count * 4 + 3) AS i WHERE i % 4 = 0 OR i % 7 < 2;
INSERT INTO payments
SELECT md5('payment' || i)::uuid, i, CASE WHEN i % 6 = 0 THEN 'wallet' ELSE 'card' END,
    CASE WHEN i % 499 = 0 THEN 'failed' WHEN i % 47 = 0 THEN 'refunded' ELSE 'captured' END,
    (i * 7919 % 50000 + 500) / 100.0, placed_at + interval '1 minute'
FROM order_seeds WHERE i <= :order_count - 100 AND i % 23 <> 0;
INSERT INTO outbox_events (topic, payload, priority, run_at, published_at)
SELECT CASE WHEN i % 10 = 0 THEN 'order.cancelled' ELSE 'order.placed' END,
    jsonb_build_object('order_id', i), i % 3, placed_at,
    CASE WHEN i <= :order_count - 2000 THEN placed_at + interval '1 s' END
FROM order_seeds WHERE i > :order_count / 4 * 3;
DROP VIEW order_seeds;

CREATE UNIQUE INDEX ON customers (lower(email));
CREATE INDEX ON orders (customer_id);
CREATE INDEX ON orders (merchant_id, placed_at DESC);
CREATE INDEX ON orders (placed_at);
CREATE INDEX ON orders (state);
CREATE INDEX ON orders ((metadata ->> 'reference'));
CREATE INDEX ON line_items (order_id);
CREATE INDEX ON line_items (product_id);
CREATE INDEX ON payments (order_id);
CREATE INDEX ON payments (created_at) WHERE state = 'failed';
CREATE INDEX ON outbox_events (id) WHERE published_at IS NULL;
CREATE INDEX ON outbox_events (priority DESC, run_at) WHERE published_at IS NULL;
CREATE INDEX ON outbox_events (published_at);
ALTER TABLE stock_levels ADD FOREIGN KEY (product_id) REFERENCES products;
ALTER TABLE orders ADD FOREIGN KEY (merchant_id) REFERENCES merchants;
ALTER TABLE orders ADD FOREIGN KEY (customer_id) REFERENCES customers;
ALTER TABLE line_items ADD FOREIGN KEY (order_id) REFERENCES orders ON DELETE CASCADE;
ALTER TABLE line_items ADD FOREIGN KEY (product_id) REFERENCES products;
ALTER TABLE payments ADD FOREIGN KEY (order_id) REFERENCES orders ON DELETE CASCADE;
VACUUM ANALYZE;
