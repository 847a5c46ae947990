\set account_id 1 + permute(random_exponential(0, 50000 * :scale - 1, 10), 50000 * :scale, 3)
\startpipeline
BEGIN;
UPDATE accounts SET login_count = login_count + 1 WHERE account_id = :account_id RETURNING owner_name;
COMMIT;
\endpipeline
