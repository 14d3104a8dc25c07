# The static parser library reaches its thread-local state without a call for each access.
find_library(PG_QUERY_LIBRARY libpg_query.a REQUIRED)
tideline_module(sql USES txn base PACKAGES openssl LIBRARIES ${PG_QUERY_LIBRARY})
