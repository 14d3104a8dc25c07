# Sequences repeat numbers beyond their leap

- **Found by** reading [the fix for accepted losses](accepted-loss-repeated-numbers.md). It is open.
- **How it shows.** Log that is gone for good had moved a sequence further than its leap. The numbers beyond that are given again.
- **Why no fix exists.** The manual promises that commits go on while etcd is away, and while the repository is. Let both be away, and the third node down.
  In run A nothing more is written. In run B a client calls `setval` to just before the number that A will give after the loss, draws that number, and is answered once two disks have it. Both disks are then lost.
  Every surviving byte is equal, so B gives that number again. A sequence that cycles through few numbers needs no `setval` for this, and nor does a long outage.
- **What would break that tie.** `nextval` and `setval` could wait for etcd or the archive before they go further than a leap. A sequence of six digits would then stop payments after 10,000 draws without that witness.
  Or `nextval` could be refused after a loss until an operator's `setval`, which only moves the guess. Neither was built.
- **Test.** `test_a_sequence_passes_any_number_of_log_that_is_gone` is expected to fail.

**Second reading: it holds, for the runs that it names.** They are alike on the third disk, in etcd and in the repository. A leap of random size would only make a repeat unlikely.
It shows that no fix is complete while commits go on without both witnesses. It does not cover the usual case, in which etcd is there: a large `setval` could wait for it. That part is a choice of cost.
