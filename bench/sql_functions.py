#!/usr/bin/env python3
"""Times each family of functions on running servers, over many small values and over one large one."""

import argparse
import re
import subprocess

# Each is an expression of the columns below, for small values and for a large one.
FAMILIES = {
    "jsonb_set": "jsonb_set(doc, '{k1}', to_jsonb(n))",
    "jsonb_strip_nulls": "jsonb_strip_nulls(doc)",
    "jsonb_each": "(SELECT count(value) FROM jsonb_each_text(doc))",
    "jsonb_to_record": "(SELECT k1 || k2 FROM jsonb_to_record(doc) AS (k1 text, k2 text))",
    "jsonb_object_agg": "(SELECT jsonb_object_agg(key, value) FROM jsonb_each(doc))",
    "row_to_json": "row_to_json(samples)",
    "to_jsonb of a row": "to_jsonb(samples)",
    "arrays": "array_sort(string_to_array(words, ' ') || 'x'::text) @> '{x}'",
    "format": "format('%I = %L', n, words)",
    "translate": "translate(words, 'abc', 'xy')",
    "regexp_replace": "regexp_replace(words, '([a-c]+)1', '\\1', 'g')",
    "digest, base64": "digest(decode(encode(words::bytea, 'base64'), 'base64'), 'sha256')",
    "date_part": "date_part('week', at)",
    "to_char of a time": "to_char(at, 'YYYY-MM-DD HH24:MI:SS')",
    "to_timestamp": "to_timestamp(day, 'YYYY-MM-DD')",
    "to_char, to_number": "to_number(to_char(n * 0.01, 'FM999,990.00'), '999,999.99')",
    "lag": "lag(words) OVER (ORDER BY n)",
    "sum of 100 rows": "sum(n) OVER (ORDER BY n ROWS 99 PRECEDING)",
}
SAMPLES = """
DROP TABLE IF EXISTS samples;
CREATE TABLE samples (n int, at timestamptz, day text, words text, doc jsonb);
INSERT INTO samples SELECT n, at, at::date::text, words, doc
FROM (SELECT string_agg(md5(k::text), ' ') AS words, jsonb_object_agg('k' || k, md5(k::text)) AS doc
      FROM generate_series(1, {items}) k) value,
     (SELECT n, timestamptz '2026-01-01 00:00Z' + n * interval '1 hour' AS at
      FROM generate_series(1, {rows}) n) rows
"""


def milliseconds(conninfo: str, statement: str, repeats: int = 3) -> float:
    """The best of the runs."""
    command = ["psql", "-XAt", "-vON_ERROR_STOP=1", "-c", "\\timing", *["-c", statement] * repeats, conninfo]
    output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    return min(map(float, re.findall(r"Time: ([0-9.]+) ms", output)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("conninfo", nargs="+", help="a server, whose table `samples` is replaced")
    servers = parser.parse_args().conninfo
    timings: dict[str, list[float]] = {family: [] for family in FAMILIES}
    for rows, items in ((50_000, 5), (1, 100_000)):
        for server in servers:
            milliseconds(server, SAMPLES.format(rows=rows, items=items), repeats=1)
        for family, call in FAMILIES.items():
            query = f"SELECT count(x) FROM (SELECT {call} AS x FROM samples) calls"
            timings[family] += [milliseconds(server, query) for server in servers]
    for family, row in timings.items():
        print(f"| {family} |", *(f"{time:.1f} |" for time in row))


if __name__ == "__main__":
    main()
