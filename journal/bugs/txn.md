# Bugs in trees and transactions

| What | How it was found | Fix |
|---|---|---|
| With long keys, empty nodes were never merged: their two fences alone were over the threshold for "underfull" | The tree's model test erased every key and found 2,106 pages in use instead of 1 | Count only entries, and merge an inner node with one child whenever it fits |
| With 2,000-byte keys an inner node held three children, so every split could split the parent and the height could grow with the number of rows | Reasoning about why that same test took 4 s when its siblings took 0.1 s | Keys have at most 1,600 bytes, so that four children fit; the middle key of an inner split goes to neither half. A test inserts in the worst order and bounds the height |
| A writer that followed a row to its new key could land on another row that had taken the key since | Reading the code against PostgreSQL's chain of versions | Find the version with which the row arrived, and trace forward from there |
| Before the first clean-up, `settled` was 0, which is also "no transaction", so a walk back through versions ran past the first | The test for the previous bug | It starts at 1 |
| Enough idle writers could pin every page of a small cache, after which nobody could finish | Reading the code | At most one writer for each eight pages of cache |
| An insertion waited for a row that was only locked, and could deadlock, where PostgreSQL reports the duplicate at once | Concurrent schedules run against PostgreSQL | It looks past locks to the last real change |
| Bulk-loaded rows have an empty header, which also meant "no large value was read". Updating one could share the pages of the row read before it | Reviewing the batch writer against the sharing of pages | Ask for the large-value flag too |
| A failure in one lane ended the whole round of clean-up, so an undo that needed a page of a full disk could keep a dropped table from ever being freed | Reading the code against I12 | The other lanes go on, and the error is reported afterwards |
| A deadlock could cost two victims: the first released the mutex before it left its row's queue, so the other still saw the cycle | `ACycleThroughARowAndATableCostsOneVictim` failed once in 55 runs on a busy machine | A failed waiter leaves the queue before it lets the mutex go |
| A writer that traced a row back stopped at the first update of the same life. After 256 reuses of the key that was another row, whose move it then followed | Rereading the change that added the early stop | It stops early only if it has passed no erasure |
