# A change without a key took a row that differed in trailing spaces

The outside check of streams found it, in a column of `bpchar` without a length.

That type counted as having one spelling for each value. It no longer does. Spellings are now compared by `concat`, since a cast to `text` drops those spaces. It costs one more comparison for such columns.

The test is `test_rows_without_a_key_differ_by_trailing_spaces` in `tests/cluster/test_subscription_gaps.py`.
