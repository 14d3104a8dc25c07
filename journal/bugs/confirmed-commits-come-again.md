# A consumer that names no position gets confirmed commits again

- **Found by** reading the manual of 0.5.0, which states the same bounds, 25 ms and 5 s.
- **How it shows.** A consumer confirms a commit, its node crashes, and the commit comes again.
- **No fix is possible.** The protocol has no answer to a confirmation. Take two runs in which the node crashes after it has sent a commit. In one, the confirmation was on its way. In the other, the commit never arrived.
  The node has the same disk and gets the same request in both. It must send the commit in the second, and so it does in the first.
  PostgreSQL's manual says the same of its slots, which go back as far as the last checkpoint.
- **What that does not show.** It covers a confirmation that had not been stored. It does not show that the bounds must be as wide as they are.
  Refusing such a consumer after each crash would also avoid repeats, but would stop one that keeps no position.
- **Test.** `test_a_commit_comes_again_if_a_crash_loses_its_confirmation`.
