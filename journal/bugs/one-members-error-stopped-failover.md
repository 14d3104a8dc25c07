# One member's error stopped failover, though the rest of etcd served

**Found by** an outside check of 0.4.0. A member with a certificate for servers only answered `503`, code 14, "authentication handshake failed". No node asked another endpoint, so the shard had no primary.

**Cause.** Two mistakes met. Any message with `auth` in it passed for a refusal. And a refusal by one endpoint passed for the word of all etcd.

**Fix.** The gRPC code decides. A text counts only under its own code, and is compared whole, or at its fixed beginning or end. After any error, a read goes on to the other endpoints.
A refused write still ends the call, since a silent member that was asked afterwards would turn a plain refusal into a doubt, and that stops commits. The next call begins at another endpoint.

**Test.** `InEtcd.OneMembersErrorStopsNothing`.

**Cost.** A wrong password is tried on every endpoint.

## Other places that read an error's text

| Place | Finding |
|---|---|
| etcd's full quota, learners, "permission denied" and "not enabled" | The same mistake, since any code would do. Fixed with it |
| etcd's two answers that are not JSON | They have no code, and are matched at their beginning. One stopped the call at that member; it no longer does |
| S3's lapsed credentials | Only under `kDenied`. A false match costs one more reading of the credentials |
| A refused connection, for `rollback` | The end of the program's own message, which is the C library's text for the error's number. The program sets no locale |
| Too many writers; a disputed page; advice in `status` | The program's own constants, in messages that hold no outside text there |
| The SQL parser's errors | Its library gives no code. A false match changes one SQLSTATE of a statement that is refused anyway |
