\set w random(1, 4 * :scale)
\set d random(1, 10)
\set customer_id random_exponential(1, 300, 3)
\set order_id 0
BEGIN;
SELECT first_name, last_name, balance FROM customers WHERE warehouse_id = :w AND district_id = :d AND customer_id = :customer_id;
SELECT order_id, line_count FROM orders WHERE warehouse_id = :w AND district_id = :d AND customer_id = :customer_id ORDER BY order_id DESC LIMIT 1 \aset
\if :order_id > 0
SELECT line_number, item_id, quantity, amount, delivered_at FROM order_lines WHERE warehouse_id = :w AND district_id = :d AND order_id = :order_id ORDER BY line_number \aset
-- assert :line_number = :line_count
\endif
COMMIT;
