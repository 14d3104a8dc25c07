# 0.3.0 opened a folder in which 0.4.0 had run

Found by the outside check of the tools. With the old package put back for a while, the node wrote pages and `positions.1`, and left the
journal of notes. After the second upgrade that journal overruled the newer notes, and a complete incremental backup restored old balances.

**Cause.** The control file's version had stayed at 2.

**Fix.** It is 3, from the first open on. **Cost:** none that was not stated already; there is no way back to 0.3.0.

**Test.** `Control.IsRefusedByAProgramThatKnowsOnlyVersionTwo`.
