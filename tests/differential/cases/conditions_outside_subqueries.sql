-- A condition outside does not meet the rows that EXCEPT or HAVING removes.
CREATE TABLE ours (ref text, amount numeric); INSERT INTO ours VALUES ('1', 10.50), ('2', 20.00), ('n/a', 0)
CREATE TABLE bank (ref text, amount numeric); INSERT INTO bank VALUES ('1', 10.5), ('n/a', 0)
CREATE VIEW unmatched AS SELECT * FROM ours EXCEPT SELECT * FROM bank
SELECT ref FROM unmatched WHERE amount::text LIKE '%._0'
SELECT ref FROM unmatched WHERE scale(amount) = 2
SELECT ref FROM unmatched WHERE ref::int > 0 AND amount > 1
SELECT ref FROM unmatched WHERE ref IN ('1', '2') OR amount IS NULL
SELECT ref FROM (TABLE ours EXCEPT ALL TABLE bank) s WHERE 100 / amount > 1
SELECT ref FROM (TABLE unmatched UNION ALL SELECT '7', 1) s WHERE ref::int > 0 ORDER BY 1
SELECT n FROM generate_series(1, 3) n JOIN unmatched ON ref::int = n
SELECT n FROM generate_series(1, 3) n WHERE EXISTS (SELECT FROM unmatched WHERE ref::int = n)
SELECT amount FROM (SELECT amount FROM ours GROUP BY amount HAVING amount <> 0) s WHERE 100 / amount > 6
SELECT ref FROM (SELECT ref FROM ours GROUP BY ref HAVING count(*) > 0 AND ref <> 'n/a') s WHERE ref::int > 1
SELECT * FROM (SELECT ref::int AS x FROM ours GROUP BY ref HAVING ref <> 'n/a') s WHERE x > 1
DROP VIEW unmatched; DROP TABLE ours, bank
