# A slot's lease vouched for another history

**Found by** reading. A keepalive names a position in a new timeline only once the lease has been renewed, since a primary that renews has let clients in, and its timeline is never abandoned.
But a standby asked whoever led. If it was slow to follow the next primary, that one's renewal passed for word about the log that the standby still held.
A consumer that resumed from an abandoned position would miss the commits before it.

It takes more than that, since a timeline is abandoned only when every member is heard, and so the standby's own log counts. The election must also pass that log over, as it does a damaged one.
The whole chain was not reproduced. The test shows its last link: a primary answered a standby that did not have its history.

| Option | Outcome |
|---|---|
| Put the primary's timeline in the answer | A new format, for what the standby knows already |
| Count an answer only while the standby's newest timeline is the one that it has promised | Chosen. Abandoning fences every member, so the promise is there before the answer. Taking a history that lacks replayed log ends all sessions first |

It checks before it asks, so that a refusal changes nothing, and again after the answer, since the fence may come in between.

**Test.** `test_a_standby_gets_no_slot_from_a_primary_whose_history_it_has_not_taken`.
