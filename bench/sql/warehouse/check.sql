SELECT 'order count' WHERE (SELECT count(*) FROM orders) <> :new_order;
SELECT 'next_order_id' WHERE (SELECT sum(next_order_id - 1) FROM districts) <> :new_order;
SELECT 'line count' WHERE (SELECT count(*) FROM order_lines) <> (SELECT sum(line_count) FROM orders);
SELECT 'delivery count' WHERE (SELECT sum(delivery_count) FROM carriers) <> :deliver;
SELECT 'open orders'
WHERE (SELECT count(*) FROM open_orders) <> (SELECT count(*) FROM orders WHERE NOT is_delivered);
SELECT 'payment count'
WHERE (SELECT count(*) FROM payments) <> :pay OR (SELECT sum(payment_count) FROM customers) <> :pay;
SELECT 'revenue'
WHERE (SELECT sum(revenue) FROM warehouses) <> (SELECT sum(amount) FROM payments)
   OR (SELECT sum(revenue) FROM districts) <> (SELECT sum(amount) FROM payments);
SELECT 'customer balances'
WHERE (SELECT sum(balance) FROM customers) + (SELECT coalesce(sum(amount), 0) FROM payments)
   <> (SELECT coalesce(sum(amount), 0) FROM order_lines WHERE delivered_at IS NOT NULL);

-- The client computes the quantity from the one that it read, so a stale read shows here.
SELECT 'quantity of item ' || item_id FROM stock
WHERE (quantity + sold_quantity - 10 - item_id % 90) % 91 <> 0 LIMIT 5;

SELECT 'sold_quantity of item ' || item_id
FROM (SELECT item_id, quantity FROM order_lines
      UNION ALL SELECT item_id, -sold_quantity FROM stock) AS quantities
GROUP BY item_id HAVING sum(quantity) <> 0 LIMIT 5;
