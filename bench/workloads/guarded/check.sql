BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT 'balances sum to zero', sum(balance) = 0 FROM accounts;
SELECT 'two entries a transfer', (SELECT count(*) FROM entries) = 2 * (SELECT count(*) FROM transfers);
SELECT 'each transfer balances', NOT EXISTS (SELECT FROM entries GROUP BY transfer HAVING sum(amount) <> 0);
SELECT 'each entry was booked once', count(*) = 0
FROM accounts LEFT JOIN (SELECT account, sum(amount), count(*) FROM entries GROUP BY account) AS e ON e.account = id
WHERE balance <> coalesce(e.sum, 0) OR version <> coalesce(e.count, 0);
COMMIT;
