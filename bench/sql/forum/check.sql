SELECT 'post count' WHERE (SELECT count(*) FROM posts) <> :post;
SELECT 'sum of post_count' WHERE (SELECT sum(post_count) FROM topics) <> :post;
SELECT 'visit count' WHERE (SELECT sum((profile ->> 'visits')::integer) FROM members) <> :visit;
SELECT 'post numbers of ' || slug FROM posts
GROUP BY slug HAVING count(*) <> max(post_number) LIMIT 5;
