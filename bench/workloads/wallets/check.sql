BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT 'wallets lack what was spent', (SELECT sum(1000000000 - balance) FROM wallets) = (SELECT sum(amount) FROM transfers);
SELECT 'each by its owner', (SELECT sum((1000000000 - balance) * id) FROM wallets) = (SELECT sum(amount * wallet) FROM transfers);
COMMIT;
