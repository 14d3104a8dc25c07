-- A wallet app: people look at their balance and history, and then spend within a daily limit.
CREATE TABLE wallets (
    id      bigint PRIMARY KEY,
    email   text NOT NULL UNIQUE,
    balance bigint NOT NULL CHECK (balance >= 0)
);
CREATE TABLE transfers (
    wallet bigint NOT NULL,
    at     timestamptz NOT NULL DEFAULT clock_timestamp(),
    id     uuid NOT NULL DEFAULT gen_random_uuid(),
    payer  bigint NOT NULL,
    amount bigint NOT NULL,
    memo   text,
    PRIMARY KEY (wallet, at, id)
);
INSERT INTO wallets SELECT n, 'user' || n || '@example.com', 1000000000 FROM generate_series(1, :accounts) AS n;
INSERT INTO transfers (wallet, at, payer, amount, memo)
SELECT 1 + n / 5, now() - (n % 5) * interval '9 hours', 0, 0, 'opening' FROM generate_series(0, 5 * :accounts - 1) AS n;
