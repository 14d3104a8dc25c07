# `pg_dump -C` after `REVOKE TEMPORARY` does not load into a shard

**No bug.** Found by reading: that dump has `REVOKE CONNECT`, which a shard refuses.

**How it showed.** When it was run, the load failed before that, at `CREATE DATABASE`, as any dump with `-C` does. There is one database, so `-C` serves only a load into PostgreSQL. The manual now says so.

**Rejected.** Accepting `REVOKE CONNECT` without effect, which would pass for a lock-out.
