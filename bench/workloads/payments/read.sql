-- Reads one cold account, and fails unless its entries agree with it.
\set id random(1, :accounts)
SELECT 1 / (postings = (SELECT count(*) FROM entries WHERE account = :id)
        AND balance = (SELECT coalesce(sum(amount), 0) FROM entries WHERE account = :id))::integer
FROM accounts WHERE id = :id;
