-- Statements that SQLAlchemy 1.4 generated for schema.sql, in the format of bench/orm_statements.py.

-- joinedload page
-- [40, 10]
SELECT anon_1.orders_id AS anon_1_orders_id, anon_1.orders_number AS anon_1_orders_number,
    anon_1.orders_merchant_id AS anon_1_orders_merchant_id, anon_1.orders_customer_id AS
    anon_1_orders_customer_id, anon_1.orders_state AS anon_1_orders_state, anon_1.orders_total AS
    anon_1_orders_total, anon_1.orders_metadata AS anon_1_orders_metadata, anon_1.orders_placed_at
    AS anon_1_orders_placed_at, anon_1.orders_deleted_at AS anon_1_orders_deleted_at,
    anon_1.orders_lock_version AS anon_1_orders_lock_version, products_1.id AS products_1_id,
    products_1.sku AS products_1_sku, products_1.title AS products_1_title, products_1.category AS
    products_1_category, products_1.price AS products_1_price, products_1.properties AS
    products_1_properties, line_items_1.id AS line_items_1_id, line_items_1.order_id AS
    line_items_1_order_id, line_items_1.product_id AS line_items_1_product_id, line_items_1.quantity
    AS line_items_1_quantity, line_items_1.price AS line_items_1_price FROM (SELECT orders.id AS
    orders_id, orders.number AS orders_number, orders.merchant_id AS orders_merchant_id,
    orders.customer_id AS orders_customer_id, orders.state AS orders_state, orders.total AS
    orders_total, orders.metadata AS orders_metadata, orders.placed_at AS orders_placed_at,
    orders.deleted_at AS orders_deleted_at, orders.lock_version AS orders_lock_version FROM orders
    WHERE orders.customer_id = $1 ORDER BY orders.placed_at DESC LIMIT $2) AS anon_1 LEFT OUTER JOIN
    line_items AS line_items_1 ON anon_1.orders_id = line_items_1.order_id LEFT OUTER JOIN products
    AS products_1 ON products_1.id = line_items_1.product_id ORDER BY anon_1.orders_placed_at DESC;

-- subqueryload
-- ["disputed", 20]
SELECT payments.id AS payments_id, payments.order_id AS payments_order_id, payments.provider AS
    payments_provider, payments.state AS payments_state, payments.amount AS payments_amount,
    payments.created_at AS payments_created_at, anon_1.orders_id AS anon_1_orders_id FROM (SELECT
    orders.id AS orders_id FROM orders WHERE orders.state = $1 ORDER BY orders.id DESC LIMIT $2) AS
    anon_1 JOIN payments ON anon_1.orders_id = payments.order_id;

-- count
-- [3, "paid", "pending"]
SELECT count(*) AS count_1 FROM (SELECT orders.id AS orders_id, orders.number AS orders_number,
    orders.merchant_id AS orders_merchant_id, orders.customer_id AS orders_customer_id, orders.state
    AS orders_state, orders.total AS orders_total, orders.metadata AS orders_metadata,
    orders.placed_at AS orders_placed_at, orders.deleted_at AS orders_deleted_at,
    orders.lock_version AS orders_lock_version FROM orders WHERE orders.merchant_id = $1 AND
    orders.state IN ($2, $3)) AS anon_1;

-- keyset page
-- [2, "2026-06-27 00:00:00+00:00", 9000, 50]
SELECT orders.id, orders.number, orders.merchant_id, orders.customer_id, orders.state, orders.total,
    orders.metadata, orders.placed_at, orders.deleted_at, orders.lock_version FROM orders WHERE
    orders.merchant_id = $1 AND (orders.placed_at, orders.id) < ($2::timestamptz, $3) ORDER BY
    orders.placed_at DESC, orders.id DESC LIMIT $4;

-- best sellers
-- ["2026-06-30 00:00:00+00:00", "cancelled", 10]
SELECT products.sku, sum(line_items.quantity * line_items.price) AS revenue FROM line_items JOIN
    products ON products.id = line_items.product_id JOIN orders ON orders.id = line_items.order_id
    WHERE orders.placed_at >= $1::timestamptz AND orders.state != $2 GROUP BY products.id ORDER BY
    revenue DESC, products.sku LIMIT $3;

-- full sales report
-- ["complete"]
SELECT customers.country, products.category, count(*) AS count_1, sum(line_items.quantity *
    line_items.price) AS sum_1 FROM line_items JOIN products ON products.id = line_items.product_id
    JOIN orders ON orders.id = line_items.order_id JOIN customers ON customers.id =
    orders.customer_id WHERE orders.state = $1 GROUP BY customers.country, products.category;

-- top 3 by window
-- [3, 150, 700, 1100]
SELECT anon_1.id, anon_1.customer_id, anon_1.position FROM (SELECT orders.id AS id,
    orders.customer_id AS customer_id, row_number() OVER (PARTITION BY orders.customer_id ORDER BY
    orders.placed_at DESC) AS position FROM orders) AS anon_1 WHERE anon_1.position <= $1 AND
    anon_1.customer_id IN ($2, $3, $4);

-- top 3 by LATERAL
-- [3, 30]
SELECT merchants.slug, anon_1.number, anon_1.placed_at FROM merchants LEFT OUTER JOIN LATERAL
    (SELECT orders.number AS number, orders.placed_at AS placed_at FROM orders WHERE
    orders.merchant_id = merchants.id ORDER BY orders.placed_at DESC LIMIT $1) AS anon_1 ON true
    WHERE merchants.id <= $2;

-- UNION ALL timeline
-- [4711]
SELECT anon_1.order_id, anon_1.state, anon_1.time FROM (SELECT orders.id AS order_id, orders.state
    AS state, orders.placed_at AS time FROM orders UNION ALL SELECT payments.order_id AS order_id,
    payments.state AS state, payments.created_at AS created_at FROM payments) AS anon_1 WHERE
    anon_1.order_id = $1 ORDER BY anon_1.time;

-- join to totals
-- [4711]
SELECT orders.number, anon_1.units FROM orders LEFT OUTER JOIN (SELECT line_items.order_id AS
    order_id, sum(line_items.quantity) AS units FROM line_items GROUP BY line_items.order_id) AS
    anon_1 ON anon_1.order_id = orders.id WHERE orders.id = $1;

-- customers without orders
-- []
SELECT count(customers.id) AS count_1 FROM customers WHERE NOT (EXISTS (SELECT 1 FROM orders WHERE
    customers.id = orders.customer_id));

-- repeat customers
-- [300]
SELECT orders.customer_id, count(*) AS count_1 FROM orders WHERE orders.customer_id IS NOT NULL
    GROUP BY orders.customer_id HAVING count(*) > $1;

-- upsert
-- [7, "depot-1", 1, 14, "depot-2", 2, 21, "depot-3", 3, 28, "depot-0", 4, 35, "depot-1", 5, 42,
-- "depot-2", 6, 49, "depot-3", 7, 56, "depot-0", 8, 63, "depot-1", 9, 70, "depot-2", 10]
INSERT INTO stock_levels (product_id, warehouse, quantity) VALUES ($1, $2, $3), ($4, $5, $6), ($7,
    $8, $9), ($10, $11, $12), ($13, $14, $15), ($16, $17, $18), ($19, $20, $21), ($22, $23, $24),
    ($25, $26, $27), ($28, $29, $30) ON CONFLICT (product_id, warehouse) DO UPDATE SET quantity =
    (stock_levels.quantity + excluded.quantity) RETURNING stock_levels.product_id,
    stock_levels.quantity;

-- outbox claim
-- ["2026-07-01 00:00:00+00:00", 5]
UPDATE outbox_events SET published_at=$1::timestamptz WHERE outbox_events.id IN (SELECT
    outbox_events.id FROM outbox_events WHERE outbox_events.published_at IS NULL ORDER BY
    outbox_events.id LIMIT $2 FOR UPDATE SKIP LOCKED) RETURNING outbox_events.id,
    outbox_events.payload;
