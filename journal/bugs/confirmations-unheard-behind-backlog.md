# Confirmations went unheard behind a backlog

- **Found by** the outside check of streams.
- **How it showed.** After a crash, 120 commits that had been confirmed for 6 to 18 s came again. A slow consumer that answered was cut off.
- **Cause.** The sender read only between writes, and one write could wait for minutes. After a shutdown the socket refused to give out what had arrived.
- **Fix.** A waiting write reads confirmations every 5 ms, and each renews its deadline. What has arrived stays readable. A second thread was rejected, since it would share the decoder; so was waiting for room first, since one row can exceed the socket's buffer.
- **Test.** `tests/cluster/test_stream_positions.py`.
- **Cost.** A blocked sender wakes 200 times a second.
