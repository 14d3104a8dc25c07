"""Salvage against a model, over random keys, partitions, foreign keys, mistakes, migrations and later writes.

After its statements, the tables must be as if the mistake had never been made, and all else had."""

import copy
import json
import random
from dataclasses import dataclass

import pytest
from harness import connect, eventually
from psycopg.sql import quote

SUSPENSE = 0  # The row that SET DEFAULT refers to.
IDS = range(10)
FIRST_PARTITION = range(5)
ACTIONS = ("CASCADE", "CASCADE", "SET NULL", "SET DEFAULT")


@dataclass
class Link:
    parent: "Table"
    action: str


class Table:
    """Rows are dictionaries by id. Columns go by their first names, and keys and links by numbers."""

    def __init__(self, name, rng):
        self.name = self.first_name = name
        self.key_type = rng.choice(["int", "text"])
        self.has_tenant = rng.random() < 0.5
        self.partitioned = rng.random() < 0.4
        self.links: dict[str, Link] = {}
        self.names = {column: column for column in ("tenant", "id", "amount", "fee")}
        self.rows: dict[int, dict] = {}  # As they are,
        self.wanted: dict[int, dict] = {}  # and as they should end.
        self.taken: set[int] = set()  # Lost keys that other rows have.
        self.rewritten = self.converted = False

    def value(self, column, value):
        keyed = self if column == "id" else self.links[column].parent if column in self.links else None
        return f"{value} \"\\, it's" if keyed and keyed.key_type == "text" and value is not None else value

    def literal(self, column, value):
        return quote(self.value(column, value))

    def literals(self, ids):
        return ", ".join(self.literal("id", each) for each in ids)


class World:
    def __init__(self, session, seed):
        self.run, self.rng, self.schema = session.execute, random.Random(seed), f"s{seed}"
        self.numbers = iter(range(100, 10_000))
        self.run(f"CREATE SCHEMA {self.schema}; SET search_path = {self.schema}")
        self.tables = [Table(f"t{n}", self.rng) for n in range(self.rng.randint(2, 4))]
        for table in self.tables:
            for n in range(self.rng.randint(0 if table is self.tables[0] else 1, 2)):
                table.links[f"link{n}"] = Link(
                    self.rng.choice([self.tables[0], *self.tables]), self.rng.choice(ACTIONS)
                )
                table.names[f"link{n}"] = f"link{n}"
            self.create(table)
        for table in self.tables:
            for column, link in table.links.items():
                columns = f"tenant, {column}" if link.parent.has_tenant else column
                only = f"({column})" if link.action == "SET NULL" else ""
                self.run(
                    f"ALTER TABLE {table.name} ADD FOREIGN KEY ({columns}) "
                    f"REFERENCES {link.parent.name} ON DELETE {link.action} {only}"
                )

    def create(self, table):
        columns = ["tenant int DEFAULT 1", f"id {table.key_type}", "amount int", "fee int"]
        for column, link in table.links.items():
            kind = f"{link.parent.key_type} DEFAULT {table.literal(column, SUSPENSE)}"
            if self.rng.random() < 0.5:
                self.run(f"CREATE DOMAIN {table.name}_{column} AS {kind}")
                kind = f"{table.name}_{column}"
            columns.append(f"{column} {kind}")
        columns.append("PRIMARY KEY (tenant, id)" if table.has_tenant else "PRIMARY KEY (id)")
        self.run(
            f"CREATE TABLE {table.name} ({', '.join(columns)})"
            + table.partitioned * " PARTITION BY LIST (id)"
        )
        if table.partitioned:
            for suffix, bound in (
                ("first", f"FOR VALUES IN ({table.literals(FIRST_PARTITION)})"),
                ("rest", "DEFAULT"),
            ):
                self.run(f"CREATE TABLE {table.name}_{suffix} PARTITION OF {table.name} {bound}")
        rows = [self.new_row(table, n, [None] if n == SUSPENSE else [None, *IDS]) for n in IDS]
        self.insert(table, rows)
        table.wanted = copy.deepcopy(table.rows)

    def new_row(self, table, key, parents=(None,)):
        row = {"tenant": 1, "id": key, "amount": next(self.numbers), "fee": next(self.numbers)}
        return row | {column: self.rng.choice(parents) for column in table.links}

    def insert(self, table, rows):
        values = [", ".join(table.literal(column, row.get(column)) for column in table.names) for row in rows]
        self.run(
            f"INSERT INTO {table.name} ({', '.join(table.names.values())}) VALUES ({'), ('.join(values)})"
        )
        table.rows |= {row["id"]: dict(row) for row in rows}

    def update(self, table, key, column, value):
        self.run(
            f"UPDATE {table.name} SET {table.names[column]} = {table.literal(column, value)} "
            f"WHERE {table.names['id']} = {table.literal('id', key)}"
        )
        table.rows[key][column] = value

    def referrers(self, parent):
        return [
            (table, column)
            for table in self.tables
            for column, link in table.links.items()
            if link.parent is parent
        ]

    def model_delete(self, parent, key):
        if parent.rows.pop(key, None) is None:
            return
        for table, column in self.referrers(parent):
            action = table.links[column].action
            for row in [row for row in table.rows.values() if row[column] == key]:
                if action == "CASCADE":
                    self.model_delete(table, row["id"])
                else:
                    row[column] = None if action == "SET NULL" else SUSPENSE

    def model_truncate_referrers(self, parent):
        for table, _ in self.referrers(parent):
            if table.rows:
                table.rows.clear()
                self.model_truncate_referrers(table)

    def make_mistake(self):
        first = self.tables[0]
        if self.rng.random() < 0.7:
            keys = self.rng.sample(IDS[1:], 3)
            self.run(f"DELETE FROM {first.name} WHERE id IN ({first.literals(keys)})")
            for key in keys:
                self.model_delete(first, key)
            return
        self.run(f"TRUNCATE {first.name}{first.partitioned * '_rest'} CASCADE")
        first.rows = {key: first.rows[key] for key in FIRST_PARTITION if first.partitioned}
        self.model_truncate_referrers(first)

    def write(self, table):
        kept = sorted(set(table.rows) - table.taken)
        gone = sorted(set(table.wanted) - set(table.rows))
        kind = self.rng.choice(["insert", "update", "relink", "relink", "take a key"])
        if kind == "take a key" and gone:
            key = self.rng.choice(gone)
            self.insert(table, [self.new_row(table, key)])
            self.update(table, key, "amount", next(self.numbers))
            table.taken.add(key)
        elif kind in ("update", "relink") and kept:
            key = self.rng.choice([key for key in kept if table.rows[key] != table.wanted[key]] or kept)
            column, value = "amount", next(self.numbers)
            if kind == "relink" and table.links:
                column = self.rng.choice(sorted(table.links))
                parent = table.links[column].parent
                if not (others := sorted(set(parent.rows) - parent.taken - {SUSPENSE})):
                    return
                value = self.rng.choice(others)
            self.update(table, key, column, value)
            table.wanted[key][column] = value
        else:
            key = next(self.numbers)
            table.wanted[key] = self.new_row(table, key)
            self.insert(table, [table.wanted[key]])

    def migrate(self, table):
        alter, fresh = f"ALTER TABLE {table.name}", f'"New {next(self.numbers)}"'
        kind = self.rng.choice(["column"] * 5 + ["table", "table", "drop", "drop", "rewrite", "convert"])
        if kind == "column":
            column = self.rng.choice(sorted(table.names))
            old = table.names[column]
            self.run(f"{alter} RENAME {old} TO {fresh}; {alter} ADD {old} int")
            table.names |= {column: fresh, fresh: old}
        elif kind == "table":
            self.run(f"{alter} RENAME TO {fresh}")
            table.name = fresh
        elif kind == "drop" and table.names.get("fee") == "fee":
            self.run(f"{alter} DROP {table.names.pop('fee')}")
        elif kind == "rewrite":
            self.run(f"VACUUM FULL {table.name}")
            table.rewritten = True
        elif kind == "convert":
            self.run(
                f"{alter} ALTER {table.names['amount']} TYPE numeric USING {table.names['amount']} * 100"
            )
            table.rewritten = table.converted = True
            for row in (*table.rows.values(), *table.wanted.values()):
                row["amount"] *= 100

    def settle_keys(self, table, lost):
        """Step 2 of "Get deleted rows back" in docs/recovery.md."""
        assert lost["keys_in_use"] == len(table.taken) or table.rewritten
        if table.rewritten and (kept := set(table.rows) - table.taken):
            self.run(f"DELETE FROM {lost['stored_in']} WHERE id IN ({table.literals(kept)})")
        for key in sorted(table.taken):
            other = next(self.numbers)
            self.update(table, key, "id", other)
            table.wanted[other] = table.rows[key]

    def check(self):
        for table in self.tables:
            rows = self.run(f"SELECT {', '.join(table.names.values())} FROM {table.name}").fetchall()
            assert set(rows) == {
                tuple(table.value(column, row.get(column)) for column in table.names)
                for row in table.wanted.values()
            }, table.first_name


def try_seed(shard, session, seed):
    """Whether it gave statements."""
    world = World(session, seed)
    [(moment,)] = session.execute("SELECT pg_current_wal_lsn()::text")
    world.make_mistake()
    for _ in range(world.rng.randint(2, 12)):
        world.rng.choice([world.write, world.write, world.migrate])(world.rng.choice(world.tables))

    done = shard.run(
        "salvage", f"{world.schema}.t0", "--to-lsn", moment, "--into", f"found{seed}", "--json", check=False
    )
    assert done.stdout, done.stderr
    found = json.loads(done.stdout)
    statements = "".join(table["put_back"] for table in found["tables"])
    assert done.returncode == bool(found.get("differences") or found.get("doubts"))
    if found.get("differences"):
        assert not statements and any(table.converted for table in world.tables), found
        return False
    assert done.returncode == 0 or any(table.rewritten for table in world.tables), found
    lost = {table["table"]: table for table in found["tables"] if table["kind"] == "lost"}
    for table in world.tables:
        if name := lost.get(f"{world.schema}.{table.first_name}"):
            world.settle_keys(table, name)
    shard.sql(statements)
    world.check()
    return True


@pytest.mark.parametrize("seeds", [range(30), range(30, 60)], ids=str)
def test_salvage_undoes_the_mistake_and_nothing_else(new_shard, seeds):
    shard = new_shard("shard").up(standbys=0, settings=["history_window=1h"])
    eventually("the window opens", lambda: shard.status()["history"])
    undone = 0
    with connect(shard.conninfo(), autocommit=True, prepare_threshold=None) as session:
        for seed in seeds:
            print("seed", seed)
            undone += try_seed(shard, session, seed)
            session.execute(f"DROP SCHEMA IF EXISTS found{seed}, s{seed} CASCADE")
    assert undone > len(seeds) * 2 / 3
