-- A schema with its logic in functions, for the tests of dumps and of psql. The names sort against the order
-- in which the objects need one another.
CREATE SCHEMA util;
CREATE TYPE state AS ENUM ('open', 'done');
CREATE DOMAIN cents AS bigint CHECK (VALUE >= 0);
CREATE TYPE leg AS (account text, amount cents, state state, memo varchar(9));
COMMENT ON TYPE leg IS 'One side';
CREATE SEQUENCE tickets;

CREATE FUNCTION util.tag(prefix text DEFAULT 'a', n bigint DEFAULT nextval('tickets')) RETURNS text
LANGUAGE sql IMMUTABLE STRICT PARALLEL SAFE COST 2 AS 'SELECT prefix || n';
CREATE FUNCTION widest(VARIADIC parts text[]) RETURNS int
LANGUAGE sql IMMUTABLE AS 'SELECT max(length(part)) FROM unnest(parts) part';

CREATE TABLE purses (
  id text PRIMARY KEY DEFAULT util.tag('p', nextval('tickets')) CHECK (widest(id, 'x') < 9),
  balance bigint NOT NULL DEFAULT 0
);
CREATE INDEX by_width ON purses (widest(id));
CREATE VIEW shown AS SELECT id, widest(id, 'abc') AS width, balance FROM purses;

CREATE FUNCTION apply(legs leg[], wanted state DEFAULT 'open') RETURNS SETOF shown
LANGUAGE plpgsql SECURITY DEFINER SET search_path = public, util ROWS 2 AS $$
DECLARE
  one leg;
BEGIN
  FOREACH one IN ARRAY legs LOOP
    UPDATE purses SET balance = balance + one.amount WHERE id = one.account AND one.state = wanted;
  END LOOP;
  RETURN QUERY SELECT * FROM shown ORDER BY id;
END $$;
COMMENT ON FUNCTION apply IS 'Books them';
REVOKE ALL ON FUNCTION apply FROM PUBLIC;

CREATE FUNCTION about(p purses) RETURNS TABLE (id text, empty bool) LANGUAGE sql STABLE AS 'SELECT p.id, p.balance = 0';
CREATE PROCEDURE add_purse(OUT made text, amount cents DEFAULT 1)
LANGUAGE sql AS 'INSERT INTO public.purses (balance) VALUES (amount) RETURNING id';
CALL add_purse(NULL);

CREATE FUNCTION util.guard() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.balance := abs(NEW.balance); RETURN NEW; END';
CREATE TRIGGER "No debts" BEFORE INSERT OR UPDATE OF balance ON purses
FOR EACH ROW WHEN (NEW.balance < widest(NEW.id)) EXECUTE FUNCTION util.guard('it''s', 2);
COMMENT ON TRIGGER "No debts" ON purses IS 'Turns them round';
CREATE CONSTRAINT TRIGGER late AFTER UPDATE ON purses INITIALLY DEFERRED
FOR EACH ROW WHEN (OLD IS DISTINCT FROM NEW) EXECUTE FUNCTION util.guard();
CREATE TRIGGER resting AFTER TRUNCATE OR DELETE ON purses EXECUTE FUNCTION util.guard();
ALTER TABLE purses DISABLE TRIGGER resting, ENABLE ALWAYS TRIGGER late;
GRANT TRIGGER ON purses TO PUBLIC;
