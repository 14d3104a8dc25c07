tideline_module(shard USES base log PACKAGES libcurl openssl)
