# A test left its set-up to a race

`ATinyShareOfFrames.AdmitsFewerWriters` needs a promoted standby whose pending edits leave under two fifths of the cache usable. It logged a fixed number of edits,
and stopped the merger only after they were replayed. How many were still pending then depended on how far the merger had got.
Under ASan it once found 829 usable frames, against a bound of 797. The product was not at fault.

The test now stops the merger first, and logs edits until a third is left. Its assertions are the same. It passed 200 runs on four crowded cores, and fails if the limit on writers ignores the usable frames.

## A second of the kind

The test that replaced values are collected made six turns of replacements, and then waited for the first kept file to become a pack. Beside the C++ tests it failed twice in three runs.
The collector works only while the files are over their budget, and how much garbage six turns leave depends on how soon clean-up frees pages. The test now replaces values until that file is a pack, and the packs hold 1 MiB.
A second reader saw the old test stick in 6 of 42 runs, with the files under their budget, and asked for that size.
