-- A round trip for each statement. A few merchants take most payments.
\set holder random(1, :accounts)
\set merchant random_zipfian(1, 5000, 1.1)
\set cents random(100, 90000)
BEGIN;
SELECT state, credit_limit - spent AS available FROM cards WHERE token = 'card_' || :holder::bigint FOR UPDATE;
INSERT INTO transfers (payer, card, merchant, amount, fee) SELECT :holder, 'card_' || :holder::bigint, id, :cents::numeric / 100, round(:cents::numeric / 100 * fee_rate, 2) FROM merchants WHERE id = :merchant RETURNING id AS transfer \gset
UPDATE cards SET spent = spent + :cents::numeric / 100, changed_at = now() WHERE token = 'card_' || :holder::bigint AND state = 'active';
INSERT INTO events VALUES (:transfer, 'authorized');
COMMIT;
