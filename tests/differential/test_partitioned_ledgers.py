"""Random partitioned tables with keys, triggers and changes of their partitions, beside PostgreSQL."""

import random

import pytest
from peers import Pair, Statement
from test_differential import SEEDS, conclude

KEYS = range(5)
ACTIONS = "CASCADE", "CASCADE", "SET NULL", "SET DEFAULT", "NO ACTION"
START = """
DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s;
CREATE FUNCTION renumber() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN NEW.id := (NEW.id + 2) % 4; RETURN NEW; END';
CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n := NEW.n + 1; RETURN NEW; END';
CREATE TABLE parent (k int, id int, n int DEFAULT 0, PRIMARY KEY (k, id)) PARTITION BY LIST (k);
CREATE TABLE child (tag int, k int DEFAULT 0, id int DEFAULT 0, n int DEFAULT 0) PARTITION BY LIST (k)
"""
ROWS = Statement(
    "; ".join(f"SELECT tableoid::regclass::text, * FROM {table}" for table in ("parent", "child")),
    ordered=False,
)


class Ledger:
    """Each write names one row, so that the order of rows cannot decide which error comes first."""

    def __init__(self, rng):
        self.rng, self.tags = rng, 0

    def tables(self):
        rng = self.rng
        yield START
        for table in "parent", "child":
            yield from (self.new_partition(table, key) for key in (0, *rng.sample(KEYS[1:], 2)))
            yield f"CREATE TABLE {table}_rest PARTITION OF {table} DEFAULT"
        yield "INSERT INTO parent SELECT k, id FROM generate_series(0, 4) k, generate_series(0, 1) id"
        yield "INSERT INTO child SELECT -10 * k - id, k, id FROM parent"
        yield (
            "ALTER TABLE child ADD FOREIGN KEY (k, id) REFERENCES parent"
            f" ON UPDATE {rng.choice(ACTIONS)} ON DELETE {rng.choice(ACTIONS)}"
        )

    def new_partition(self, table, key):
        name, bound = f"{table}_{key}", f"FOR VALUES IN ({key})"
        return self.rng.choice(
            [
                f"CREATE TABLE {name} PARTITION OF {table} {bound}",
                f"CREATE TABLE {name} PARTITION OF {table} (id DEFAULT 1) {bound}",
                f"CREATE TABLE {name} (LIKE {table}); ALTER TABLE {table} ATTACH PARTITION {name} {bound}",
                f"CREATE TABLE {name} PARTITION OF {table} {bound} PARTITION BY LIST (id);"
                f" CREATE TABLE {name}_a PARTITION OF {name} FOR VALUES IN (0, 2);"
                f" CREATE TABLE {name}_b PARTITION OF {name} DEFAULT",
            ]
        )

    def change(self):
        rng = self.rng
        table, key = rng.choice(["parent", "child"]), rng.choice(KEYS)
        level = rng.choice([table, table, f"{table}_{key}"])
        function, occasion = rng.choice([("renumber", "INSERT"), ("mark", "INSERT"), ("mark", "UPDATE")])
        return rng.choice(
            [
                f"CREATE OR REPLACE TRIGGER {function} BEFORE {occasion} ON {table}"
                f" FOR EACH ROW EXECUTE FUNCTION {function}()",
                f"ALTER TABLE {level} {rng.choice(['DISABLE', 'ENABLE'])} TRIGGER {function}",
                f"ALTER TABLE {level} ALTER n {rng.choice(['SET', 'DROP'])} NOT NULL",
                f"ALTER TABLE {level} ALTER id SET DEFAULT {rng.randrange(2)}",
                f"CREATE INDEX ON {level} (id, n)",
                f"DROP TABLE child_{key}",
                f"ALTER TABLE child DETACH PARTITION child_rest; {self.new_partition('child', key)};"
                f" WITH moved AS (DELETE FROM child_rest WHERE k = {key} RETURNING *)"
                " INSERT INTO child TABLE moved;"
                " ALTER TABLE child ATTACH PARTITION child_rest DEFAULT",
            ]
        )

    def insertion(self):
        self.tags += 1
        k, number, n = self.rng.choice(KEYS), self.rng.randrange(3), self.rng.choice([0, 0, "NULL"])
        return f"INSERT INTO child VALUES ({self.tags}, {k}, {number}, {n})"

    def write(self):
        rng = self.rng
        row = f"(k, id) = ({rng.choice(KEYS)}, {rng.randrange(3)})"
        k, number = rng.choice(KEYS), rng.randrange(4)
        return rng.choice(
            [
                self.insertion(),
                f"INSERT INTO parent VALUES ({k}, {number}) ON CONFLICT (k, id) DO UPDATE SET n = 9",
                f"UPDATE parent SET k = {k}, id = {number} WHERE {row} RETURNING *",
                f"UPDATE parent SET k = {k} WHERE {row}",
                f"UPDATE child SET k = {k} WHERE tag = {-10 * rng.choice(KEYS)} RETURNING *",
                f"DELETE FROM parent WHERE {row}",
                "DELETE FROM child WHERE n IS NULL",
            ]
        )


@pytest.mark.parametrize("isolation", ["READ COMMITTED", "REPEATABLE READ"])
def test_random_ledgers(lone_node, postgres, isolation):
    pair, earlier = (Pair(lone_node.conninfo(), postgres) for _ in range(2))
    earlier.tally = pair.tally
    for each in pair, earlier:
        each.check("SET search_path = s")

    def insert_across(change, insertion):
        earlier.check(f"BEGIN ISOLATION LEVEL {isolation}; SELECT 1")
        pair.check(change)
        ours = earlier.ours.run(insertion)
        if ours.state != "40001" or isolation == "READ COMMITTED":
            pair.tally.record(insertion, ours, earlier.theirs.run(insertion))
        for peer in earlier.ours, earlier.theirs:
            peer.run("COMMIT")

    for rng in (random.Random(f"{seed} {number}") for seed in SEEDS for number in range(4)):
        ledger = Ledger(rng)
        story = list(ledger.tables())
        assert all(map(pair.check, story)), pair.tally
        for _ in range(80):
            if rng.random() < 0.3:
                story += ledger.change(), ledger.insertion()
                insert_across(*story[-2:])
            else:
                story.append(ledger.write())
                pair.check(story[-1])
            pair.check(ROWS)
            assert not pair.tally.differences, "\n".join(story + pair.tally.differences)
    conclude(pair.tally)
