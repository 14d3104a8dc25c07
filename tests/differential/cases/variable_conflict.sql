-- The setting decides between a variable and a column, unless the function does.
CREATE TABLE clashes AS SELECT 1 AS id; DO 'BEGIN END'
SET plpgsql.variable_conflict = use_column
CREATE FUNCTION by_column() RETURNS int LANGUAGE plpgsql AS 'DECLARE id int := 2; BEGIN RETURN (SELECT id FROM clashes); END'; SELECT by_column()
DO '#variable_conflict error DECLARE id int; BEGIN PERFORM id FROM clashes; END'
SET plpgsql.variable_conflict = neither
RESET plpgsql.variable_conflict
CREATE FUNCTION by_variable() RETURNS int SET plpgsql.variable_conflict = use_variable LANGUAGE plpgsql AS 'DECLARE id int := 2; BEGIN RETURN (SELECT id FROM clashes); END'; SELECT by_variable()
DO 'DECLARE id int; BEGIN PERFORM id FROM clashes; END'
DROP TABLE clashes; DROP FUNCTION by_column, by_variable
