-- Prints statements that give another server's sequences the values that they have on this one:
-- set -o pipefail; psql -XAtq -f sequences.sql "$FROM" | psql -X -v ON_ERROR_STOP=1 "$TO". See ../streams.md.
\set ON_ERROR_STOP on
SELECT format($$SELECT format('SELECT setval(%%L, %%s, %%L);', %L, last_value, is_called) FROM %s$$, name, name)
FROM (SELECT format('%I.%I', schemaname, sequencename) AS name FROM pg_sequences) AS sequences \gexec
