# Values and expressions

A payment evaluates a handful of small expressions, and the `receipts` workload asks for 7 KiB of random bytes
in each. At 40,000 a second that is 290 MB/s of cryptographic randomness. Answers must also match PostgreSQL's
to the last digit.

Figures are from `ninja -C build sql_values && build/bin/sql_values`: the best of 15 rounds, on a 32-core machine
that other work kept at a load of about 70. They vary by half between runs.

## Numerics: a word, with GMP behind it

| Option | `amount + 0.25` |
|---|---|
| A 64-bit coefficient inside the value, computed in 128 bits | 9 to 15 ns |
| GMP, which is what a value past 64 bits takes | 63 to 103 ns |
| Base-10,000 digits, as in PostgreSQL | Not built: it means writing long division ourselves |

Amounts of money fit the word, and keep one size in a row, so an update logs only their bytes. Division always goes
through GMP (about 400 ns), since PostgreSQL's rule gives quotients 16 digits or more.

## Random bytes: OpenSSL, a block at a time

| Option | 16 bytes | 1,024 bytes |
|---|---|---|
| `RAND_bytes` for each call | 950 to 1,140 ns | 1,300 ns |
| `RAND_bytes` into a block of up to 64 KiB for each thread | 14 to 23 ns | 200 to 240 ns |

The cost is nearly all per call, so a block gives over 4 GB/s a core and no cipher of our own is needed.

`a || b || c` copies each piece once. The first version took 3,860 ns for seven random pieces of 1 KiB. The copy
was `std::ranges::copy`; with `string_view::copy` it takes about 2,000 ns.

## Evaluation: a tree of function pointers

`n + 1` takes 11 ns, and binding and folding `n + -123 > 5` about 900 ns. Bytecode or batches were not measured.
The reasoning was that a payment's expressions see one row each, and that the planner needs the tree anyway.

## Times as text

The general parser, which takes everything PostgreSQL does, read an ISO timestamp in 299 ns, and COPY spent most of
its time there. A fast path that took one field at a time reached only 195 ns; checking fixed positions reached 38.
It gives up on anything unusual, so errors still come from one place. Writing through a stack buffer, with the
standard library's calendar in place of cctz's, went from 99 to 45 ns.

## JSON: our own parser

Reasoned, not measured: a library that reads numbers as doubles cannot keep `1.50` or `1e400`, and `json` must accept
`\u0000` and lone surrogates that `jsonb` refuses.
