\set topic random_exponential(1, 5000 * :scale, 8)
\set post_number 0
SELECT slug, post_count FROM topics WHERE slug = 'topic-' || :topic \gset
SELECT p.post_number, p.body, m.handle, m.profile ->> 'signature' AS signature FROM posts p JOIN members m ON m.member_id = p.author_id WHERE p.slug = :slug AND p.post_number <= :post_count ORDER BY p.post_number DESC LIMIT 5 \aset
-- assert :post_number = greatest(:post_count - 4, least(:post_count, 1))
