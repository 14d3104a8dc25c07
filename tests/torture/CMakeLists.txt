add_library(torture_shim MODULE shim.cpp)
set_target_properties(torture_shim PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
# It is loaded into programs built with any sanitizer, or none.
target_compile_options(torture_shim PRIVATE -fno-sanitize=all)
target_link_options(torture_shim PRIVATE -fno-sanitize=all)
