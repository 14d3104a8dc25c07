-- A ledger whose logic is in the database: a function posts entries, and triggers keep the balances and the rules.
CREATE TABLE accounts (
    id      bigint PRIMARY KEY,
    balance bigint NOT NULL,
    version bigint NOT NULL
);
CREATE TABLE transfers (
    id    uuid PRIMARY KEY DEFAULT uuidv7(),
    payer bigint NOT NULL,
    at    timestamptz NOT NULL DEFAULT now()
);
CREATE TABLE entries (
    transfer uuid REFERENCES transfers,
    line     smallint,
    account  bigint NOT NULL REFERENCES accounts,
    amount   bigint NOT NULL,
    PRIMARY KEY (transfer, line)
);
INSERT INTO accounts SELECT n, 0, 0 FROM generate_series(1, :accounts) AS n;

CREATE FUNCTION forbid() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    RAISE '% is append-only', TG_TABLE_NAME USING ERRCODE = 'restrict_violation';
END $$;
CREATE TRIGGER append_only BEFORE UPDATE OR DELETE OR TRUNCATE ON entries EXECUTE FUNCTION forbid();

CREATE FUNCTION count_version() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.version := OLD.version + 1;
    RETURN NEW;
END $$;
CREATE TRIGGER versioned BEFORE UPDATE OF balance ON accounts FOR EACH ROW EXECUTE FUNCTION count_version();

CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance + NEW.amount WHERE id = NEW.account;
    RETURN NULL;
END $$;
CREATE TRIGGER booked AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION book();

CREATE FUNCTION require_balance() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT sum(amount) FROM entries WHERE transfer = NEW.transfer) <> 0 THEN
        RAISE 'transfer % does not balance', NEW.transfer USING ERRCODE = 'check_violation';
    END IF;
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER balances AFTER INSERT ON entries
    INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION require_balance();

-- A careless caller also tries to break both rules. If either went unnoticed, the books would not balance.
CREATE FUNCTION pay(source bigint, target bigint, cents bigint, careless bool) RETURNS uuid LANGUAGE plpgsql AS $$
DECLARE
    made  uuid;
    delta bigint := CASE WHEN source < target THEN -cents ELSE cents END;
BEGIN
    INSERT INTO transfers (payer) VALUES (source) RETURNING id INTO made;
    INSERT INTO entries VALUES (made, 1, least(source, target), delta);
    INSERT INTO entries VALUES (made, 2, greatest(source, target), -delta);
    IF careless THEN
        BEGIN
            UPDATE entries SET amount = amount + 1 WHERE transfer = made;
        EXCEPTION WHEN restrict_violation THEN NULL;
        END;
        BEGIN
            INSERT INTO entries VALUES (made, 3, target, 1);
            SET CONSTRAINTS balances IMMEDIATE;
        EXCEPTION WHEN check_violation THEN NULL;
        END;
    END IF;
    RETURN made;
END $$;
