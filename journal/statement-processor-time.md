# Processor time in the protocol and in SQL

**Problem.** A single cached payment cost 0.3.0's worker 62 µs with 8 connections and 114 with 768. In a profile the first touch of each
plan's operators, expressions and buffers stood out: every session owned a copy, and had last run milliseconds ago. A simple query with
literals cost 2.1 to 2.4 times a prepared one. [The engine's share](engine-processor-time.md) is told apart.

## Method

One virtual machine of 8 cores: the primary on three, a synchronous standby on two, clients on three. TLS, 200,000 accounts, 1 GiB of cache,
the ordinary build. *Eight* is 128 clients with eight payments in a round trip, and *singly* 768 with one. Figures are the primary's
processor time for a transaction, with 95% intervals over three to twelve pairs.

**The machine's speed varied threefold within minutes, so only ratios count.** Most pairs ran side by side, with their clients stopped and
continued in turn every 130 to 200 ms. A process seems to keep a bias of a few per cent, which the intervals do not show.

## What each change gains by itself

| Kept | Commit | Load | Change |
|---|---|---|--:|
| Sessions of a worker share statements, and borrow their plans | `984f151` | Singly | −22 ±9% |
| | | Eight, no receipt | −5 ±28% |
| Looking ahead in every pipeline; fewer calls and clock reads for a message | `a7001b1` | Eight, no receipt | −22 ±8% with the engine's commits of those minutes; −9 ±2% for looking ahead alone |
| Simple queries run by their shape | `174ae6f` | `wallets`, `cards`, simple protocol | −50 ±11%, −49 ±28% |
| Decimals of two words without GMP | `f6d2f6e` | A million of `round(n / 100 * rate, 2)`, on another machine | 703 to 792 ms became 189 to 244 |
| Looking ahead for computed keys and parents | `ce66ab0` | A pipeline with text keys and a foreign key; 48 MiB of cache | −17 ±6% |
| Looking ahead within one statement | `0194379` | | Not timed. A test shows that the later rows no longer miss |
| A session that moves takes its new worker's statements | `26e8519` | Eight, without and with receipts; singly | −1 ±4%, −5 ±6%; −7 ±15%. SQL's share of the first's profile fell from 19% to 14% |

| Dropped, and never committed | Result |
|---|---|
| On a crowded worker, sessions wait up to 200 µs to share one question to the standby | `cards` −2 ±7%; point reads −10 ±9% with 128 clients and −2 ±5% with 32. On another machine +5 ±6% and +2 ±9%. Not tried across a network, or with two synchronous standbys |
| The same, and never polling the echo line there | Point reads a further +8 ±4% and +20 ±9% |
| `SSL_MODE_RELEASE_BUFFERS`, and clearing OpenSSL's errors only if there are any | −1 ±3% singly; +2 ±7% for point reads |
| Prefetching the session's own objects when a request comes | −3 ±2% singly, in one run. The profile's shares did not fall, so it may be the bias above |

## How plans are shared

| Option | |
|---|---|
| Lend a whole `Runtime`, with its transaction, for each transaction | Also warms the transaction's buffers. But cancels, advisory locks and what the output gate has seen all belong to the session. Not built |
| Immutable plans, with their state apart | Rewrites every operator, and the state would still have to be lent. Not built |
| **Lend whole plans, last in first out** | Operators reach their session through `Execution`, and a plan has a memory account that passes with it. A session that waits within a statement just keeps its plan, and the next makes another |

## Shapes

Replacing every literal by a parameter changes answers: `ORDER BY 1`, type modifiers, indexes on expressions, and errors that folding raises
or avoids. So only literals that have been seen to vary are lifted, in the binder, and any doubt falls back to the text (S15).
Keeping just the syntax tree for each shape would have been safer, but parsing was under half of the cost.

To test it, a scratch build lifted every literal at first sight. The SQL tests passed with 11,657 statements run that way. The comparison with
PostgreSQL found three differences of one kind: folding `NULL + 1 / $1` dropped the division, and with it the error. What is tried before an
execution is now taken from the expressions both before and after folding. Fourteen seeds of expressions, queries and plans then agreed.

## Where it stands

Against 0.3.0, with all changes to the engine up to `26e8519`, or up to `e8feb86` where marked †, and without
[the guided build](profile-guided-build.md). **The targets were half for payments, and −29% for the three ledgers. This build meets neither.**

| Load | Change |
|---|--:|
| Singly, cached | −26 ±4% |
| Eight, cached; without the receipt † | −9 ±3%; −16 ±3% |
| Singly and eight, with 104 MiB of cache † | −12 ±5%; +2 ±4% |
| No receipt, unprepared †; a round trip for each statement † | −28 ±4%; −23 ±4% |
| `journals`; `wallets`; `cards` | −26 ±4%; −11 ±4%; −2 ±6% |
| `wallets` by the simple protocol † | −54 ±8% |
| 1,000 payments a second: median and p99, in ms † | 1.41 and 3.7 became 1.33 and 4.5; in three other runs, 1.71 and 5.8 became 2.07 and 9.0 |

| Share of the primary's profile, % | Eight, no receipt: 42 µs | Singly: 110 to 170 µs | What keeps it there |
|---|--:|--:|---|
| Protocol | 6 | 4 | 25 messages a payment; each `Bind` is decoded twice |
| Statements and expressions | 14 | 10 | No function has over 0.7%. Singly, the session's own state is still cold |
| OpenSSL | 5 | 6 | Version 3.0 looks parameters up by name for each record |
| Clock | 3 | 1 | 23 reads a payment, from 52; two for each statement |
| Allocation, copying and comparing | 4 | 4 | Under one allocation a payment, from 13 |
| Transactions, trees, pages and log | 38 | 24 | |
| Kernel, on the workers | 12 | 16 | |
| Other threads | 14 | 32 | |

Protocol, statements and expressions are thus about 9 µs of a cached payment, against a floor of 3. The machine counts no instructions.

`cards` is mostly round trips: `send` alone is a fifth to a quarter of it, since on loopback it also delivers to the client and wakes it. It also waits
for a standby's confirmation before it shows rows in a transaction that has written, which 0.3.0 wrongly left out.

## Beside PostgreSQL 18

The same machine, and a synchronous standby for both. Medians of three runs, or one where marked ‡.

| | PostgreSQL | Tideline |
|---|--:|--:|
| `cards`, `journals`, `wallets`; a second ‡ | 2,800; 4,900; 5,200 | 12,400; 19,300; 11,900 |
| Point reads on the primary, with 1, 8 and 64 clients; a second | 7,200; **45,100**; 47,500 | 9,200; 43,800; 123,000 |
| On the standby, with 8 | 49,100 | 97,400 |
| `COPY` of 200,000 rows: plain, with a foreign key, with a second unique index; ms | 564; 2,528; 1,687 | 156; 739; 998 |
| JDBC: transactions, batches; ms | 1,904; 1,503 | 1,756; 642 |
| psycopg 3 and psycopg2: transactions; ms | 3,820; 3,464 | 2,861; 1,881 |
| psycopg 3: `executemany` of 10,000 rows; ms | **399** | 481 |

The drivers' transactions drifted threefold from run to run, with Tideline ahead in each pair. Eight readers on the primary tie, or lose 13%
as in one earlier run, for the [confirmation](confirming-reads.md). The loss in `executemany` was not looked into.

## What a review tried

It asked what shapes, borrowed plans, look-ahead and two-word decimals omit or trust, and found no defect.

| Suspicion | Trial, on a running node | Result |
|---|---|---|
| A shape answers unlike its text | Each text by its shape, on three sessions of one worker that came and went, and again by itself. 55,000 from the differential tests with literals changed at random; 68,000 from 567 forms aimed at modifiers, domains, enums, positions, frames and signs | The same rows, types, tags and messages, but for three that a used-up sequence or an earlier `PREPARE` explains |
| A parameter loses an index | 25 conditions on 500,000 rows: `LIKE`, partial and expression indexes, mixed types | Each scans the whole table only if it does so by itself |
| A plan keeps something of a session that is gone | 48 sessions on three workers for 40 s, with pipelines, cursors, timeouts, cancels, reconnections, and tables dropped under the look-ahead. Also under ASan, and under TSan on a build from before statements followed a session to its new worker | Balances agree and no report. Its errors are of the kinds that 0.3.0 gives |
| Decimals go wrong near 2^63, 2^120, 2^127 or 10^37 | 92,000 statements beside PostgreSQL 18 | No difference |
| A borrowed plan skips the proof | New tests in `session_test.cpp` | It does not: the borrower takes the snapshot |

The `UPDATE 1` of a debit that tests the balance is a receipt, and may rest on a deposit that is then discarded. Neither `COMMIT` nor `ROLLBACK`
is answered until that deposit is saved, so it misleads only a client that acts before its commit. The guarantees now name this case.

## Wrong guesses

- **That probes were why `cards` did not gain.** A call graph gave the whole output gate under 3%, once they were shared; the total had not moved.
- **That a session stays on its worker.** Workers learnt to shed sessions in the same hour, and the profile then showed plans passing between processors.
- **That the receipt's copies mattered above the transaction.** Once the plan's buffers were warm, neither concatenation nor encoding showed.
