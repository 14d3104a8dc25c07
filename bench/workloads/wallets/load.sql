-- Three reads and a write, each a transaction and a round trip of its own.
\set user random_exponential(1, :accounts, 2)
\set amount random(1, 2000)
SELECT id AS wallet, balance FROM wallets WHERE email = 'user' || :user::bigint || '@example.com' \gset
SELECT at, amount, memo FROM transfers WHERE wallet = :wallet ORDER BY at DESC LIMIT 10;
SELECT coalesce(sum(amount), 0) AS today FROM transfers WHERE wallet = :wallet AND at > now() - interval '1 day';
WITH paid AS (UPDATE wallets SET balance = balance - :amount WHERE id = :wallet AND balance >= :amount RETURNING id)
INSERT INTO transfers (wallet, payer, amount, memo) SELECT id, id, :amount, 'coffee' FROM paid;
