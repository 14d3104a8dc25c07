file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "(/main|_test)\\.cpp$")
add_library(simulation STATIC ${sources})
target_include_directories(simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(simulation PUBLIC tideline_node tideline_gateway)

add_executable(tideline-simulate main.cpp)
target_link_libraries(tideline-simulate PRIVATE simulation)

file(GLOB tests CONFIGURE_DEPENDS *_test.cpp)
add_executable(simulation_test ${tests})
target_link_libraries(simulation_test PRIVATE simulation GTest::gmock GTest::gtest_main)
tideline_add_tests(simulation 4 COST 3 PROCESSORS 4)
# This case is one process that runs for minutes under a sanitizer, so it starts first and no other waits for it.
add_test(NAME simulation/years COMMAND simulation_test --gtest_filter=*ForTwoYears)
set_tests_properties(simulation/years PROPERTIES COST 4)
set_property(TEST simulation/1 simulation/2 simulation/3 simulation/4
             APPEND PROPERTY ENVIRONMENT GTEST_FILTER=-*ForTwoYears)
