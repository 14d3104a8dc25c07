file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "(/main|_test)\\.cpp$")
add_library(simulation STATIC ${sources})
target_include_directories(simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(simulation PUBLIC tideline_node)

add_executable(tideline-simulate main.cpp)
target_link_libraries(tideline-simulate PRIVATE simulation)

file(GLOB tests CONFIGURE_DEPENDS *_test.cpp)
add_executable(simulation_test ${tests})
target_link_libraries(simulation_test PRIVATE simulation GTest::gmock GTest::gtest_main)
tideline_add_tests(simulation 2 COST 3 PROCESSORS 4)
