# A slot that was made again passed for the old one

**Found by** the outside check of clients.

**How it showed.** A shard subscribed to another, which was rolled back. Its lost slot was dropped and made again. Once the new log had passed the subscriber's position, that went on with no error. It kept 2,000 undone payments and skipped 2,018 new ones.

**Cause.** The subscriber checked no shard's history, since a shard that gives up commits gives up their slots. But nothing told it that the slot was a new one.

**Fix.** A slot's record already has the timeline of its creation, and `tideline_slot_timeline` now gives it. The subscriber stores the newest timeline that it has streamed on, in the field that it has for PostgreSQL's. It disables itself at a slot of a later one.
It asks over the stream's own connection, after that node has shown the stored position. A second connection [might reach a node that lags](a-lagging-standby-hid-a-moved-slot.md).
Its check found that a subscription which had never started took any slot for its own. So the timeline is now stored with the first position, unless the standby that was asked does not show the new slot yet.

**Not chosen,** by reading:

- Having the last commit sent again, as for PostgreSQL. That proves nothing if the new slot begins after that commit, as it may when the publication is quiet.
- `TIMELINE_HISTORY`. It is a new command, and a standby's stream may outlast its timeline, so an ordinary failover would look like a loss.

**Cost.** Three questions at each start. A subscription that moves to a slot from after a failover must first have streamed since that failover.

**That was not enough.** It took a timeline's number for its identity, and trusted the first slot that a subscription without a number met. [A slot's identity](../slot-identity.md) has the rule that replaced it.

**Tests.** `tests/cluster/test_subscription_rollbacks.py`.
