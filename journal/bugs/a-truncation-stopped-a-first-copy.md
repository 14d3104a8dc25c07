# A truncation during a first copy stopped the subscription

- **Found by** the outside check of clients and connectors.
- **How it showed.** The publisher truncated a parent and its child when only the parent had been copied. The subscription stopped for good, with `0A000`.
- **Cause.** The child's copy was of a later moment, so the stream rightly left it out. The parent alone was then refused for the child's foreign key.
- **Fix.** A replica's `TRUNCATE` passes over the keys of subscribed tables, as its deletions do. A table of the shard's own still stops it.
- **Test.** `test_a_parent_is_truncated_alone_if_its_childs_copy_is_later`.
- **Cost.** A superuser who sets `session_replication_role` by hand passes over those keys too.
