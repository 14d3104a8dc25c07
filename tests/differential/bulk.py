"""Statements over tables large enough for batched writes and parallel scans."""

from peers import Statement
from statements import COLUMNS, TABLES, Statements

ROWS = 40_000
VALUES = """g % 16 - 3, (g % 9 - 2) * 10000000000, nullif(g % 41, 7) / 4.0, g % 3,
    substr(md5(g::text), 1, g % 40), nullif(substr('abc', 1, g % 4), ''), substr('USD', 1, 1 + g % 3),
    date '2024-03-07' + g % 7, timestamptz '2024-03-08 00:00Z' + g * interval '9 s', nullif(g % 3, 2) = 1,
    decode(md5((g % 900)::text), 'hex')"""


class Bulk(Statements):
    def load(self, table, first, count):
        order = self.pick("g", "g DESC", "md5(g::text)")
        rows = f"SELECT g, {VALUES} FROM generate_series({first}, {first + count}) g ORDER BY {order}"
        return f"INSERT INTO {table} (id, {', '.join(COLUMNS)}) {rows}"

    def fill(self, table):
        yield self.load(table, 0, ROWS)

    def digest(self):
        """Few rows that depend on many."""
        names = [f"a.{name}" for name in self.some_columns(3)]
        listed, table, where = ", ".join(names), self.pick(*TABLES), self.condition("a")
        order = ", ".join(name + self.direction() for name in names)
        link = self.pick("b.id = a.id", "b.id = a.id * 2 + a.n", "b.at = a.at AND b.blob = a.blob")
        join = f"{table} a {self.pick('JOIN', 'LEFT JOIN')} {self.pick(*TABLES)} b ON {link}"
        return self.pick(
            f"SELECT count(*), sum(id), {self.aggregate('a')} FROM {table} a WHERE {where}",
            f"SELECT count(b.id), sum(a.id), {self.aggregate('b')} FROM {join} WHERE {where}",
            f"SELECT * FROM {table} a ORDER BY {order}, id OFFSET {self.rng.randrange(ROWS)} LIMIT 5",
            f"SELECT {listed}, {self.aggregate('a')} FROM {join} GROUP BY {listed} ORDER BY {order} LIMIT 20",
            f"SELECT count(*), sum(n * n) FROM (SELECT count(*) n FROM {table} a GROUP BY {listed}) groups",
            f"SELECT count(*) FROM (SELECT DISTINCT {listed} FROM {table} a WHERE {where}) different",
            f"SELECT sum(id) FROM entries WHERE note {self.pick('IN', 'NOT IN')}"
            f" (SELECT note FROM parties a WHERE {where} AND note > '8' AND id % 9 = 0)",
        )

    def bulk_write(self):
        table, first = self.pick(*TABLES), self.rng.randrange(2 * ROWS)
        conflict = self.pick(
            "", " ON CONFLICT DO NOTHING", " ON CONFLICT (id) DO UPDATE SET n = excluded.n + 1"
        )
        changes = [
            "note = note || 'x'",
            "rate = rate + 1, done = NOT done",
            "amount = amount + 1",
            "blob = NULL",
        ]
        return self.pick(
            self.load(table, first, ROWS // 8) + conflict,
            f"UPDATE {table} a SET {self.pick(*changes)} WHERE {self.condition('a')}",
            f"UPDATE {table} a SET id = -1 - id WHERE {self.condition('a')} AND id % 3 = 0",
            f"DELETE FROM {table} a WHERE {self.condition('a')} AND id % 4 = {self.rng.randrange(4)}",
        )

    def next(self, failed):
        if failed:
            return self.pick("ROLLBACK", "ROLLBACK TO s")
        kinds = [self.digest, self.bulk_write, self.schema_change, self.control]
        return Statement(self.rng.choices(kinds, [55, 25, 10, 10])[0]())
