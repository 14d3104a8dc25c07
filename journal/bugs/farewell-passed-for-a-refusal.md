# A saved payment was answered with 57P01

**Found by** the outside check of clients, on 0.3.0.

**How it showed.** An operator ended a session of psycopg in pipeline mode. Its transaction block raised `57P01`, which the manual calls rolled back, and the payment was saved.

**Cause.** The driver ends such a block with `COMMIT`, a Sync and a second Sync, and took the session's farewell for the answer to the last. The same could follow a `COMMIT` whose Sync was still on its way.

**Fix.** A session whose last act was a commit ends with `08007` if its Sync is still to come, or if its client has ever sent two Syncs in a row. The detail says that the commit was saved.
If a further statement has arrived, the farewell answers that, and stays `57P01`.

Not chosen: `08007` after every commit would leave each idle client of a switchover unsure. Waiting for a second Sync has no safe bound.
What is left: a client whose very first doubled Sync follows a commit. Psycopg sends one at the start of each block.

**Test.** `tests/cluster/test_last_words.py`.

**Cost.** An idle client that pipelines gets `08007` in place of `57P01` or `57P05`, and retries with its key.
