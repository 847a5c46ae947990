\set w random(1, 4 * :scale)
\set d random(1, 10)
\set threshold random(10, 20)
SELECT next_order_id FROM districts WHERE warehouse_id = :w AND district_id = :d \gset
SELECT count(DISTINCT s.item_id) AS item_count FROM order_lines l JOIN stock s ON s.warehouse_id = l.warehouse_id AND s.item_id = l.item_id WHERE l.warehouse_id = :w AND l.district_id = :d AND l.order_id >= :next_order_id - 20 AND l.order_id < :next_order_id AND s.quantity < :threshold \gset
-- assert :item_count <= 300
