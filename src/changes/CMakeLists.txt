tideline_module(changes USES sql TEST_USES redo)
