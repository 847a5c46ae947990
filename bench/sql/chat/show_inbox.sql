\set user_id random_exponential(8, 2000 * :scale, 6)
\set friend_1 random(1, 2000 * :scale)
\set friend_2 random(1, 2000 * :scale)
INSERT INTO presence (user_id) VALUES (:user_id) ON CONFLICT (user_id) DO UPDATE SET visit_count = presence.visit_count + 1, seen_at = excluded.seen_at;
SELECT c.channel_id, c.title, m.unread_count, count(*) OVER () AS channel_count, (SELECT body FROM messages WHERE channel_id = c.channel_id ORDER BY number DESC LIMIT 1) AS preview FROM memberships m JOIN channels c USING (channel_id) WHERE m.user_id = :user_id ORDER BY c.active_at DESC \aset
-- assert :channel_count = 8
SELECT u.display_name, u.avatar_url, coalesce(p.seen_at > now() - interval '5 minutes', false) AS is_online FROM users u LEFT JOIN presence p USING (user_id) WHERE u.user_id IN (:user_id, :friend_1, :friend_2);
