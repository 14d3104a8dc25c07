-- Card payments as an ORM models them: text keys, decimal amounts, foreign keys and secondary indexes.
CREATE TABLE merchants (
    id       integer PRIMARY KEY,
    name     varchar(80) NOT NULL,
    fee_rate numeric(6, 4) NOT NULL
);
CREATE TABLE cards (
    token        text PRIMARY KEY,
    state        varchar(12) NOT NULL,
    credit_limit numeric(14, 2) NOT NULL,
    spent        numeric(14, 2) NOT NULL,
    changed_at   timestamptz NOT NULL DEFAULT now(),
    CHECK (spent <= credit_limit)
);
CREATE TABLE transfers (
    id       bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    payer    bigint NOT NULL,
    card     text NOT NULL REFERENCES cards,
    merchant integer NOT NULL REFERENCES merchants,
    amount   numeric(14, 2) NOT NULL CHECK (amount > 0),
    fee      numeric(14, 2) NOT NULL,
    at       timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON transfers (card, at);
CREATE TABLE events (
    transfer bigint NOT NULL REFERENCES transfers,
    kind     varchar(12) NOT NULL,
    PRIMARY KEY (transfer, kind)
);
INSERT INTO merchants SELECT n, 'Shop ' || n, (100 + n % 200) / 10000.0 FROM generate_series(1, 5000) AS n;
INSERT INTO cards (token, state, credit_limit, spent)
SELECT 'card_' || n, 'active', 900000000, 0 FROM generate_series(1, :accounts) AS n;
