\set order_id random(1, 1000000000)
INSERT INTO outbox (payload) VALUES (jsonb_build_object('order_id', :order_id::bigint));
DELETE FROM outbox WHERE id = (SELECT id FROM outbox ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING payload;
