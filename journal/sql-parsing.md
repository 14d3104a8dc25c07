# Getting syntax trees out of libpg_query

**Problem.** The library's only public result is a serialized protobuf message, which the caller parses
again. Drivers that do not prepare pay for that with every statement. It also has two traps: it walks
trees recursively without watching its stack, and each thread that parses takes a pthread key for good.

## The tree

| Option | The ledger's UPDATE | INSERT of 100 rows |
|---|--:|--:|
| Serialize, then parse again | 40.6 us | 470 us |
| Copy the tree just before the library would serialize it | 1.7 us | 112 us |

Thread CPU time, the best of 30 rounds, on a busy machine. The likely reason for the gap is that every
node is a choice among some 240 fields, which the generic code visits in turn.

We copy. The linker redirects the library's two serialization calls to `parser.cpp`, which needs the
static library. If a later version stops making those calls, every text parses as empty and every test
fails, so the dependence cannot go unnoticed. Reading PostgreSQL's own node structures was not tried:
Debian does not ship their headers.

## The stack

Reasoned, not measured. A limit on the text's length would refuse large multi-row inserts, which are
flat. Parsing on a stack that grows with the text would let one statement touch gigabytes. So a pass over
the tokens bounds the depth from above, for texts over 4,000 bytes, and the copy then applies the exact
limit. The pass must agree with the real scanner about quotes and comments, and the tests hide chains
behind each of them.

## Memory

A test with 990,000 literals took a node from 223 MiB to 615 MiB, and 524 MiB stayed resident afterwards. A
limit for each statement does not bound several at once, so very long texts share one budget, and the heap
is trimmed once much has been freed.

## Threads

We do the library's set-up ourselves, without the key, and free its memory from a thread-local destructor.
The alternative was a fixed pool of parser threads, at two thread switches for each statement.
