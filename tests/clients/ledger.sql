CREATE TABLE accounts (
    id       bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    holder   varchar(40) NOT NULL UNIQUE,
    currency char(3) NOT NULL DEFAULT 'USD' CHECK (currency IN ('USD', 'EUR')),
    kind     varchar(10) CHECK (kind NOT LIKE 'x%'),
    balance  numeric(18, 2) NOT NULL DEFAULT 0,
    opened   timestamptz(3) DEFAULT now(),
    CONSTRAINT no_overdraft CHECK (balance >= 0 OR kind = 'credit')
);
CREATE TABLE postings (
    id      serial,
    account bigint NOT NULL,
    key     uuid NOT NULL DEFAULT gen_random_uuid(),
    day     date DEFAULT CURRENT_DATE,
    state   varchar(8) NOT NULL DEFAULT 'open',
    delay   interval,
    rate    double precision,
    memo    text,
    receipt bytea,
    detail  jsonb,
    PRIMARY KEY (account, id),
    UNIQUE (key)
);
CREATE TABLE "Audit log" (at timestamp, "user" text, entry json, seen boolean, level smallint);
CREATE SEQUENCE batches START 100 INCREMENT 10;
CREATE INDEX ON postings (account, day DESC);
CREATE UNIQUE INDEX one_open ON postings (account) WHERE state = 'open';
COMMENT ON TABLE accounts IS 'Who holds what';
COMMENT ON COLUMN accounts.balance IS 'In the account''s currency';
GRANT SELECT ON accounts TO PUBLIC;

INSERT INTO accounts (holder, kind, balance, opened)
SELECT 'Zoë ' || n, 'credit', n * 1.25 - 50, timestamptz '2024-01-01 00:00+00' + n * interval '25 hours'
FROM generate_series(1, 200) n;
INSERT INTO postings (account, key, day, state, delay, rate, memo, receipt, detail)
SELECT n % 200 + 1, md5(n::text)::uuid, date '2024-01-01' + n, CASE WHEN n < 50 THEN 'open' ELSE 'done' END,
       n * interval '1 day -1 second', n / 7.0, nullif(repeat(E'tab\t"line"\n\\.', n % 3), ''),
       decode(md5(n::text), 'hex'), ('{"n": ' || n || ', "a": ["\\", null]}')::jsonb
FROM generate_series(1, 1000) n;
INSERT INTO "Audit log" VALUES ('infinity', '', '{ "a":1 }', true, -1), (NULL, NULL, NULL, NULL, NULL);
SELECT nextval('batches');
