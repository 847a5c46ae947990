\set member random_exponential(1, 10000 * :scale, 8)
\set topic random_exponential(1, 5000 * :scale, 8)
BEGIN;
SELECT member_id FROM members WHERE handle = 'member-' || :member \gset
UPDATE topics SET post_count = post_count + 1, active_at = now() WHERE slug = 'topic-' || :topic RETURNING slug, post_count \gset
INSERT INTO posts (slug, post_number, author_id, body) VALUES (:slug, :post_count, :member_id, repeat(md5(random()::text), 8)) RETURNING post_id;
COMMIT;
