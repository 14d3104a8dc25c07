-- One statement posts a journal. Its four accounts are distinct, and come in rising order.
\set quarter :accounts / 4
\set a random_exponential(1, :quarter, 4)
\set b :quarter + random(1, :quarter)
\set c 2 * :quarter + random_gaussian(1, :quarter, 5)
\set d 3 * :quarter + random(1, :quarter)
\set net random(1000, 900000)
\set tax :net / 5
\set period random(1, 3)
\set request random(1, 4000000000000000000)
WITH journal AS (
    INSERT INTO transfers (id, payer, request, metadata)
    VALUES (uuidv7(), :a, 'req-' || :request::bigint, jsonb_build_object('invoice', :request::bigint, 'channel', 'api'))
    ON CONFLICT (request) DO NOTHING RETURNING id
), posted AS (
    INSERT INTO legs
    SELECT journal.id, v.line, v.account, 'EUR', v.cents / 100.0
    FROM journal, (VALUES (1, :a::bigint, 0 - :net::bigint - :tax::bigint), (2, :b::bigint, :net::bigint - 30),
                          (3, :c::bigint, :tax::bigint), (4, :d::bigint, 30)) AS v (line, account, cents)
    RETURNING account, amount
)
INSERT INTO totals SELECT account, :period, amount, 1 FROM posted ORDER BY account
ON CONFLICT (account, period) DO UPDATE SET amount = totals.amount + excluded.amount, legs = totals.legs + 1;
