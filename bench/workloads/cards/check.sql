BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT 'cards have spent what was paid', (SELECT sum(spent) FROM cards) = (SELECT coalesce(sum(amount), 0) FROM transfers);
SELECT 'an event a transfer', (SELECT count(*) FROM events) = (SELECT count(*) FROM transfers);
SELECT 'fees follow the rate', count(*) = 0 FROM transfers t JOIN merchants m ON m.id = t.merchant WHERE t.fee <> round(t.amount * m.fee_rate, 2);
COMMIT;
