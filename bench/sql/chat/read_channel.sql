\set channel_id random_exponential(1, 2000 * :scale, 6)
\set user_id :channel_id + random(0, 7)
SELECT last_number FROM channels c WHERE channel_id = :channel_id AND EXISTS (SELECT 1 FROM memberships m WHERE m.channel_id = c.channel_id AND m.user_id = :user_id) \gset
SELECT m.number, m.body, m.mentions, m.metadata, m.sent_at, u.display_name FROM messages m JOIN users u ON u.user_id = m.sender_id WHERE m.channel_id = :channel_id AND m.number <= :last_number ORDER BY m.number DESC LIMIT 20 \aset
-- assert :number = greatest(:last_number - 19, 1)
UPDATE memberships SET read_count = read_count + unread_count, unread_count = 0 WHERE channel_id = :channel_id AND user_id = :user_id AND unread_count > 0;
