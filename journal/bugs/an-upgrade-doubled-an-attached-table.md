# An upgrade doubled the rows of an attached table

- **Found by** the check of the fixes to subscriptions, slots and salvage.
- **How it showed.** 0.5.0 copied a table to which the publisher had just attached a filled one. The shard was upgraded before its stream had reached the copy, and applied those rows again.
- **Cause.** A backlog under an old name is applied unless a copy has noted that it read that table. 0.5.0 noted nothing.
- **Fix.** While such a copy is ahead of the stream, that backlog stops the subscription, which asks for a new copy. Passing over it was rejected, since the table may have been attached after the copy.
- **Test.** `tests/cluster/test_subscription_backlogs.py`.
- **Cost.** That table is copied again.
