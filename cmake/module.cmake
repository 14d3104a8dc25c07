find_package(PkgConfig REQUIRED)
find_package(GTest REQUIRED)
enable_testing()

# Runs the program NAME_test as several tests, NAME/1 and so on, each with its share of the cases. Most cases
# wait for a disk or a clock, so these run side by side.
function(tideline_add_tests name parts)
  foreach(part RANGE 1 ${parts})
    math(EXPR index "${part} - 1")
    add_test(NAME ${name}/${part} COMMAND ${name}_test)
    set_tests_properties(${name}/${part} PROPERTIES ${ARGN}
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=${parts};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()

# The programs that take long. Any other runs in one part.
set(TIDELINE_TEST_PARTS_repo 10)
foreach(name pages txn redo sql replication repair)
  set(TIDELINE_TEST_PARTS_${name} 4)
endforeach()

# Builds src/NAME into the library tideline_NAME, tests/NAME into the program NAME_test, and each
# bench/micro/NAME_*.cpp into a program of its own, on request.
function(tideline_module name)
  cmake_parse_arguments(ARG "" "" "USES;PACKAGES;LIBRARIES;TEST_USES;TEST_LIBRARIES" ${ARGN})
  list(TRANSFORM ARG_USES PREPEND tideline_)
  list(TRANSFORM ARG_TEST_USES PREPEND tideline_)
  if(ARG_PACKAGES)
    pkg_check_modules(${name}_packages REQUIRED IMPORTED_TARGET GLOBAL ${ARG_PACKAGES})
    list(APPEND ARG_LIBRARIES PkgConfig::${name}_packages)
  endif()

  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(tideline_${name} STATIC ${sources})
  target_include_directories(tideline_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(tideline_${name} PUBLIC ${ARG_USES} ${ARG_LIBRARIES})
  if(name IN_LIST TIDELINE_PROFILED_MODULES)
    target_compile_options(tideline_${name} PRIVATE ${TIDELINE_PROFILE_OPTIONS})
  endif()

  file(GLOB tests CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${name}/*.cpp)
  if(tests)
    add_executable(${name}_test ${tests})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${name}_test PRIVATE tideline_${name} ${ARG_TEST_USES} ${ARG_TEST_LIBRARIES}
                                               GTest::gmock GTest::gtest_main)
    if(DEFINED TIDELINE_TEST_PARTS_${name})
      tideline_add_tests(${name} ${TIDELINE_TEST_PARTS_${name}} COST 2) # The higher cost starts first.
    else()
      tideline_add_tests(${name} 1 COST 1)
    endif()
  endif()

  file(GLOB benchmarks CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/bench/micro/${name}_*.cpp)
  foreach(source IN LISTS benchmarks)
    cmake_path(GET source STEM program)
    add_executable(${program} EXCLUDE_FROM_ALL ${source})
    target_include_directories(${program} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${program} PRIVATE tideline_${name} ${ARG_TEST_USES} GTest::gtest)
  endforeach()
endfunction()
