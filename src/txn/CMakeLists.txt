tideline_module(txn USES base)
