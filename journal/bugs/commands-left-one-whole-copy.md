# Three commands could each leave one whole copy

**Found by** the outside check of members and roles. After each of these, losing the primary's disk left no node that could lead, or lost what was not archived:

- `node remove` of the last standby with pages, while a new node was still copying.
- `node replace` of a dead last standby, from a script. It asked only if it had a terminal.
- `resync` of each standby while it lagged.

**Cause.** Each command counted copies in its own way, on the operator's machine, and some counted members. Two commands at once could both pass.
A resync dropped the log of a sound node that lagged behind the others, and its pages were then useless until the copy ended.

**Fix.** `require_two_whole_copies` decides for a removal and for a bar. The primary applies it to fresh answers, one request at a time, and only `--accept-one-copy` overrides it.
A standby refuses the request while another node leads. A resync needs no such decision any more: a sound node keeps its log, however far it lags, and so stays sound.

**Siblings.** Removing the last standby took two swaps of the record. After a failure between them, the primary saved alone beside a member, without the checks of a single node. It is one swap now.
`node remove` of the last node in another zone now says what that means, and asks at a terminal, as `node replace` does.

**Tests.** `tests/cluster/test_whole_copies.py`, and `Planning.ASoundNodeThatLagsKeepsItsLogThroughAResync`.

**Cost.** A script that shrinks a shard to one node needs the flag. So does removing a standby while all the others are down. A resync of a node that lags also fetches the log that it lacks.
