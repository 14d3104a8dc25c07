# The past missed a commit that bore exactly that time

- **Found by** one unexplained failure of a check. A test with eight writers then showed it for 6, 1 and 4 of 4,000 commits, in three runs.
- **Cause.** A commit read the clock some steps before it took its place in the log. Another could read a later time and get ahead of it. A time means all commits before the first later one, so the slower commit's own time left it out. A restore to that time did too.
- **A second way,** by reading: a time after the last commit was answered while a commit with an earlier time had yet to take its place. The same time later gave another answer.
- **Fix.** A commit reads the clock and takes its place in one compare-and-swap of the log's end, and tries again if it was overtaken. So times rise in log order. A time after the last commit is answered only while no commit is in that step.
- **Not chosen.** A lock around both steps, whose holder may lose its processor. Reading the clock after taking the place, which only turns the disorder round.
- **Cost.** A compare-and-swap in place of an addition, and two counts on a line that the commit writes anyway. It was not measured. Log of earlier releases keeps its disorder.
- **Tests.** `PastTest.ATimeShowsEveryCommitThatBearsItThoughWritersRace` and `PastTest.ATimeIsNotAnsweredWhileACommitMayYetBearIt`.
