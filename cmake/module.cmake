find_package(PkgConfig REQUIRED)
find_package(GTest REQUIRED)
enable_testing()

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

  file(GLOB tests CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${name}/*.cpp)
  if(tests)
    add_executable(${name}_test ${tests})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${name}_test PRIVATE tideline_${name} ${ARG_TEST_USES} ${ARG_TEST_LIBRARIES}
                                               GTest::gmock GTest::gtest_main)
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()

  file(GLOB benchmarks CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/bench/micro/${name}_*.cpp)
  foreach(source IN LISTS benchmarks)
    cmake_path(GET source STEM program)
    add_executable(${program} EXCLUDE_FROM_ALL ${source})
    target_include_directories(${program} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${program} PRIVATE tideline_${name} ${ARG_TEST_USES} GTest::gtest)
  endforeach()
endfunction()
