# What Linux, OpenSSL and the protocol really do

Outside checks of d8d19d6 read the code against their documentation. The simulation has no ring, TLS or standard error, and no test had
a client that stopped halfway.

| What | Fix | Not chosen |
|---|---|---|
| A ring's poll reports `POLLRDHUP` unasked, so a half-closed client that did not read made its session spin | The ring then waits for an epoll descriptor | Ending the session: a half-close is legal |
| A filter that refused only `io_uring_enter` ended the node | A new ring is entered once | |
| A ring's `EAGAIN` for a read failed the statement | Any failure is repeated as a plain call | Retrying in the ring, which need not end |
| A `close_notify` behind the last request was not heard until the socket closed | The next read does not wait first | |
| Under `ulimit -d` or strict overcommit, stacks took the last byte, and the node's next mapping ended it | Stacks leave as much as they take, up to 2 GiB | A trial mapping, which fails others' while it lasts; stacks that grow, whose failure is a signal |
| A full standard error froze every worker | A thread writes the lines, and drops what is not taken | Writes that do not block: a file on a stalled disk still does |
| No timeout reached a client that took no output, or fed no `COPY` | Both waits have the session's deadlines | Ending the session at a cancel, which `psql` sends while it is behind with its reading |
| A pipeline was no transaction block | It is one from its second statement | Refusing `VACUUM` and its kin there, as PostgreSQL 18 does, which would break programs for no gain |
