find_package(CLI11 REQUIRED)

mayfly_add_library(cli mayfly_launcher)
target_link_libraries(mayfly_cli PRIVATE CLI11::CLI11 nlohmann_json::nlohmann_json)
target_compile_definitions(mayfly_cli PRIVATE MAYFLY_VERSION="${PROJECT_VERSION}")

add_executable(mayfly main.cc)
target_link_libraries(mayfly PRIVATE mayfly_cli)
add_dependencies(mayfly mayfly_preload)
