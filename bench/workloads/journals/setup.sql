-- A general ledger: journals of four legs with JSON metadata, and running totals for each account and period.
CREATE TABLE transfers (
    id       uuid PRIMARY KEY,
    payer    bigint NOT NULL,
    request  text NOT NULL UNIQUE,
    metadata jsonb NOT NULL,
    at       timestamptz NOT NULL DEFAULT now()
);
CREATE TABLE legs (
    journal  uuid NOT NULL,
    line     smallint NOT NULL,
    account  bigint NOT NULL,
    currency char(3) NOT NULL,
    amount   numeric(18, 4) NOT NULL,
    PRIMARY KEY (journal, line)
);
CREATE INDEX ON legs (account);
CREATE TABLE totals (
    account bigint NOT NULL,
    period  integer NOT NULL,
    amount  numeric(18, 4) NOT NULL,
    legs    bigint NOT NULL,
    PRIMARY KEY (account, period)
);
INSERT INTO totals SELECT n, 1, 0, 0 FROM generate_series(1, :accounts) AS n;
