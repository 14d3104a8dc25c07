# The second site, again

**Problem.** [The following shard](a-shard-that-follows.md) and [its fence](the-old-site.md) were [taken out](taking-the-features-out.md) for 0.6.0. That release added rules which the old code broke, mostly where a revert merges cleanly.
So the design stayed, and the code was carried over piece by piece, without its speed work. `tests/simulation/sites_test.cpp` has the tests that are named here, unless another file is.

## Ten rules

| Rule | What the old code did | Now | Test |
|---|---|---|---|
| Sequences leap for each lost timeline | A planned move leapt ten times | A move is a break without a loss, and leaps never. A promotion leaps twice, as `recover-etcd` does, and the million between two terms counts for nothing | `AMoveThereAndBack...`, `ALostSite...` |
| Lost numbers are kept before log is cut | It cut without | The rewind and the fill keep them, for that site's next primary | `TheOldSiteKeepsItsLostNumbers...` |
| Numbers are passed before clients write | After | Before, and before the leap, which is measured from the archive | `NoSessionDraws...` |
| Only a proven primary adds members | `node add` failed | A follower saves no write, so any node changes its members | `AFollowerChangesItsMembers...` |
| Notices have epochs and givers | Each site took the other's for its own | A folder for each term. Notes of losses count only in their term | `NoticesOfTheOtherSitesEtcd...` |
| Only a primary settles a boot | A follower that had booted pinned all backups | The promotion settles it | `AFollowerThatHasBooted...` |
| A former second keeps its pin | Expiry stopped | The promotion releases a pin for a repository that the shard does not have | The same |
| Stored positions name a timeline | `filled-from` had none | It has one, and counts only while the shard goes on following | `AFollowerGoesBackWithARollback...` |
| The last release runs beside this one | 0.6.0 dropped the fence from the record | The fence raises the feature level. A pulse says whether its shard would heed one, and a planned move leaves none otherwise | `shard/sites_test.cpp`, `test_a_shard_of_the_last_release_...` |
| Two fixes of storage | The speed work collided with them | That work stays out, and neither file changed | Those of the fixes |

## What else it meets

| Since then | For a follower and a promotion |
|---|---|
| A node with a gap | Only a primary can fill one, and a follower has none. Such a node lists what it gives up, and fills anew |
| Commits saved at three flushes | Nothing: only saved log is archived |
| The gateway's stored replies | A promotion forgets the earlier breaks, so it begins an era of its own. No session moves between sites |
| The audit trail | A follower's entries wait in its outbox until it has a primary. Those of the old site past the fork are discarded commits. Tokens belong to each site |
| Slots | A promotion is a loss, and they say so. A move keeps them |

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| One kind of break, with a flag | Every reader of the list asks by kind, so each would have needed the flag | `kPromotion` and `kMove` |
| The old site's breaks | Keeping them: a rollback past the fork is in no history of the new term, so every node would predate it | A promotion drops them. A node that never followed in between resyncs |
| Notices | A leap of the generation for each term. The old site would have read the new one's as a newer record of its own | A folder for each term |
| The old site's lost numbers | Handing them over through the repository. It is one more format, and the leap covers all but a `setval` or ten million numbers while the sites are cut off | They wait until that site leads again |
| The stop for a left-out region | Ending it. A shard may still have far members, and nothing fences those | It stays |

## What the simulator found

- **A payment with its receipt in the same row was listed without its amount.** The list knew no large values, and the old tests had none. It now reads them from the pages that the lost log filled.
- **A rewind could build on a blank page.** A backup leaves free pages out, and the node replays from its own redo pointer, which may be older than that backup. This was found by reading.
  The first rule refused any blank page then, and 4 of 50 seeds filled anew without need. Now only a page counts that replay or a patch edits without clearing it first.

With its rule taken out, the tests of the first, second, third and fifth rule fail. **Those of the sixth and the eighth still pass,** so they do not yet reach their cases. The others were not tried in that way.

## Figures

`bench/sites.py --workload receipts`, on 100,000 accounts, with two nodes and a MinIO at each site, 40 ms apart, all in memory. The 32 cores had a load of 90 to 200 from other work. One run at each rate.

| Payments a second | 3,000 | 8,000 | Target |
|---|--:|--:|---|
| The follower's lag, median and worst | 0.62, 0.86 s over 8 s | 0.61, 1.24 s over 60 s | 2 s at 40,000 |
| From `promote` to a write | 4.31 s | 4.29 s | 5 s |
| The old site's return, all by rewind | 13 s, after 3 s away | **41 s**, after 60 s away | 30 s |
| Acknowledged payments that the new site lacked; of those, not listed with their amounts | 765; 0 | 2,029; 0 | 0 unlisted |
| The pause in a planned move | **1.9 s** | **2.0 s** | 1 s |

Three pairs of flat-out runs of 2 s gave 7,500, 9,600 and 8,900 a second with the follower paused, and 7,000, 10,900 and 10,100 with it running. The primary took 161 to 173 µs for a payment, and 150 to 167. That noise hides a cost of 2%.

Between the two runs, the old primary began to connect for its answer beside its drain, and the follower to look every 10 ms. The runs differ in rate and in how they timed the pause, so they show no gain from that. Neither the pause nor the return was traced.

`bench/many_shards.py --shards 40`, beside the same load: the outages had a median of 3.3 s and a worst of **8.1 s**, against a target of 3 s. No shard lost a commit. The torture run has no promotions yet.
