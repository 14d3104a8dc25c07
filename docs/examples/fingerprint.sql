-- Prints each table's rows and a sum of their digests, as of one snapshot. The same data gives the same
-- output on PostgreSQL and on Tideline: psql -XAtq -f fingerprint.sql. See ../streams.md.
\set ON_ERROR_STOP on
SET TimeZone = 'UTC';
SET DateStyle = 'ISO';
SET IntervalStyle = 'postgres';
SET extra_float_digits = 1;
SET bytea_output = 'hex';
SET row_security = off;
BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
SELECT 'The snapshot is taken.';
SELECT format($$SELECT %L, count(*), sum(translate(left(md5(whole_row::text), 18), 'abcdef', '012345')::bigint)
                FROM %I.%I AS whole_row$$, schemaname || '.' || tablename, schemaname, tablename)
FROM pg_tables
WHERE schemaname NOT IN ('pg_catalog', 'information_schema') AND left(schemaname, 8) <> 'pg_temp_'
ORDER BY schemaname, tablename \gexec
COMMIT;
