add_library(lint_plugin MODULE own_code.cpp)
set_target_properties(lint_plugin PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin
                                             CXX_STANDARD 17)
target_include_directories(lint_plugin SYSTEM PRIVATE /usr/lib/llvm-19/include)
target_compile_options(lint_plugin PRIVATE -O0)
