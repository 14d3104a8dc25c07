# A filtered commit silenced its stream

- **Found by** the outside check of clients.
- **How it showed.** A filter left out four million rows of one commit. The subscriber timed out, connected again and met the same commit, for ever.
- **Cause.** Within a commit, only rows that were sent made the sender listen and send keepalives.
- **Fix.** Each change that is left out does so too.
- **Test.** `tests/cluster/test_slow_commits_in_streams.py`.
- **Cost.** Two readings of the clock for each such change.
