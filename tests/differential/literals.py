"""Text for values of each type: everyday ones, edge cases and near misses."""

import uuid

ZONES = [
    "UTC",
    "America/New_York",
    "Europe/London",
    "Asia/Kolkata",
    "Australia/Lord_Howe",
    "America/Sao_Paulo",
]
WORDS = [
    "",
    " ",
    "a",
    "A",
    "ab",
    "ab ",
    " ab",
    "abc",
    "a%c",
    "a_c",
    "a\\c",
    "%",
    "_b%",
    "é",
    "żółć",
    "日本語",
    "🙂x",
    "it's",
    "12",
    "t",
]
EDGES = {
    "smallint": ["32767", "-32768", "0", "-1"],
    "integer": [
        "2147483647",
        "-2147483648",
        "0",
        "-1",
        "65536",
        " 42 ",
        "+7",
        "0x1F",
        "1_000",
        "0b101",
        "0o17",
    ],
    "bigint": ["9223372036854775807", "-9223372036854775808", "0", "-1", "4294967296", "3037000500"],
    "numeric": [
        "NaN",
        "Infinity",
        "-inf",
        "0",
        "0.000",
        "-0.0",
        "1e20",
        "1.5e-30",
        "0.5",
        "-2.5",
        "9999.9999",
        "10000",
        ".1",
        "5.",
        "9223372036854775807",
        "-9223372036854775808.5",
        "1e-300",
        "0xff",
        "1_0.0_1",
    ],
    "float8": [
        "NaN",
        "Infinity",
        "-Infinity",
        "0",
        "-0",
        "1e308",
        "5e-324",
        "1e15",
        "1e23",
        "0.1",
        "2.5",
        "0.00001",
        "123456789012345678",
    ],
    "real": ["NaN", "inf", "0", "3e38", "1e-45", "0.1", "1234567", "16777216", "1e10"],
    "boolean": ["t", "FALSE", "yes", "no", "on", "off", "1", "0", " tr "],
    "bytea": ["", "\\x", "abc", "a\\\\b\\001", "\\x00ff 01", "é"],
    "uuid": [
        "{A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11}",
        "a0eebc999c0b4ef8bb6d6bb9bd380a11",
        "00000000-0000-0000-0000-000000000000",
    ],
    "date": [
        "infinity",
        "-infinity",
        "epoch",
        "0001-01-01",
        "0044-03-15 BC",
        "4714-11-24 BC",
        "5874897-12-31",
        "2024-02-29",
        "1/8/1999",
        "January 8, 1999",
        "8 Jan 99",
        "1999-Jan-08",
        "19990108",
        "1999.008",
        "2024-01-31",
        "2021-01-03",
    ],
    "timestamp": [
        "infinity",
        "-infinity",
        "epoch",
        "294276-12-31 23:59:59.999999",
        "4714-11-24 00:00 BC",
        "2024-03-10 02:30",
        "2024-11-03 01:30",
        "2024-10-27 01:30",
        "2018-11-04 00:30",
        "1999-12-31 24:00",
        "2016-12-31 23:59:60",
        "1999-01-08 04:05 PM",
        "20240102T030405",
        "Fri Jan 8 04:05:06 1999 PST",
        "1850-06-01 12:00",
        "2500-07-01 12:00",
        "2024-01-02 03:04:05.1234565",
        "2024-06-01 12:00 Asia/Tokyo",
        "2024-06-01T12:00:00Z",
        "2024-06-01 12:00 UTC+3",
    ],
    "interval": [
        "infinity",
        "-infinity",
        "0",
        "1 mon",
        "30 days",
        "24 hours",
        "1-2",
        "3 4:05:06",
        "-1 day +02:03",
        "1.5 years",
        "1.7 weeks",
        "@ 1 hour 2 mins ago",
        "P1Y2M3DT4H5M6.5S",
        "PT-1.5H",
        "178956970 years",
        "2147483647 days",
        "1h30m",
        "0.5 ms",
        "1:2.5",
        "9223372036854775807 us",
        "2 decades 1 century",
    ],
    "json": [
        "null",
        '{"b": 1, "a": [true, 1.50, "x"], "b": {}}',
        " [ ] ",
        '"\\u00e9\\n\\ud83d\\ude42"',
        "-1.0e2",
        '{"aa":1,"b":"\\/"}',
        "true",
        "12",
    ],
}
EDGES["timestamptz"] = EDGES["timestamp"]
EDGES["jsonb"] = EDGES["json"]
STRINGS = ["text", "varchar", "char(4)"]
TYPES = [*EDGES, *STRINGS]


def digits(rng, most):
    return "".join(rng.choices("0123456789", k=rng.randint(1, most)))


def document(rng, depth):
    """JSON from so few keys and scalars that two documents often overlap."""
    draw, count = rng.random() if depth else 0, rng.randrange(4)
    if draw < 0.4:
        return rng.choice(["null", "true", "false", "1", "1.0", "-2.5", '"a"', '"b"', '"]\\"}"', '"é"'])
    if draw < 0.7:
        return "[" + " ,".join(document(rng, depth - 1) for _ in range(count)) + "]"
    members = (f'"{key}" :{document(rng, depth - 1)}' for key in rng.sample(["a", "b", "aa", "1"], count))
    return "{ " + ",".join(members) + "}"


def everyday(rng, kind):
    sign = rng.choice(["", "", "-"])
    day = f"{rng.randint(1950, 2060)}-{rng.randint(1, 12):02}-{rng.randint(1, 28):02}"
    clock = f"{rng.randrange(24):02}:{rng.randrange(60):02}:{rng.randrange(60):02}" + rng.choice(
        ["", "." + digits(rng, 6)]
    )
    match kind:
        case "smallint" | "integer" | "bigint":
            return sign + str(
                int(digits(rng, rng.choice([1, 2, {"smallint": 4, "integer": 9, "bigint": 18}[kind]])))
            )
        case "numeric":
            return f"{sign}{digits(rng, rng.choice([2, 6, 30]))}.{digits(rng, rng.choice([2, 4, 25]))}"
        case "float8" | "real":
            return f"{sign}{digits(rng, 4)}.{digits(rng, 14)}" + rng.choice(
                ["", "", f"e{rng.randint(-25, 25)}"]
            )
        case "bytea":
            return "\\x" + rng.randbytes(rng.randrange(6)).hex()
        case "uuid":
            return str(uuid.UUID(int=rng.getrandbits(128)))
        case "date":
            return day
        case "timestamp" | "timestamptz":
            return (
                day + rng.choice(" T") + clock + rng.choice(["", "", "Z", "+05:30", "-08", " +0100", " CET"])
            )
        case "interval":
            units = rng.sample(["years", "months", "days", "hours", "minutes", "seconds"], rng.randint(1, 3))
            return " ".join(f"{rng.randint(-40, 40)}{rng.choice(['', '', '.25'])} {unit}" for unit in units)
        case _ if kind in STRINGS:
            text = "".join(rng.choices(WORDS, k=rng.randint(1, 2)))
            return text[:4] if kind == "char(4)" else text
        case "json" | "jsonb":
            return document(rng, 3)
    return rng.choice(EDGES[kind])


def value(rng, kind):
    return rng.choice(EDGES[kind]) if kind in EDGES and rng.random() < 0.3 else everyday(rng, kind)


def mistyped(rng, text):
    at = rng.randint(0, len(text))
    return text[:at] + rng.choice(["", "", *'019 -+.:e,x_"\\']) + text[at + rng.randint(0, 1) :]


def quoted(text):
    return "'" + text.replace("'", "''") + "'"
