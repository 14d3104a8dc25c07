-- Payments between shards. Load it on each: psql -v ON_ERROR_STOP=1 -v shard=a -f outbox.sql
-- A subscription runs triggers with an empty search_path, so these functions name their schema.
BEGIN;

CREATE TABLE accounts (
    id      bigint PRIMARY KEY,
    balance bigint NOT NULL,
    is_open boolean NOT NULL DEFAULT true
);

-- What this shard has sent. A refund has the key, payer and payee of the payment that it answers.
CREATE TABLE outbox (
    key       uuid,
    is_refund boolean,
    sender    text NOT NULL DEFAULT :'shard',
    receiver  text NOT NULL CHECK (receiver <> sender),
    payer     bigint NOT NULL,
    payee     bigint NOT NULL,
    amount    bigint NOT NULL CHECK (amount > 0),
    PRIMARY KEY (key, is_refund, receiver)
);
-- Two shards may use the same key. Without the sender here, the second payment would be debited and never booked.
CREATE TABLE received (LIKE outbox, PRIMARY KEY (key, is_refund, sender));

-- The other shards. A payment to any name that is not here would stay in flight for ever.
CREATE TABLE peers (name text PRIMARY KEY);

-- A client calls this until it succeeds, with the same key. False if the payer cannot pay.
CREATE FUNCTION send(payment uuid, from_account bigint, to_shard text, to_account bigint, sum bigint)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM public.peers WHERE name = to_shard) THEN
        RAISE EXCEPTION 'there is no shard named %', to_shard;
    END IF;
    -- The lock comes first, so that a repeated call waits for an earlier one that is still open.
    PERFORM FROM public.accounts WHERE id = from_account FOR NO KEY UPDATE;
    IF EXISTS (SELECT FROM public.outbox WHERE key = payment AND NOT is_refund) THEN
        RETURN true;
    END IF;
    UPDATE public.accounts SET balance = balance - sum WHERE id = from_account AND is_open AND balance >= sum;
    IF NOT FOUND THEN
        RETURN false;
    END IF;
    INSERT INTO public.outbox (key, is_refund, receiver, payer, payee, amount)
    VALUES (payment, false, to_shard, from_account, to_account, sum);
    RETURN true;
END $$;

-- For money that cannot be refused. A rollback may have taken the account itself away.
CREATE FUNCTION adjust(account bigint, change bigint) RETURNS void LANGUAGE sql AS $$
    INSERT INTO public.accounts AS a VALUES (account, change, false)
    ON CONFLICT (id) DO UPDATE SET balance = a.balance + change
$$;

-- Takes each row of another shard's outbox, and books it once. An error here stops all payments from that shard.
CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO public.received
    VALUES (NEW.key, NEW.is_refund, NEW.sender, NEW.receiver, NEW.payer, NEW.payee, NEW.amount)
    ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
        RETURN NULL;
    END IF;
    IF NEW.is_refund THEN
        PERFORM public.adjust(NEW.payer, NEW.amount);
        RETURN NULL;
    END IF;
    UPDATE public.accounts SET balance = balance + NEW.amount WHERE id = NEW.payee AND is_open;
    IF NOT FOUND THEN
        INSERT INTO public.outbox VALUES (NEW.key, true, NEW.receiver, NEW.sender, NEW.payer, NEW.payee, NEW.amount);
    END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER book BEFORE INSERT ON outbox FOR EACH ROW WHEN (NEW.sender <> :'shard') EXECUTE FUNCTION book();
ALTER TABLE outbox ENABLE REPLICA TRIGGER book;

-- For a row that another shard has received, and that this one has lost. Repeating it changes nothing.
CREATE FUNCTION put_back(lost outbox) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO public.outbox
    VALUES (lost.key, lost.is_refund, lost.sender, lost.receiver, lost.payer, lost.payee, lost.amount)
    ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    IF NOT lost.is_refund THEN
        PERFORM public.adjust(lost.payer, -lost.amount);
        RETURN;
    END IF;
    INSERT INTO public.received
    VALUES (lost.key, false, lost.receiver, lost.sender, lost.payer, lost.payee, lost.amount)
    ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN  -- It has come again since, and was credited that time.
        PERFORM public.adjust(lost.payee, -lost.amount);
    END IF;
END $$;

COMMIT;
