SELECT 'message count'
WHERE (SELECT count(*) FROM messages) <> :send + 10 * (SELECT count(*) FROM channels);
SELECT 'sum of last_number'
WHERE (SELECT sum(last_number) FROM channels) <> (SELECT count(*) FROM messages);
SELECT 'sum of unread_count and read_count'
WHERE (SELECT sum(unread_count + read_count) FROM memberships) <> 7 * :send;
SELECT 'visit count' WHERE (SELECT coalesce(sum(visit_count), 0) FROM presence) <> :show_inbox;
