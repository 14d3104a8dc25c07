-- A literal means what a column of the same value does.
CREATE TABLE cutoff (local timestamp, at timestamptz, fixed timestamptz DEFAULT (timestamp '2024-01-01 12:00' AT TIME ZONE 'IST'))
SET TimeZone = 'Asia/Kolkata'
INSERT INTO cutoff VALUES ('2024-01-01 12:00', timestamp '2024-01-01 12:00' AT TIME ZONE 'IST') RETURNING *, local AT TIME ZONE 'IST'
SELECT date_trunc('day', timestamptz '2024-01-01 20:00Z', 'IST'), date_trunc('day', at, 'IST') FROM cutoff
SET TimeZone = 'Asia/Shanghai'
SELECT timestamp '2024-01-01 12:00' AT TIME ZONE 'CST', local AT TIME ZONE 'CST' FROM cutoff
SET extra_float_digits = 0
SELECT (0.1::float8 + 0.2)::text
SET extra_float_digits = 1
SELECT (0.1::float8 + 0.2)::text
-- A session with other settings removes its own row's entry, and no other.
CREATE TABLE reading (id int PRIMARY KEY, x float8, at timestamptz, zone text)
CREATE UNIQUE INDEX ON reading ((x::text))
CREATE UNIQUE INDEX ON reading (((at AT TIME ZONE zone)::date))
SET TimeZone = 'UTC'
INSERT INTO reading VALUES (1, 0.30000000000000004, '2024-01-01 20:00Z', 'IST'), (2, 0.3, '2024-01-02 10:00Z', 'IST')
SET extra_float_digits = 0; SET TimeZone = 'Asia/Kolkata'
DELETE FROM reading WHERE id = 1
RESET extra_float_digits; SET TimeZone = 'UTC'; SET enable_seqscan = off
SELECT id FROM reading WHERE x::text = '0.3'
SELECT id FROM reading WHERE x::text = '0.30000000000000004'
SELECT id FROM reading WHERE (at AT TIME ZONE zone)::date = '2024-01-02'
INSERT INTO reading VALUES (3, 0.3)
-- An index whose expression has constant parts serves a query that repeats it.
CREATE UNIQUE INDEX ON reading ((id + 2 * 3)) WHERE id < 10 * 10
INSERT INTO reading VALUES (2) ON CONFLICT ((id + 2 * 3)) WHERE id < 10 * 10 DO NOTHING
RESET enable_seqscan; RESET TimeZone
DROP TABLE cutoff, reading
