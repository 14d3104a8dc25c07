"""Random triggers on a parent and its child, and random writes. Each tells what it sees in a notice."""

from key_schedules import KeySchedules
from peers import Statement
from schedules import Schedules

KEYS = 14
OPERATIONS = ["INSERT", "UPDATE", "DELETE"]
ACTIONS = ["NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "SET NULL"]

FUNCTION = """
CREATE OR REPLACE FUNCTION act() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  key int := coalesce(NEW.id, OLD.id, 3);
BEGIN
  RAISE NOTICE 'fired % % % % % % % at % sees % %',
    TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_NAME, OLD, NEW,
    pg_trigger_depth(), (SELECT ROW(count(*), sum(n)) FROM parent), (SELECT ROW(count(p), sum(n)) FROM child);
  -- Deferred triggers could go on for ever. For TRUNCATE, see the differences in README.md.
  IF pg_trigger_depth() < 3 AND nextval('deeds') < 2000 AND (TG_WHEN, TG_OP) <> ('BEFORE', 'TRUNCATE') THEN
    CASE TG_ARGV[0]
      WHEN 'skip' THEN IF key % 3 = 0 THEN RETURN NULL; END IF;
      WHEN 'change' THEN IF NEW.id IS NOT NULL THEN NEW.n := (NEW.n + 1) % 10; END IF;
      WHEN 'move' THEN IF NEW.id % 4 = 0 THEN NEW.id := NEW.id + 21; END IF;
      WHEN 'fail' THEN IF NEW.n = 7 THEN RAISE check_violation; END IF;
      WHEN 'adopt' THEN INSERT INTO parent VALUES (key, NULL, 1) ON CONFLICT DO NOTHING;
      WHEN 'count' THEN UPDATE parent SET n = (n + 1) % 10 WHERE id = key + 1;
      WHEN 'erase' THEN DELETE FROM parent WHERE id = key + 2;
      WHEN 'prune' THEN DELETE FROM child WHERE id = key + 1;
      WHEN 'hurry' THEN SET CONSTRAINTS ALL IMMEDIATE;
      WHEN 'delay' THEN SET CONSTRAINTS ALL DEFERRED;
      WHEN 'try' THEN
        BEGIN
          INSERT INTO child VALUES (key + 1, key, 2);
          IF key % 2 = 0 THEN RAISE unique_violation; END IF;
        EXCEPTION WHEN integrity_constraint_violation THEN RAISE NOTICE 'fired and caught %', SQLSTATE;
        END;
      ELSE NULL;
    END CASE;
  END IF;
  RETURN coalesce(NEW, OLD);
END $$"""


class Triggers:
    def __init__(self, rng):
        self.rng = rng
        self.names = []

    def tables(self):
        rng = self.rng
        self.names = []
        yield "DROP TABLE IF EXISTS child, parent; DROP SEQUENCE IF EXISTS deeds; CREATE SEQUENCE deeds"
        yield FUNCTION
        yield (
            "CREATE TABLE parent (id int PRIMARY KEY, p int, n int);"
            " CREATE TABLE child (id int PRIMARY KEY, p int REFERENCES parent"
            f" ON DELETE {rng.choice(ACTIONS)} ON UPDATE {rng.choice(ACTIONS)}"
            f" {rng.choice(['', 'DEFERRABLE', 'INITIALLY DEFERRED'])}, n int); CREATE INDEX ON child (p, id);"
            " INSERT INTO parent SELECT i, i, i FROM generate_series(0, 9) i;"
            " INSERT INTO child SELECT i, i / 2, i FROM generate_series(0, 6) i"
        )
        for _ in range(rng.randint(1, 8)):
            yield self.trigger()

    def trigger(self):
        rng = self.rng
        table, name = rng.choice(["parent", "child"]), f'"{rng.choice("AZaz")}{len(self.names)}"'
        self.names.append((table, name))
        timing, for_row = rng.choice(["BEFORE", "AFTER", "AFTER"]), rng.random() < 0.7
        operations = rng.sample(OPERATIONS + ([] if for_row else ["TRUNCATE"]), rng.randint(1, 3))
        conditions = ["", "", "", "WHEN (pg_trigger_depth() = 0)"]
        if for_row and "INSERT" not in operations:
            conditions.append("WHEN (OLD.n % 2 = 0)")
        if for_row and "DELETE" not in operations:
            conditions.append("WHEN (NEW.p > 1)")
        if for_row and operations == ["UPDATE"]:
            conditions.append("WHEN (OLD IS DISTINCT FROM NEW)")
        deferral = ""
        if for_row and timing == "AFTER":
            deferral = rng.choice(["", "", "DEFERRABLE", "INITIALLY DEFERRED", "INITIALLY DEFERRED"])
        deeds = "watch watch change change move fail adopt count erase prune hurry delay try".split()
        # PostgreSQL would let a trigger that skips a cascade leave an orphan.
        deeds += ["skip", "skip"] if table == "parent" or operations == ["INSERT"] else []
        events = " OR ".join(operations).replace(
            "UPDATE", rng.choice(["UPDATE"] * 2 + ["UPDATE OF n", "UPDATE OF id, p"])
        )
        return (
            f"CREATE {'CONSTRAINT' if deferral else ''} TRIGGER {name} {timing} {events} ON {table}"
            f" {deferral} FOR EACH {'ROW' if for_row else 'STATEMENT'} {rng.choice(conditions)}"
            f" EXECUTE FUNCTION act({rng.choice(deeds)})"
        )

    def rows(self):
        """Some lists are long enough for a batch."""
        rng = self.rng
        first, count = rng.choice([(rng.randrange(KEYS), rng.randint(1, 2)), (rng.randrange(20, 900), 12)])
        return [(first + i, rng.randrange(6), rng.randrange(10)) for i in range(count)]

    def write(self, table):
        rng = self.rng
        low = rng.randrange(KEYS)
        where = rng.choice([f"id = {low}", f"id BETWEEN {low} AND {low + 3}", f"id >= {low}"])
        insert = f"INSERT INTO {table} AS t VALUES {', '.join(map(str, self.rows()))}"
        return rng.choice(
            [
                insert,
                f"{insert} ON CONFLICT DO NOTHING",
                f"{insert} ON CONFLICT (id) DO UPDATE SET n = excluded.n {rng.choice(['', 'WHERE t.n < 5'])}",
                f"UPDATE {table} SET n = {rng.choice(['n', '(n + 3) % 10'])} WHERE {where}",
                f"UPDATE {table} SET p = {rng.randrange(KEYS)} WHERE {where}",
                f"UPDATE {table} SET id = id + {rng.choice([0, 5, 1000])} WHERE {where}",
                f"DELETE FROM {table} WHERE {where}",
            ]
        )

    def next(self, failed):
        rng = self.rng
        if failed:
            return rng.choice(["ROLLBACK", "ROLLBACK TO s", "ROLLBACK TO s"])
        one, other = rng.sample(["parent", "child"], 2)
        table, name = rng.choice(self.names)
        copied = "".join("\t".join(map(str, row)) + "\n" for row in self.rows())
        return rng.choice(
            [
                *[self.write(one)] * 6,
                *[self.write(one) + " RETURNING *"] * 3,
                f"WITH w AS ({self.write(one)}) {self.write(rng.choice([one, other]))}",
                f"WITH w AS ({self.write(one)} RETURNING *) INSERT INTO {other} SELECT id + 7, p, n FROM w",
                f"DO $$BEGIN {self.write(one)}; COMMIT; {self.write(other)}; END$$",
                Statement(f"COPY {one} FROM STDIN", copy_data=copied.encode()),
                "INSERT INTO parent SELECT i, i, i FROM generate_series(0, 5) i ON CONFLICT DO NOTHING",
                *["BEGIN; SAVEPOINT s"] * 2,
                "COMMIT",
                "ROLLBACK TO s",
                f"SET CONSTRAINTS {rng.choice(['ALL', name])} {rng.choice(['DEFERRED', 'IMMEDIATE'])}",
                rng.choice(
                    [
                        f"TRUNCATE {one} CASCADE",
                        f"ALTER TABLE {table} DISABLE TRIGGER {name}",
                        f"ALTER TABLE {table} ENABLE TRIGGER USER",
                    ]
                ),
                "SELECT * FROM parent ORDER BY id; SELECT * FROM child ORDER BY p, id",
            ]
        )


def counting_triggers(table, column):
    """A trigger that ran twice, or on a stale row, would leave another sum in its row or its sequence."""
    return (
        f"; DROP SEQUENCE IF EXISTS {table}_calls; CREATE SEQUENCE {table}_calls;"
        f" CREATE OR REPLACE FUNCTION count_{table}() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN"
        f" PERFORM nextval('{table}_calls'); IF TG_OP = 'DELETE' THEN RETURN OLD; END IF;"
        f" NEW.{column} := NEW.{column} + coalesce(OLD.{column} % 3, 1); RETURN NEW; END$$;"
        f" CREATE TRIGGER counts BEFORE INSERT OR UPDATE OR DELETE ON {table}"
        f" FOR EACH ROW EXECUTE FUNCTION count_{table}()"
    )


class TriggerSchedules(Schedules):
    contents = f"{Schedules.contents}; SELECT nextval('accounts_calls')"

    def tables(self, rng):
        return super().tables(rng) + counting_triggers("accounts", "balance")


class CascadingTriggerSchedules(KeySchedules):
    contents = f"{KeySchedules.contents}; SELECT nextval('accounts_calls'), nextval('entries_calls')"

    def tables(self, rng):
        return (
            super().tables(rng)
            + counting_triggers("accounts", "balance")
            + counting_triggers("entries", "amount")
        )
