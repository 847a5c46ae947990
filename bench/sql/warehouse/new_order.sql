\set w random(1, 4 * :scale)
\set d random(1, 10)
\set customer_id random_exponential(1, 300, 3)
\set line_count random(5, 15)
BEGIN;
SELECT c.discount, c.last_name, w.tax_rate FROM customers c, warehouses w WHERE w.warehouse_id = :w AND c.warehouse_id = w.warehouse_id AND c.district_id = :d AND c.customer_id = :customer_id;
SELECT next_order_id AS order_id FROM districts WHERE warehouse_id = :w AND district_id = :d FOR NO KEY UPDATE \gset
UPDATE districts SET next_order_id = :order_id + 1 WHERE warehouse_id = :w AND district_id = :d;
INSERT INTO orders VALUES (:w, :d, :order_id, :customer_id, :line_count, false, '2026-03-02 10:15:00');
INSERT INTO open_orders VALUES (:w, :d, :order_id);
-- Items ascend, which prevents deadlocks.
-- for line_number in 1..15
\if :line_number <= :line_count
\set item_id 1000 * (:line_number - 1) + random_exponential(1, 1000, 5)
\set quantity random(1, 10)
SELECT price, name, (price * 100)::integer AS cents FROM items WHERE item_id = :item_id \gset
-- assert :cents = 100 + :item_id % 9900
SELECT quantity AS old_quantity, location FROM stock WHERE warehouse_id = :w AND item_id = :item_id FOR UPDATE \gset
\set new_quantity :old_quantity - :quantity + case when :old_quantity < 20 then 91 else 0 end
UPDATE stock SET quantity = :new_quantity, sold_quantity = sold_quantity + :quantity WHERE warehouse_id = :w AND item_id = :item_id;
INSERT INTO order_lines VALUES (:w, :d, :order_id, :line_number, :item_id, :quantity, :quantity::integer * :price::numeric, NULL, 'pallet, keep upright');
\endif
-- end
COMMIT;
