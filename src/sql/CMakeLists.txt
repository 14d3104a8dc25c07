# The static parser library reaches its thread-local state without a call for each access.
find_library(PG_QUERY_LIBRARY libpg_query.a REQUIRED)
# RE2's shared library hides the hook that lets a match be stopped. All modules must use the same copy.
tideline_module(sql USES txn base PACKAGES openssl icu-uc LIBRARIES ${PG_QUERY_LIBRARY} libre2.a cctz gmp TEST_USES redo)

# parser.cpp takes each tree before the library would serialize it, and frees a block that it would lose.
target_link_options(tideline_sql PUBLIC LINKER:--wrap=pg_query__parse_result__get_packed_size
                                        LINKER:--wrap=pg_query__parse_result__pack
                                        LINKER:--wrap=pg_query_raw_parse)
