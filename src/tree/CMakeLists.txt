tideline_module(tree USES pages TEST_USES redo)
