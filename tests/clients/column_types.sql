-- Columns, indexes and aggregates whose definitions a dump must spell out.
CREATE TYPE side AS ENUM ('debit', 'credit');
CREATE TYPE posting AS (side side, amount numeric(12, 2), notes text[]);
CREATE TABLE entries (
  id int PRIMARY KEY,
  cut_off time(0) DEFAULT '17:00',
  client inet CHECK (client << '10/8'),
  flags bit(4) DEFAULT B'0001' CHECK (flags & 8::bit(4) = B'0000'),
  sides side[] DEFAULT '{credit}',
  first posting DEFAULT ROW('debit', 0, NULL)::posting CHECK ((first).amount >= 0),
  rest posting[] DEFAULT '{"(credit,1,)"}',
  amount numeric GENERATED ALWAYS AS ((first).amount * 2) STORED,
  details jsonb UNIQUE
);
CREATE INDEX ON entries USING gin (details jsonb_path_ops, sides) WHERE id > 0;
CREATE INDEX ON entries USING gin ((details -> 'tags'));
CREATE UNIQUE INDEX ON entries (((first).amount));
CREATE FUNCTION later(anyelement, anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE STRICT AS 'SELECT $2';
CREATE AGGREGATE last(anyelement) (sfunc = later, stype = anyelement);
CREATE AGGREGATE how_many(int) (sfunc = array_append, stype = int[], initcond = '{}', finalfunc = cardinality);
CREATE VIEW newest AS SELECT last(first ORDER BY id), how_many(id) FROM entries WHERE details @? '$.tags';
INSERT INTO entries (id, client, first, details)
VALUES (1, '10.1.2.3', ('credit', 1.5, '{"a \"b\"",NULL}'), '{"tags": ["x"]}'), (2, NULL, DEFAULT, NULL);
