"""Random expressions over every type, free to overflow, mix types and fail."""

from literals import STRINGS, TYPES, ZONES, mistyped, quoted, value
from peers import Statement

INTEGERS = ["smallint", "integer", "bigint"]
FAMILIES = [
    [*INTEGERS, "numeric", "float8", "real"],
    STRINGS,
    ["date", "timestamp", "timestamptz"],
    ["json", "jsonb"],
]
MODIFIED = {
    "numeric": [
        "numeric(5,2)",
        "numeric(18,4)",
        "numeric(38,10)",
        "numeric(3)",
        "numeric(4,-2)",
        "numeric(2,4)",
    ],
    "varchar": ["varchar(3)"],
    "char(4)": ["char", "char(6)"],
    "timestamp": ["timestamp(0)", "timestamp(3)"],
    "timestamptz": ["timestamptz(2)"],
    "interval": ["interval(1)", "interval year", "interval day to minute", "interval minute to second(2)"],
}
# A name in braces is an operand: of that type, of the result's ("same") or of its family ("kin").
ARITHMETIC = [
    "{same} + {kin}",
    "{kin} - {same}",
    "{same} * {kin}",
    "{same} / {kin}",
    "- {same}",
    "abs({same})",
]
ROUNDING = ["round({same})", "trunc({same} + 0)", "floor({same})", "ceil({same})", "sign({same})"]
SHIFTS = ["{same} + {interval}", "{interval} + {same}", "{same} - {interval}", "date_trunc({unit}, {same})"]
JSON_PARTS = ["{same} -> {key}", "{same} -> {small}", "{same} #> {path}"]
FORMS = {
    "smallint": [*ARITHMETIC, "{same} % {same}"],
    "integer": [
        *ARITHMETIC,
        "{same} % {kin}",
        "length({string})",
        "length({bytea})",
        "octet_length({string})",
        "{date} - {date}",
        "position({string} in {string})",
        "{boolean}::integer",
        "jsonb_array_length({jsonb})",
    ],
    "bigint": [*ARITHMETIC, "mod({same}, {integer})"],
    "numeric": [
        *ARITHMETIC * 2,
        *ROUNDING,
        "{same} % {same}",
        "{same} / {same}",
        "round({same}, {small})",
        "trunc({same}, {small})",
        "extract({field} from {time})",
        "extract({field} from {interval})",
    ],
    "float8": [*ARITHMETIC, *ROUNDING, "power({same}, {small})", "{same} ^ {same}"],
    "real": ARITHMETIC,
    "text": [
        "{string} || {string}",
        "{string} || {any}",
        "{any} || {string}",
        "md5({string})",
        "md5({bytea})",
        "repeat({string}, {small})",
        "substr({string}, {small})",
        "substr({string}, {small}, {small})",
        "{any}::text",
        "lower({string})",
        "upper({string})",
        "trim({string})",
        "rtrim({string}, {string})",
        "left({string}, {small})",
        "right({string}, {small})",
        "lpad({string}, {small}, {string})",
        "rpad({string}, {small})",
        "replace({string}, {string}, {string})",
        "split_part({string}, {string}, {small})",
        "concat({any}, {any})",
        "concat_ws({string}, {any}, {any})",
        "encode({bytea}, 'hex')",
        *[
            f"{{{kind}}} {part}"
            for kind in ("json", "jsonb")
            for part in ("->> {key}", "->> {small}", "#>> {path}")
        ],
        "jsonb_typeof({jsonb})",
        "json_typeof({json})",
    ],
    "json": JSON_PARTS,
    "jsonb": [
        *JSON_PARTS,
        "{same} || {same}",
        "{same} - {key}",
        "{same} - {small}",
        "to_jsonb({any})",
        "jsonb_build_array({any}, {any})",
        "jsonb_build_object({key}, {any}, {any}, {any})",
    ],
    "bytea": ["{same} || {same}", "substr({same}, {small}, {small})", "sha256({same})", "{integer}::bytea"],
    "date": ["{same} + {integer}", "{same} - {small}", "date({kin})"],
    "timestamp": [*SHIFTS, "{date} + {interval}", "{timestamptz} AT TIME ZONE {zone}"],
    "timestamptz": [*SHIFTS, "{timestamp} AT TIME ZONE {zone}", "to_timestamp({float8})"],
    "interval": [
        "{same} + {same}",
        "{same} - {same}",
        "- {same}",
        "{same} * {float8}",
        "{numeric} * {same}",
        "{same} / {small}",
        "{timestamp} - {time}",
        "{timestamptz} - {time}",
    ],
    "boolean": [
        "{same} AND {same}",
        "{same} OR {same}",
        "NOT {same}",
        "{any} IS NULL",
        "{any} IS NOT NULL",
        "{same} IS NOT TRUE",
        "{same} IS FALSE",
        "{same} IS UNKNOWN",
        "{string} LIKE {string}",
        "{string} NOT ILIKE {string}",
        "{string} LIKE {string} ESCAPE 'a'",
        "{bytea} LIKE {bytea}",
        "{jsonb} ? {key}",
        "{jsonb} @> {jsonb}",
        "{jsonb} <@ {jsonb}",
    ],
}
COMPARISONS = [
    *[f"{{same}} {operator} {{kin}}" for operator in ("=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM")],
    "{same} BETWEEN {kin} AND {kin}",
    "{same} NOT BETWEEN SYMMETRIC {kin} AND {kin}",
    "{same} IN ({kin}, {kin}, {same})",
    "{same} NOT IN ({kin}, {kin})",
    "{same} = ANY (ARRAY[{same}, {kin}])",
    "{same} < ALL (ARRAY[{same}, {same}])",
]
CHOICES = [
    "CASE WHEN {boolean} THEN {same} ELSE {kin} END",
    "CASE {integer} WHEN {small} THEN {same} WHEN {bigint} THEN {same} END",
    "coalesce({same}, {kin})",
    "nullif({same}, {kin})",
    "greatest({same}, {kin})",
    "least({kin}, {same}, {same})",
]
SAMPLE_ROWS = 60


def family(kind):
    return next((members for members in FAMILIES if kind in members), [kind])


def column(kind):
    return "c_" + kind.removesuffix("(4)")


class Operands:
    """Fills the braces of a form."""

    def __init__(self, source, kind, depth):
        self.source, self.kind, self.depth = source, kind, depth

    def __getitem__(self, name):
        rng = self.source.rng
        if name == "small":
            return f"({rng.randint(-2, 6)})"
        words = {
            "zone": [*ZONES, "PST", "+03"],
            "key": ["a", "b", "aa", "1", "é"],
            "path": ["{}", "{a}", "{1}", "{-1,a}", "{b,0}", "{a,b}", '{" +0"}', "{a,NULL}"],
            "unit": [
                "second",
                "minute",
                "hour",
                "day",
                "week",
                "month",
                "quarter",
                "year",
                "decade",
                "century",
            ],
            "field": [
                "epoch",
                "year",
                "month",
                "day",
                "hour",
                "minute",
                "second",
                "milliseconds",
                "dow",
                "doy",
                "week",
            ],
        }
        if name in words:
            return quoted(rng.choice(words[name]))
        kinds = {
            "same": [self.kind],
            "kin": [self.kind, *family(self.kind)],
            "any": TYPES,
            "string": STRINGS,
            "time": family("date"),
        }
        return self.source.expression(
            rng.choice(TYPES if rng.random() < 0.01 else kinds.get(name, [name])), self.depth
        )


class Expressions:
    def __init__(self, rng, columns=False, parameters=None):
        self.rng, self.columns, self.parameters = rng, columns, parameters

    def leaf(self, kind):
        rng, text = self.rng, value(self.rng, kind)
        if self.columns and rng.random() < 0.6:
            return column(kind)
        if self.parameters is not None and rng.random() < 0.5:
            self.parameters.append(text if rng.random() < 0.95 else None)
            return f"${len(self.parameters)}" + rng.choice(["", f"::{kind}"])
        if (
            kind in (*INTEGERS, "numeric")
            and text.lstrip("-").replace(".", "").isdigit()
            and rng.random() < 0.5
        ):
            return f"({text})"
        literal = quoted(text) if rng.random() < 0.95 else "NULL"
        return literal if rng.random() < 0.08 else f"{literal}::{kind}"

    def expression(self, kind, depth):
        rng = self.rng
        if depth == 0 or rng.random() < 0.25:
            return self.leaf(kind)
        operand_kind, draw = kind, rng.random()
        if kind == "boolean" and draw < 0.5:
            operand_kind, form = rng.choice(TYPES), rng.choice(COMPARISONS)
        elif draw < 0.75 and kind in FORMS:
            form = rng.choice(FORMS[kind])
        elif rng.random() < 0.5:
            form = rng.choice(CHOICES)
        else:
            form = "CAST({kin} AS " + rng.choice([kind, *MODIFIED.get(kind, [])]) + ")"
        return "(" + form.format_map(Operands(self, operand_kind, depth - 1)) + ")"


def sample_table(rng):
    yield "DROP TABLE IF EXISTS samples"
    columns = ", ".join(f"{column(kind)} {kind}" for kind in TYPES)
    yield f"CREATE TABLE samples (id integer PRIMARY KEY, {columns})"
    for row in range(SAMPLE_ROWS):
        values = (quoted(value(rng, kind)) if rng.random() < 0.9 else "NULL" for kind in TYPES)
        yield f"INSERT INTO samples VALUES ({row}, {', '.join(values)})"
    yield "SELECT * FROM samples ORDER BY id"


def expression_statement(rng):
    kind, depth, draw = (
        rng.choice([*TYPES, *FORMS, "boolean", "boolean", "numeric"]),
        rng.randint(1, 3),
        rng.random(),
    )
    binary = rng.random() < 0.2
    if draw < 0.02:
        return f"SET TIME ZONE {quoted(rng.choice(ZONES))}"
    if draw < 0.2:
        text = quoted(mistyped(rng, value(rng, kind)))
        target = rng.choice([kind, kind, *MODIFIED.get(kind, [])])
        return Statement(f"SELECT {text}::{target}", mistyped_time=kind in [*family("date"), "interval"])
    if draw < 0.3:
        source = Expressions(rng, parameters=[])
        return Statement(f"SELECT {source.expression(kind, 1)}", parameters=source.parameters, binary=binary)
    if draw < 0.55:
        return Statement(f"SELECT {Expressions(rng).expression(kind, depth)}", binary=binary)
    # One row, since with more the first error would depend on the order of the scan.
    expression = Expressions(rng, columns=True).expression(kind, depth)
    return Statement(
        f"SELECT {expression} FROM samples WHERE id = {rng.randrange(SAMPLE_ROWS)}", binary=binary
    )
