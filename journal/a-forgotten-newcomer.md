# A newcomer waits for an old witness, and a slow repository is not absent

## The problems

Two ways to lose a saved write met in one place: the look for a primary that has changed the members and left the others behind.

- **A slow repository passed for an absent one.** After a restart of everything, a candidate gave the repository one `failover_timeout` for a read of several requests, and then went on.
  With 1.2 s a request, it passed over the notice of a new member, and so over an archived payment.
- **[A forgotten change of members](bugs/a-forgotten-change-of-members.md).** With the repository really away, nothing showed that change at all.
  The model had missed it, since its candidates always read the repository.

## Slowness

| Option | Result |
|---|---|
| Give the read 15 s more | Any limit on the whole read only moves the loss. With 10 s a request, the scripts in the simulator need well over that |
| No limit but the store's own | Safe, but a dead mount then delays a start by 30 s for each look, and S3 by whatever its retries take |
| Limit the silence | The repository is away once it has answered no request for 15 s. One class replaced seven limits between 1 s and 1 min |

It applies to the notices, to the archive wherever that may be the only witness, to both repositories, and to `recover-etcd` and forced failovers.
There a slow repository had also been called unreadable, with the advice to give it up.

The first try counted only the calls that go through the store's own wrappers. The tally asks for sizes directly, so two slow requests in a row looked like 20 s of silence, and the scripts with 10 s a request lost the payment.

A limit on silence still lost that payment when one listing took over 15 s, since a listing is one request.

| Option | Result |
|---|---|
| Count each listed name as an answer | One call that reads a folder's names, or one page from S3, may take as long |
| Ask for the identity beside the listing | On a mount that serves one call at a time, it waits behind the listing |
| Never go on without the repository | Every power cut would need an operator while the repository is down |
| **Limit only the request for the identity** | A repository that has answered is there. If the store gives up on a later request, the election waits and tries again, and silence then no longer counts as absence |

A folder's listing also gets new patience with each name, so that a long one ends. The scripts are `SlowListing` in `tests/simulation/roles_test.cpp`.
A repository that needs over 15 s for its first small read still cannot be told from a dead one.

Two looks stay brief. One is at the archive while other proofs rule a rival out. The other follows the loss of one machine, when most of etcd ran on, since that failover must not wait for a repository that hangs.
The old witness makes that one safe.

## The forgotten change

No election can tell that run from a power cut, so the change itself has to wait. An earlier attempt refused every `node add` while no standby answered, and left no way to replace a dead one.
The way out is that a standby which is replaced stays off. It is then a second suspect in every election on the old record, which stops that as surely as its word would.

| Option | Result |
|---|---|
| Let the repository witness, as before | The model loses a write |
| Tell a standby the new epoch before the swap | If the swap then fails, that standby calls etcd's record old, and the shard stops |
| Only refuse while no standby answers | The standbys can fall silent between that look and the swap |
| **List newcomers in the record, and let them in once an old witness has the epoch** | Chosen. The refusal stays, but only to spare the operator a member that would be of no use |

The first version let a newcomer in with a swap of its own. The search of pairs then found another loss, which 0.6.0 also had in the moment before it confirmed the record.
The primary still judged by the record of the pair, so the newcomer was no suspect, although it could already help the old standby to win. Now the confirmation lets it in, and the primary counts it from then on.

## What the model says

`MOST_RAN_ON` never lets a candidate wait for the repository on account of a lone rival, which is the harder case. The larger searches stored states as hashes.

| Shard | World | States | Lost |
|---|---|--:|---|
| One gains a second | `CLAIMS=2 MOST_RAN_ON WITHOUT` | 0.2 million | None |
| Two gain a third | `REPLACE`, with and without `MOST_RAN_ON` | 1.2 million | None |
| | `REPLACE MOST_RAN_ON WITHOUT` | 3.0 million | None |
| | `REPLACE MOST_RAN_ON`, in two zones, either way | 0.4 million each | None |
| | `OMIT_OLD_WITNESS`, or `OMIT_SUSPECTING_THE_NEWCOMER` | | A write |
| Three gain a fourth | `MOST_RAN_ON` | 34.7 million | None |
| | `MOST_RAN_ON ONE_ADDRESS` | 22.6 million | None |
| | `MOST_RAN_ON RESTARTS=0 WITHOUT` | 11.8 million | None |
| | `MOST_RAN_ON REPLACE` | 35.9 million | None |
| | `MOST_RAN_ON`, in two zones | 12.3 million | None |
| | `OMIT_OLD_WITNESS` | | A write |
| Three become one | `MOST_RAN_ON`, and the removed stay off | 0.5 million | None |
| | They run on | | A write |

## What it costs, and what is left

- `node add` fails while no standby answers, or while a single node's repository is away.
- After a restart of most of etcd, a repository that hangs delays the first election by 15 s.
- A node that is removed or replaced while it is silent must stay off. The notices still catch most such returns.
- A machine that is put back to when it was the only node is still a single node's machine that goes back. It leads without the repository if that copy is from after a clean stop and etcd runs elsewhere, or from before the first archived log.

## Why a removed node must stay off

A removed node that reads etcd even once keeps that record in its folder, and never goes by an older one. So the danger is a node that hears nothing between its removal and the moment at which etcd goes back.
Its disk and its memory are then those of a standby that was only cut off. These remedies were reasoned through, and none was built:

| Option | Why not |
|---|---|
| Refuse to remove or replace a silent node | No dead node could ever be replaced |
| Revoke its certificate | The list of revoked ones goes back with the machines that hold it. [It was built later](removed-nodes.md), for security |
| Wait for the repository if no member's process is the recorded one | Every power cut would then wait for the repository. A node that was cut off, and never restarted, would still pass |
| Wait for it whenever a member of etcd has restarted | That is the attempt which left the shard without a failover when one machine was lost while the repository hung |
| Let a standby vote without the repository only if it heard the primary in the last few seconds | The rule about rivals would then rest on clocks, which stand still in a paused machine |

So removing a silent node is a declaration that it stays off, as `failover --without` is.
