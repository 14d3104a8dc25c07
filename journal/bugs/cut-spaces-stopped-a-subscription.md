# Spaces that a column had cut stopped a subscription

- **Found by** the outside check of clients and connectors.
- **How it showed.** A `varchar(3)` here took a longer value by cutting its last spaces. The next change of that row stopped with `P0002`.
- **Cause.** The row was sought by the whole value, since a cast would also cut a string that the column refuses.
- **Fix.** If no row is found, it is sought by the cast, where the two differ only in spaces. Arrays whose elements are rounded were suspected too, and were found rightly.
- **Test.** `test_a_row_without_a_key_is_found_as_its_column_took_it`.
- **Cost.** One more search for such a row.

## The search then took an equal row

- **Found by** the outside check of this fix.
- **How it showed.** A table without a key had `1.0` and `1.00`, each beside a value whose spaces were cut. The deletion of the second removed the first, in silence. With `char(3)` that was so before the fix too.
- **Cause.** The new search did not compare spellings. For `char(3)`, the search that does compared the padded value with the publisher's, and never found one.
- **Fix.** The search by the cast first compares the other columns' spellings. A padded column has only one spelling, so it is not compared.
- **Test.** `test_a_row_with_cut_spaces_is_told_from_an_equal_one`. Both cases failed without the fix.
