tideline_module(replication USES log PACKAGES openssl)
