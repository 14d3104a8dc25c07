# Sequences repeat numbers beyond their leap

- **Found by** reading [the fix for accepted losses](accepted-loss-repeated-numbers.md). [0.7.0 fixes it](../leaps-that-suffice.md) by the wait that the reasoning below left out.
- **How it shows.** Log that is gone for good had moved a sequence further than its leap. The numbers beyond that are given again.
- **Why no fix exists.** The manual promises that commits go on while etcd is away, and while the repository is. Let both be away, and the third node down.
  In run A nothing more is written. In run B a client calls `setval` to just before the number that A will give after the loss, draws that number, and is answered once two disks have it. Both disks are then lost.
  Every surviving byte is equal, so B gives that number again. A sequence that cycles through few numbers needs no `setval` for this, and nor does a long outage.
- **What would break that tie.** `nextval` and `setval` could wait for etcd or the archive before they go further than a leap. A sequence of six digits would then stop payments after 10,000 draws without that witness.
  Or `nextval` could be refused after a loss until an operator's `setval`, which only moves the guess. Neither was built.
- **Test.** `test_a_sequence_passes_any_number_of_log_that_is_gone` was expected to fail, and now passes.

**Second reading: it holds, for the runs that it names.** They are alike on the third disk, in etcd and in the repository. A leap of random size would only make a repeat unlikely.
It shows that no fix is complete while commits go on without both witnesses. It does not cover the usual case, in which etcd is there: a large `setval` could wait for it. That part is a choice of cost.

**Three designs for the usual case.** They were worked out against the code, and none was built.

| Design | Why not |
|---|---|
| Note a sequence's position in etcd before it goes further than a leap | That is a new stored form with an entry for each sequence, which 0.5.0 drops when it writes the record. A rollback and a restore would have to carry it. `nextval` would wait for etcd, and a sequence of six digits would do so every 10,000 draws |
| Wait for the archive in such a `setval` | A forced failover already takes all that is archived, so this helps only for the archive's delay. It does nothing while the repository is away, as in the test |
| Note one number for the whole shard: how many leaps are due | A `setval` to near the end of one sequence would use up all the others |
