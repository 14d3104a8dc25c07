tideline_module(repo USES redo pages log base PACKAGES libzstd libcrypto libcurl pugixml LIBRARIES libre2.a)
