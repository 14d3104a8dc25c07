"""Random queries, writes and schema changes on two tables.

SQL leaves some things open: which of two errors comes first, which of 1.0 and 1.00 stands for a
group, which rows a LIMIT without a full order takes. Nothing generated here depends on them.
"""

import re

from literals import mistyped, quoted
from peers import Statement

# Each column's type, and values from a range small enough to collide.
COLUMNS = {
    "n": ("integer", lambda rng: str(rng.randint(-3, 12))),
    "big": ("bigint", lambda rng: str(rng.randint(-2, 6) * 10 ** rng.choice([0, 10]))),
    "amount": ("numeric(12,2)", lambda rng: f"{rng.randint(-8, 40) / 4:.{rng.choice([2, 3])}f}"),
    "rate": ("float8", lambda rng: rng.choice(["0.5", "1", "2.25", "-3", "1024"])),
    "note": (
        "text",
        lambda rng: rng.choice(["", "a", "ab", "ab ", "b", "B", "é", "a,b", 'q"', "l\nm", "t\tu", "\\N"]),
    ),
    "code": ("varchar(3)", lambda rng: rng.choice(["a", "ab", "abc", "b", "c"])),
    "unit": ("char(3)", lambda rng: rng.choice(["USD", "EU", "a", "ab"])),
    "day": ("date", lambda rng: f"2024-03-{rng.randint(7, 13):02}"),
    "at": ("timestamptz", lambda rng: f"2024-03-{rng.randint(8, 12):02} {rng.choice([0, 5, 12])}:00+00"),
    "done": ("boolean", lambda rng: rng.choice("tf")),
    "blob": ("bytea", lambda rng: rng.choice(["\\x", "\\x00", "\\x0001", "\\x01", "\\xff"])),
}
NUMBERS = ["n", "big", "amount", "rate"]
KIN = [NUMBERS, ["note", "code", "unit"], ["day", "at"], ["done"], ["blob"]]
TABLES = ["entries", "parties"]
IDS = 80


def with_parameters(statement):
    """The same statement, with a parameter for each quoted literal."""
    values = []

    def replace(literal):
        values.append(literal[1].replace("''", "'"))
        return f"${len(values)}"

    statement.text = re.sub(r"'((?:[^']|'')*)'", replace, statement.text)
    statement.parameters = values
    return statement


class Statements:
    def __init__(self, rng):
        self.rng, self.serial = rng, 0

    def pick(self, *choices):
        return self.rng.choice(choices)

    def maybe(self, text, chance=0.5):
        return text if self.rng.random() < chance else ""

    def some_columns(self, most):
        return self.rng.sample(list(COLUMNS), self.rng.randint(1, most))

    def kin_of(self, name):
        return self.rng.choice(next(group for group in KIN if name in group))

    def literal(self, name):
        return "NULL" if self.rng.random() < 0.1 else quoted(COLUMNS[name][1](self.rng))

    def bound(self, name):
        """A constant to compare with, sometimes of another type."""
        kin = self.kin_of(name)
        return self.pick(self.literal(name), f"{self.literal(kin)}::{COLUMNS[kin][0]}")

    def direction(self):
        return self.pick("", "", " DESC") + self.pick("", "", "", " NULLS FIRST", " NULLS LAST")

    def condition(self, alias, depth=2):
        rng, name = self.rng, self.rng.choice(list(COLUMNS))
        column, operator = f"{alias}.{name}", self.pick("=", "=", "<", "<=", ">", ">=", "<>")
        if depth > 0 and rng.random() < 0.5:
            joint = self.pick("AND", "AND", "AND", "OR", "AND NOT")
            return f"({self.condition(alias, depth - 1)} {joint} {self.condition(alias, depth - 1)})"
        items = ", ".join(self.literal(name) for _ in range(self.pick(1, 3, 10)))
        return self.pick(
            *[f"{column} {operator} {self.bound(name)}"] * 4,
            f"{self.bound(name)} {operator} {column}",
            f"{alias}.id {operator} {rng.randrange(IDS)}{self.pick('', '', '.5', '0000000000')}",
            f"{alias}.id IN ({rng.randrange(IDS)}, {rng.randrange(IDS)}, {rng.randrange(IDS)})",
            f"{column} BETWEEN {self.bound(name)} AND {self.bound(name)}",
            f"{column} {self.maybe('NOT ', 0.2)}IN ({items})",
            f"{column} IS {self.maybe('NOT ')}NULL",
            f"{column} {operator} {alias}.{self.kin_of(name)}",
            f"{alias}.{self.pick('note', 'code')} LIKE {self.pick(*map(quoted, ['a%', '%b', 'a_', 'ab']))}",
            f"({column}, {alias}.id) {operator} ({self.literal(name)}, {rng.randrange(IDS)})",
        )

    def filter(self, alias):
        name, source = (
            self.rng.choice(list(COLUMNS)),
            f"FROM {self.pick(*TABLES)} s WHERE {self.condition('s', 1)}",
        )
        return self.pick(
            *[self.condition(alias)] * 8,
            f"{alias}.{name} {self.pick('IN', 'NOT IN', '< ANY', '>= ALL')}"
            f" (SELECT s.{self.kin_of(name)} {source})",
            f"{alias}.amount > (SELECT {self.pick('avg', 'min', 'max')}(s.amount) {source})",
            f"{self.maybe('NOT ')}EXISTS (SELECT 1 {source} AND s.{name} = {alias}.{name})",
        )

    def limit(self):
        return self.maybe(f" LIMIT {self.rng.randrange(12)}") + self.maybe(
            f" OFFSET {self.rng.randrange(4)}", 0.2
        )

    def source(self):
        """A FROM clause, and its aliases."""
        if self.rng.random() < 0.6:
            return f"{self.pick(*TABLES)} a", ["a"]
        clause, aliases = f"{self.pick(*TABLES)} a", ["a", "b", "c"][: self.pick(2, 2, 2, 3)]
        for at, alias in enumerate(aliases[1:], 1):
            table, name, other = (
                self.pick(*TABLES),
                self.rng.choice(list(COLUMNS)),
                self.rng.choice(aliases[:at]),
            )
            table = self.pick(table, table, f"(SELECT * FROM {table} s WHERE {self.condition('s', 1)})")
            link = self.pick(
                f"{other}.n = {alias}.id",
                f"{other}.{name} = {alias}.{self.kin_of(name)}",
                f"{other}.id = {alias}.id + 1",
            )
            extra = self.maybe(f" AND {self.condition(self.pick(other, alias), 0)}")
            clause += f" {self.pick('', '', 'LEFT ', 'LEFT ', 'RIGHT ')}JOIN {table} {alias} ON {link}{extra}"
        return clause, aliases

    def aggregate(self, alias):
        name = self.rng.choice(list(COLUMNS))
        return self.pick(
            "count(*)",
            f"count({self.maybe('DISTINCT ')}{alias}.{name})",
            f"{self.pick('sum', 'avg')}({self.maybe('DISTINCT ', 0.2)}{alias}.{self.pick(*NUMBERS)})",
            f"{self.pick('min', 'max')}({alias}.{name})",
            f"sum({alias}.amount * {alias}.n) FILTER (WHERE {self.condition(alias, 0)})",
            f"string_agg({alias}.id::text, ',' ORDER BY {alias}.{name}{self.direction()}, {alias}.id)",
            f"array_agg(DISTINCT {alias}.n ORDER BY {alias}.n{self.direction()})",
        )

    def window(self, alias, ids):
        """`ids` put the rows in one order, which a frame of rows needs."""
        partition = self.maybe(f"PARTITION BY {alias}.{self.pick(*COLUMNS)} ")
        order = f"ORDER BY {alias}.{self.pick(*COLUMNS)}{self.direction()}"
        total = self.pick("count(*)", f"sum({alias}.amount)", f"avg({alias}.n)", f"max({alias}.at)")
        return self.pick(
            f"row_number() OVER ({partition}{order}, {ids})",
            f"{total} OVER ({partition}{self.maybe(order, 0.7)})",
            f"{total} OVER ({partition}{order}, {ids} ROWS UNBOUNDED PRECEDING)",
        )

    def query(self):
        source, aliases = self.source()
        tail = f"FROM {source}{self.maybe(' WHERE ' + self.filter(self.pick(*aliases)), 0.85)}"
        shown = [f"{self.pick(*aliases)}.{name}" for name in self.some_columns(3)]
        listed, order = ", ".join(shown), ", ".join(column + self.direction() for column in shown)
        ids = ", ".join(f"{alias}.id{self.pick('', ' DESC')}" for alias in aliases)
        totals = ", ".join(self.aggregate(self.pick(*aliases)) for _ in range(self.rng.randint(1, 3)))
        windows = ", ".join(self.window(self.pick(*aliases), ids) for _ in range(self.rng.randint(1, 2)))
        latest = f"SELECT s.id FROM entries s WHERE s.n = a.n AND {self.condition('s', 0)}"
        latest += " ORDER BY s.at DESC, 1 LIMIT 1"
        having = self.maybe(f" HAVING count(*) {self.pick('>', '=', '<')} 2", 0.3)
        return self.pick(
            Statement(f"SELECT a.id, {listed} {tail}", ordered=False),
            Statement(f"SELECT {listed} {tail} ORDER BY {order}{self.limit()}"),
            Statement(
                f"SELECT * {tail} ORDER BY {self.maybe(order + ', ')}{ids}{self.limit()}",
                binary=self.rng.random() < 0.2,
            ),
            Statement(f"SELECT DISTINCT {listed} {tail} ORDER BY {order}{self.limit()}"),
            Statement(f"SELECT DISTINCT ON ({listed}) a.id {tail} ORDER BY {order}, {ids}"),
            Statement(f"SELECT a.n {tail} UNION {self.maybe('ALL ')}SELECT id FROM parties", ordered=False),
            Statement(f"SELECT a.id, ({latest}) {tail}", ordered=False),
            Statement(f"SELECT {listed}, {windows} {tail}", ordered=False),
            Statement(f"SELECT {totals} {tail}{having}"),
            Statement(
                f"SELECT {listed}, {totals} {tail} GROUP BY {listed}{having} ORDER BY {order}{self.limit()}"
            ),
            Statement(
                f"COPY (SELECT {listed} {tail} ORDER BY {order}) TO STDOUT ({self.copy_options(out=True)})"
            ),
        )

    def copy_options(self, out):
        more = [
            "FORMAT binary",
            "FORMAT csv, HEADER, FORCE_QUOTE *",
            "FORMAT csv, DELIMITER ';', NULL 'a', ESCAPE '\\'",
            "HEADER, DELIMITER ','",
        ]
        return self.pick("FORMAT text", "FORMAT csv", *(more if out else []))

    def copy_in(self):
        rng, names, options = self.rng, self.some_columns(3), self.copy_options(out=False)
        fields = [COLUMNS[name][1](rng) for name in names]
        # PostgreSQL reads ahead, so a bad second line would come before a duplicate in the first.
        self.serial += 1
        fields.insert(0, str(IDS * self.serial if "\n" in "".join(fields) else rng.randrange(IDS)))
        if "csv" in options:
            line = ",".join(self.pick(field, '"' + field.replace('"', '""') + '"') for field in fields)
        else:
            line = "\t".join(
                self.pick(field, field.replace("\\", "\\\\").replace("\n", "\\n").replace("\t", "\\t"))
                for field in fields
            )
        data = self.pick(line, line, mistyped(rng, line)) + self.pick("\n", "\r\n", "\r", "")
        return Statement(
            f"COPY {self.pick(*TABLES)} (id, {', '.join(names)}) FROM STDIN ({options})",
            copy_data=data.encode(),
        )

    def assignment(self, alias):
        name = self.rng.choice(list(COLUMNS))
        return self.pick(
            f"{name} = {self.bound(name)}",
            f"{name} = {alias}.{self.kin_of(name)}",
            f"{name} = DEFAULT",
            f"amount = {alias}.amount + {self.literal('amount')}, n = {alias}.n - 1",
        )

    def insert(self, table):
        names = self.pick(list(COLUMNS), self.some_columns(6))
        rows = ", ".join(
            f"({self.rng.randrange(IDS)}, {', '.join(map(self.literal, names))})"
            for _ in range(self.pick(1, 1, 3))
        )
        conflict = self.pick(
            "",
            " ON CONFLICT DO NOTHING",
            " ON CONFLICT (id) DO NOTHING",
            f" ON CONFLICT (id) DO UPDATE SET {self.assignment(self.pick('a', 'excluded'))}"
            f"{self.maybe(' WHERE ' + self.condition('a', 0))}",
        )
        return f"INSERT INTO {table} AS a (id, {', '.join(names)}) VALUES {rows}{conflict}"

    def write(self):
        table, one = self.pick(*TABLES), f"a.id = {self.rng.randrange(IDS)}"
        text = self.pick(
            *[self.insert(table) for _ in range(4)],
            f"INSERT INTO {table} (id, n, note) SELECT id, n, note FROM {self.pick(*TABLES)} a"
            f" WHERE {self.condition('a')} ORDER BY id LIMIT 3 ON CONFLICT DO NOTHING",
            f"UPDATE {table} a SET {self.assignment('a')} WHERE {one}",
            f"UPDATE {table} a SET id = {self.rng.randrange(IDS)} WHERE {one}",
            f"UPDATE {table} a SET rate = 3 - rate, done = NOT done WHERE {self.filter('a')}",
            f"DELETE FROM {table} a WHERE {self.condition('a')} AND a.id % 9 = {self.rng.randrange(9)}",
        )
        return Statement(
            text + self.maybe(f" RETURNING id, {', '.join(self.some_columns(3))}"), ordered=False
        )

    def index(self):
        names, table = self.some_columns(3), self.pick(*TABLES)
        # A bulk update changes these two, and would meet a unique index in the order of its scan.
        unique = self.maybe("UNIQUE ", 0.3) if len(names) > 1 and not {"rate", "done"} & set(names) else ""
        keys = ", ".join(name + self.direction() for name in names)
        partial = self.maybe(f" WHERE {table}.{self.pick('n > 3', 'code IS NOT NULL', 'amount <> 0')}", 0.2)
        return f"CREATE {unique}INDEX index_{self.rng.randrange(12)} ON {table} ({keys}){partial}"

    def schema_change(self):
        self.serial += 1
        table, name = self.pick(*TABLES), self.rng.choice(list(COLUMNS))
        return self.pick(
            *[self.index()] * 4,
            *[f"DROP INDEX {self.maybe('IF EXISTS ')}index_{self.rng.randrange(12)}"] * 2,
            f"ALTER TABLE {table} ADD COLUMN added_{self.serial} {COLUMNS[name][0]}"
            f"{self.maybe(' DEFAULT ' + self.literal(name))}",
            f"ALTER TABLE {table} ADD CONSTRAINT rule_{self.serial} CHECK (n <> {self.rng.randint(-3, 30)})",
        )

    def fill(self, table):
        return (self.insert(table) for _ in range(IDS))

    def tables(self):
        yield f"DROP TABLE IF EXISTS {', '.join(TABLES)}"
        columns = ", ".join(
            f"{name} {kind}{self.maybe(' DEFAULT ' + self.literal(name), 0.3)}"
            for name, (kind, _) in COLUMNS.items()
        )
        for table in TABLES:
            key = self.pick(
                "PRIMARY KEY (id)",
                "PRIMARY KEY (id)",
                "UNIQUE (id)",
                "UNIQUE (id), PRIMARY KEY (unit, id)",
                "UNIQUE (id), PRIMARY KEY (amount, id)",
            )
            yield f"CREATE TABLE {table} (id bigint NOT NULL, {columns}, {key}, CHECK (amount > -2))"
            yield from self.fill(table)
        yield from (self.index() for _ in range(4))

    def control(self):
        begins = ["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"]
        return self.pick(*begins, "SAVEPOINT s", "SAVEPOINT s", "ROLLBACK TO s", "RELEASE s", "COMMIT")

    def next(self, failed):
        if failed and self.rng.random() < 0.8:
            return self.pick("ROLLBACK", "ROLLBACK TO s", "COMMIT")
        kinds = [self.query, self.write, self.copy_in, self.schema_change, self.control]
        statement = self.rng.choices(kinds, [55, 30, 5, 2, 8])[0]()
        takes_parameters = isinstance(statement, Statement) and not statement.text.startswith("COPY")
        return with_parameters(statement) if takes_parameters and self.rng.random() < 0.3 else statement
