\set channel_id random_exponential(1, 2000 * :scale, 6)
\set sender_id :channel_id + random(0, 7)
BEGIN;
WITH channel AS (UPDATE channels SET last_number = last_number + 1, active_at = now() WHERE channel_id = :channel_id RETURNING channel_id, last_number) INSERT INTO messages (channel_id, number, sender_id, body, mentions, metadata) SELECT channel_id, last_number, :sender_id, 'Are we still meeting at noon? I''ve booked the small room.', ARRAY[channel_id, channel_id + 1], '{"client": "web", "version": 12}' FROM channel RETURNING number, sent_at \gset
-- assert :number > 10
UPDATE memberships SET unread_count = unread_count + 1 WHERE channel_id = :channel_id AND user_id <> :sender_id;
COMMIT;
