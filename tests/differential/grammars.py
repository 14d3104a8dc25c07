"""Random calls of the functions that take a pattern or a path."""

import json

from peers import Statement

TIME_FIELDS = (
    "A.D. BC am P.M. CC DAY Day dy DDD DD D FF1 FF3 FF6 HH24 HH12 HH IDDD ID IW IYYY IYY IY I J MI MM"
    " MONTH Month"
    " mon MS OF Q RM rm SSSS SS TZH TZM TZ tz US WW W Y,YYY YYYY yyyy YYY YY Y FX"
).split()
USUAL_PATTERNS = [
    "YYYY-MM-DD HH24:MI:SS.US",
    "DD Mon YYYY HH12:MI AM TZ",
    "YYYYMMDDHH24MISS",
    'YYYY-MM-DD"T"HH24:MI:SS.FF3OF',
    "FMMonth FMDDth, YY",
    "IYYY-IW-ID",
    "YYYY DDD TZH:TZM",
]
GAPS = ["", "", " ", " ", "-", "/", ":", "  ", '"of"', "é", '\\"', "7"]
ZONES = ["UTC", "Europe/London", "America/St_Johns", "Asia/Kolkata", "-3", "UTC+3"]
UNITS = (
    "microseconds ms second minute hour day week month quarter year decade century millennium"
    " epoch dow isodow doy"
    " isoyear julian timezone timezone_hour timezone_minute fortnight"
).split()
WINDOW_CALLS = (
    "rank() dense_rank() percent_rank() cume_dist() ntile(4) ntile(v) lag(t) lag(v,2,1.5) lead(t,v)"
    " lead(n,-1,0) first_value(t) last_value(v) nth_value(t,2) nth_value(t,v) sum(v) count(*)"
    " max(t) json_agg(v)"
).split()
NUMBER_MARKS = [*"999999000.,,DGLSVB $", *"FM FM MI PL SG PR TH th RN EEEE".split(), '"x"']
NUMBERS = "0 1 -1 0.5 -0.5 0.004 -0.004 485 -485.8 1234.567 -1234567.9 9.995 100 3999 1e20 NaN -inf".split()


def some(rng, choices, most):
    return "".join(rng.choices(choices, k=rng.randint(1, most)))


def mistyped(rng, text):
    if not text or rng.random() < 0.6:
        return text
    at = rng.randrange(len(text))
    return text[:at] + rng.choice(["", " ", "-", "0", "9", "x", text[at] * 2]) + text[at + 1 :]


def time_pattern(rng):
    if rng.random() < 0.3:
        return rng.choice(USUAL_PATTERNS)
    return "".join(
        rng.choice(["", "", "", "FM", "TM"])
        + rng.choice(TIME_FIELDS)
        + rng.choice(["", "", "", "th"])
        + rng.choice(GAPS)
        for _ in range(rng.randint(1, 4))
    )


def timestamp(rng):
    year, era = rng.choice(
        [(rng.randint(1970, 2040), "")] * 4 + [(rng.randint(1, 12000), ""), (rng.randint(1, 900), " BC")]
    )
    month, day = rng.choice([(rng.randint(1, 12), rng.randint(1, 28)), (1, 1), (12, 31)])
    return f"{year:04}-{month}-{day} {rng.randrange(24)}:{rng.randrange(60)}:{rng.uniform(0, 59):.6f}{era}"


def interval(rng):
    return " ".join(
        f"{rng.randint(-40, 400)} {unit}" for unit in rng.sample(["mon", "day", "hour", "min", "ms"], 3)
    )


def times(rng, written_by):
    pattern = time_pattern(rng)
    yield Statement(f"SET TIME ZONE '{rng.choice(ZONES)}'")
    yield Statement("SELECT to_char($1::interval, $2)", parameters=[interval(rng), pattern])
    for kind in ("timestamp", "timestamptz"):
        writing = Statement(f"SELECT to_char($1::{kind}, $2)", parameters=[timestamp(rng), pattern])
        yield writing
        function = "to_date" if kind == "timestamp" else "to_timestamp"
        yield Statement(
            f"SELECT {function}($1, $2)", parameters=[mistyped(rng, written_by(writing)), pattern]
        )


def numbers(rng, written_by):
    pattern, number = some(rng, NUMBER_MARKS, 9), rng.choice(NUMBERS)
    kind = rng.choice(["numeric", "numeric", "float8", "float4", "numeric::int", "numeric::bigint"])
    writing = Statement(f"SELECT to_char($1::{kind}, $2)", parameters=[number, pattern])
    yield writing
    if not any(mark in pattern for mark in ("RN", "V", "EEEE")):
        yield Statement("SELECT to_number($1, $2)", parameters=[mistyped(rng, written_by(writing)), pattern])


def document(rng, depth=3):
    kind = rng.randrange(4) if depth else 0
    if kind == 0:
        return rng.choice([None, None, 1, "a", "b, [", True])
    if kind == 1:
        return [document(rng, depth - 1) for _ in range(rng.randrange(4))]
    return {
        key: document(rng, depth - 1) for key in rng.sample(["a", "b", "0", "aa", '"', "é"], rng.randrange(4))
    }


def json_edits(rng, _written_by):
    path = rng.choices(
        ["a", "b", "aa", "é", '"\\""', "0", "0", "1", "-1", "-3", "5", "NULL"], k=rng.randint(1, 3)
    )
    parameters = [json.dumps(document(rng)), "{" + ",".join(path) + "}"]
    value, flag = f"'{json.dumps(document(rng, 1))}'", rng.choice(["true", "false"])
    for call in (
        f"jsonb_set($1, $2, {value}, {flag})",
        f"jsonb_insert($1, $2, {value}, {flag})",
        "$1::jsonb #- $2",
        "$1::jsonb - $2::text[]",
    ):
        yield Statement(f"SELECT {call}", parameters=parameters)
    stripped = f"json_strip_nulls($1, {flag}), jsonb_strip_nulls($1::jsonb, {flag})"
    yield Statement(f"SELECT {stripped}, jsonb_pretty($1::jsonb)", parameters=parameters[:1])


def formats(rng, _written_by):
    pattern = some(rng, [*"%%%%ssILL-*é3 ", "%s", "%I", "%L", "1$", "2$", "3$", "0$", "%5s", "%*s", "%-"], 6)
    values = rng.choices(
        ["NULL", "4", "-6", "'a b'", "'select'", r"'o''\é'", "true", "ARRAY['a b']", "'3'"], k=3
    )
    yield Statement(f"SELECT format($1, {', '.join(values)})", parameters=[pattern])


def time_fields(rng, _written_by):
    unit, kind = rng.choice(UNITS), rng.choice(["timestamp", "timestamptz", "date", "interval"])
    value = rng.choice(
        [interval(rng) if kind == "interval" else timestamp(rng)] * 6 + ["infinity", "-infinity"]
    )
    for call in ("date_part('{}', $1::{})", "extract('{}' FROM $1::{})", "date_trunc('{}', $1::{})"):
        yield Statement("SELECT " + call.format(unit, kind), parameters=[value])
    justified = "SELECT justify_hours($1), justify_days($1), justify_interval($1)"
    yield Statement(justified, parameters=[interval(rng)])
    between = (
        "SELECT age($1::timestamptz, $2), age($1::timestamp, $2::timestamp), date_bin('7 hours', $1, $2)"
    )
    yield Statement(between, parameters=[timestamp(rng), timestamp(rng)])


def regexes(rng, _written_by):
    quantifiers = rng.choice([["", "", "*", "+", "?", "{1,2}", "{2}"]] * 3 + [["", "*?", "+?", "??"]])
    pieces = [
        rng.choice(["a", "b", "é", ".", "[ab]", r"\w", r"\)", "[^]a]"]) + rng.choice(quantifiers)
        for _ in range(5)
    ]
    shape = rng.choice(["{}", "{}{}{}", "({}){}", "^({}{})({}){}", "{}(({}){})({})$"])
    parameters = [some(rng, ["a", "a", "b", "é", "B", ")", ""], 7), shape.format(*pieces)]
    for call in (
        r"regexp_replace($1, $2, '<\2\1\&\\\x>', 'gi')",
        "regexp_match($1, $2), substring($1 FROM $2)",
        "regexp_matches($1, $2, 'g')",
    ):
        yield Statement(f"SELECT {call}", parameters=parameters)
    if "??" not in quantifiers:
        parameters[1] = rng.choice(["{}|{}{}", "({}|{}){}", "({}{})*{}", "{}"]).format(*pieces)
    spans = "regexp_split_to_array($1, $2), regexp_replace($1, $2, '-'), regexp_count($1, $2)"
    yield Statement(f"SELECT {spans}", parameters=parameters)


def windows(rng, _written_by):
    call = rng.choice(WINDOW_CALLS)
    bounds = [
        "UNBOUNDED PRECEDING",
        "3 PRECEDING",
        "1 PRECEDING",
        "CURRENT ROW",
        "0 FOLLOWING",
        "2 FOLLOWING",
        "UNBOUNDED FOLLOWING",
    ]
    frame = f"ORDER BY n ROWS BETWEEN {rng.choice(bounds[:-1])} AND {rng.choice(bounds[1:])}"
    if call.startswith(("rank", "dense", "percent", "cume", "sum", "count")) and rng.random() < 0.5:
        frame = "ORDER BY n / 3 DESC " + rng.choice(
            ["", "RANGE CURRENT ROW", "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"]
        )
    over = rng.choice(["", "PARTITION BY n % 3 "]) + frame
    rows = (
        f"SELECT n, nullif(n * 7 % 5, 2) AS v, 'x' || n AS t FROM generate_series(1, {rng.randrange(14)}) n"
    )
    yield Statement(f"SELECT t, {call} OVER ({over}), lag(n) OVER (ORDER BY t) FROM ({rows}) r ORDER BY n")


GRAMMARS = [times, numbers, json_edits, formats, time_fields, regexes, windows]
