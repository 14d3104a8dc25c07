tideline_module(rewind USES pages TEST_USES redo)
