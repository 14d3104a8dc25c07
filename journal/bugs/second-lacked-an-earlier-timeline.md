# A second repository did not know the timelines from before it was added

**Found by** the outside check of the operator's tools.

**How it showed.** After a rollback, a sound backup of such a timeline listed as broken there, and `--timeline` did not find it.

**Cause.** A timeline was known only by a stream of its own. A new second gets the older log in a stream of the timeline that fills it.

**Fix.** A timeline without a stream is looked for in the histories of the others.

**Test.** `TwoRepositories.ATimelineFromBeforeTheSecondRestoresFromIt`.

**Cost.** That search reads one history for each timeline.
