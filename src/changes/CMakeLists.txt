tideline_module(changes USES sql PACKAGES libpq TEST_USES redo)
