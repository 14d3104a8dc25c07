# Compiles each target's sources in batches, which scripts/batches.py chooses and writes. This file stands alone,
# so that CMAKE_PROJECT_INCLUDE can add it to an earlier release.
find_program(PYTHON python3 HINTS /usr/bin REQUIRED)
cmake_path(SET TIDELINE_BATCH_SCRIPT NORMALIZE ${CMAKE_CURRENT_LIST_DIR}/../scripts/batches.py)

function(tideline_batch_target target)
  get_target_property(home ${target} SOURCE_DIR)
  get_target_property(sources ${target} SOURCES)
  execute_process(COMMAND ${PYTHON} ${TIDELINE_BATCH_SCRIPT} write ${CMAKE_BINARY_DIR}/batches/${target} ${sources}
                  WORKING_DIRECTORY ${home} OUTPUT_VARIABLE batches COMMAND_ERROR_IS_FATAL ANY)
  get_property(launcher TARGET ${target} PROPERTY CXX_COMPILER_LAUNCHER)
  list(PREPEND launcher ${PYTHON} ${TIDELINE_BATCH_SCRIPT} compile)
  set_target_properties(${target} PROPERTIES SOURCES "${batches}" CXX_COMPILER_LAUNCHER "${launcher}")
  # GCC takes a batch's parts for headers, where a private type would be a mistake.
  target_compile_options(${target} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)

  # A batch is a copy of its sources, so it is written anew when one of them changes.
  list(TRANSFORM sources PREPEND ${home}/ REGEX "^[^/]")
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${sources} ${TIDELINE_BATCH_SCRIPT})
endfunction()

function(tideline_batch_folder folder)
  get_property(targets DIRECTORY ${folder} PROPERTY BUILDSYSTEM_TARGETS)
  foreach(target IN LISTS targets)
    get_property(sources TARGET ${target} PROPERTY SOURCES)
    list(LENGTH sources count)
    if(count GREATER 1)
      tideline_batch_target(${target})
    endif()
  endforeach()
  get_property(children DIRECTORY ${folder} PROPERTY SUBDIRECTORIES)
  foreach(child IN LISTS children)
    tideline_batch_folder(${child})
  endforeach()
endfunction()

cmake_language(DEFER CALL tideline_batch_folder ${CMAKE_SOURCE_DIR})
