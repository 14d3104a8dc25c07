# Listening again lost notifications

- **Found by** the outside check of streams.
- **How it showed.** `UNLISTEN *; LISTEN jobs` in one transaction lost 273 of 2,000.
- **Cause.** The first emptied the queue before the second was applied.
- **Fix.** The queue is emptied only if no channel is left at the end.
- **Test.** `tests/cluster/test_own_writes.py`.
- **Cost.** None.
