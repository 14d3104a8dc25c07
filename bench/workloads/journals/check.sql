BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT 'totals sum to zero', sum(amount) = 0 FROM totals;
SELECT 'four legs a journal', (SELECT count(*) FROM legs) = 4 * (SELECT count(*) FROM transfers);
SELECT 'every leg is in a total', (SELECT sum(legs) FROM totals) = (SELECT count(*) FROM legs);
SELECT 'totals follow their legs', (SELECT sum(amount * account) FROM totals) = (SELECT coalesce(sum(amount * account), 0) FROM legs);
COMMIT;
