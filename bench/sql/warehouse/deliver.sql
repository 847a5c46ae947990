\set w random(1, 4 * :scale)
BEGIN;
UPDATE carriers SET delivery_count = delivery_count + 1 WHERE warehouse_id = :w;
-- for d in 1..10
\set order_id 0
SELECT order_id FROM open_orders WHERE warehouse_id = :w AND district_id = :d ORDER BY order_id LIMIT 1 \aset
\if :order_id > 0
DELETE FROM open_orders WHERE warehouse_id = :w AND district_id = :d AND order_id = :order_id;
UPDATE orders SET is_delivered = true WHERE warehouse_id = :w AND district_id = :d AND order_id = :order_id RETURNING customer_id \gset
UPDATE order_lines SET delivered_at = '2026-03-03 08:00:00' WHERE warehouse_id = :w AND district_id = :d AND order_id = :order_id;
SELECT sum(amount) AS total FROM order_lines WHERE warehouse_id = :w AND district_id = :d AND order_id = :order_id \gset
UPDATE customers SET balance = balance + :total WHERE warehouse_id = :w AND district_id = :d AND customer_id = :customer_id;
\endif
-- end
COMMIT;
