# A rollback to before a subscription's first start hid a gap

The outside check of streams found it. With a slot of the user's and `copy_data = false`, two payments were missing for good after a rollback.

No position was stored until the first start, which took the slot's present one.

The statement that first adds a table without a copy now stores the slot's position. With a copy nothing is needed, since that is made again. The cost: the slot must exist by then, and must not be advanced by hand afterwards.

The test is `test_a_slot_that_moves_before_the_first_start_stops_it` in `tests/cluster/test_subscription_gaps.py`.
