# A resync kept a segment with a damaged header

The simulator found it, at seed 193. A running node's segment had its header damaged. A resync ended well, and the node was unusable at its next start.

A resync keeps the log that it can read. But an open log checks each header only once, so that reading missed the damage.

The resync now reads the headers from the disk again, which costs one block for each segment. That seed passes with the fix. Seeds change their course with the code, so it has a test of its own: `Rewind.ResyncKeepsNoSegmentWhoseHeaderWasDamagedWhileItWasOpen`.
