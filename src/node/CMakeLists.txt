tideline_module(node USES base log pages txn redo sql changes pgwire replication repo repair shard
                PACKAGES tomlplusplus cpp-httplib prometheus-cpp-core)
target_compile_definitions(tideline_node PRIVATE TIDELINE_VERSION="${PROJECT_VERSION}")
