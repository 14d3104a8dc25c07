tideline_module(repair USES txn pages TEST_USES redo)
