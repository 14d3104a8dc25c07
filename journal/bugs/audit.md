# Found by the audit

The [audit](../../tests/audit/README.md) was written from the manual, without reading the engine or the
torture run. The engine was read only to explain a failure.

## Two waits ignored `statement_timeout`

The manual says that an answer waits until what it shows is saved, and that this wait can time out. A test
of that sentence killed both standbys and retried an unsaved insert. The retry hung for ten minutes, until
the shard was stopped: reporting an error cleared the statement's limits, so the duplicate-key error waited
without any. It now gets a new `statement_timeout`.

Reading that code showed the same fault in a primary's reads, which waited for a standby's confirmation
with no deadline and ignored a cancel. They now ask again at growing intervals, and check in between.
Neither fault gave a wrong answer.

Test: `test_an_answer_that_cannot_be_saved_or_confirmed_times_out`.

## The manual's advice for psycopg did not survive a dead node

With seed 9103, one connection to a shard with a full log and a dead `n1` failed with "server closed the
connection unexpectedly". The first guess, a race in accepting connections, was wrong: the error belonged
to the first host of the list, where nothing listened. It was reproduced without Tideline, with a socket
that refuses late. psycopg 3.1.7 polls libpq before the TCP connection is made, so libpq takes it as made,
and then does not try the next host. On loopback a refusal is nearly always instant, which hid this; across
a network it never is. The manual, its Python example and the tests' harness now try each host in turn.
