# An array was taken for a key to read ahead (already mended)

**Suspected by** the outside check of limits, by reading 0.3.0: for `id = ANY ($1)`, `note_known_row` noted the array as the key's value.

It cannot happen in 0.4.0, which notes a row only if each part of the key is compared with one value. The note only chooses a leaf to read ahead, so it never changed an answer. It was not run on 0.3.0.

**Test.** `Anticipation.TakesNoArrayForAKey`.
