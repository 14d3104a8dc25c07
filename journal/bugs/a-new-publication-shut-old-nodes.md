# A new publication shut every client out of the nodes of 0.5.0

**Found by** a trial of another fix in a shard that was half upgraded. No release has it.

**How it showed.** After `CREATE PUBLICATION` on a primary of 0.6.0, each standby of 0.5.0 refused all logins: "the schema uses a feature of a later release".

**Cause.** [An earlier fix](a-subscription-passed-over-a-missing-publication.md) gave the record an optional field, and took it that 0.5.0 would ignore that. It refuses the whole catalog instead.

**Fix.** The position is stored as two entries among the publication's schemas, which 0.5.0 takes for dropped ones. No other existing record has gained a field.

Not chosen: refusing the statement until all are upgraded, since nothing records that they are.

**Test.** `test_a_standby_of_the_last_release_serves_what_this_one_publishes`.

**Cost.** If 0.5.0 alters the publication, it drops the position, and the publication counts as one of its own.
