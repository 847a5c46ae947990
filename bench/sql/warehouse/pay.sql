\set w random(1, 4 * :scale)
\set d random(1, 10)
\set name_number random(0, 99)
\set amount random(1, 5000) + 0.25
BEGIN;
SELECT count(*) AS match_count FROM customers WHERE warehouse_id = :w AND district_id = :d AND last_name = 'NAME' || :name_number \gset
-- assert :match_count = 3
SELECT customer_id FROM customers WHERE warehouse_id = :w AND district_id = :d AND last_name = 'NAME' || :name_number ORDER BY first_name LIMIT 1 OFFSET 1 \gset
-- assert :customer_id % 100 = :name_number
UPDATE customers SET balance = balance - :amount, payment_count = payment_count + 1 WHERE warehouse_id = :w AND district_id = :d AND customer_id = :customer_id;
INSERT INTO payments VALUES (:w, :d, :customer_id, :amount, '2026-03-02 10:15:00');
SELECT name FROM districts WHERE warehouse_id = :w AND district_id = :d;
SELECT name FROM warehouses WHERE warehouse_id = :w;
UPDATE districts SET revenue = revenue + :amount WHERE warehouse_id = :w AND district_id = :d;
UPDATE warehouses SET revenue = revenue + :amount WHERE warehouse_id = :w;
COMMIT;
