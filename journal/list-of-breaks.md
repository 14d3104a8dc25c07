# One list of the breaks in history

**The problem.** Five numbers in the shard's record said whether history was given up, and a skipped timeline number said that a rollback had left log unread. Each reader worked out the reason from them in its own way.
All compared numbers, although a recovery without etcd's record and the repository can give a timeline's number to another.

**The design.** The record lists each break with its kind, its claim, its fork, and the timeline whose log it read in full. It keeps 32, and always the newest of each kind, so the answers that decide a repair never change when one is dropped.
The type is in `log`, so that `repair` can read it. While the feature level admits 0.6.0, the record also has the five numbers and a rollback still skips one. If 0.6.0 drops the list, it is rebuilt from them.
A test tries all 625 series of four breaks, and gets the same answers either way.

**Numbers as identity.** These took a node's timeline for one of the shard's because of its number:

| Place | What could happen | Now |
|---|---|---|
| The plan of a repair | A node from a lost timeline rewound over a restore, or kept pages that it had copied from the lost primary | Only timelines that the primary has too count |
| Who may lead after a rollback | Such a node passed for one that had followed it | It must not have a rival of that number, and must have left the old history at the fork |
| Reading lost numbers | Such a node cut its log unread | It goes by the last timeline that it shares |
| Carrying the archive on from the second repository | That could be of the lost timeline | As for who may lead |
| `recover-etcd` without some members | A namesake passed for the shard's last timeline | The id must match |

**Wrong guess.** "A history has missed a break unless it has that timeline" is too strict. A loss is often a claim whose election failed, and a timeline that starts where another did takes its place in the history.
Every node would then have predated a rollback for ever. The fork is no test for a loss either, since an abandonment may go on from a longer log.

Nor does a rollback always begin at its target. One that is repeated after a crash begins past the timeline of its first try, and its own leader then seemed to have missed it. `test_a_rollback_to_a_restored_folder_can_be_repeated` showed that. Such a break has no fork.
