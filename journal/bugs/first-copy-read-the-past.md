# A slot's first copy read the past

- **Found by** the outside check of streams.
- **How it showed.** Under `tideline.as_of`, `SNAPSHOT 'use'` copied old rows and streamed from the present.
- **Cause.** Taking a snapshot went back for every caller.
- **Fix.** That and `SET TRANSACTION SNAPSHOT` are refused in the past.
- **Test.** `tests/cluster/test_stream_positions.py`.
- **Cost.** None.
