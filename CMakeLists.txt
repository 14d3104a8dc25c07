cmake_minimum_required(VERSION 3.25)
project(tideline VERSION 0.7.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

include(cmake/toolchain.cmake)
include(cmake/module.cmake)

# A folder uses only those before it.
set(TIDELINE_MODULES base runtime log pages tree txn redo sql changes pgwire gateway replication repo repair shard node cli)
foreach(module IN LISTS TIDELINE_MODULES)
  if(EXISTS ${PROJECT_SOURCE_DIR}/src/${module}/CMakeLists.txt)
    add_subdirectory(src/${module})
  endif()
endforeach()
add_subdirectory(tests/simulation)
add_subdirectory(tests/torture)
add_subdirectory(bench/generator)

option(TIDELINE_LINT "Also build the plugin of clang-tidy, as scripts/tidy.py does")
if(TIDELINE_LINT)
  add_subdirectory(scripts/lint_plugin)
endif()
