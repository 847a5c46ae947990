\set key_counter :key_counter + 1
\set transfer_id :client_id * 1000000000000 + :key_counter
\set half 25000 * :scale
\set source_id 1 + permute(random_exponential(0, :half - 1, 10), :half, 1)
\set target_id 1 + :half + permute(random_exponential(0, :half - 1, 10), :half, 2)
\set amount random(1, 50000)
\set debit -:amount
\startpipeline
BEGIN;
INSERT INTO transfers (transfer_id, amount, reference) VALUES (:transfer_id, :amount, 'Invoice 2291-B, freight and customs');
INSERT INTO entries VALUES (:transfer_id, :source_id, :debit), (:transfer_id, :target_id, :amount);
UPDATE accounts SET balance = balance - :amount, updated_at = now() WHERE account_id = :source_id;
UPDATE accounts SET balance = balance + :amount, updated_at = now() WHERE account_id = :target_id;
COMMIT;
\endpipeline
