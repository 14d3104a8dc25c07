# Spaces that a column had cut stopped a subscription

- **Found by** the outside check of clients and connectors.
- **How it showed.** A `varchar(3)` here took a longer value by cutting its last spaces. The next change of that row stopped with `P0002`.
- **Cause.** The row was sought by the whole value, since a cast would also cut a string that the column refuses.
- **Fix.** If no row is found, it is sought by the cast, where the two differ only in spaces. Arrays whose elements are rounded were suspected too, and were found rightly.
- **Test.** `test_a_row_without_a_key_is_found_as_its_column_took_it`.
- **Cost.** One more search for such a row.
