tideline_module(cli USES node gateway PACKAGES libpq tomlplusplus)
target_compile_definitions(tideline_cli PRIVATE TIDELINE_VERSION="${PROJECT_VERSION}")

add_executable(tideline main.cpp)
target_link_libraries(tideline PRIVATE tideline_cli)
