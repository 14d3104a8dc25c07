# Statements inside statements, and listeners to rows

Functions and triggers run statements in the middle of others. `Runtime` kept one statement's catalog, labels and operators beside the
session's state, the key checks had one queue, and only `Connection` could run anything. Foreign keys were told of writes by three different calls.

## Frames

| Question | Options | Chosen |
|---|---|---|
| Who keeps a function's plans? | The function; the session; the shelves that clients' statements use | The shelves. Functions and plans are shared among sessions, so the first could hold nothing of one. The shelves already check role, settings and catalog, bound their memory, and keep several plans for recursion. It costs a key and a lookup for each statement, and a text of over 16 KiB is planned each time |
| How are rows read? | A callback; `next()` | `next()`, with the frame entered for each call. In a callback, a loop's body would run in its query's frame, and a function could not return a set lazily |
| What of the caller's batches and helpers? | Flush them at each call; plan without them | Plan without them. A flush would have to redo rows from inside an expression. A caller that was not planned so gets an internal error, not a wrong answer |

Wrong guess: that a transaction could `share` its own snapshot at any time. That set its count of writes back, which nothing had noticed, since its
two users never wrote in between. The test of a stable statement showed it.

Left for functions and triggers: naming variables in a nested statement; a savepoint for `EXCEPTION`, which must keep the caller's key events;
cursors and `COMMIT` inside one, which are refused; and a cascade that is entered again from its own row, since a `Reference` has one set of buffers.

## Listeners

Batched updates and erasures may give a row up and make it again, so they cannot report when the row is buffered. They could keep both rows and report after
each flush. Foreign keys would not use that, as a changed key needs a stronger lock than a batch takes. So such batches are simply not used where a listener needs
their rows. If triggers or replication make large updates too slow, that is the thing to build.

## Cost

Instructions of `bench/micro/sql_statements` under callgrind, on its session's thread. The second build also has a few unrelated commits.

| | Before | After |
|---|--:|--:|
| Point read, prepared, with the set-up | 7,256 | 7,245 |
| Point read, unnamed | 9,036 | 8,973 |
| Point read, as text | 10,011 | 9,948 |
| Payment | 43,831 | 43,881 |
| Insert of 100 rows | 1,368,000 | 1,369,000 |
