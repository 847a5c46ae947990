SELECT 'order count' WHERE (SELECT count(updated_at) FROM orders) <> :place_order;
SELECT 'event count' WHERE (SELECT count(*) FROM outbox WHERE topic = 'order.insert') <> :place_order;
SELECT 'event payloads'
WHERE (SELECT sum((payload ->> 'order_id')::bigint) FROM outbox) <> (SELECT sum(order_id) FROM orders);
SELECT 'reserved quantity' WHERE (SELECT sum(reserved) FROM inventory) <> (SELECT sum(quantity) FROM order_lines);
SELECT 'scan count' WHERE (SELECT sum(scan_count) FROM parcels) <> :scan_parcel;
SELECT 'update times'
WHERE (SELECT min(updated_at) FROM parcels WHERE scan_count > 0) <= (SELECT max(updated_at) FROM parcels WHERE scan_count = 0);
