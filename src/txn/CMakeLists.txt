tideline_module(txn USES tree TEST_USES redo)
