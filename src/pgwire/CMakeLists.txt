find_package(PostgreSQL REQUIRED)
tideline_module(pgwire USES sql base TEST_LIBRARIES PostgreSQL::PostgreSQL)
