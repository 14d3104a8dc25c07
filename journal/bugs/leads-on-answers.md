# Leads on answers and rights

Each was seen once on 0.3.0, or suspected from reading.

| Lead | Outcome |
|---|---|
| A cached plan ignores `extra_float_digits` | [Real, and fixed](literal-ignored-the-session.md) |
| `DEFAULT nextval('s')` commits after `s` was dropped | No longer happens: `42704`, in `WaitingDdlTest.AChangeThatDoesNotFitAnOldSnapshotIsAConflict` |
| `pg_dump --create` omits a grant | [Real, and fixed](dump-omitted-database-grant.md) |
| A foreign key on a domain over an enum does not load | [Real, and fixed](dump-of-a-domain-over-an-enum.md) |
| `COMMENT ON CONSTRAINT ... ON DOMAIN` is refused | It is unsupported, and refused by name with `0A000` |
| `back_up_on_standby` trusts a deposed primary | [Fixed with `backup create`](backup-trusted-a-deposed-primary.md): the node that runs any backup asks for a confirmed position |
| `last_verification` skips a report | [Real, and fixed](damaged-report-was-skipped.md) |
| `read_discarded` shows an older list | [Real, and fixed](older-discarded-list-stood-in.md) |
| The page check is silent if both standbys differ alike | No longer happens. With the same old page on both, the primary logged `pages.differ` and `status` named the page. The primary keeps its copy |
| A standby with an ended certificate stays synchronous | [Real, and fixed](ended-certificate-saved-writes.md) |
| A result row of 240 MiB gives `53200` | A documented limit: a row counts several times against `query_memory`. Fifteen columns of 16 MB pass with its default |
