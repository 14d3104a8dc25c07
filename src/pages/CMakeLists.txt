tideline_module(pages USES log PACKAGES liblz4 TEST_USES redo)
