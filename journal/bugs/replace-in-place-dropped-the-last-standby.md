# `node replace` under the same name dropped the last standby

**Found by** the outside check of roles, on 0.3.0: a shard of two nodes saved on one disk for the whole copy, and nothing said so.

**Cause.** A successor with the same name or address needs the old node removed first.

**Fix.** The command refuses that for a last standby that works. For one that is down it warns and asks, as `node remove` does, and `status` reports the single copy.

**Test.** `test_the_last_working_standby_is_not_replaced_in_place`.

**Cost.** In a shard of two nodes, changing the standby's zone needs a new name and address, or a third node.
