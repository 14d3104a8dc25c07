# Nothing guarded the second copy during an upgrade

**Found by** the outside check of the storage fixes.

**How it showed.** While a node of 0.5.0 led, `node replace` removed the last whole standby without a flag. The command of 0.5.0 refused that.

**Cause.** [The check moved](commands-left-one-whole-copy.md) from the command to the primary, and a primary of 0.5.0 has none.

**Fix.** When the node that it asks is that old, the command applies the same rule to the nodes' statuses, for `remove`, `replace` and `bar`.
It also refuses to resync such a node if that is the last whole standby, since it may drop its log. Two commands at once could still both pass, which was [mended later](two-commands-took-both-older-standbys.md).

**Siblings,** found by reading. The rule counted a node that was restored on demand and still lacked pages. Now that makes up only for another such node.
The refusal also said that nothing was changed, though a replacement may have added its new node by then.

**Tests.** `test_the_command_guards_nodes_of_the_last_release`, and `WholeCopies.ANodeThatLacksPagesMakesUpOnlyForItsLike`.

**Cost.** The only standby of a shard must be upgraded before a resync, unless it is unusable. While every node lacks pages, removing a dead one takes the flag.
