SELECT 'transfer count' WHERE (SELECT count(*) FROM transfers) <> :transfer;
SELECT 'authorization count' WHERE (SELECT count(*) FROM authorizations) <> :authorize;
SELECT 'authorization index'
WHERE (SELECT count(*) FROM authorizations WHERE account_id > 0) <> :authorize;
SELECT 'login count' WHERE (SELECT sum(login_count) FROM accounts) <> :log_in;
SELECT 'entry amounts'
WHERE (SELECT sum(abs(amount)) FROM entries) <> (SELECT 2 * sum(amount) FROM transfers);

SELECT 'balance of account ' || account_id
FROM (SELECT account_id, amount FROM entries
      UNION ALL SELECT account_id, -balance FROM accounts) AS amounts
GROUP BY account_id HAVING sum(amount) <> 0 LIMIT 5;

SELECT 'authorized total of account ' || account_id
FROM (SELECT account_id, amount FROM authorizations
      UNION ALL SELECT account_id, -amount FROM authorized_totals) AS amounts
GROUP BY account_id HAVING sum(amount) <> 0 LIMIT 5;
