\set key_counter :key_counter + 1
\set authorization_id :client_id * 1000000000000 + :key_counter
\set account_id 1 + permute(random_exponential(0, 50000 * :scale - 1, 10), 50000 * :scale, 3)
\set amount random(1, 5000)
\startpipeline
BEGIN;
SELECT owner_name, balance FROM accounts WHERE account_id = :account_id;
INSERT INTO authorizations VALUES (:authorization_id, :account_id, :amount, 'Harbour Fuel Station 12');
INSERT INTO authorized_totals VALUES (:account_id, :amount) ON CONFLICT (account_id) DO UPDATE SET amount = authorized_totals.amount + excluded.amount;
COMMIT;
\endpipeline
