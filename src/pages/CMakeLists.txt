tideline_module(pages USES log TEST_USES redo)
