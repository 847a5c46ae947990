\set customer_id random(1, 1000000)
\set sku random(1, 100000)
\set quantity random(1, 5)
BEGIN;
INSERT INTO orders (customer_id, address) VALUES (:customer_id, 'Unit 14, 220 Harbour Ring Road, North Freight Terminal, 40112') RETURNING order_id \gset
INSERT INTO order_lines VALUES (:order_id, 1, :sku, :quantity);
UPDATE inventory SET reserved = reserved + :quantity WHERE sku = :sku;
COMMIT;
